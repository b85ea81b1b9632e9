package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.ruvale.query.PlanSimulator.releaseCells;
import static org.ruvale.query.TestQueries.COMPILER;
import static org.ruvale.query.TestQueries.EXACT_EPSILON;
import static org.ruvale.query.TestQueries.compileMeasure;
import static org.ruvale.query.TestQueries.formatQuery;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.query.simulation.PlaintextTally;
import tools.jackson.databind.JsonNode;

/** The cases in which an estimate is null, rounded or widened. */
class EstimatorTest {
  @ParameterizedTest
  @CsvSource({
    "rate, /confidence_interval",
    "standardized rate, /confidence_interval",
    "mean, /confidence_interval",
    "incidence, /confidence_interval",
    "survival, /intervals/1/confidence_interval",
    "linear regression, /confidence_intervals/1",
    "logistic regression, /confidence_intervals/1",
    "Poisson regression, /confidence_intervals/1"
  })
  void repeatingEachPersonsUnitDoesNotNarrowTheInterval(String measure, String interval) {
    double[] widths = new double[2];
    for (int unitLimit : List.of(1, 4)) {
      CompiledQuery query = COMPILER.compile(formatQuery(measure, EXACT_EPSILON, unitLimit));
      long[] totals =
          new PlaintextTally(query.plan())
              .computeTotals(
                  TestPopulation.RECORDS.subList(0, 5000).stream()
                      .map(x -> Collections.nCopies(unitLimit, x.evaluateColumns(query.plan())))
                      .toList());
      JsonNode bounds = releaseCells(query, totals, new SplittableRandom(1)).get(0).at(interval);
      widths[unitLimit / 4] = bounds.get(1).asDouble() - bounds.get(0).asDouble();
    }

    assertThat(widths[1] / widths[0]).isBetween(0.99, 1.01);
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "0.1, 30"})
  void countErrorIsThreeOverEpsilon(double epsilon, double expectedError) {
    CompiledQuery query = compileMeasure("count", epsilon);
    var random = new SplittableRandom(1);
    double[] errors = new double[1000];
    Arrays.setAll(
        errors,
        _ ->
            Math.abs(
                releaseCells(query, new long[] {1000}, random).at("/0/count").asLong() - 1000));
    Arrays.sort(errors);

    assertThat(errors[950]).isCloseTo(expectedError, within(expectedError / 3));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{type: linear_regression, outcome: event, covariates: {cost: {value: cost, min: 0, max: 1e6}}} | 1 | too small",
        "{type: linear_regression, outcome: event, covariates: {a: {value: age, min: 0, max: 90},"
            + " b: {value: 2 * age, min: 0, max: 180}}} | 1e15 | collinear",
        "{type: logistic_regression, outcome: event, covariates: {a: male, b: NOT male}} | 1e15 | collinear",
        "{type: logistic_regression, outcome: event, covariates: {a: male, b: NOT male}} | 1 | collinear",
        "{type: logistic_regression, outcome: event, covariates: {cost: {value: cost, min: 0, max: 1e6}}} | 1 | too small",
        "logistic regression, rare patterns | 0.045 | too small",
        "{type: logistic_regression, outcome: event, covariates: {age: {value: age, bins: [20, 45, 65, 75, 90]},"
            + " d1: d1, d2: d2, d3: d3, d4: d4, d5: d5, d6: d6, d7: d7}} | 0.1 | would be biased"
      })
  void unreliableRegressionSaysWhyAndGivesNoCoefficients(
      String measure, double epsilon, String reason) {
    JsonNode cell = releaseCell(measure, epsilon);

    assertThat(cell.get("coefficients").isNull()).as("%s", cell).isTrue();
    assertThat(cell.get("warning").asString()).contains(reason);
    assertThat(cell.get("warning").asString())
        .doesNotContain(reason.equals("collinear") ? "too small" : "collinear");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "type: logistic_regression, outcome: event",
        "type: linear_regression, outcome: {value: pressure, min: 80, max: 200}",
        "type: poisson_regression, time: days, event: died, max: 730"
      })
  void emptyLevelCostsOnlyItsOwnCoefficientAndAnEmptyReferenceItsTerm(String model) {
    String measure = "{" + model + ", covariates: {age: {value: age, bins: %s}, male: male}}";
    JsonNode expected =
        releaseCell(measure.formatted("[20, 65, 90]"), EXACT_EPSILON).get("coefficients");

    JsonNode emptyLevel = releaseCell(measure.formatted("[20, 65, 90, 91]"), EXACT_EPSILON);
    JsonNode emptyReference = releaseCell(measure.formatted("[0, 20, 65, 90]"), EXACT_EPSILON);

    assertThat(emptyLevel.get("coefficients"))
        .extracting(JsonNode::isNull)
        .containsExactly(false, false, true, false);
    assertThat(emptyReference.get("coefficients"))
        .extracting(JsonNode::isNull)
        .containsExactly(true, true, true, false);
    for (JsonNode cell : List.of(emptyLevel, emptyReference)) {
      assertThat(cell.at("/coefficients/3").asDouble())
          .isCloseTo(expected.get(2).asDouble(), within(1e-7));
      assertThat(cell.get("warning").asString()).contains("null coefficient");
    }
  }

  @Test
  void survivalIsNullWhereEventsAreSuppressedAndReturnsOnceTheyAddUp() {
    JsonNode cell =
        releaseCell(
            "{type: survival, time: days, event: died AND age = 20, bins: [0, 2, 1000]}",
            EXACT_EPSILON);

    JsonNode first = cell.at("/intervals/0");
    assertThat(first.get("at_risk").asInt()).isEqualTo(TestPopulation.SIZE);
    assertThat(List.of("events", "survival", "confidence_interval"))
        .allMatch(x -> first.get(x).isNull());
    assertThat(cell.at("/intervals/1/survival").asDouble()).isBetween(0.99, 0.9999);
    assertThat(List.of("at_risk", "events")).allMatch(x -> cell.at("/intervals/1/" + x).isNull());
    assertThat(first.get("warning").asString()).contains("too few events");
    assertThat(cell.findValues("warning")).hasSize(1);
    assertThat(cell.at("/intervals/1/suppressed").asBoolean()).isFalse();
  }

  @Test
  void survivalIsNullPastTheEndOfFollowUp() {
    JsonNode cell =
        releaseCell("{type: survival, time: days, event: died, bins: [0, 365, 2000]}", 1);

    assertThat(cell.findValues("survival"))
        .extracting(JsonNode::isNull)
        .containsExactly(false, true);
    assertThat(cell.at("/intervals/1/warning").asString())
        .contains("still followed")
        .doesNotContain("too few events");
  }

  /** Everyone dies or is censored on day 30, so the estimate at that edge is the share alive. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "30 | [0, 30] | 0",
        "30 | [0, 7, 30, 60] | 1",
        "2.5 | [0, 2.5] | 0",
        "0 | [0, 30] | 0"
      })
  void survivalAtAnEdgeIncludesTheEventsOfThatDay(String day, String bins, int intervalIndex) {
    double rate = releaseCell("{type: rate, event: died}", EXACT_EPSILON).get("rate").asDouble();

    JsonNode cell =
        releaseCell(
            "{type: survival, time: 'CASE WHEN died THEN %s ELSE 90 END', event: died, bins: %s}"
                .formatted(day, bins),
            EXACT_EPSILON);

    assertThat(cell.get("intervals").get(intervalIndex).get("survival").asDouble())
        .isCloseTo(1 - rate, within(1e-9));
  }

  /** One level leaves early in the follow-up, inside an interval of the single bin. */
  @Test
  void coxTableSaysWhenItsBinsDominateAnInterval() {
    var design = new StrongEffectDesign(1, 3, 3020, 2.5, 0.5, 600, 2500, 1);
    CompiledQuery query =
        compileMeasure(
            "{type: cox_regression, time: days, event: died, bins: [0, 3650], covariates: {d1: d1}}",
            1);

    JsonNode cell =
        new TestPopulation(
                query.plan(), design.createPersons().stream().map(x -> x.toRecord()).toList())
            .releaseCell(query, _ -> 1, new SplittableRandom(1));

    assertThat(cell.get("note").asString()).contains("add edges");
    assertThat(
            releaseCell(
                    "{type: cox_regression, time: days, event: died, bins: [0, 730], covariates: {d1: d1}}",
                    1)
                .has("note"))
        .isFalse();
  }

  @Test
  void coxModelCountsTheEventsAtItsLastEdge() {
    String measure =
        "{type: cox_regression, time: 'CASE WHEN died AND d1 THEN %d ELSE days END', event: died,"
            + " bins: [0, 365], covariates: {d1: d1}}";

    assertThat(releaseCell(measure.formatted(365), EXACT_EPSILON))
        .isEqualTo(releaseCell(measure.formatted(364), EXACT_EPSILON))
        .isNotEqualTo(releaseCell(measure.formatted(366), EXACT_EPSILON));
  }

  @Test
  void censoringOnTheLastDayOfAnIntervalDoesNotWidenIt() {
    String measure =
        "{type: survival, time: 'CASE WHEN died THEN LEAST(days, %d) ELSE %1$d END', event: died AND days < 365, bins: [0, 365]}";

    JsonNode lastDay = releaseCell(measure.formatted(364), EXACT_EPSILON).at("/intervals/0");
    JsonNode later = releaseCell(measure.formatted(365), EXACT_EPSILON).at("/intervals/0");

    assertThat(lastDay.at("/confidence_interval/0").asDouble())
        .isCloseTo(later.at("/confidence_interval/0").asDouble(), within(2e-4));
    assertThat(lastDay.get("survival").asDouble())
        .isCloseTo(1 - lastDay.get("events").asDouble() / TestPopulation.SIZE, within(1e-9));
  }

  @ParameterizedTest
  @CsvSource({
    "cost, 0, 3000, raise max",
    "cost, 0, 20000, raise max",
    "cost, 0, 100000, ",
    "pressure, 130, 200, lower min",
    "'LEAST(cost, 3000)', 0, 3000, "
  })
  void meanIsNullWithAReasonWhereClampingBiasesIt(
      String value, int min, int max, @Nullable String advice) {
    JsonNode cell =
        releaseCell("{type: mean, value: '%s', min: %d, max: %d}".formatted(value, min, max), 1);

    assertThat(cell.path("mean").isNull()).isEqualTo(advice != null);
    assertThat(cell.has("warning")).isEqualTo(advice != null);
    assertThat(cell.has("clamped_mean")).isEqualTo(advice != null);
    assertThat(cell.get("standard_deviation").isNumber()).isTrue();
    assertThat(
            cell.path("estimand").asString("").contains("clamped to [%d, %d]".formatted(min, max)))
        .isEqualTo(!value.startsWith("LEAST"));
    if (advice != null) {
      assertThat(cell.get("warning").asString()).contains(advice);
    }
  }

  @Test
  void slopeIsNullWithAReasonWhereClampingBiasesIt() {
    String measure =
        "{type: linear_regression, outcome: {value: pressure, min: 80, max: %d},"
            + " covariates: {age: {value: age, min: 0, max: 90}}}";

    JsonNode clamped = releaseCell(measure.formatted(135), 1);

    assertThat(clamped.get("coefficients")).hasSize(2).allMatch(JsonNode::isNull);
    assertThat(clamped.get("xtx").isNull()).isTrue();
    assertThat(clamped.get("warning").asString()).contains("'outcome' above max; raise max");
    assertThat(releaseCell(measure.formatted(220), 1).has("warning")).isFalse();
  }

  @Test
  void heavilyClampedCovariateLosesOnlyItsOwnCoefficientAndTheIntercept() {
    JsonNode cell =
        releaseCell(
            "{type: logistic_regression, outcome: event, covariates: {male: male, age: {value: age, min: 20, max: 50}}}",
            1);

    assertThat(cell.get("coefficients"))
        .extracting(JsonNode::isNull)
        .containsExactly(true, false, true);
    assertThat(cell.at("/clamped_shares/2").asDouble()).isCloseTo(39 / 70.0, within(0.03));
    assertThat(cell.get("warning").asString()).contains("'age' above max; raise max");
  }

  /** In a study of 12 measures, 214 events are just above their threshold. */
  @ParameterizedTest
  @ValueSource(doubles = {0.1, 0.11, 0.12})
  void intervalNearTheThresholdStaysFarFromZero(double epsilon) {
    CompiledQuery query = compileMeasure("rate", epsilon);
    var random = new SplittableRandom(1);

    List<JsonNode> cells =
        Stream.generate(() -> releaseCells(query, new long[] {4861 - 214, 214}, random).get(0))
            .limit(200)
            .filter(cell -> cell.has("rate"))
            .toList();

    assertThat(cells)
        .isNotEmpty()
        .allMatch(x -> x.at("/confidence_interval/0").asDouble() > 0.4 * x.get("rate").asDouble());
  }

  /** The reference level and the contrast of two other levels do not depend on the coding. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "type: logistic_regression, outcome: event",
        "type: linear_regression, outcome: {value: pressure, min: 50, max: 300}",
        "type: poisson_regression, time: days, event: died, max: 730",
        "type: cox_regression, time: days, event: died, bins: [0, 30]"
      })
  void covarianceGivesTheErrorOfAContrast(String model) {
    String measure = "{" + model + ", covariates: {male: male, age: \"CASE %s END\"}}";
    JsonNode cell =
        releaseCell(
            measure.formatted("WHEN age < 40 THEN 'a' WHEN age < 65 THEN 'b' ELSE 'c'"),
            EXACT_EPSILON);
    JsonNode recoded =
        releaseCell(
            measure.formatted(
                "WHEN age BETWEEN 40 AND 64 THEN 'b' WHEN age < 40 THEN 'a' ELSE 'c'"),
            EXACT_EPSILON);

    int last = cell.get("terms").size() - 1;
    JsonNode matrix = cell.get("covariance");
    double variance =
        matrix.get(last).get(last).asDouble()
            + matrix.get(last - 1).get(last - 1).asDouble()
            - 2 * matrix.get(last).get(last - 1).asDouble();
    assertThat(Math.sqrt(variance) / recoded.get("standard_errors").get(last).asDouble())
        .isCloseTo(1, within(model.matches(".*(poisson|cox).*") ? 0.05 : 1e-6));
    assertThat(Math.sqrt(matrix.get(last).get(last).asDouble()))
        .isCloseTo(cell.get("standard_errors").get(last).asDouble(), within(1e-8));
  }

  @ParameterizedTest
  @CsvSource({"1, 50000, true", "0.1, 500, false", "1, 200, false"})
  void standardDeviationIsNullWhereNoiseHidesIt(double epsilon, int cohortSize, boolean isShown) {
    CompiledQuery query =
        compileMeasure("{type: mean, value: pressure, min: 50, max: 300}", epsilon);
    var population = new TestPopulation(query.plan());
    var random = new SplittableRandom(1);

    List<JsonNode> cells =
        Stream.generate(() ->
                population.releaseCell(
                    query, TestPopulation.sampleWeights(cohortSize, random), random))
            .limit(500)
            .filter(cell -> cell.has("mean"))
            .toList();

    assertThat(cells)
        .isNotEmpty()
        .allMatch(cell -> cell.get("standard_deviation").isNumber() == isShown)
        .allMatch(cell -> cell.has("note") != isShown);
  }

  /** Alphabetical order would put {@code death} first, and give its weight to another stratum. */
  @ParameterizedTest
  @CsvSource({
    "min, kind",
    "max, kind",
    "first, 'LEAST(kind, kind)'",
    "first, 'GREATEST(kind, kind)'"
  })
  void levelsKeepTheDictionarysOrder(String aggregate, String expression) {
    CompiledQuery query =
        COMPILER.compile(
            """
            variables:
              kind: {aggregate: %s, value: record_type}
            group_by:
              kind: %s
            measure: {type: count}
            epsilon: %s
            """
                .formatted(aggregate, expression, EXACT_EPSILON));
    long[] totals = new TestPopulation(query.plan()).sumTotals(_ -> 1);
    long deathCount =
        TestPopulation.RECORDS.stream().filter(x -> x.values().get("record_type") == 4).count();

    JsonNode cells = releaseCells(query, totals, new SplittableRandom(1));

    assertThat(cells.findValuesAsString("kind"))
        .startsWith("inpatient", "emergency", "outpatient", "registry", "death");
    assertThat(cells.at("/4/count").asLong()).isEqualTo(deathCount);
  }

  @Test
  void quantileOutsideTheBinsIsNullWithAnOpenInterval() {
    JsonNode cell =
        releaseCell(
            "{type: quantiles, value: cost, bins: [2000, 5000, 20000], probabilities: [0.05, 0.7, 0.99]}",
            1);

    assertThat(cell.get("quantiles"))
        .extracting(JsonNode::isNull)
        .containsExactly(true, false, true);
    assertThat(cell.get("confidence_intervals"))
        .hasToString("[[null,1999],[5000,19999],[20000,null]]");
    assertThat(cell.get("warning").asString()).contains("extend bins");
  }

  @Test
  void rangeWhoseSquaresWouldOverflowIsRoundedToAMillionthOfIt() {
    double expected =
        TestPopulation.RECORDS.stream()
            .filter(person -> person.values().containsKey("cost"))
            .mapToLong(person -> Math.round((119 * person.values().get("cost") - 700) / 100.0))
            .average()
            .orElseThrow();

    JsonNode cell =
        releaseCell("{type: mean, value: 1.19 * cost - 7, min: -7, max: 1e6}", EXACT_EPSILON);

    assertThat(cell.get("mean").asDouble()).isCloseTo(expected, within(1e-4));
  }

  private static JsonNode releaseCell(String measure, double epsilon) {
    CompiledQuery query = compileMeasure(measure, epsilon);
    return new TestPopulation(query.plan()).releaseCell(query, _ -> 1, new SplittableRandom(1));
  }
}
