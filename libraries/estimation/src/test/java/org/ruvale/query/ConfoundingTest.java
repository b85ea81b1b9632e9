package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.query.TestQueries.compileMeasure;
import static org.ruvale.query.TestQueries.formatWinsorized;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.query.simulation.PlaintextRecord;
import tools.jackson.databind.JsonNode;

/**
 * The exposure {@code d1} has no effect, and correlates with a covariate that has one. Each run
 * draws new persons, so its interval must cover 0.
 */
@Execution(ExecutionMode.CONCURRENT)
@Tag("statistical")
class ConfoundingTest {
  private static final int RUN_COUNT = 20;
  private static final Map<String, String> MODELS =
      Map.of(
          "logistic", "logistic_regression, outcome: died",
          "Poisson", "poisson_regression, time: days, event: died, max: 1826",
          "Cox", "cox_regression, time: days, event: died, bins: [0, 1826]");

  /** The values of {@code cost} are between 1,900 and 2,100. */
  @ParameterizedTest
  @CsvSource({
    "logistic, 1900, 2100, 1, 20",
    "logistic, 1000, 3000, 1, 0",
    "logistic, 0, 200000, 1e15, 0",
    "Poisson, 1900, 2100, 1, 20",
    "Poisson, 1000, 3000, 1, 0",
    "Cox, 1900, 2700, 1, 18",
    "Cox, 1900, 2100, 1, 18",
    "Cox, 1000, 3000, 1, 0"
  })
  void newtonFitIsAdjustedForANumberOrNull(
      String model, int min, int max, double epsilon, int minReleasedCount) {
    Coverage coverage =
        simulateFits(
            formatMeasure(model, "x: " + formatWinsorized("cost", min, max)),
            epsilon,
            ConfoundingTest::createNumberRecord);

    assertThat(coverage).matches(Coverage::isNominal);
    assertThat(coverage.releasedCount()).isGreaterThanOrEqualTo(minReleasedCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Poisson", "Cox"})
  void newtonFitCoversBesideARareLevelWithAStrongEffect(String model) {
    Coverage coverage =
        simulateFits(
            formatMeasure(model, "d2: d2, x: " + formatWinsorized("cost", 1950, 2050)),
            1,
            random -> {
              boolean isExposed = random.nextDouble() < 0.15;
              boolean isComorbid = random.nextDouble() < (isExposed ? 0.1 : 0.002);
              double rate = (isComorbid ? 27.0 : 1) / 20_000;
              return createRecord(isExposed, isComorbid, random.nextLong(1950, 2051), rate, random);
            });

    assertThat(coverage).matches(Coverage::isNominal);
    assertThat(coverage.releasedCount()).isGreaterThan(RUN_COUNT * 3 / 4);
  }

  @Test
  void newtonPoissonFitCoversBesideSixRareLevels() {
    assertCoverageBesideSixRareLevels("Poisson", 0.27, 1.9, 15_000);
  }

  @Test
  void newtonCoxFitCoversBesideSixRareLevels() {
    assertCoverageBesideSixRareLevels("Cox", 0.43, 2.3, 6_000);
  }

  @Test
  void newtonFitWithFewEventsCoversBesideSixRareLevels() {
    assertCoverageBesideSixRareLevels("Poisson", 0.46, 1.6, 32_000);
  }

  @Test
  void newtonFitCoversBesideSixRareBooleans() {
    String booleans =
        "x1: cost = 1, x2: cost = 2, x3: cost = 3, x4: cost = 4, x5: cost = 5, x6: cost = 6";

    assertCoverageBesideSixRareLevels("Poisson", booleans, 0.27, 1.9, 15_000);
  }

  /** Six levels of {@code x}, each of about 1% of the persons, have the same {@code logRatio}. */
  private static void assertCoverageBesideSixRareLevels(
      String model, double exposedLevelShare, double logRatio, double meanEventDays) {
    String bins = "x: {value: cost, bins: [0, 1, 2, 3, 4, 5, 6, 7]}";
    assertCoverageBesideSixRareLevels(model, bins, exposedLevelShare, logRatio, meanEventDays);
  }

  private static void assertCoverageBesideSixRareLevels(
      String model,
      String levelTerms,
      double exposedLevelShare,
      double logRatio,
      double meanEventDays) {
    String covariates = levelTerms + ", y: " + formatWinsorized("pressure", 90, 180);

    Coverage coverage =
        simulateFits(
            formatMeasure(model, covariates),
            1,
            random -> {
              boolean isExposed = random.nextDouble() < 0.15;
              boolean hasLevel = random.nextDouble() < (isExposed ? exposedLevelShare : 0.002);
              long level = hasLevel ? random.nextLong(1, 7) : 0;
              long pressure = Math.round(Math.clamp(random.nextGaussian(135, 20), 90, 180));
              double rate =
                  Math.exp((hasLevel ? logRatio : 0) + 0.01 * (pressure - 135)) / meanEventDays;
              return addPressure(createRecord(isExposed, false, level, rate, random), pressure);
            });

    assertThat(coverage).matches(Coverage::isNominal);
    assertThat(coverage.releasedCount()).isGreaterThan(RUN_COUNT * 3 / 4);
  }

  /** The two numbers have a correlation of 0.98, and their difference is the confounder. */
  @ParameterizedTest
  @ValueSource(strings = {"logistic", "Poisson", "Cox"})
  void newtonFitIsAdjustedForTwoCorrelatedNumbersOrNull(String model) {
    String numbers =
        "x: %s, y: %s"
            .formatted(formatWinsorized("cost", 90, 180), formatWinsorized("pressure", 90, 180));

    Coverage coverage =
        simulateFits(formatMeasure(model, numbers), 1, ConfoundingTest::createCorrelatedRecord);

    assertThat(coverage).matches(Coverage::isNominal);
    assertThat(coverage.releasedCount()).isGreaterThanOrEqualTo(18);
  }

  private static PlaintextRecord createCorrelatedRecord(RandomGenerator random) {
    boolean isExposed = random.nextDouble() < 0.4;
    long pressure = Math.round(Math.clamp(random.nextGaussian(135, 18), 100, 170));
    long change = Math.round(random.nextGaussian(isExposed ? 2.5 : -1.5, 3));
    double rate = Math.exp(0.2 * change) / 10_000;
    return addPressure(createRecord(isExposed, false, pressure + change, rate, random), pressure);
  }

  /** Over 16 groups need a table fit. Nearly all events have the highest value of the number. */
  @Test
  void tableFitIsAdjustedForANumberOrNull() {
    String measure =
        formatMeasure("logistic", "x: " + formatWinsorized("cost", 0, 2))
            + "\ngroup_by: {a: d3, b: d4, c: d5, d: d6, e: d7}";

    Coverage coverage =
        simulateFits(
            measure,
            1,
            random -> {
              boolean isExposed = random.nextDouble() < 0.4;
              long stage = random.nextDouble() < (isExposed ? 0.7 : 0.15) ? 2 : random.nextInt(2);
              double rate = Math.exp(3.8 * (stage - 2)) / 20_000;
              return createRecord(isExposed, false, stage, rate, random);
            });

    assertThat(coverage).matches(Coverage::isNominal);
  }

  private static String formatMeasure(String model, String confounders) {
    return "{type: %s, covariates: {%s, d1: d1}}".formatted(MODELS.get(model), confounders);
  }

  private static PlaintextRecord createNumberRecord(RandomGenerator random) {
    boolean isExposed = random.nextDouble() < 0.4;
    double deviations = Math.clamp(random.nextGaussian() + (isExposed ? 0.7 : -0.5), -3.3, 3.3);
    double rate = Math.exp(0.6 * deviations) / 10_000;
    return createRecord(isExposed, false, Math.round(2000 + 30 * deviations), rate, random);
  }

  private static PlaintextRecord createRecord(
      boolean isExposed, boolean isComorbid, long cost, double rate, RandomGenerator random) {
    double eventDay = random.nextExponential() / rate;
    double lastDay = random.nextDouble(1, 1800);
    return new PlaintextRecord(
        Map.of(
            "start_date",
            19_000L,
            "end_date",
            19_001L + (long) Math.min(eventDay, lastDay),
            "record_type",
            eventDay < lastDay ? 4L : 0L,
            "cost",
            cost),
        Map.of("diagnoses", List.of(isExposed ? "D1" : "Z1", isComorbid ? "D2" : "Z2")));
  }

  private static PlaintextRecord addPressure(PlaintextRecord record, long pressure) {
    var values = new HashMap<>(record.values());
    values.put("systolic_bp", pressure);
    return new PlaintextRecord(values, record.codes());
  }

  /** Returns the coverage of the last coefficient in the first group. */
  private static Coverage simulateFits(
      String measure, double epsilon, Function<RandomGenerator, PlaintextRecord> createRecord) {
    CompiledQuery query = compileMeasure(measure, epsilon);
    var random = new SplittableRandom(1);
    Coverage coverage = Coverage.EMPTY;
    for (int run = 0; run < RUN_COUNT; run++) {
      List<PlaintextRecord> records =
          Stream.generate(() -> createRecord.apply(random)).limit(TestPopulation.SIZE).toList();
      JsonNode cell = new TestPopulation(query.plan(), records).releaseCell(query, _ -> 1, random);
      JsonNode interval = cell.path("confidence_intervals").path(cell.get("terms").size() - 1);
      assertThat(interval.path(0).isNumber() || cell.has("warning")).as("%s", cell).isTrue();
      coverage = coverage.addRuns(Coverage.checkInterval(interval, 0));
    }
    return coverage;
  }
}
