package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;
import static org.ruvale.query.TestQueries.COMPILER;
import static org.ruvale.query.TestQueries.compileMeasure;
import static org.ruvale.query.TestQueries.formatQuery;

import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.query.fit.WeightedRows;
import org.ruvale.query.measure.Assumptions;
import org.ruvale.query.result.ReleasePredictions;
import org.ruvale.query.result.ResultBuilder;
import org.ruvale.query.simulation.PlaintextRecord;
import org.ruvale.query.simulation.PlaintextRelease;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Compares a dry run's predictions with the releases of whole plans on generated records. */
@Execution(ExecutionMode.CONCURRENT)
class ReleasePredictionsTest {
  private static final int PERSON_COUNT = 4_000;
  private static final int EVENT_COUNT = 400;
  private static final double LEVEL_SHARE = 0.3;
  private static final Assumptions ASSUMPTIONS =
      Assumptions.parseText("persons=4000, events=400, level_share=0.3");

  private static final List<PlaintextRecord> RECORDS = createRecords();

  /** Bisects epsilon for a probability near a half, where it is most sensitive, and doubles it. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1 | {type: rate, event: died} | /confidence_interval",
        "3 | {type: rate, event: died} | /confidence_interval",
        "1 | {type: rate, event: died, standardize: {by: {d1: d1}, weights: [7, 3]}} | /confidence_interval",
        "1 | {type: mean, value: pressure, min: 80, max: 200} | /confidence_interval",
        "1 | {type: mean, value: cost, min: 0, max: 600000} | /confidence_interval",
        "1 | {type: mean, value: died, min: 0, max: 1} | /confidence_interval",
        "1 | {type: quantiles, value: age, bins: [0, 30, 60, 91], probabilities: [0.5]} | /confidence_intervals/0",
        "1 | {type: incidence, time: days, event: died, max: 700} | /confidence_interval",
        "1 | {type: survival, time: days, event: died, bins: [0, 700]} | /intervals/0/confidence_interval",
        "1 | {type: linear_regression, outcome: {value: pressure, min: 80, max: 200}, covariates: {d1: d1, d2: d2}} | /confidence_intervals/1",
        "1 | {type: logistic_regression, outcome: died, covariates: {d1: d1, d2: d2}} | /confidence_intervals/1",
        "3 | {type: logistic_regression, outcome: died, covariates: {d1: d1, d2: d2}} | /confidence_intervals/1",
        "1 | {type: poisson_regression, time: days, event: died, max: 700, covariates: {d1: d1, d2: d2}} | /confidence_intervals/1",
        "1 | {type: cox_regression, time: days, event: died, bins: [0, 700], covariates: {d1: d1, d2: d2}} | /confidence_intervals/0",
        "1 | {type: logistic_regression, outcome: died, covariates: {d1: d1, x: {value: pressure, min: 80, max: 200}}} | /confidence_intervals/1",
        "1 | {type: cox_regression, time: days, event: died, bins: [0, 700], covariates: {d1: d1, x: {value: pressure, min: 80, max: 200}}} | /confidence_intervals/0"
      })
  void predictionsMatchTheRatesAndWidthsOfReleases(int unitLimit, String measure, String pointer) {
    double low = measure.contains("x: {") ? 0.1 : 0.003;
    double high = 5;
    double epsilon = 1;
    for (int step = 0; step < 12; step++) {
      epsilon = Math.sqrt(low * high);
      double probability =
          predictRelease(compileQuery(measure, epsilon, unitLimit))
              .get("release_probability")
              .asDouble();
      if (Math.abs(probability - 0.5) < 0.25) {
        break;
      }
      low = probability < 0.5 ? epsilon : low;
      high = probability < 0.5 ? high : epsilon;
    }

    for (double factor : List.of(1.0, 2.0)) {
      CompiledQuery query = compileQuery(measure, factor * epsilon, unitLimit);
      JsonNode prediction = predictRelease(query);
      int runCount = query.mechanism().fits().isEmpty() ? 400 : 30;
      List<Double> widths = listReleasedWidths(query, runCount, pointer);
      double rate = (double) widths.size() / runCount;
      double width = widths.isEmpty() ? Double.NaN : Quantiles.median().compute(widths);
      System.out.printf(
          "%s at %.3f: %s; released %.2f, %.3g%n",
          measure, factor * epsilon, prediction, rate, width);

      double error =
          0.5 * Math.sqrt(1.0 / runCount + 1 / prediction.get("simulated_runs").asDouble());
      assertThat(prediction.get("release_probability").asDouble())
          .isCloseTo(rate, within(factor > 1 ? 2 * error : 4 * error));
      assertThat(prediction.get("interval_width").asDouble() / width).isBetween(0.75, 1.33);
    }
  }

  /** At epsilon 1 the threshold is 31, and the noise is at least 0 in 73% of runs. */
  @ParameterizedTest
  @CsvSource({"9, 0", "31, 0.73", "33, 0.96", "1000000000, 1"})
  void countFollowsTheLaplaceDistribution(long personCount, double expected) {
    CompiledQuery query = COMPILER.compile("{measure: {type: count}, epsilon: 1}");

    JsonNode prediction =
        ReleasePredictions.predictReleases(query, Assumptions.parseText("persons=" + personCount))
            .get(0);

    assertThat(prediction.get("release_probability").asDouble()).isCloseTo(expected, within(0.05));
  }

