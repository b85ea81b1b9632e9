package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.ruvale.query.DisclosureControlTest.computeFlagLoss;
import static org.ruvale.query.DisclosureControlTest.convertRho;
import static org.ruvale.query.DisclosureControlTest.createPerson;
import static org.ruvale.query.DisclosureControlTest.createTypicalRecord;
import static org.ruvale.query.DisclosureControlTest.sumThresholdDeltas;
import static org.ruvale.query.PlanSimulator.computeTotals;
import static org.ruvale.query.TestQueries.COMPILER;
import static org.ruvale.query.TestQueries.DELTA;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.plan.Release;
import org.ruvale.query.schema.DataDictionary;

/** The privacy loss of a person who is a unit of every period. */
class PeriodPrivacyTest {
  private static final Pricing CONCENTRATED = Pricing.ofProject(BigDecimal.TEN, BigDecimal.ONE);
  private static final double EPSILON = 2;

  /** What one person costs with the noise of each distribution. */
  private record Loss(double laplaceEpsilon, double gaussianRho, double[] flagEpsilons) {}

  static Stream<String> listMeasures() {
    return Stream.of(
        "count",
        "rate",
        "standardized rate",
        "mean",
        "quantiles",
        "incidence",
        "survival",
        "logistic regression",
        "Poisson regression",
        "{type: rate, event: died, weight: {inverse_probability: 0.01 * age, treatment: male, max: 5}}",
        "{type: survival, time: age, event: died, competing_event: event, entry: age - 9, bins: [0, 90]}",
        "{a: {type: rate, event: male}, b: {type: rate, event: died}, c: {type: count}}");
  }

