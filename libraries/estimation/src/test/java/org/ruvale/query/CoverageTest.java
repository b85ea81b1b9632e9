package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.ruvale.query.Coverage.computeMissLimit;
import static org.ruvale.query.TestQueries.EXACT_EPSILON;
import static org.ruvale.query.TestQueries.compileMeasure;
import static org.ruvale.query.TestQueries.formatWinsorized;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/**
 * Draws cohorts from a fixed population, and checks that each interval covers the population's
 * value, which R computes from exact times and values. It prints the accuracy table of the manual.
 */
@Execution(ExecutionMode.CONCURRENT)
@Tag("statistical")
class CoverageTest {
  private static final int RUN_COUNT = Integer.getInteger("coverage.runs", 200);
  private static final List<Integer> COHORT_SIZES = List.of(1_000, 5_000, 50_000, 1_000_000);
  private static final double EPSILON =
      Double.parseDouble(System.getProperty("coverage.epsilon", "1"));

  /** Marks a measure whose numbers are not winsorized. R's fit is to the clamped values. */
  private static final String PLAIN_BOUNDS_SUFFIX = ", plain bounds";

  private static final String LAST_DAY_SURVIVAL = "survival to the last day";

  private static JsonNode populationValues;

  /**
   * The runs of one estimate at one cohort size.
   *
   * @param meanWidth of the released intervals, relative to R's for a cohort of that size; or NaN
   */
  private record Outcome(int releasedCount, int missCount, double meanWidth) {}

  @BeforeAll
  static void computePopulationValuesInR(@TempDir Path directory) throws Exception {
    Path records = directory.resolve("records.csv");
    TestPopulation.writeCsv(records);
    populationValues = RScripts.runScript("population_values.R", directory, records);
  }

  /** Lists each fit of ten covariates twice: with winsorized numbers, and with plain bounds. */
  static List<String> listMeasures() {
    return TestQueries.MEASURES.keySet().stream()
        .filter(name -> !name.equals("count"))
        .flatMap(name ->
            formatPlainBounds(name).equals(TestQueries.MEASURES.get(name))
                ? Stream.of(name)
                : Stream.of(name, name + PLAIN_BOUNDS_SUFFIX))
        .toList();
  }

  private static String formatPlainBounds(String measure) {
    return TestQueries.MEASURES
        .get(measure)
        .replace(formatWinsorized("age", 20, 89), "{value: age, min: 20, max: 89}")
        .replace(formatWinsorized("bmi", 18, 38), "{value: bmi, min: 18, max: 38}");
  }

  private static CompiledQuery compileVariant(String measure, double epsilon) {
    if (measure.equals(LAST_DAY_SURVIVAL)) {
      return compileMeasure(
          TestQueries.MEASURES.get("survival to the end of follow-up").replace("1000", "1095"),
          epsilon);
    }
    String name = measure.replace(PLAIN_BOUNDS_SUFFIX, "");
    return compileMeasure(name.equals(measure) ? name : formatPlainBounds(name), epsilon);
  }

  private static JsonNode getExpectedValues(String measure) {
    return populationValues.get(measure.replace(PLAIN_BOUNDS_SUFFIX, ""));
  }

  /**
   * Returns the smaller of two limits: the binomial one for {@code releasedCount} intervals, and
   * three standard deviations above 7% of {@code runCount}, which is lower for few runs.
   */
  private static int computeStrictMissLimit(int releasedCount, int runCount) {
    return Math.min(
        computeMissLimit(releasedCount),
        (int) (0.07 * runCount + 3 * Math.sqrt(0.07 * 0.93 * runCount)));
  }

  @ParameterizedTest
  @MethodSource("listMeasures")
  void intervalsCoverThePopulationValue(String measure) {
    assertCoverage(measure, compileVariant(measure, EPSILON));
  }

