package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.ruvale.query.PlanSimulator.releaseCells;
import static org.ruvale.query.TestQueries.EXACT_EPSILON;
import static org.ruvale.query.TestQueries.compileMeasure;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.NullNode;

/**
 * Draws cohorts from a fixed population, and compares noisy results with the cohort's exact result
 * (accuracy) and with the population's (coverage). It prints the accuracy table of the manual.
 */
class AccuracyTest {
  private static final int RUN_COUNT = Integer.getInteger("accuracy.runs", 400);
  private static final List<Map<String, Long>> POPULATION = createPopulation();

  /** The shares of runs that gave an estimate, and of those that covered the population's value. */
  private record Outcome(double answeredShare, double errorQuantile, double coverage) {
    @Override
    public String toString() {
      return answeredShare == 0
          ? "none"
          : "%.2g (%.0f%%)".formatted(errorQuantile, 100 * coverage)
              + (answeredShare < 1 ? " in %.0f%% of runs".formatted(100 * answeredShare) : "");
    }
  }

  /** Compares the values at the JSON pointers {@code estimate} and {@code interval}. */
  private record Experiment(
      String measure, String estimate, String interval, CompiledQuery exact, List<long[]> totals) {
    static Experiment create(String measure, String estimate, String interval) {
      CompiledQuery exact = compileMeasure(measure, EXACT_EPSILON);
      List<long[]> totals =
          POPULATION.stream()
              .map(x -> PlanSimulator.computeTotals(exact.plan(), List.of(x)))
              .toList();
      return new Experiment(measure, estimate, interval, exact, totals);
    }

    Outcome simulateCohorts(double epsilon, int cohortSize) {
      CompiledQuery query = compileMeasure(measure, epsilon);
      var random = new SplittableRandom(cohortSize);
      double populationValue = computeExactValue(sumTotals(_ -> 1000), random);
      var errors = new ArrayList<Double>();
      int coveredCount = 0;
      for (int run = 0; run < RUN_COUNT; run++) {
        long[] cohort = sampleCohort(cohortSize, random);
        JsonNode cell = releaseCells(query, cohort, random).get(0);
        if (cell.at(estimate).isNumber()) {
          errors.add(Math.abs(cell.at(estimate).asDouble() - computeExactValue(cohort, random)));
          JsonNode bounds = cell.at(interval);
          if (bounds.path(0).asDouble(0) <= populationValue
              && populationValue <= bounds.path(1).asDouble(0)) {
            coveredCount++;
          }
        }
      }
      errors.sort(null);
      return errors.isEmpty()
          ? new Outcome(0, Double.NaN, Double.NaN)
          : new Outcome(
              (double) errors.size() / RUN_COUNT,
              errors.get((int) (0.95 * errors.size())),
              (double) coveredCount / errors.size());
    }

    private double computeExactValue(long[] cohort, RandomGenerator random) {
      return releaseCells(exact, cohort, random).get(0).at(estimate).asDouble(Double.NaN);
    }

    private long[] sampleCohort(int size, RandomGenerator random) {
      double meanWeight = (double) size / totals.size();
      if (meanWeight >= 10) {
        return sumTotals(
            _ -> Math.max(0, Math.round(random.nextGaussian(meanWeight, Math.sqrt(meanWeight)))));
      }
      int[] weights = new int[totals.size()];
      random.ints(size, 0, weights.length).forEach(person -> weights[person]++);
      return sumTotals(person -> weights[person]);
    }

    private long[] sumTotals(IntToLongFunction weightOfPerson) {
      long[] sum = new long[totals.getFirst().length];
      for (int person = 0; person < totals.size(); person++) {
        long weight = weightOfPerson.applyAsLong(person);
        long[] added = totals.get(person);
        for (int i = 0; weight > 0 && i < sum.length; i++) {
          sum[i] += weight * added[i];
        }
      }
      return sum;
    }
  }

