package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.ruvale.query.TestQueries.COMPILER;
import static org.ruvale.query.TestQueries.compileMeasure;
import static org.ruvale.query.TestQueries.formatQuery;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.fit.FitPass;
import org.ruvale.query.fit.PlanFits;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.simulation.PlaintextRelease;
import org.ruvale.query.simulation.PlaintextUnits;
import tools.jackson.databind.JsonNode;

/** The privacy loss of the Newton steps, and the coefficients that a fit withholds. */
class NewtonFitTest {
  /** Cube noise costs twice a vector's largest change, divided by its scale. */
  @ParameterizedTest
  @CsvSource({
    "logistic, 1",
    "logistic, 1000",
    "Poisson, 1",
    "Poisson, 1000",
    "Cox, 1",
    "Cox, 1000"
  })
  void oneUnitCostsAtMostTheEpsilonOfTheFit(String model, double epsilon) {
    Plan plan = compileMeasure(model + " regression, 10 covariates", epsilon).plan();
    var random = new SplittableRandom(1);
    List<FitPass> passes = recordPasses(plan, random);
    List<PlaintextUnits> units =
        Stream.generate(() -> PlaintextUnits.of(List.of(createExtremeRow(plan, random))))
            .limit(150)
            .toList();

    double loss = 0;
    for (FitPass pass : passes) {
      List<long[]> changes = units.stream().map(unit -> unit.computeStatistics(pass)).toList();
      int end = 0;
      for (FitPass.StatisticVector vector : pass.vectors()) {
        int start = end;
        end += vector.statistics().size();
        long maxChange =
            changes.stream()
                .flatMapToLong(x -> Arrays.stream(x, start, start + vector.statistics().size()))
                .map(Math::abs)
                .max()
                .orElseThrow();
        loss += 2.0 * maxChange / vector.noiseScale();
      }
    }

    double expected = plan.tabulation().fits().getFirst().epsilon();
    assertThat(loss).isBetween(0.6 * expected, expected);
    assertThat(passes).extracting(FitPass::computeDigest).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "type: logistic_regression, outcome: event | 1",
        "type: logistic_regression, outcome: event | 1e15",
        "type: poisson_regression, time: days, event: died, max: 730 | 1",
        "type: poisson_regression, time: days, event: died, max: 730 | 1e15",
        "type: cox_regression, time: days, event: died, bins: [0, 90, 730, 2000, 3000] | 1",
        "type: cox_regression, time: days, event: died, bins: [0, 90, 730, 2000, 3000] | 1e15"
      })
  void rareEmptyOrCollinearTermLosesOnlyItsOwnCoefficient(String model, double epsilon) {
    String measure =
        "{" + model + ", covariates: {age: {value: age, min: 20, max: 89}, male: male, %s}}";
    JsonNode expected = releaseCell(measure.formatted("a: d1"), 1e15);
    JsonNode cell =
        releaseCell(
            measure.formatted(
                "rare: age = 89 AND d5 AND d7, empty: d1 AND age < 20, a: d1, b: NOT d1"),
            epsilon);

    int shownCount = cell.get("terms").size() - 4;
    assertThat(cell.get("coefficients").valueStream().skip(shownCount))
        .as("%s", cell)
        .hasSize(4)
        .allMatch(JsonNode::isNull);
    for (int index = shownCount - 2; index < shownCount; index++) {
      assertThat(cell.get("coefficients").get(index).doubleValue())
          .as("%s", cell)
          .isCloseTo(
              expected.get("coefficients").get(index).doubleValue(),
              within(3 * cell.get("standard_errors").get(index).doubleValue()));
    }
  }

  @Test
  void refusesTooManyFitsAndTooSmallAnEpsilon() {
    String measure = "Cox regression";
    assertThatThrownBy(() -> compileMeasure(measure, 0.001)).hasMessageContaining("at least 0.005");
    assertThatThrownBy(() ->
            COMPILER.compile(
                formatQuery("Cox regression, 10 covariates", 1, 1)
                    + "group_by: {a: d3, b: d4, c: d5, d: d6, e: d7}"))
        .hasMessageContaining("at most 16");
  }

  private static List<FitPass> recordPasses(Plan plan, RandomGenerator random) {
    var population = new TestPopulation(plan);
    long[] released = PlaintextRelease.releaseTotals(plan, population.sumTotals(_ -> 1), random);
    List<FitPass> passes = new ArrayList<>();
    PlanFits.fitModels(
        plan,
        PlanFits.selectStartWords(plan, released),
        pass -> {
          passes.add(pass);
          return population.listUnits(_ -> 1).computeStatistics(pass);
        });
    return passes;
  }

  /** The columns are independent, so the row includes combinations that no record gives. */
  private static long[] createExtremeRow(Plan plan, RandomGenerator random) {
    return plan.tabulation().listFitColumns().stream()
        .map(Expression::getRange)
        .mapToLong(range ->
            random.nextInt(4) == 0
                ? random.nextLong(range.min(), range.max() + 1)
                : random.nextBoolean() ? range.min() : range.max())
        .toArray();
  }

  private static JsonNode releaseCell(String measure, double epsilon) {
    CompiledQuery query = compileMeasure(measure, epsilon);
    return new TestPopulation(query.plan()).releaseCell(query, _ -> 1, new SplittableRandom(1));
  }
}