  /** The study's other measures make Gaussian noise the smaller one. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "rate",
        "standardized rate",
        "mean",
        "mean of a long tail",
        "mean of a score",
        "quantiles",
        "incidence",
        "survival by month",
        "linear regression",
        "logistic regression",
        "Poisson regression",
        "Cox regression, rare patterns"
      })
  void intervalsCoverThePopulationValueWithGaussianNoise(String measure) {
    CompiledQuery query =
        compileMeasure(TestQueries.formatStudy(TestQueries.MEASURES.get(measure), 32), 5 * EPSILON);

    assertThat(query.mechanism().allocations()).allMatch(x -> x.noise().isGaussian());
    assertCoverage(measure, query);
  }

  private static void assertCoverage(String measure, CompiledQuery query) {
    var population = new TestPopulation(query.plan());

    List<List<Outcome>> outcomes =
        COHORT_SIZES.parallelStream()
            .map(size -> simulateCohorts(measure, query, population, size, getRunCount(query)))
            .toList();

    System.out.println(
        outcomes.stream()
            .map(x -> formatOutcomes(x, getRunCount(query)))
            .collect(Collectors.joining(" | ", "| " + measure + " | ", " |")));
    assertThat(outcomes.getLast().getFirst().releasedCount).isEqualTo(getRunCount(query));
    List<Outcome> all = outcomes.stream().flatMap(List::stream).toList();
    assertThat(all)
        .allMatch(x -> x.missCount <= computeStrictMissLimit(x.releasedCount, getRunCount(query)));
    int releasedCount = all.stream().mapToInt(Outcome::releasedCount).sum();
    // A measure's estimates together detect a smaller deficit than each one does.
    assertThat(all.stream().mapToInt(Outcome::missCount).sum())
        .isLessThanOrEqualTo(computeStrictMissLimit(releasedCount, releasedCount));
  }

  /** Without noise or sampling, only binning is left between an estimate and R's. */
  @ParameterizedTest
  @MethodSource("listMeasures")
  void estimatesOfThePopulationItselfEqualR(String measure) {
    CompiledQuery query = compileVariant(measure, EXACT_EPSILON);
    JsonNode cell =
        new TestPopulation(query.plan()).releaseCell(query, _ -> 1, new SplittableRandom(1));
    JsonNode expected = getExpectedValues(measure).get("values");

    for (int index = 0; index < expected.size(); index++) {
      JsonNode estimate = getEstimate(cell, index);
      JsonNode interval = getInterval(cell, index);
      if (measure.equals("quantiles of a long tail") && index == 2) {
        assertThat(estimate.isNull()).as("a quantile above the last edge").isTrue();
        continue;
      }
      assertThat(estimate.isNumber()).as("%s of %s is released", index, cell).isTrue();
      double width = interval.get(1).asDouble() - interval.get(0).asDouble();
      assertThat(Math.abs(estimate.asDouble() - expected.get(index).asDouble()))
          .as("%s of %s", index, cell)
          .isLessThanOrEqualTo(getMaxRelativeError(measure) * width);
    }
  }

  @ExpectedToFail(
      value = "Survival is null at an edge to which too few persons are followed",
      withExceptions = AssertionError.class)
  @Test
  void survivalToTheLastDayOfFollowUpEqualsR() {
    estimatesOfThePopulationItselfEqualR(LAST_DAY_SURVIVAL);
  }

  /** Returns the error that bins may cause, in interval widths. */
  private static double getMaxRelativeError(String measure) {
    if (measure.matches("quantiles|quantiles.*tail")) {
      return 0.15;
    }
    if (measure.matches("survival.*|Cox.*")) {
      return measure.matches(".*(end of follow-up|last day)") ? 0.03 : 0.004;
    }
    return 1e-4;
  }

  /** The population is repeated to 2M and 180M persons, so its rounding errors add up. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "logistic regression, rare patterns",
        "logistic regression, 10 covariates",
        "logistic regression, 10 covariates, plain bounds",
        "logistic regression, rare events and strong effects",
        "Poisson regression, 10 covariates",
        "Poisson regression, 10 covariates, plain bounds"
      })
  void newtonFitOfALargeCohortEqualsR(String measure) {
    CompiledQuery query = compileVariant(measure, EXACT_EPSILON);
    var population = new TestPopulation(query.plan());
    JsonNode expected = getExpectedValues(measure);

    for (int weight : List.of(100, 9_000)) {
      JsonNode cell = population.releaseCell(query, _ -> weight, new SplittableRandom(1));

      for (int index = 0; index < expected.get("values").size(); index++) {
        double error = expected.get("standard_errors").get(index).asDouble() / Math.sqrt(weight);
        assertThat(getEstimate(cell, index).asDouble())
            .as("%s of %s", index, cell)
            .isCloseTo(expected.get("values").get(index).asDouble(), within(0.02 * error));
      }
    }
  }

  /** The noise is unbounded, so a coefficient may be null once in each full 1,000 runs. */
  @ParameterizedTest
  @CsvSource({
    "logistic, true",
    "Poisson, true",
    "Cox, true",
    "logistic, false",
    "Poisson, false",
    "Cox, false"
  })
  void tenCovariatesOn50000PersonsAreReleasedWithNarrowIntervals(String model, boolean winsorizes) {
    String measure = model + " regression, 10 covariates" + (winsorizes ? "" : PLAIN_BOUNDS_SUFFIX);
    CompiledQuery query = compileVariant(measure, 1);

    List<Outcome> outcomes =
        simulateCohorts(measure, query, new TestPopulation(query.plan()), 50_000, RUN_COUNT);

    System.out.println(measure + ": " + formatOutcomes(outcomes, RUN_COUNT));
    assertThat(outcomes)
        .allMatch(outcome -> outcome.releasedCount >= RUN_COUNT - RUN_COUNT / 1000)
        .allMatch(outcome -> outcome.missCount <= computeMissLimit(outcome.releasedCount))
        // The hazard models are misspecified, and allow for the residuals that weights remove.
        .allMatch(outcome -> outcome.meanWidth <= (model.equals("logistic") ? 1.5 : 2));
  }

