package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.query.ConfoundedPopulation.WEIGHT;

import com.google.common.math.StatsAccumulator;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Competing risks, entry, strata, splits and weights cover R's values on the population. */
@Tag("statistical")
class StudyCoverageTest {
  private static final int RUN_COUNT = Integer.getInteger("coverage.runs", 100);
  private static final String TIME = "time: exit_date - start_date, event: died, ";
  private static final String CURVE =
      "measure: {type: survival, " + TIME + "bins: [0, 90, 365, 730], ";
  private static final String COX = "measure: {type: cox_regression, " + TIME + "bins: [0, 730], ";
  private static final String POISSON =
      "measure: {type: poisson_regression, " + TIME + "max: 730, ";
  private static final String TREATED = "cohort: treated\n";
  private static final String EFFECT = "covariates: {treated: treated}}";
  private static final String SPLIT =
      "split_at: [surgery_date], covariates: {operated: surgery_date IS NOT NULL, treated: treated}}";
  private static final String AGE = "age: {value: age, min: 20, max: 89}";
  private static final String BANDS = "{value: age, bins: [20, 45, 65, 75, 90]}";
  private static final String SURVIVAL = "/intervals/2/confidence_interval";
  private static final String INCIDENCE = "/intervals/2/cumulative_incidence_interval";
  private static final String INTERVAL = "/confidence_interval";
  private static final String FIRST_TERM = "/confidence_intervals/0";
  private static final String SECOND_TERM = "/confidence_intervals/1";

  private static JsonNode expectedValues = MissingNode.getInstance();

  @BeforeAll
  static void computeExpectedValues(@TempDir Path directory) throws Exception {
    Path population = directory.resolve("population.csv");
    ConfoundedPopulation.writeCsv(population);
    expectedValues = RScripts.runScript("study_values.R", directory, population);
  }

  static Stream<Arguments> listDesigns() {
    return Stream.of(
        Arguments.of("competing risks", CURVE + "competing_event: competed}", INCIDENCE),
        Arguments.of(
            "survival beside competing risks", CURVE + "competing_event: competed}", SURVIVAL),
        Arguments.of("delayed entry", CURVE + "entry: entry}", SURVIVAL),
        Arguments.of(
            "competing risks and entry",
            CURVE + "entry: entry, competing_event: competed}",
            INCIDENCE),
        Arguments.of("weighted survival", TREATED + CURVE + WEIGHT + "}", SURVIVAL),
        Arguments.of(
            "weighted competing risks",
            TREATED + CURVE + WEIGHT + ", competing_event: competed}",
            INCIDENCE),
        Arguments.of(
            "weighted rate",
            TREATED + "measure: {type: rate, event: died, " + WEIGHT + "}",
            INTERVAL),
        Arguments.of(
            "weighted mean",
            TREATED + "measure: {type: mean, value: age, min: 20, max: 89, " + WEIGHT + "}",
            INTERVAL),
        Arguments.of(
            "weighted mean of a wide range",
            TREATED
                + "measure: {type: mean, value: age * 100.5, min: 0, max: 9000, "
                + WEIGHT
                + "}",
            INTERVAL),
        Arguments.of(
            "expected rate", "measure: {type: mean, value: score, min: 0, max: 1}", INTERVAL),
        Arguments.of(
            "incidence with entry",
            "measure: {type: incidence, " + TIME + "max: 730, entry: entry}",
            INTERVAL),
        Arguments.of("Poisson with entry", POISSON + "entry: entry, " + EFFECT, SECOND_TERM),
        Arguments.of(
            "weighted logistic",
            "measure: {type: logistic_regression, outcome: died, " + WEIGHT + ", " + EFFECT,
            SECOND_TERM),
        Arguments.of("weighted Poisson", POISSON + WEIGHT + ", " + EFFECT, SECOND_TERM),
        Arguments.of("split Poisson", POISSON + SPLIT, SECOND_TERM),
        Arguments.of("weighted Cox", COX + WEIGHT + ", " + EFFECT, FIRST_TERM),
        Arguments.of(
            "stratified Cox",
            COX + "strata: {age: " + BANDS + ", male: male}, " + EFFECT,
            FIRST_TERM),
        Arguments.of(
            "Cox with entry",
            COX + "entry: start_date + entry, covariates: {treated: treated, age: " + BANDS + "}}",
            FIRST_TERM),
        Arguments.of(
            "Cox with entry, a number",
            COX + "entry: entry, covariates: {" + AGE + ", treated: treated}}",
            FIRST_TERM),
        Arguments.of(
            "weighted logistic, a number",
            "measure: {type: logistic_regression, outcome: died, "
                + WEIGHT
                + ", covariates: {treated: treated, "
                + AGE
                + "}}",
            SECOND_TERM),
        Arguments.of(
            "split Poisson, intercept beside a number",
            POISSON + SPLIT.replace("treated: treated", AGE),
            FIRST_TERM),
        Arguments.of("split Cox", COX + SPLIT, FIRST_TERM),
        Arguments.of(
            "Cox with everything",
            COX + "entry: entry, strata: {male: male}, " + WEIGHT + ", " + SPLIT,
            FIRST_TERM));
  }

  /** The width is compared with the range of 95% of the intervals' centres. */
  @ParameterizedTest(name = "{0}")
  @MethodSource("listDesigns")
  void intervalsCoverRAndAreNotMuchWiderThanTheError(String name, String fields, String pointer) {
    CompiledQuery query = TestQueries.COMPILER.compile(ConfoundedPopulation.formatQuery(fields, 1));
    var population = new TestPopulation(query.plan(), ConfoundedPopulation.RECORDS);
    var random = new SplittableRandom(Integer.getInteger("coverage.seed", 1));
    var report = new StringBuilder("| " + name);
    for (int size : List.of(5_000, 50_000, 1_000_000)) {
      Coverage coverage = Coverage.EMPTY;
      var centres = new StatsAccumulator();
      var widths = new StatsAccumulator();
      for (int run = 0; run < RUN_COUNT; run++) {
        JsonNode interval =
            population
                .releaseCell(query, TestPopulation.sampleWeights(size, random), random)
                .at(pointer);
        coverage =
            coverage.addRuns(Coverage.checkInterval(interval, expectedValues.get(name).asDouble()));
        if (interval.path(0).isNumber()) {
          centres.add((interval.get(0).asDouble() + interval.get(1).asDouble()) / 2);
          widths.add(interval.get(1).asDouble() - interval.get(0).asDouble());
        }
      }
      double ratio =
          widths.count() < 2
              ? Double.NaN
              : widths.mean() / (2 * 1.96 * centres.sampleStandardDeviation());
      report.append(
          " | %.0f%% of %.0f%%, %.2f"
              .formatted(
                  100 - 100.0 * coverage.missCount() / coverage.releasedCount(),
                  100.0 * coverage.releasedCount() / RUN_COUNT,
                  ratio));
      assertThat(coverage.isNominal()).as(report.toString()).isTrue();
      if (size == 50_000) {
        assertThat(coverage.releasedCount()).as(report.toString()).isEqualTo(RUN_COUNT);
        assertThat(ratio).as(report.toString()).isLessThan(2);
      }
    }
    System.out.println(report + " |");
  }
}
