package org.ruvale.query;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.query.PlanSimulator.computeTotals;
import static org.ruvale.query.PlanSimulator.releaseCells;
import static org.ruvale.query.PlanSimulator.releaseResult;
import static org.ruvale.query.TestQueries.COMPILER;
import static org.ruvale.query.TestQueries.DELTA;
import static org.ruvale.query.TestQueries.EXACT_EPSILON;
import static org.ruvale.query.TestQueries.compileMeasure;
import static org.ruvale.query.TestQueries.formatQuery;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.hipparchus.distribution.continuous.GammaDistribution;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.plan.ModelFit;
import org.ruvale.query.plan.Noise;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.plan.Release;
import org.ruvale.query.schema.DataDictionary;
import tools.jackson.databind.JsonNode;

@Tag("statistical")
class DisclosureControlTest {
  private static final Pricing CONCENTRATED = Pricing.ofProject(BigDecimal.TEN, BigDecimal.ONE);
  private static final String BOOLEAN_REGRESSION =
      "{type: linear_regression, outcome: event, covariates: {male: male, died: died}}";

  private static final String WEIGHT =
      "weight: {inverse_probability: 0.01 * age, treatment: male, max: 5}";
  private static final String STUDY =
      """
      {died: {type: rate, event: died}, bmi: {type: mean, value: bmi, min: 20, max: 30},
        curve: {type: survival, time: days, event: died, bins: [0, 365]}}
      attrition: {adult: age >= 18, old: age >= 30}\
      """;

  static Stream<String> listMeasures() {
    return Stream.concat(
        TestQueries.MEASURES.keySet().stream()
            .filter(name -> !name.matches(".*, (rare .*|10 covariates|strong effects)")),
        Stream.of(
            BOOLEAN_REGRESSION,
            STUDY,
            TestQueries.formatStudy(TestQueries.MEASURES.get("incidence"), 32),
            TestQueries.formatStudy(
                TestQueries.MEASURES.get("linear regression, rare patterns"), 2),
            TestQueries.formatStudy(
                TestQueries.MEASURES.get("linear regression, rare patterns"), 1),
            "{a: {type: rate, event: male}, b: {type: rate, event: died}, c: {type: rate, event: event}, d: {type: rate, event: age > 50}}",
            "{type: mean, value: event, min: 0, max: 1}",
            "{type: rate, event: died, " + WEIGHT + "}",
            "{type: mean, value: age, min: 0, max: 90, " + WEIGHT + "}",
            "{type: mean, value: cost, min: 0, max: 1000000, " + WEIGHT + "}",
            "{type: survival, time: age, event: died, competing_event: event, entry: age - 9, bins: [0, 90]}",
            "{type: survival, time: age, event: died, bins: [0, 90], " + WEIGHT + "}",
            "{type: logistic_regression, outcome: died, covariates: {old: age > 50}, "
                + WEIGHT
                + "}",
            "{type: poisson_regression, time: age, event: died, max: 50, split_at: [pressure], covariates: {x: pressure IS NOT NULL}}",
            "{type: cox_regression, time: age, event: died, bins: [0, 60], strata: {m: male}, split_at: [half_age], covariates: {x: half_age IS NOT NULL}}",
            "{type: mean, value: bmi - 30, min: -7.25, max: 10}",
            "{type: mean, value: cost, min: 1, max: 200000}",
            "{type: mean, value: 1.19 * cost, min: 0.05, max: 1e6}",
            // Equal names and equal expressions must each get their own part of epsilon.
            "{type: linear_regression, outcome: male, covariates: {outcome: male, intercept: male}}"));
  }