  @ExpectedToFail(
      value = "The intervals allow for the residuals that weights remove from a misspecified model",
      withExceptions = AssertionError.class)
  @Test
  void hazardModelOfTenCovariatesHasAtMostOneAndAHalfTimesTheWidthOfR() {
    for (String model : List.of("Poisson", "Cox")) {
      String measure = model + " regression, 10 covariates";
      CompiledQuery query = compileMeasure(measure, 1);

      assertThat(simulateCohorts(measure, query, new TestPopulation(query.plan()), 50_000, 20))
          .allMatch(outcome -> outcome.meanWidth <= 1.5);
    }
  }

  /** Almost nobody is followed to day 1,095, so the last estimate must cover or have a reason. */
  @ParameterizedTest
  @ValueSource(ints = {5_000, 50_000, 1_000_000})
  void survivalToTheLastDayOfFollowUpCoversOrHasAReason(int cohortSize) {
    CompiledQuery query = compileVariant(LAST_DAY_SURVIVAL, 1);

    List<Outcome> outcomes =
        simulateCohorts(
            LAST_DAY_SURVIVAL, query, new TestPopulation(query.plan()), cohortSize, RUN_COUNT);

    assertThat(outcomes.getFirst().releasedCount)
        .isGreaterThanOrEqualTo(cohortSize < 50_000 ? RUN_COUNT * 95 / 100 : RUN_COUNT);
    assertThat(outcomes).allMatch(x -> x.missCount <= computeMissLimit(x.releasedCount));
  }

  /** Almost every unit is at the lower bound of {@code x}, so the noise hides its variance. */
  @Test
  void hiddenNumberIsNullWithAReason() {
    CompiledQuery query =
        compileMeasure(
            "{type: logistic_regression, outcome: event, covariates: {male: male,"
                + " x: {value: 'CASE WHEN pressure > 175 THEN pressure ELSE 175 END', min: 175, max: 200}}}",
            1);

    JsonNode cell =
        new TestPopulation(query.plan()).releaseCell(query, _ -> 1, new SplittableRandom(1));

    assertThat(cell.at("/coefficients/2").isNumber()).as("%s", cell).isFalse();
    assertThat(cell.get("warning").asString()).contains("narrow a number's min and max");
  }

  /** Two pairs of covariates are nearly collinear, and the model lacks strong interactions. */
  @ParameterizedTest
  @CsvSource({"true, 100, 180", "true, 80, 200", "false, 100, 180", "false, 80, 200"})
  void intervalsCoverInAMisspecifiedModelOfCorrelatedCovariates(
      boolean winsorizes, int min, int max) {
    assertThat(simulateMisspecifiedModel(winsorizes, min, max))
        .allMatch(outcome -> outcome.releasedCount >= 0.95 * RUN_COUNT)
        .allMatch(outcome -> outcome.missCount <= computeMissLimit(outcome.releasedCount));
  }

  private static List<Outcome> simulateMisspecifiedModel(boolean winsorizes, int min, int max) {
    CompiledQuery query =
        compileMeasure(
            "{type: cox_regression, time: days, bins: [0, 60, 180, 365, 730],"
                + " event: died AND (d1 OR (age > 60 AND male) OR pressure > 150),"
                + " covariates: {age: "
                + (winsorizes ? formatWinsorized("age", 20, 89) : "{value: age, min: 20, max: 89}")
                + ", old: age >= 65, male: male,"
                + " d1: d1, d2: d2, either: d1 OR d3, pressure: "
                + (winsorizes
                    ? formatWinsorized("pressure", min, max)
                    : "{value: pressure, min: %d, max: %d}".formatted(min, max))
                + "}}",
            1);

    return simulateCohorts(
        "Cox regression, correlated covariates from " + min,
        query,
        new TestPopulation(query.plan()),
        200_000,
        RUN_COUNT);
  }

