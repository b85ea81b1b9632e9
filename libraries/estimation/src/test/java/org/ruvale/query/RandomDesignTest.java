package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.query.TestQueries.compileMeasure;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hipparchus.linear.MatrixUtils;
import org.hipparchus.linear.RealMatrix;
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
 * Draws populations and queries at random, and checks the released intervals against the value on
 * the population's exact records. The cohorts' sizes make a release range from rare to certain.
 */
@Execution(ExecutionMode.CONCURRENT)
@Tag("statistical")
class RandomDesignTest {
  private static final int RUN_COUNT = 300;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void ratesNearTheThresholdCover(int seed) {
    var random = new SplittableRandom(seed);
    double youngWeight = random.nextDouble(0.2, 0.8);
    double youngRate = random.nextDouble(0.01, 0.04);
    double epsilon = List.of(0.5, 1.0, 25.0).get(seed % 3);
    List<PlaintextRecord> records =
        createRecords(
            random,
            x -> {
              boolean isOld = x.nextBoolean();
              long value = x.nextDouble() < (isOld ? 0.03 : youngRate) ? 1 : 0;
              return Map.of("age", isOld ? 70L : 30L, "cost", value);
            });
    ToDoubleFunction<Long> getRate =
        age -> computeMean(records.stream().filter(x -> x.values().get("age").equals(age)));
    double crudeRate = computeMean(records.stream());
    Map<String, Double> expectedByMeasure =
        Map.of(
            "{type: rate, event: cost = 1}",
            crudeRate,
            "{type: rate, event: cost = 0}",
            1 - crudeRate,
            "{type: mean, value: cost = 1, min: 0, max: 1}",
            crudeRate,
            "{type: mean, value: 10 * cost, min: 0, max: 10}",
            10 * crudeRate,
            "{type: rate, event: cost = 1, standardize: {by: {old: age > 50}, weights: [%s, %s]}}"
                .formatted(youngWeight, 1 - youngWeight),
            youngWeight * getRate.applyAsDouble(30L)
                + (1 - youngWeight) * getRate.applyAsDouble(70L));

    expectedByMeasure.forEach((measure, expected) -> {
      CompiledQuery query = compileMeasure(measure, epsilon);
      double size = query.mechanism().parts().getFirst().likelyReleasedCount() / crudeRate;
      int[] sizes = IntStream.of(5, 7, 9, 12, 30).map(x -> (int) (size * x / 10)).toArray();
      List<Coverage> coverages =
          simulateCohorts(query, records, sizes, "/confidence_interval", expected);
      assertThat(coverages).as(measure).allMatch(Coverage::isNominal);
      assertThat(coverages.getLast().releasedCount())
          .as(measure)
          .isGreaterThan(RUN_COUNT * 98 / 100);
    });
  }