  /** A change of d noise scales costs an epsilon of d with Laplace noise, else a rho of d^2 / 2. */
  @ParameterizedTest
  @MethodSource("listMeasures")
  void onePersonCostsAtMostEpsilon(String measure) {
    var random = new Random(1);
    for (int unitLimit : List.of(1, 3)) {
      for (double epsilon : List.of(0.5, 1000.0)) {
        String query = formatQuery(measure, epsilon, unitLimit) + "group_by: {young: age < 40}";
        CompiledQuery compiled = COMPILER.compile(query);
        Plan plan = compiled.plan();
        double maxLoss = 0;
        for (int run = 0; run < 1000; run++) {
          long[] totals = computeTotals(plan, createPerson(random, 5 * unitLimit));
          // NewtonFitTest checks that the steps cost at most their share.
          double rho = plan.tabulation().fits().stream().mapToDouble(ModelFit::rho).sum();
          double loss = 0;
          for (int group = 0; group < plan.tabulation().getGroupCount(); group++) {
            loss += computeFlagLoss(plan, totals, group);
            for (Release release : plan.releases()) {
              for (Release.Statistic statistic : release.statistics()) {
                double change =
                    Math.abs(sumTerms(plan, release, statistic.terms(), totals, group))
                        / statistic.noise().scale();
                loss += statistic.noise().isGaussian() ? 0 : change;
                rho += statistic.noise().isGaussian() ? change * change / 2 : 0;
              }
            }
          }
          maxLoss = Math.max(maxLoss, loss + convertRho(rho, getUsableDelta(compiled) / 2));
        }
        // A fit's person counts have a fifth of epsilon, which random persons hardly use.
        double minShare = plan.tabulation().fits().isEmpty() ? 0.8 : 0.79;
        assertThat(maxLoss).as(query).isBetween(minShare * epsilon, epsilon);
      }
    }
  }

