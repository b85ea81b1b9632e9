package org.ruvale.query.disclosure;

import static org.ruvale.query.expression.Expressions.FALSE;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.add;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.divide;
import static org.ruvale.query.expression.Expressions.min;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.ruvale.query.disclosure.Section.Row;
import org.ruvale.query.disclosure.Section.StatisticVector;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.ExpressionInterpreter;
import org.ruvale.query.expression.Input;
import org.ruvale.query.measure.BoundedValue;
import org.ruvale.query.measure.FollowUp;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.RegressionTerm;
import org.ruvale.query.plan.ModelFit;
import org.ruvale.query.plan.Tabulation;
import org.ruvale.query.plan.Tabulation.Histogram;

/** The inputs of a Newton fit, and the thresholded counts that it starts from. */
final class FitStatistics {

  private FitStatistics() {}

  /**
   * Rows: the non-events and the events, and in a Poisson model the time steps. With follow-up only
   * the events are thresholded.
   */
  static Section specifyStart(Measure.NewtonRegression regression) {
    FollowUp followUp = regression.followUp();
    if (followUp == null) {
      return MeasureStatistics.thresholdEventAndComplement(
          List.of(), regression.event(), List.of());
    }
    long end = followUp.widths().getFirst();
    var time =
        new Row(
            new StatisticVector("person time", end, 1),
            LinearForm.sumProducts(min(followUp.offset(), constant(end)), TRUE));
    Section section =
        MeasureStatistics.thresholdEventAndComplement(
            List.of(),
            regression.event(),
            regression.model() == Measure.Model.COX ? List.of() : List.of(time));
    return new Section(section.rows(), List.of(section.thresholdedCounts().getLast()));
  }

  static ModelFit.Design createDesign(Measure.NewtonRegression regression, Expression included) {
    List<ModelFit.Term> terms =
        regression.covariates().stream().map(FitStatistics::createTerm).toList();
    FollowUp followUp = regression.followUp();
    return followUp == null
        ? new ModelFit.Design(included, terms, regression.event(), FALSE, 0, 1, true)
        : new ModelFit.Design(
            included,
            terms,
            regression.event(),
            min(followUp.offset(), constant(followUp.widths().getFirst())),
            followUp.widths().getFirst(),
            followUp.getYearsPerStep(),
            regression.model() != Measure.Model.COX);
  }

  /** Returns the sum of each level's membership, over the table of patterns or over the units. */
  static List<LinearForm> sumLevels(ModelFit.Design design, boolean usesTable) {
    if (!usesTable) {
      return design.listLevels().stream()
          .map(x -> LinearForm.sumProducts(x.membership(), TRUE).restrictTo(design.included()))
          .toList();
    }
    var table = new Histogram(design.listFactors(), false);
    List<long[]> cells = Tabulation.listCells(table.factors());
    ModelFit.Design bound = design.bindToTable();
    var sums = new ArrayList<LinearForm>();
    for (ModelFit.Level level : bound.listLevels()) {
      Expression isMember = and(bound.included(), level.membership());
      var coefficients = new LinkedHashMap<LinearForm.Total, Long>();
      for (int cell = 0; cell < cells.size(); cell++) {
        long[] levels = cells.get(cell);
        var interpreter = new ExpressionInterpreter(x -> levels[((Input.VariableValue) x).index()]);
        if (interpreter.evaluateExpression(isMember) == 1) {
          coefficients.put(new LinearForm.Total(table, cell), 1L);
        }
      }
      sums.add(new LinearForm(coefficients));
    }
    return sums;
  }

  /** Rounds a wide number to a multiple of an odd number of steps, so that there are no ties. */
  private static ModelFit.Term createTerm(RegressionTerm term) {
    BoundedValue value = term.value();
    long divisor = Math.ceilDiv(value.range(), ModelFit.MAX_NUMBER_RANGE) | 1;
    return new ModelFit.Term(
        divide(add(value.steps(), constant(divisor / 2)), divisor),
        (value.range() + divisor / 2) / divisor,
        term.isNumber(),
        value.offset() * value.getStepSize(),
        divisor * value.getStepSize());
  }
}
