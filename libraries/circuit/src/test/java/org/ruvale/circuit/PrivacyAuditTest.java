package org.ruvale.circuit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.query.expression.Expressions.FALSE;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.circuit.release.ReleaseProgram;
import org.ruvale.mpc.noise.NoiseKeys;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.plan.Release;
import org.ruvale.query.plan.Release.Statistic;
import org.ruvale.query.plan.Tabulation;
import org.ruvale.query.simulation.PlaintextRecord;

/**
 * Estimates each measure's privacy loss from the three parties' outputs on neighbouring data sets.
 * The thresholds are left out, as they cost delta and not epsilon.
 */
@Tag("statistical")
class PrivacyAuditTest {
  private static final double EPSILON = 2;
  private static final int SAMPLE_COUNT = 2_048;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{type: count}",
        "{type: rate, event: died}",
        "{type: rate, event: died}\nattrition: {male: male, old: age > 50}",
        "{type: mean, value: stay_age, min: 0, max: 90}",
        "{type: mean, value: age, min: 20, max: 80}",
        "{type: mean, value: age, min: 30, max: 60}",
        "{type: mean, value: cost, min: 0, max: 1000000}",
        "{type: quantiles, value: age, bins: [0, 40, 91], probabilities: [0.5]}",
        "{type: incidence, time: age, event: died, max: 90}",
        "{type: survival, time: age, event: died, bins: [0, 40, 90]}",
        "{type: linear_regression, outcome: {value: age, min: 0, max: 90}, covariates: {m: male}}",
        "{type: rate, event: died, standardize: {by: {m: male}, weights: [1, 2]}}",
        "{type: poisson_regression, time: age, event: died, max: 90, covariates: {m: male}}",
        "{type: cox_regression, time: age, event: died, bins: [0, 40, 90], covariates: {m: male}}",
        "{type: logistic_regression, outcome: died, covariates: {m: male}}",
        "{type: survival, time: age, event: died, competing_event: male, entry: 5, bins: [0, 40, 90]}",
        "{type: rate, event: died, weight: {inverse_probability: 0.01 * age, treatment: male}}",
        "{type: poisson_regression, time: age, event: died, max: 90, split_at: [cost], covariates: {x: cost IS NULL}}"
      })
  void auditPassesAtThePlannedNoiseAndFailsAtHalfOfIt(String measure) {
    for (int unitLimit : List.of(1, 2)) {
      Plan plan = compilePlan("measure: " + measure, unitLimit);
      long[] personTotals = findMostInfluentialPerson(plan, unitLimit);

      assertThat(estimateEpsilon(plan, personTotals, 1)).isBetween(0.75 * EPSILON, 1.25 * EPSILON);
      assertThat(estimateEpsilon(plan, personTotals, 0.5)).isGreaterThan(1.5 * EPSILON);
    }
  }

  /**
   * With Gaussian noise, the privacy loss is normal, with a mean of rho and a variance of twice
   * that. Its bound at a probability of 1e-9 is 6 standard deviations above the mean.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void auditOfGaussianNoisePassesAtThePlannedNoiseAndFailsAtHalfOfIt(int unitLimit) {
    Plan plan =
        compilePlan(
            IntStream.range(0, 32)
                .mapToObj("count%d: {type: count}"::formatted)
                .collect(Collectors.joining(", ", "measures: {", "}")),
            unitLimit);
    long[] personTotals = findMostInfluentialPerson(plan, unitLimit);
    DoubleUnaryOperator boundLoss = rho -> rho + 6 * Math.sqrt(2 * rho);

    assertThat(boundLoss.applyAsDouble(estimateRho(plan, personTotals, 1)))
        .isBetween(0.75 * EPSILON, 1.25 * EPSILON);
    assertThat(boundLoss.applyAsDouble(estimateRho(plan, personTotals, 0.5)))
        .isGreaterThan(1.5 * EPSILON);
  }

  /** The periods have statistics of their own, so the losses of their independent noise add up. */
  @ParameterizedTest
  @ValueSource(ints = {3, 32})
  void auditOfAllPeriodsPassesAtThePlannedNoiseAndFailsAtHalfOfIt(int periodCount) {
    Plan plan =
        compilePlan(
            "measure: {type: count}\nperiods: {every: month, from: 2023-01-01, count: %d}"
                .formatted(periodCount),
            1);
    long[] totals = findMostInfluentialPerson(plan, 1);
    Statistic count = listStatistics(plan).getFirst();
    // The audit takes one group, so each period's count becomes a statistic of that group.
    List<Statistic> counts =
        IntStream.range(0, periodCount)
            .mapToObj(period -> new Statistic(List.of(new Release.Term(period, 1)), count.noise()))
            .toList();
    var table = new Tabulation.Histogram(List.of(new Tabulation.Factor(FALSE, periodCount)), false);
    Plan audited =
        TestPlans.createPlan(
            null,
            List.of(),
            new Tabulation(FALSE, List.of(), List.of(table)),
            List.of(new Release(counts, List.of())));
    DoubleUnaryOperator estimateLoss =
        factor -> {
          if (!count.noise().isGaussian()) {
            return estimateEpsilon(audited, totals, factor);
          }
          double rho = estimateRho(audited, totals, factor);
          return rho + 6 * Math.sqrt(2 * rho);
        };

    assertThat(totals).hasSize(periodCount).containsOnly(1);
    assertThat(count.noise().isGaussian()).isEqualTo(periodCount == 32);
    assertThat(estimateLoss.applyAsDouble(1)).isBetween(0.75 * EPSILON, 1.25 * EPSILON);
    assertThat(estimateLoss.applyAsDouble(0.5)).isGreaterThan(1.5 * EPSILON);
  }

  /** Adds up, over the statistics, the person's squared change over twice the measured variance. */
  private static double estimateRho(Plan plan, long[] personTotals, double noiseFactor) {
    // The truncated share of several units has a tenth of epsilon, and keeps Laplace noise.
    List<Statistic> changed =
        listChangedStatistics(plan, personTotals, noiseFactor).stream()
            .filter(x -> x.noise().isGaussian())
            .toList();
    assertThat(changed).hasSize(32);
    long[] output = releaseNeighbours(plan, changed, personTotals);
    double rho = 0;
    for (int index = 0; index < changed.size(); index++) {
      double change = (double) sumTerms(changed.get(index), personTotals);
      double variance = 0;
      for (int group = 0; group < 2 * SAMPLE_COUNT; group++) {
        long value = output[group * (1 + changed.size()) + 1 + index];
        variance += Math.pow(value - (group % 2) * change, 2) / (2 * SAMPLE_COUNT);
      }
      rho += change * change / (2 * variance);
    }
    return rho;
  }

  private static List<Statistic> listChangedStatistics(
      Plan plan, long[] personTotals, double noiseFactor) {
    return listStatistics(plan).stream()
        .filter(x -> sumTerms(x, personTotals) != 0)
        .map(x -> new Statistic(x.terms(), x.noise().multiplyScale(noiseFactor)))
        .toList();
  }

  private static Plan compilePlan(String measureField, int unitLimit) {
    return SampleQuery.compilePlan(
        """
        episodes: {stay: {max_gap: 1}}
        index: {select: %s}
        variables:
          stay_age: {aggregate: max, from: stay, value: age, where: age >= index.age}
          age: {aggregate: index, value: age}
          cost: {aggregate: index, value: cost}
          male: {aggregate: index, value: sex = 'male'}
          died: {aggregate: index, value: record_type = 'death'}
        %s
        epsilon: %s
        """
            .formatted(
                unitLimit == 1 ? "first" : "all, limit: " + unitLimit, measureField, EPSILON));
  }

  /** Returns the totals of a person whose records are equal, and at the ends of their ranges. */
  private static long[] findMostInfluentialPerson(Plan plan, int unitLimit) {
    Random random = new Random(1);
    return Stream.generate(() ->
            new PlaintextRecord(
                    Map.of(
                        "age",
                        random.nextBoolean() ? 0L : 90L,
                        "cost",
                        random.nextBoolean() ? 0L : Long.MAX_VALUE,
                        "sex",
                        random.nextLong(2),
                        "record_type",
                        random.nextLong(5),
                        "start_date",
                        19_000L),
                    Map.of())
                .evaluateColumns(plan))
        .limit(200)
        .map(record -> Stream.generate(record::clone).limit(5L * unitLimit).toList())
        .map(records -> ReferenceEvaluator.computePersonTotals(plan, records))
        .max(
            Comparator.comparingDouble(totals ->
                listStatistics(plan).stream()
                    .mapToDouble(x -> Math.abs(sumTerms(x, totals)) / x.noise().scale())
                    .sum()))
        .orElseThrow();
  }

  /**
   * Adds up, over the statistics, the loss of the event that the output reaches its value with the
   * person. That event attains the loss of Laplace noise, and the statistics' noise is independent.
   */
  private static double estimateEpsilon(Plan plan, long[] personTotals, double noiseFactor) {
    List<Statistic> changed = listChangedStatistics(plan, personTotals, noiseFactor);
    long[] output = releaseNeighbours(plan, changed, personTotals);
    double epsilon = 0;
    for (int index = 0; index < changed.size(); index++) {
      long change = sumTerms(changed.get(index), personTotals);
      double[] eventCounts = new double[2];
      for (int group = 0; group < 2 * SAMPLE_COUNT; group++) {
        long value = output[group * (1 + changed.size()) + 1 + index];
        eventCounts[group % 2] += Long.signum(change) * value >= Math.abs(change) ? 1 : 0;
      }
      epsilon += Math.log(eventCounts[1] / eventCounts[0]);
    }
    return epsilon;
  }

  /** Returns the output for groups that are alternately empty and hold the person. */
  private static long[] releaseNeighbours(
      Plan plan, List<Statistic> statistics, long[] personTotals) {
    var tabulation =
        new Tabulation(
            plan.tabulation().filter(),
            List.of(new Tabulation.Factor(FALSE, 2 * SAMPLE_COUNT)),
            plan.tabulation().tallies());
    var program =
        new ReleaseProgram(
            TestPlans.createPlan(
                null, List.of(), tabulation, List.of(new Release(statistics, List.of()))));
    long[] totals = new long[2 * SAMPLE_COUNT * personTotals.length];
    for (int group = 1; group < 2 * SAMPLE_COUNT; group += 2) {
      System.arraycopy(personTotals, 0, totals, group * personTotals.length, personTotals.length);
    }
    List<long[]> shares =
        new InMemoryNetwork()
            .runParties(party -> {
              byte[] key = new byte[PairKeys.KEY_BYTES];
              Arrays.fill(key, (byte) party.getIndex());
              long[] share = party.getIndex() == 0 ? totals : new long[totals.length];
              return program
                  .evaluate(
                      party,
                      share,
                      program.sampleNoise(party, new NoiseKeys(party.exchangeKeys(key))))
                  .own();
            });
    return IntStream.range(0, shares.getFirst().length)
        .mapToLong(word -> shares.get(0)[word] ^ shares.get(1)[word] ^ shares.get(2)[word])
        .toArray();
  }

  private static List<Statistic> listStatistics(Plan plan) {
    return plan.releases().stream().flatMap(release -> release.statistics().stream()).toList();
  }

  private static long sumTerms(Statistic statistic, long[] totals) {
    return statistic.terms().stream()
        .mapToLong(x -> x.coefficient() * totals[x.totalIndex()])
        .sum();
  }
}