  @ParameterizedTest
  @MethodSource("listMeasures")
  void onePersonCostsAtMostEpsilonOrRho(String measure) {
    for (int periodCount : List.of(2, 36)) {
      CompiledQuery linear = COMPILER.compile(formatQuery(measure, periodCount));
      CompiledQuery concentrated =
          COMPILER.compile(formatQuery(measure, periodCount), CONCENTRATED);
      var random = new Random(1);
      double maxEpsilon = 0;
      double maxRho = 0;
      for (int run = 0; run < 150; run++) {
        long[] totals = computeTotals(linear.plan(), createPerson(random, 1));
        Loss loss = computeLoss(linear.plan(), totals);
        double conversionDelta = 0.999 * (DELTA - linear.capacityBudget().delta()) / 2;
        maxEpsilon =
            Math.max(
                maxEpsilon,
                loss.laplaceEpsilon
                    + Arrays.stream(loss.flagEpsilons).sum()
                    + convertRho(loss.gaussianRho, conversionDelta));
        loss = computeLoss(concentrated.plan(), totals);
        assertThat(loss.laplaceEpsilon).isZero();
        maxRho =
            Math.max(
                maxRho,
                loss.gaussianRho + Arrays.stream(loss.flagEpsilons).map(x -> x * x / 2).sum());
      }
      assertThat((maxEpsilon + linear.capacityBudget().epsilon()) / EPSILON).isBetween(0.75, 1.0);
      assertThat(
              (maxRho + concentrated.capacityBudget().getRho())
                  / concentrated.cost().rho().doubleValue())
          .isBetween(0.55, 1.0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"count", "rate", "survival", "standardized rate"})
  void thresholdsOfAllPeriodsCostAtMostDelta(String measure) {
    CompiledQuery query = COMPILER.compile(formatQuery(measure, 12), CONCENTRATED);
    long[] totals = computeTotals(query.plan(), List.of(createTypicalRecord(200)));

    assertThat(sumThresholdDeltas(query.plan(), totals))
        .isPositive()
        .isLessThanOrEqualTo(0.999 * (DELTA / 2 - query.capacityBudget().delta()));
  }

  @Test
  void gaussianNoiseGrowsWithTheRootOfThePeriods() {
    double[] scales =
        Stream.of(1, 36)
            .map(count -> COMPILER.compile(formatQuery("count", count), CONCENTRATED))
            .mapToDouble(query -> query.mechanism().allocations().getFirst().noise().scale())
            .toArray();

    assertThat(scales[1] / scales[0]).isCloseTo(6, within(1e-6));
  }

  @Test
  void ninePersonsAreSuppressedInEveryPeriodAndElevenAreNot() {
    CompiledQuery query =
        COMPILER.compile(formatQuery("count", 36).replace("epsilon: 2.0", "epsilon: 1e15"));
    long[] person = computeTotals(query.plan(), List.of(createTypicalRecord(200)));

    for (int personCount : List.of(9, 11)) {
      long[] totals = Arrays.stream(person).map(total -> total * personCount).toArray();
      assertThat(PlanSimulator.releaseCells(query, totals, new Random(1)).findValues("count"))
          .hasSize(personCount == 9 ? 0 : 36);
    }
  }

  /**
   * The noise is 2 sqrt(measures) periods / epsilon, and the capacities take up to 5% of epsilon.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "count | 2 | 0.4 | 0.43",
        "count | 4 | 0.8 | 0.85",
        "{a: {type: count}, b: {type: count}} | 2 | 0.56 | 0.6"
      })
  void differenceOfTwoPeriodsNeedsANoiseOfTenPersons(
      String measure, int periodCount, double acceptedEpsilon, double refusedEpsilon) {
    QueryCompiler compiler = createCompiler(25);
    String refused = formatRareCohort(measure, periodCount, refusedEpsilon);

    assertThatCode(() -> compiler.compile(formatRareCohort(measure, periodCount, acceptedEpsilon)))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> compiler.compile(refused))
        .isInstanceOf(InvalidQueryException.class)
        .hasMessageContainingAll("periods", "at least 10 persons", "lower epsilon or budget_share");
  }

  @ParameterizedTest
  @MethodSource("listMeasures")
  void defaultNetworkAcceptsTwelveMonthsAtItsLimitButNotTwo(String measure) {
    QueryCompiler compiler = createCompiler(EPSILON);
    for (Pricing pricing : List.of(Pricing.DEFAULT, CONCENTRATED)) {
      assertThatCode(() -> compiler.compile(formatQuery(measure, 1), pricing))
          .doesNotThrowAnyException();
      assertThatCode(() -> compiler.compile(formatQuery(measure, 12), pricing))
          .doesNotThrowAnyException();
      assertThatThrownBy(() -> compiler.compile(formatQuery(measure, 2), pricing))
          .hasMessageContaining("difference between two periods");
    }
  }

  @ExpectedToFail(
      value = "A network for exact results has no minimum noise between periods",
      withExceptions = AssertionError.class)
  @Test
  void networkWithoutALimitRefusesAnExactDifferenceOfPeriods() {
    assertThatThrownBy(
            () -> COMPILER.compile(formatRareCohort("count", 2, TestQueries.EXACT_EPSILON)))
        .isInstanceOf(InvalidQueryException.class);
  }

  @ExpectedToFail(
      value = "The mean of many periods has less noise than one",
      withExceptions = AssertionError.class)
  @Test
  void differenceOfTwoMeansOfPeriodsHasANoiseOfTenPersons() {
    CompiledQuery query = createCompiler(EPSILON).compile(formatQuery("count", 36), CONCENTRATED);
    double variance = query.mechanism().allocations().getFirst().noise().computeVariance();

    assertThat(Math.sqrt(2 * variance / 18)).isGreaterThanOrEqualTo(10);
  }

  private static QueryCompiler createCompiler(double maxEpsilon) {
    return new QueryCompiler(
        new QuerySettings(
            DataDictionary.DEFAULT,
            List.of("north"),
            BigDecimal.valueOf(maxEpsilon),
            BigDecimal.valueOf(DELTA),
            10));
  }

  /** The first period differs from each other one by the persons with {@code d7}. */
  private static String formatRareCohort(String measure, int periodCount, double epsilon) {
    return TestQueries.formatQuery(measure, epsilon, 1)
        + "cohort: period.start_date = '2023-01-01' OR NOT d7\n"
        + "periods: {every: month, from: 2023-01-01, count: %d}".formatted(periodCount);
  }

  private static String formatQuery(String measure, int periodCount) {
    return TestQueries.formatQuery(measure, EPSILON, 1)
        + "group_by: {young: age < 40}\nperiods: {every: month, from: 2023-01-01, count: %d}"
            .formatted(periodCount);
  }

  private static Loss computeLoss(Plan plan, long[] totals) {
    double epsilon = 0;
    double rho = 0;
    double[] flagEpsilons = new double[plan.tabulation().getGroupCount()];
    for (int group = 0; group < flagEpsilons.length; group++) {
      flagEpsilons[group] = computeFlagLoss(plan, totals, group);
      for (Release release : plan.releases()) {
        for (Release.Statistic statistic : release.statistics()) {
          long sum =
              release.sumTerms(statistic.terms(), totals, plan.tabulation().getTotalCount(), group);
          double change = Math.abs(sum) / statistic.noise().scale();
          epsilon += statistic.noise().isGaussian() ? 0 : change;
          rho += statistic.noise().isGaussian() ? change * change / 2 : 0;
        }
      }
    }
    return new Loss(epsilon, rho, flagEpsilons);
  }
}