  @Test
  void eachMeasureOfAStudyHasAPredictionOrSaysWhatToAssume() {
    CompiledQuery query =
        compileMeasure("{all: {type: count}, deaths: {type: rate, event: died}}", 1);

    JsonNode predictions =
        ReleasePredictions.predictReleases(query, Assumptions.parseText("persons=500"));

    assertThat(predictions.findValuesAsString("measure")).containsExactly("all", "deaths");
    assertThat(predictions.at("/0/release_probability").asDouble()).isEqualTo(1);
    assertThat(predictions.at("/1/note").asString()).contains("assume events");
  }

  @ParameterizedTest
  @CsvSource({
    "'persons=0,events=0'",
    "'persons=5000,events=5000'",
    "'persons=1e9,events=1e8,level_share=0.9,standard_deviation=0'"
  })
  void extremeAssumptionsHaveAPredictionForEachMeasure(String text) {
    for (String measure : TestQueries.MEASURES.keySet()) {
      if (!measure.matches(".*(, 10 cov|, rare events|strong).*")) {
        assertThat(
                ReleasePredictions.predictReleases(
                        compileMeasure(measure, 1), Assumptions.parseText(text))
                    .toString())
            .as(measure)
            .containsAnyOf("release_probability", "overflow");
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "events=5 | needs persons",
        "persons=10,000 | without thousands separators",
        "people=5 | for the names persons",
        "persons=5,events=6 | events must be an integer from 0 to 5",
        "persons=2.5 | persons must be an integer",
        "persons=NaN | expected a number",
        "persons=-1 | not negative",
        "persons=5,persons=6 | twice",
        "persons=5,level_share=1 | between 0 and 1"
      })
  void invalidAssumptionsAreRefused(String text, String message) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Assumptions.parseText(text))
        .withMessageContaining(message);
  }

  /**
   * A level with the dry run's count is released in about 95% of runs, and one with less rarely.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "type: logistic_regression, outcome: died | 400",
        "type: poisson_regression, time: days, event: died, max: 700 | 400",
        "type: cox_regression, time: days, event: died, bins: [0, 700] | 400",
        "type: linear_regression, outcome: {value: pressure, min: 80, max: 200} | 4000"
      })
  void dryRunHasTheSmallestLikelyLevel(String model, int count) {
    String measure = "{" + model + ", covariates: {d1: d1, d2: d2}}";
    double epsilon = 1;
    for (int step = 0; step < 6; step++) {
      JsonNode dryRun =
          JsonMapper.shared()
              .readTree(ResultBuilder.buildDryRun(compileQuery(measure, epsilon, 1)));
      epsilon *= dryRun.get("smallest_likely_level").asDouble() / (LEVEL_SHARE * count);
    }
    String pointer = "/confidence_intervals/1";

    assertThat(listReleasedWidths(compileQuery(measure, epsilon, 1), 100, pointer))
        .hasSizeGreaterThan(90);
    assertThat(listReleasedWidths(compileQuery(measure, 0.6 * epsilon, 1), 100, pointer))
        .hasSizeLessThan(10);
  }

  private static CompiledQuery compileQuery(String measure, double epsilon, int unitLimit) {
    return COMPILER.compile(formatQuery(measure, Math.round(1e5 * epsilon) / 1e5, unitLimit));
  }

  private static JsonNode predictRelease(CompiledQuery query) {
    return ReleasePredictions.predictReleases(query, ASSUMPTIONS).get(0);
  }

  private static List<Double> listReleasedWidths(
      CompiledQuery query, int runCount, String pointer) {
    long[] totals = new long[query.plan().tabulation().getTotalCount()];
    WeightedRows units =
        PlaintextRelease.tallyPersons(
            query.plan(),
            RECORDS.stream().map(x -> List.of(x.evaluateColumns(query.plan()))).toList(),
            totals);
    var random = new SplittableRandom(1);
    var widths = new ArrayList<Double>();
    for (int run = 0; run < runCount; run++) {
      long[] output = PlaintextRelease.releaseCohort(query.plan(), totals, units, random);
      JsonNode interval = PlanSimulator.buildResult(query, output).at("/cells/0" + pointer);
      if (interval.path(0).isNumber()) {
        widths.add(interval.get(1).asDouble() - interval.get(0).asDouble());
      }
    }
    return widths;
  }

  /** The first persons die. Each hundred has the exact shares of two independent diagnoses. */
  private static List<PlaintextRecord> createRecords() {
    var random = new SplittableRandom(1);
    return IntStream.range(0, PERSON_COUNT)
        .mapToObj(person -> {
          boolean died = person < EVENT_COUNT;
          var values = new HashMap<String, Long>();
          values.put("age", 30L * (person % 3));
          values.put("systolic_bp", Math.round(random.nextGaussian(140, 20)));
          values.put("cost", Math.max(0, Math.round(random.nextGaussian(300_000, 100_000))));
          values.put("record_type", died ? 4L : 0L);
          values.put("start_date", 19_000L);
          values.put("end_date", 19_000 + (died ? random.nextLong(1, 700) : 800));
          var diagnoses = new ArrayList<String>();
          if (person % 10 < 10 * LEVEL_SHARE) {
            diagnoses.add("D1");
          }
          if (person / 10 % 10 < 10 * LEVEL_SHARE) {
            diagnoses.add("D2");
          }
          return new PlaintextRecord(values, Map.of("diagnoses", diagnoses));
        })
        .toList();
  }
}