  /** The tails are lognormal, Pareto, or on both sides of the bounds. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void clampedMeansCover(int seed) {
    var random = new SplittableRandom(seed);
    double shape = random.nextDouble(0.6, 1.2);
    double tailShare = random.nextDouble(0.08, 0.2);
    List<PlaintextRecord> records =
        createRecords(
            random,
            x -> {
              double body = 5000 * Math.exp(0.1 * x.nextGaussian());
              double value =
                  switch (seed % 3) {
                    case 0 -> 5000 * Math.exp(shape * x.nextGaussian());
                    case 1 -> 3000 * Math.exp(x.nextExponential() * shape / 2.5);
                    default -> x.nextDouble() > tailShare ? body : x.nextBoolean() ? 0 : 100_000;
                  };
              return Map.of("cost", Math.min(1_000_000, Math.round(value)));
            });
    int min = seed % 3 == 2 ? 4000 : 0;
    int max = random.nextInt(6000, seed % 3 == 2 ? 7000 : 40_000);
    String measure = "{type: mean, value: cost, min: %d, max: %d}".formatted(min, max);
    int[] sizes = {1_000, 2_000, 5_000, 20_000, 500_000};

    assertThat(
            simulateCohorts(
                compileMeasure(measure, 1),
                records,
                sizes,
                "/confidence_interval",
                computeClampedMean(records.stream(), min, max)))
        .as(measure)
        .allMatch(Coverage::isNominal);
  }

  /** All persons of a rare age band have an extreme outcome, and are male, which has no effect. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void linearFitCoversBesideARareLevel(int seed) {
    var random = new SplittableRandom(seed);
    double rareShare = random.nextDouble(0.001, 0.004);
    double maleShare = random.nextDouble(0.04, 0.3);
    long rareAge = seed % 2 == 0 ? 10 : 80;
    List<PlaintextRecord> records =
        createRecords(
            random,
            x -> {
              boolean isRare = x.nextDouble() < rareShare;
              long age = isRare ? rareAge : x.nextBoolean() ? 30 : 50;
              long value = Math.round(x.nextGaussian(isRare ? 90 : age / 4.0, 3));
              long sex = isRare || x.nextDouble() < maleShare ? 1 : 0;
              return Map.of("age", age, "sex", sex, "cost", Math.clamp(value, 0L, 100L));
            });
    double[][] design =
        records.stream()
            .map(PlaintextRecord::values)
            .map(x ->
                new double[] {
                  1, x.get("age") == 50 ? 1 : 0, x.get("age") == rareAge ? 1 : 0, x.get("sex")
                })
            .toArray(double[][]::new);
    double[] outcomes = records.stream().mapToDouble(x -> x.values().get("cost")).toArray();
    RealMatrix transposed = MatrixUtils.createRealMatrix(design).transpose();
    double expected =
        MatrixUtils.inverse(transposed.multiplyTransposed(transposed))
            .operate(transposed.operate(outcomes))[3];
    String measure =
        "{type: linear_regression, outcome: {value: 'LEAST(cost, 100)', min: 0, max: 100},"
            + " covariates: {age: {value: age, bins: %s}, male: male}}"
                .formatted(rareAge == 10 ? "[0, 20, 40, 60]" : "[20, 40, 60, 90]");

    List<Coverage> coverages =
        simulateCohorts(
            compileMeasure(measure, seed <= 4 ? 1 : 25),
            records,
            seed <= 4 ? new int[] {10_000, 20_000, 40_000} : new int[] {2_000, 4_000, 20_000},
            "/confidence_intervals/3",
            expected);

    assertThat(coverages).allMatch(Coverage::isNominal);
    assertThat(coverages.getLast().releasedCount()).isGreaterThan(RUN_COUNT * 9 / 10);
  }

  /** A sixth of the values are below {@code min}. */
  @Test
  void meanThatIsClampedAtZeroCovers() {
    List<PlaintextRecord> records =
        createRecords(
            new SplittableRandom(1), x -> Map.of("cost", Math.round(x.nextGaussian(135, 15))));

    assertThat(
            simulateCohorts(
                compileMeasure("{type: mean, value: cost - 120, min: 0, max: 80}", 1),
                records,
                new int[] {500, 1_000},
                "/confidence_interval",
                computeClampedMean(records.stream(), 120, 200) - 120))
        .allMatch(x -> x.releasedCount() > 0)
        .allMatch(Coverage::isNominal);
  }

  /** The outliers are at the dictionary's bound, beside values that exceed {@code max} slightly. */
  @ParameterizedTest
  @CsvSource({"0.0005, 1", "0.002, 1", "0.005, 1", "0.002, 0.3", "0.002, 25"})
  void meanCoversForEachOutlierCount(double outlierShare, double epsilon) {
    List<PlaintextRecord> records =
        createRecords(
            new SplittableRandom(2),
            x ->
                Map.of(
                    "cost", x.nextDouble() < outlierShare ? 1_000_000L : x.nextLong(1000, 8100)));
    double expected = computeClampedMean(records.stream(), 0, 8000);
    int[] sizes = {1_000, 3_000, 10_000, 30_000, 100_000};

    Map.of("cost, min: 0, max: 8000", expected, "0 - cost, min: -8000, max: 0", -expected)
        .forEach((fields, mean) ->
            assertThat(
                    simulateCohorts(
                        compileMeasure("{type: mean, value: " + fields + "}", epsilon),
                        records,
                        sizes,
                        "/confidence_interval",
                        mean))
                .as(fields)
                .anyMatch(x -> x.releasedCount() > RUN_COUNT * 9 / 10)
                .allMatch(Coverage::isNominal));
  }

  @Test
  void meanCoversBesideAFewExtremeDurations() {
    List<PlaintextRecord> records =
        createRecords(
            new SplittableRandom(1),
            x -> {
              long days = x.nextInt(500) == 0 ? 3_000 : x.nextLong(4, 7);
              return Map.of("cost", days, "end_date", 19_000 + days);
            });

    assertThat(
            simulateCohorts(
                compileMeasure("{type: mean, value: days, min: 0, max: 20}", 1),
                records,
                new int[] {5_000},
                "/confidence_interval",
                computeClampedMean(records.stream(), 0, 20)))
        .allMatch(x -> x.releasedCount() == RUN_COUNT)
        .allMatch(Coverage::isNominal);
  }