  /** In a project that accounts in zCDP, a pure epsilon costs a rho of epsilon^2 / 2. */
  @ParameterizedTest
  @MethodSource("listMeasures")
  void onePersonCostsAtMostRho(String measure) {
    var random = new Random(1);
    for (int unitLimit : List.of(1, 3)) {
      String text = formatQuery(measure, 2, unitLimit) + "group_by: {young: age < 40}";
      CompiledQuery query = COMPILER.compile(text, CONCENTRATED);
      Plan plan = query.plan();
      double maxRho = 0;
      for (int run = 0; run < 300; run++) {
        // Equal units add to the same statistics, which maximizes the L2 norm.
        List<Map<String, Long>> records = createPerson(random, 5 * unitLimit);
        long[] totals =
            computeTotals(
                plan,
                run % 2 == 0 ? records : Collections.nCopies(records.size(), records.getFirst()));
        double squares = Math.pow(query.capacityBudget().epsilon(), 2);
        squares += 2 * plan.tabulation().fits().stream().mapToDouble(ModelFit::rho).sum();
        double flagLoss = 0;
        for (int group = 0; group < plan.tabulation().getGroupCount(); group++) {
          flagLoss += computeFlagLoss(plan, totals, group);
          for (Release release : plan.releases()) {
            for (Release.Statistic statistic : release.statistics()) {
              long change = sumTerms(plan, release, statistic.terms(), totals, group);
              squares += Math.pow(change / statistic.noise().scale(), 2);
            }
          }
        }
        maxRho = Math.max(maxRho, (squares + flagLoss * flagLoss) / 2);
      }
      assertThat(maxRho / query.cost().rho().doubleValue()).as(text).isBetween(0.6, 1.0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"count", "rate", "survival", BOOLEAN_REGRESSION})
  void thresholdsCostAtMostTheDeltaThatIsDebitedBesideRho(String measure) {
    CompiledQuery query = COMPILER.compile(formatQuery(measure, 2, 1), CONCENTRATED);
    long[] totals = computeTotals(query.plan(), List.of(createTypicalRecord(200)));

    assertThat(sumThresholdDeltas(query.plan(), totals))
        .isPositive()
        .isLessThanOrEqualTo(0.999 * (DELTA / 2 - query.capacityBudget().delta()));
  }

  /** Returns the delta that is left by the capacities and the samplers. */
  private static double getUsableDelta(CompiledQuery query) {
    return 0.999 * (DELTA - query.capacityBudget().delta());
  }

  /** Returns the least epsilon over the Renyi orders (Balle et al. 2020, Theorem 21). */
  static double convertRho(double rho, double delta) {
    if (rho == 0) {
      return 0;
    }
    double order = 2;
    double epsilon = Double.POSITIVE_INFINITY;
    // Each pass refines the order around the best one of the pass before.
    for (double range = 8; range > 1e-7; range /= 8) {
      double centre = order - 1;
      for (int step = -16; step <= 16; step++) {
        double alpha = 1 + centre * Math.exp(range * step / 16);
        double bound = alpha * rho + Math.log1p(-1 / alpha) - Math.log(delta * alpha) / (alpha - 1);
        order = bound < epsilon ? alpha : order;
        epsilon = Math.min(epsilon, bound);
      }
    }
    return epsilon;
  }

  /** Cube noise costs twice the largest change of a tested sum, divided by its scale. */
  static double computeFlagLoss(Plan plan, long[] totals, int group) {
    double loss = 0;
    for (Release release : plan.releases()) {
      double scale = requireNonNullElse(release.secretNoiseScale(), Double.POSITIVE_INFINITY);
      for (Release.Threshold threshold : release.thresholds()) {
        long change = sumTerms(plan, release, threshold.exactValue(), totals, group);
        loss = Math.max(loss, 2 * Math.abs(change) / scale);
      }
    }
    return loss;
  }

  /** Ten persons are the most at which one person changes a flag's exact test. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 12})
  void separationFlagsCostAtMostTheirShareOfDelta(int rateCount) {
    double delta = 1e-3;
    var compiler =
        new QueryCompiler(
            new QuerySettings(
                DataDictionary.DEFAULT,
                List.of("north"),
                BigDecimal.ONE,
                BigDecimal.valueOf(delta),
                10));
    String rates =
        LongStream.range(0, rateCount)
            .mapToObj("r%1$d: {type: rate, event: bmi > 20 + %1$d}"::formatted)
            .collect(Collectors.joining(", ", "{", "}"));
    Plan plan = compiler.compile(formatQuery(rates, 1, 1)).plan();
    Release flag = plan.releases().getLast();
    Release.Threshold threshold = flag.thresholds().getFirst();
    double margin =
        (threshold.noisyThreshold() - 10 * getMaxChange(threshold))
            / requireNonNull(flag.secretNoiseScale());

    // A coordinate is uniform on a side whose shape is the number of flags plus 1.
    var side = new GammaDistribution(rateCount, 1);
    double tail = 0;
    for (double length = 2 * margin; length < 2 * margin + 100; length += 0.01) {
      tail += 0.01 * side.density(length) * (0.5 - margin / length);
    }

    assertThat(tail * (2 * rateCount - 1)).isBetween(0.2 * delta, 0.999 * delta);
  }

  /**
   * Adds up, over the thresholds that one person affects, the exact probability that the noisy test
   * passes at the largest sum at which that person can change the exact test.
   */
  @ParameterizedTest
  @ValueSource(doubles = {0.05, 0.5, 1, 2, 5, 25})
  void thresholdsCostAtMostDelta(double epsilon) {
    for (String measure :
        List.of(
            "count",
            "rate",
            "quantiles",
            "incidence",
            "survival",
            "logistic regression",
            "{type: mean, value: age - 49, min: 0, max: 2}",
            "{type: mean, value: age - 49, min: 0, max: 5}",
            "{type: mean, value: age - 45, min: 0, max: 10}",
            "{a: {type: count}, b: {type: count}, c: {type: rate, event: male}}\nattrition: {male: male}",
            TestQueries.formatStudy(TestQueries.MEASURES.get("rate"), 32),
            BOOLEAN_REGRESSION)) {
      for (int unitLimit : List.of(1, 4)) {
        // The units of one person fall into different groups, and so affect different thresholds.
        String text =
            formatQuery(measure, epsilon, unitLimit)
                + "group_by: {bmi: {value: bmi, bins: [20, 21, 22, 23]}}";
        CompiledQuery query = COMPILER.compile(text);
        Plan plan = query.plan();
        boolean convertsRho =
            query.mechanism().allocations().stream().anyMatch(x -> x.noise().isGaussian());
        List<Map<String, Long>> records =
            LongStream.range(0, unitLimit)
                .mapToObj(x -> createTypicalRecord(200 + 10 * x))
                .toList();

        assertThat(sumThresholdDeltas(plan, computeTotals(plan, records)))
            .as("%s, limit %s", measure, unitLimit)
            .isPositive()
            .isLessThanOrEqualTo(getUsableDelta(query) / (convertsRho ? 2 : 1));
      }
    }
  }

  static double sumThresholdDeltas(Plan plan, long[] totals) {
    double delta = 0;
    Release tested = plan.releases().getFirst();
    for (Release release : plan.releases()) {
      tested = release.statistics().isEmpty() ? tested : release;
      for (Release.Threshold threshold : release.thresholds()) {
        int affectedCount = 0;
        for (int group = 0; group < plan.tabulation().getGroupCount(); group++) {
          long[] statistics = new long[tested.statistics().size()];
          for (int index = 0; index < statistics.length; index++) {
            statistics[index] =
                sumTerms(plan, tested, tested.statistics().get(index).terms(), totals, group);
          }
          long change = sumTerms(plan, release, threshold.exactValue(), totals, group);
          assertThat(change)
              .isEqualTo(threshold.sumStatistics(statistics, 0))
              .isBetween(0L, getMaxChange(threshold));
          affectedCount += change > 0 ? 1 : 0;
        }
        if (affectedCount > 0) {
          delta +=
              affectedCount
                  * computeTail(
                      tested, threshold, threshold.noisyThreshold() - 10 * getMaxChange(threshold));
        }
      }
    }
    return delta;
  }

  /** The exact test asks for more than nine persons can add. */
  private static long getMaxChange(Release.Threshold threshold) {
    return (threshold.exactThreshold() - 1) / 9;
  }

  private static long sumTerms(
      Plan plan, Release release, List<Release.Term> terms, long[] totals, int group) {
    return release.sumTerms(terms, totals, plan.tabulation().getTotalCount(), group);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 0.1, 0.5, 1, 2, 5, 10, 25})
  void countThresholdIsTheSmallestThatMeetsDelta(double epsilon) {
    CompiledQuery query = compileMeasure("count", epsilon);
    Release release = query.plan().releases().getFirst();
    Release.Threshold threshold = release.thresholds().getFirst();

    assertThat(computeTail(release, threshold, threshold.noisyThreshold() - 11))
        .isGreaterThan(0.999 * (DELTA - query.capacityBudget().delta()));
  }

