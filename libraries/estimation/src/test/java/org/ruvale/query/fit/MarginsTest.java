package org.ruvale.query.fit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.query.expression.Expressions.FALSE;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.input;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.plan.ModelFit;
import org.ruvale.query.simulation.PlaintextRelease;

class MarginsTest {
  private static final int RUN_COUNT = 4_000;
  private static final double LEVEL_DELTA = 1e-10;

  /**
   * The cohort is empty, so each size is its noise. The terms are a Boolean, a factor and a number.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void tenPersonsPassWithAtMostTheDeltaOfALevel(int unitLimit) {
    var terms = new ArrayList<ModelFit.Term>();
    for (long range : List.of(1L, 3L, 1_000L)) {
      var steps = input(new Input.VariableValue(terms.size()), new Interval(0, range));
      terms.add(new ModelFit.Term(steps, range, range > 3, 0, 1));
    }
    var design = new ModelFit.Design(TRUE, terms, FALSE, FALSE, 0, 1, true);
    var fit = new ModelFit(design, 0, 0.01, LEVEL_DELTA, unitLimit, 10, -1);
    var backend =
        new PlaintextRelease.Backend(
            new long[0], new long[0], WeightedRows.of(List.of()), new SplittableRandom(1));
    double[] squares = new double[design.listLevels().size()];

    for (int run = 0; run < RUN_COUNT; run++) {
      var runner = new PassRunner(fit, 0, TRUE, backend::evaluateOnUnits);
      var margins =
          new Margins(
              fit,
              Column.listColumns(design),
              runner.measureSums(List.of(), List.of(Margins.requestSums(design))).getFirst());
      for (int level = 0; level < squares.length; level++) {
        squares[level] += Math.pow(margins.getSize(level), 2) / RUN_COUNT;
      }
    }

    double margin = Margins.computeThreshold(fit) - 10 * unitLimit;
    for (double variance : squares) {
      // The measured variance has a standard error of 2.2%.
      assertThat(Math.exp(-margin * margin / (2 * variance / 1.08)))
          .isLessThanOrEqualTo(LEVEL_DELTA);
      assertThat(variance).isGreaterThan(0.7 * Math.pow(Margins.computeSizeDeviation(fit), 2));
    }
  }
}