  /** One man in 250 has the highest cost, and no woman. */
  @Test
  void linearFitCoversBesideAFewExtremeOutcomes() {
    List<PlaintextRecord> records =
        createRecords(
            new SplittableRandom(1),
            x -> {
              long sex = x.nextLong(2);
              boolean isExtreme = sex == 1 && x.nextInt(250) == 0;
              return Map.of("sex", sex, "cost", isExtreme ? 1_000_000L : x.nextLong(4000, 6000));
            });
    double expected =
        computeClampedMean(records.stream().filter(x -> x.values().get("sex") == 1), 0, 8000)
            - computeClampedMean(records.stream().filter(x -> x.values().get("sex") == 0), 0, 8000);

    assertThat(
            simulateCohorts(
                compileMeasure(
                    "{type: linear_regression, outcome: {value: cost, min: 0, max: 8000},"
                        + " covariates: {male: male}}",
                    1),
                records,
                new int[] {5_000, 20_000},
                "/confidence_intervals/1",
                expected))
        .allMatch(x -> x.releasedCount() > RUN_COUNT * 9 / 10)
        .allMatch(Coverage::isNominal);
  }

  /** The extreme costs have an average outcome, so they would determine a slope without bounds. */
  @Test
  void linearFitCoversBesideAFewExtremeCovariateValues() {
    List<PlaintextRecord> records =
        createRecords(
            new SplittableRandom(1),
            x -> {
              long cost = x.nextLong(8000);
              long pressure = 100 + cost / 100 + x.nextLong(10);
              return Map.of(
                  "cost", x.nextInt(1000) == 0 ? 1_000_000L : cost, "systolic_bp", pressure);
            });
    double meanCost = computeClampedMean(records.stream(), 0, 8000);
    double sumOfProducts = 0;
    double sumOfSquares = 0;
    for (PlaintextRecord record : records) {
      double deviation = Math.min(8000, record.values().get("cost")) - meanCost;
      sumOfProducts += deviation * record.values().get("systolic_bp");
      sumOfSquares += deviation * deviation;
    }

    assertThat(
            simulateCohorts(
                compileMeasure(
                    "{type: linear_regression, outcome: {value: pressure, min: 80, max: 200},"
                        + " covariates: {cost: {value: cost, min: 0, max: 8000}}}",
                    1),
                records,
                new int[] {20_000},
                "/confidence_intervals/1",
                sumOfProducts / sumOfSquares))
        .allMatch(x -> x.releasedCount() == RUN_COUNT)
        .allMatch(Coverage::isNominal);
  }

  private static List<PlaintextRecord> createRecords(
      SplittableRandom random, Function<SplittableRandom, Map<String, Long>> createValues) {
    return Stream.generate(
            () -> {
              var values = new HashMap<>(createValues.apply(random));
              values.put("start_date", 19_000L);
              return new PlaintextRecord(values, Map.of());
            })
        .limit(TestPopulation.SIZE)
        .toList();
  }

  private static double computeMean(Stream<PlaintextRecord> records) {
    return records.mapToLong(x -> x.values().get("cost")).average().orElseThrow();
  }

  private static double computeClampedMean(Stream<PlaintextRecord> records, long min, long max) {
    return records
        .mapToLong(x -> Math.clamp(x.values().get("cost"), min, max))
        .average()
        .orElseThrow();
  }

  private static List<Coverage> simulateCohorts(
      CompiledQuery query,
      List<PlaintextRecord> records,
      int[] cohortSizes,
      String intervalPointer,
      double expected) {
    var population = new TestPopulation(query.plan(), records);
    var random = new SplittableRandom(1);
    return IntStream.of(cohortSizes)
        .mapToObj(size -> {
          Coverage coverage = Coverage.EMPTY;
          for (int run = 0; run < RUN_COUNT; run++) {
            long[] totals = population.sumTotals(TestPopulation.sampleWeights(size, random));
            JsonNode cell = PlanSimulator.releaseCells(query, totals, random).get(0);
            Coverage next = Coverage.checkInterval(cell.at(intervalPointer), expected);
            assertThat(
                    next.releasedCount() > 0
                        || cell.get("suppressed").asBoolean()
                        || cell.has("warning"))
                .as("%s gives a reason", cell)
                .isTrue();
            coverage = coverage.addRuns(next);
          }
          return coverage;
        })
        .toList();
  }
}