  @ParameterizedTest
  @MethodSource("listMeasures")
  void ninePersonsAreNeverReleased(String measure) {
    // A Newton fit refuses an epsilon of 0.1 for 20 units.
    double minEpsilon = measure.matches("Cox regression|.*a number") ? 0.2 : 0.1;
    var random = new Random(2);
    for (double epsilon : List.of(minEpsilon, 1.0, 25.0, EXACT_EPSILON)) {
      CompiledQuery query = COMPILER.compile(formatQuery(measure, epsilon, 20));
      long[] totals = new long[query.plan().tabulation().getTotalCount()];
      for (int person = 0; person < 9; person++) {
        long[] added = computeTotals(query.plan(), createPerson(random, 20));
        Arrays.setAll(totals, i -> totals[i] + added[i]);
      }
      for (Release release : query.plan().releases()) {
        assertThat(release.thresholds())
            .isNotEmpty()
            .allMatch(x ->
                sumTerms(query.plan(), release, x.exactValue(), totals, 0) < x.exactThreshold());
      }
      JsonNode result = releaseResult(query, totals, random);
      assertThat(result)
          .as("results of nine persons and of an empty cohort")
          .isEqualTo(releaseResult(query, new long[totals.length], random));
      assertThat(result.findValues("suppressed")).isNotEmpty().allMatch(JsonNode::asBoolean);
      assertThat(result.findValues("count")).allMatch(JsonNode::isNull);
    }
  }

  @Test
  void thresholdCountsPersonsWhenUnitsAreDischarges() {
    CompiledQuery query = COMPILER.compile(formatQuery("count", EXACT_EPSILON, 50));
    long[] onePerson =
        computeTotals(query.plan(), Collections.nCopies(2, createTypicalRecord(250)));
    long[] totals = Arrays.stream(onePerson).map(total -> 11 * total).toArray();

    assertThat(releaseCells(query, totals, new Random(3)).at("/0/count").asInt()).isEqualTo(22);
  }

