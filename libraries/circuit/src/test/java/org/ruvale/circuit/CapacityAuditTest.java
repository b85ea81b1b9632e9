package org.ruvale.circuit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.mpc.noise.NoiseKeys;
import org.ruvale.mpc.noise.Padding;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.query.disclosure.CapacityBudget;
import org.ruvale.query.plan.CapacityNoise;
import org.ruvale.query.plan.Plan;

/** The capacity is audited like a released statistic. */
class CapacityAuditTest {
  private static final int SAMPLE_COUNT = 40_000;

  /** Adds up the exact distributions of the capacities of n and n + 1 persons. */
  @ParameterizedTest
  @CsvSource({
    "0.01, 1e-9",
    "0.1, 1e-9",
    "1, 1e-9",
    "1, 1e-15",
    "25, 1e-9",
    "1e6, 1e-3",
    "0.001, 1e-3"
  })
  void theExactPrivacyLossIsWithinTheBudget(double queryEpsilon, double queryDelta) {
    CapacityBudget budget = CapacityBudget.allocate(queryEpsilon, queryDelta);
    CapacityNoise noise = budget.createNoise();
    int modulus = 1 << noise.width();
    double ratio = Math.exp(-1 / noise.scale());
    double[] probabilities = new double[modulus + 2];
    for (int padding = 0; padding < modulus; padding++) {
      int distance = Math.floorMod(padding - noise.offset(), modulus);
      probabilities[padding + 1] =
          Math.tanh(0.5 / noise.scale())
              * (Math.pow(ratio, distance) + Math.pow(ratio, modulus - distance))
              / (1 - Math.pow(ratio, modulus));
    }
    double factor = Math.exp(budget.epsilon()) * (1 + 1e-13);
    double addedDelta = 0;
    double removedDelta = 0;
    for (int value = 0; value <= modulus; value++) {
      addedDelta += Math.max(0, probabilities[value] - factor * probabilities[value + 1]);
      removedDelta += Math.max(0, probabilities[value + 1] - factor * probabilities[value]);
    }
    double overflowDelta = (1 + Math.exp(budget.epsilon())) * noise.overflowProbability();

    assertThat(Math.max(addedDelta, removedDelta) + overflowDelta).isLessThan(budget.delta());
    assertThat(budget.epsilon()).isLessThanOrEqualTo(0.05 * queryEpsilon);
  }

  @Test
  void auditPassesAtThePlannedNoiseAndFailsAtHalfOfIt() {
    CapacityBudget budget = CapacityBudget.allocate(50, 1e-9);
    assertThat(estimateEpsilon(budget.createNoise(), 1))
        .isBetween(0.9 * budget.epsilon(), 1.1 * budget.epsilon());
    assertThat(estimateEpsilon(budget.createNoise(), 0.5)).isGreaterThan(1.7 * budget.epsilon());
  }

  @Test
  void paddingsRepeatAndDependOnThePlanTheLayoutAndEveryKey() {
    Plan plan = SampleQuery.RATE.compilePlan();
    long[] expected = openPaddings(plan, 0, -1);

    assertThat(openPaddings(plan, 0, -1)).isEqualTo(expected);
    assertThat(openPaddings(plan, 1, -1)).isNotEqualTo(expected);
    assertThat(openPaddings(SampleQuery.MEAN.compilePlan(), 0, -1)).isNotEqualTo(expected);
    IntStream.range(0, 3)
        .forEach(party -> assertThat(openPaddings(plan, 0, party)).isNotEqualTo(expected));
  }

  @ExpectedToFail(
      value = "A capacity has noise but no threshold",
      withExceptions = AssertionError.class)
  @Test
  void capacityDoesNotDependOnACountBelowTheThreshold() {
    assertThat(openCapacity(3)).isEqualTo(openCapacity(0));
  }

  private static int openCapacity(int memberCount) {
    Plan plan = SampleQuery.RATE.compilePlan();
    SharedPlane zeros = SharedPlane.allocate(100);
    Chunk chunk = new Chunk(1, 100, zeros, false, zeros, Map.of(), Map.of());
    return new InMemoryNetwork()
        .runParties(party -> {
          int index = party.getIndex();
          return CohortCircuit.openCapacities(
              party,
              List.of(new QueryCircuit.SelectedChunk(chunk, index == 0 ? memberCount : 0)),
              new QueryCircuit(plan, index)
                  .getCohort()
                  .samplePaddings(party, 1, TestRuns.createKeys(index), new byte[1]));
        })
        .getFirst()
        .getFirst()
        .value();
  }

  private static long[] openPaddings(Plan plan, int layout, int partyWithOtherKey) {
    return new InMemoryNetwork()
        .runParties(party -> {
          int index = party.getIndex();
          NoiseKeys key = TestRuns.createKeys(index, x -> x == partyWithOtherKey ? 9 : x);
          return party.openSums(
              listShares(
                  new QueryCircuit(plan, index)
                      .getCohort()
                      .samplePaddings(party, 8, key, new byte[] {(byte) layout})));
        })
        .getFirst();
  }

  /** Compares how often no person and one person give a capacity above the offset. */
  private static double estimateEpsilon(CapacityNoise noise, double scaleFactor) {
    long[] paddings =
        new InMemoryNetwork()
            .runParties(party -> {
              byte[] key = new byte[PairKeys.KEY_BYTES];
              key[0] = (byte) party.getIndex();
              return party.openSums(
                  listShares(
                      Padding.sample(
                          party,
                          new NoiseKeys(party.exchangeKeys(key)),
                          scaleFactor * noise.scale(),
                          noise.offset(),
                          noise.width(),
                          SAMPLE_COUNT)));
            })
            .getFirst();
    assertThat(LongStream.of(paddings).min().orElseThrow()).isNotNegative();
    return Math.log(
        (double) LongStream.of(paddings).filter(x -> x + 1 > noise.offset()).count()
            / (double) LongStream.of(paddings).filter(x -> x > noise.offset()).count());
  }

  private static long[] listShares(List<Padding> paddings) {
    return paddings.stream().mapToLong(Padding::additiveShare).toArray();
  }
}