  /** The rarest levels are released in a tenth to a half of the runs, when chance adds events. */
  @ParameterizedTest
  @CsvSource({
    "logistic, 14000, true",
    "logistic, 20000, true",
    "Cox, 20000, true",
    "logistic, 14000, false",
    "logistic, 20000, false",
    "Cox, 20000, false"
  })
  void releasedIntervalsOfRareLevelsCover(String model, int cohortSize, boolean winsorizes) {
    String measure = model + " regression, rare events" + (winsorizes ? "" : PLAIN_BOUNDS_SUFFIX);
    CompiledQuery query = compileVariant(measure, 1);

    List<Outcome> outcomes =
        simulateCohorts(measure, query, new TestPopulation(query.plan()), cohortSize, RUN_COUNT);

    assertThat(outcomes)
        .anyMatch(x -> x.releasedCount > 0.05 * RUN_COUNT && x.releasedCount < 0.5 * RUN_COUNT)
        .allMatch(x -> x.missCount <= computeStrictMissLimit(x.releasedCount, x.releasedCount));
  }

  /** A Newton fit reads the whole cohort in each step, so one with many columns gets fewer runs. */
  private static int getRunCount(CompiledQuery query) {
    if (query.mechanism().fits().isEmpty()) {
      return RUN_COUNT;
    }
    int columnCount = query.plan().tabulation().listFitColumns().size();
    return RUN_COUNT / (columnCount > 0 && columnCount <= 5 ? 2 : 10);
  }

  private static List<Outcome> simulateCohorts(
      String measure,
      CompiledQuery query,
      TestPopulation population,
      int cohortSize,
      int runCount) {
    var random = new SplittableRandom(cohortSize);
    List<JsonNode> cells =
        IntStream.range(0, runCount)
            .mapToObj(_ ->
                population.releaseCell(
                    query, TestPopulation.sampleWeights(cohortSize, random), random))
            .toList();
    JsonNode expected = getExpectedValues(measure);
    var outcomes = new ArrayList<Outcome>();
    for (int index = 0; index < expected.get("values").size(); index++) {
      double value = expected.get("values").get(index).asDouble();
      double expectedWidth =
          3.92
              * expected.get("standard_errors").path(index).asDouble(Double.NaN)
              * Math.sqrt((double) TestPopulation.SIZE / cohortSize);
      int releasedCount = 0;
      int missCount = 0;
      double width = 0;
      for (JsonNode cell : cells) {
        if (getEstimate(cell, index).isNumber()) {
          JsonNode interval = getInterval(cell, index);
          double lower =
              interval.get(0).isNull() ? Double.NEGATIVE_INFINITY : interval.get(0).asDouble();
          double upper =
              interval.get(1).isNull() ? Double.POSITIVE_INFINITY : interval.get(1).asDouble();
          releasedCount++;
          missCount += lower <= value && value <= upper ? 0 : 1;
          width += (upper - lower) / expectedWidth;
        } else {
          assertThat(cell.get("suppressed").asBoolean() || cell.findValue("warning") != null)
              .as("%s gives a reason", cell)
              .isTrue();
        }
      }
      outcomes.add(new Outcome(releasedCount, missCount, width / releasedCount));
    }
    return outcomes;
  }

  private static JsonNode getEstimate(JsonNode cell, int index) {
    if (cell.has("intervals")) {
      return cell.get("intervals").get(index).get("survival");
    }
    return cell.has("confidence_intervals")
        ? cell.path(cell.has("quantiles") ? "quantiles" : "coefficients").path(index)
        : cell.path(cell.has("mean") ? "mean" : "rate");
  }

  private static JsonNode getInterval(JsonNode cell, int index) {
    return cell.has("confidence_intervals")
        ? cell.get("confidence_intervals").get(index)
        : (cell.has("intervals") ? cell.get("intervals").get(index) : cell)
            .get("confidence_interval");
  }

  private static String formatOutcomes(List<Outcome> outcomes, int runCount) {
    double releasedCount = outcomes.stream().mapToInt(Outcome::releasedCount).sum();
    if (releasedCount == 0) {
      return "none";
    }
    double coverage = 1 - outcomes.stream().mapToInt(Outcome::missCount).sum() / releasedCount;
    double width =
        outcomes.stream().mapToDouble(Outcome::meanWidth).filter(Double::isFinite).max().orElse(0);
    return "%.0f%% of %.0f%%"
            .formatted(100 * coverage, 100 * releasedCount / outcomes.size() / runCount)
        + (width > 0 ? ", %.2f".formatted(width) : "");
  }
}