  @ParameterizedTest
  @CsvSource({
    "rate, /rate, /confidence_interval, 0.99",
    "mean, /mean, /confidence_interval, 0.99",
    "wide mean, /mean, /confidence_interval, 1",
    "quantiles, /quantiles/0, /confidence_intervals/0, 1",
    "incidence, /rate, /confidence_interval, 0.99",
    "survival, /intervals/1/survival, /intervals/1/confidence_interval, 1",
    "linear regression, /coefficients/1, /confidence_intervals/1, 1",
    "logistic regression, /coefficients/1, /confidence_intervals/1, 1"
  })
  void intervalsCoverThePopulationValue(
      String measure, String estimate, String interval, double maxCoverage) {
    var experiment = Experiment.create(measure, estimate, interval);
    for (double epsilon : List.of(0.1, 1.0)) {
      List<Outcome> outcomes =
          IntStream.of(1_000, 10_000, 100_000, 1_000_000)
              .parallel()
              .mapToObj(size -> experiment.simulateCohorts(epsilon, size))
              .toList();
      System.out.printf(
          "| %s | %s | %s | %s | %s | %s |%n",
          Stream.concat(Stream.of(measure, epsilon), outcomes.stream()).toArray());
      assertThat(outcomes.getLast().answeredShare).isEqualTo(1);
      for (Outcome outcome : outcomes) {
        double answeredCount = outcome.answeredShare * RUN_COUNT;
        if (answeredCount > 0) {
          double minCoverage = 0.95 - 3.5 * Math.sqrt(0.95 * 0.05 / answeredCount);
          assertThat(outcome.coverage)
              .isBetween(minCoverage, answeredCount < RUN_COUNT ? 1 : maxCoverage);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "rate, /confidence_interval",
    "mean, /confidence_interval",
    "incidence, /confidence_interval",
    "survival, /intervals/1/confidence_interval",
    "linear regression, /confidence_intervals/1",
    "logistic regression, /confidence_intervals/1"
  })
  void repeatingEachPersonsUnitDoesNotNarrowTheInterval(String measure, String interval) {
    double[] widths = new double[2];
    for (int unitLimit : List.of(1, 4)) {
      CompiledQuery query =
          TestQueries.COMPILER.compile(TestQueries.formatQuery(measure, EXACT_EPSILON, unitLimit));
      long[] totals = new long[query.plan().tabulation().getTotalCount()];
      for (Map<String, Long> person : POPULATION) {
        long[] added =
            PlanSimulator.computeTotals(query.plan(), Collections.nCopies(unitLimit, person));
        Arrays.setAll(totals, i -> totals[i] + 10 * added[i]);
      }
      JsonNode bounds = releaseCells(query, totals, new SplittableRandom(1)).get(0).at(interval);
      widths[unitLimit / 4] = bounds.get(1).asDouble() - bounds.get(0).asDouble();
    }

    assertThat(widths[1] / widths[0]).isBetween(0.99, 1.01);
  }

  @Test
  void rateOfOneThousandPersonsIsWithinOnePoint() {
    Outcome outcome =
        Experiment.create("rate", "/rate", "/confidence_interval").simulateCohorts(1, 1000);

    assertThat(outcome.answeredShare).isEqualTo(1);
    assertThat(outcome.errorQuantile).isLessThan(0.01);
  }

  @Test
  void countErrorIsThreeOverEpsilon() {
    var experiment = Experiment.create("count", "/count", "");

    assertThat(experiment.simulateCohorts(1, 1000).errorQuantile).isBetween(2.0, 4.0);
    assertThat(experiment.simulateCohorts(0.1, 1000).errorQuantile).isBetween(24.0, 36.0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{type: linear_regression, outcome: event, covariates: {cost: {value: cost, min: 0, max: 1e6}}} | 1",
        "{type: linear_regression, outcome: event, covariates: {a: {value: age, min: 0, max: 90},"
            + " b: {value: 2 * age, min: 0, max: 180}}} | 1e15",
        "{type: logistic_regression, outcome: event, covariates: {a: male, b: NOT male}} | 1e15"
      })
  void unstableRegressionSaysSoAndGivesNoCoefficients(String measure, double epsilon) {
    long[] totals = Experiment.create(measure, "", "").sumTotals(_ -> 1);

    JsonNode cell =
        releaseCells(compileMeasure(measure, epsilon), totals, new SplittableRandom(1)).get(0);

    assertThat(cell.get("coefficients").isNull()).isTrue();
    assertThat(cell.get("warning").asString()).contains("too small for this epsilon");
  }

  @Test
  void suppressedLinearRegressionGivesTheSameAdviceWhicheverCovariateIsRare() {
    CompiledQuery query =
        compileMeasure(
            """
            {type: linear_regression, outcome: {value: pressure, min: 80, max: 200}, covariates: {
              male: male, age: {value: age, min: 20, max: 89}, old: age >= 65}}\
            """,
            1);

    JsonNode fewMen = releaseCohort(query, 3, 10_000);

    assertThat(releaseCohort(query, 10_000, 10_000).get("suppressed").asBoolean()).isFalse();
    assertThat(releaseCohort(query, 10_000, 3)).isEqualTo(fewMen);
    assertThat(fewMen.propertyNames()).containsExactly("group", "suppressed", "warning");
    assertThat(fewMen.get("warning").asString()).contains("[male, old]", "drop or merge");
  }

  /** Returns the cell of 20,000 persons; the men are even ones, and the old ones come first. */
  private static JsonNode releaseCohort(CompiledQuery query, int maleCount, int oldCount) {
    long[] totals = PlanSimulator.computeTotals(query.plan(), List.of());
    for (int person = 0; person < 20_000; person++) {
      long sex = person % 2 == 0 && person < 2 * maleCount ? 1 : 0;
      Map<String, Long> record =
          Map.of("sex", sex, "age", person < oldCount ? 70L : 40L, "systolic_bp", 120L);
      long[] contribution = PlanSimulator.computeTotals(query.plan(), List.of(record));
      Arrays.setAll(totals, index -> totals[index] + contribution[index]);
    }
    return releaseCells(query, totals, new SplittableRandom(1)).get(0);
  }

  @Test
  void survivalWithSuppressedEventsHasAnIntervalButNoEstimate() {
    var experiment = Experiment.create("survival", "", "");
    long[] totals = experiment.sumTotals(person -> person < 150 ? 1 : 0);
    double populationValue = releaseExactCell("survival").at("/intervals/1/survival").asDouble();

    JsonNode cell =
        releaseCells(compileMeasure("survival", 1), totals, new SplittableRandom(1)).get(0);

    assertThat(cell.findValues("survival")).hasSize(4).allMatch(JsonNode::isNull);
    assertThat(cell.get("warning").asString()).contains("use wider bins");
    JsonNode interval = cell.at("/intervals/1/confidence_interval");
    assertThat(populationValue).isBetween(interval.get(0).asDouble(), interval.get(1).asDouble());
  }

  @Test
  void rareLevelCostsOnlyItsOwnLogisticCoefficient() {
    String model =
        "{type: logistic_regression, outcome: event, covariates: {age: {value: age, bins: %s}, male: male}}";

    JsonNode cell = releaseExactCell(model.formatted("[20, 65, 90, 91]"));

    JsonNode expected = releaseExactCell(model.formatted("[20, 65, 90]")).get("coefficients");
    assertThat(cell.get("coefficients"))
        .containsExactly(expected.get(0), expected.get(1), NullNode.getInstance(), expected.get(2));
    assertThat(cell.at("/standard_errors/2").isNull()).isTrue();
    assertThat(cell.get("warning").asString()).contains("null coefficient");
  }

  @Test
  void rangeWhoseSquaresWouldOverflowIsRoundedToAMillionthOfIt() {
    double expected =
        POPULATION.stream()
            .mapToLong(person -> Math.round((119 * person.get("cost") - 700) / 100.0))
            .average()
            .orElseThrow();

    JsonNode cell = releaseExactCell("{type: mean, value: 1.19 * cost - 7, min: -7, max: 1e6}");

    assertThat(cell.get("mean").asDouble()).isCloseTo(expected, within(1e-4));
  }

  private static JsonNode releaseExactCell(String measure) {
    var experiment = Experiment.create(measure, "", "");
    return releaseCells(experiment.exact, experiment.sumTotals(_ -> 1), new SplittableRandom(1))
        .get(0);
  }

  @Test
  void exactMeanEqualsTheClampedSample() {
    for (var entry : Map.of("mean", "systolic_bp", "wide mean", "cost").entrySet()) {
      boolean wide = entry.getValue().equals("cost");
      double[] values =
          POPULATION.stream()
              .mapToDouble(
                  x -> Math.clamp(x.get(entry.getValue()), wide ? 0 : 80, wide ? 1_000_000 : 200))
              .toArray();
      double mean = Arrays.stream(values).average().orElseThrow();
      double squares = Arrays.stream(values).map(x -> (x - mean) * (x - mean)).sum();

      JsonNode cell = releaseExactCell(entry.getKey());

      assertThat(cell.get("count").asInt()).isEqualTo(values.length);
      assertThat(cell.get("mean").asDouble() / mean).isBetween(1 - 1e-9, 1 + 1e-9);
      assertThat(
              cell.get("standard_deviation").asDouble() / Math.sqrt(squares / (values.length - 1)))
          .isBetween(1 - 1e-9, 1 + 1e-9);
    }
  }

  private static List<Map<String, Long>> createPopulation() {
    var random = new SplittableRandom(1);
    return Stream.generate(() -> createPerson(random)).limit(10_000).toList();
  }

  private static Map<String, Long> createPerson(RandomGenerator random) {
    long age = random.nextLong(20, 90);
    long sex = random.nextLong(2);
    long bmi = Math.round(260 * Math.exp(0.16 * random.nextGaussian()));
    double logOdds = -2.2 + 0.4 * sex + (age >= 65 ? 0.7 : 0) + (bmi >= 280 ? 0.5 : 0);
    boolean event = random.nextDouble() < 1 / (1 + Math.exp(-logOdds));
    long deathDay = (long) (1500 * random.nextExponential());
    long censoringDay = random.nextLong(1200);
    return Map.of(
        "age",
        age,
        "sex",
        sex,
        "bmi",
        bmi,
        "hba1c",
        event ? 70L : 55L,
        "systolic_bp",
        Math.round(random.nextGaussian(105 + 0.45 * age + 4 * sex, 14)),
        "cost",
        Math.round(5000 * Math.exp(random.nextGaussian())),
        "record_type",
        deathDay <= censoringDay ? 4L : 0L,
        "start_date",
        19_000L,
        "end_date",
        19_000 + Math.min(deathDay, censoringDay));
  }
}