  @Test
  void networkMayRaiseTheMinimumCellSize() {
    QueryCompiler compiler = TestQueries.createCompiler(DataDictionary.DEFAULT, 11);
    Release release = compiler.compile(formatQuery("count", 1, 1)).plan().releases().getFirst();

    assertThat(release.thresholds().getFirst().exactThreshold()).isEqualTo(11);
    assertThat(release.thresholds().getFirst().noisyThreshold()).isEqualTo(11 + 22);
  }

  /** A refusal is free, so a bound that follows the range would count the persons by bisection. */
  @Test
  void populationBoundTakesOnlyPowersOfTwo() {
    for (int max = 1_000_000; max < 2_000_000; max += 99_991) {
      String measure = "{type: mean, value: 2 * cost, min: 0, max: %d}".formatted(max);

      assertThat(compileMeasure(measure, 1).plan().maxPersonCount())
          .isIn(1L << 24, 1L << 25, 1L << 26);
    }
  }

  /** Returns P(the threshold's noise >= margin), by exact convolution. */
  private static double computeTail(Release release, Release.Threshold threshold, long margin) {
    List<Noise> addends =
        Stream.concat(threshold.statisticIndexes().stream(), threshold.subtractedIndexes().stream())
            .map(index -> release.statistics().get(index).noise())
            .toList();
    int centre =
        (int) (margin + 40 * addends.stream().mapToDouble(Noise::scale).max().orElseThrow()) + 2;
    double[] mass = new double[2 * centre + 1];
    mass[centre] = 1;
    for (Noise noise : addends) {
      double scale = noise.scale();
      if (noise.isGaussian()) {
        mass = convolveGaussian(mass, scale);
        continue;
      }
      // A discrete Laplace sample is the difference of two geometric ones.
      double ratio = Math.exp(-1 / scale);
      for (int i = 1; i < mass.length; i++) {
        mass[i] = (1 - ratio) * mass[i] + ratio * mass[i - 1];
      }
      for (int i = mass.length - 2; i >= 0; i--) {
        mass[i] = (1 - ratio) * mass[i] + ratio * mass[i + 1];
      }
    }
    return Arrays.stream(mass, (int) (centre + margin), mass.length).sum();
  }

  private static double[] convolveGaussian(double[] mass, double sigma) {
    int limit = (int) (12 * sigma) + 1;
    double[] weights =
        IntStream.rangeClosed(-limit, limit)
            .mapToDouble(x -> Math.exp(-Math.pow(x / sigma, 2) / 2))
            .toArray();
    double total = Arrays.stream(weights).sum();
    double[] result = new double[mass.length];
    for (int from = 0; from < mass.length; from++) {
      int end = mass[from] == 0 ? 0 : Math.min(mass.length, from + limit + 1);
      for (int to = Math.max(0, from - limit); to < end; to++) {
        result[to] += mass[from] * weights[to - from + limit] / total;
      }
    }
    return result;
  }

  static Map<String, Long> createTypicalRecord(long bmi) {
    return Map.of(
        "age",
        50L,
        "sex",
        1L,
        "bmi",
        bmi,
        "systolic_bp",
        120L,
        "hba1c",
        70L,
        "record_type",
        4L,
        "start_date",
        20_000L,
        "end_date",
        20_100L);
  }

  /** Each column is null, at an end of its range or anywhere in it. */
  static List<Map<String, Long>> createPerson(Random random, int unitCount) {
    return Stream.<Map<String, Long>>generate(
            () -> {
              var record = new HashMap<String, Long>();
              for (var column : ColumnEncoding.listColumns(DataDictionary.DEFAULT)) {
                if (column.kind() != DataDictionary.Kind.CODES && random.nextInt(20) > 0) {
                  Interval range = ColumnEncoding.getRange(column);
                  long inner = random.nextLong(range.min(), range.max() + 1);
                  record.put(
                      column.name(),
                      List.of(range.min(), range.max(), inner).get(random.nextInt(3)));
                }
              }
              return record;
            })
        .limit(unitCount)
        .toList();
  }
}
