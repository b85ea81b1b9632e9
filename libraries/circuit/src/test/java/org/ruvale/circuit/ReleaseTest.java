package org.ruvale.circuit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.ruvale.query.expression.Expressions.FALSE;
import static org.ruvale.query.expression.Expressions.TRUE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.mpc.check.SumChecksum;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.query.plan.Noise;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.plan.Release;
import org.ruvale.query.plan.Release.Statistic;
import org.ruvale.query.plan.Release.Term;
import org.ruvale.query.plan.Release.Threshold;
import org.ruvale.query.plan.Tabulation;

class ReleaseTest {
  private static final int GROUP_COUNT = 4_096;
  private static final Noise NO_NOISE = Noise.laplace(1e-12);
  private static final List<Term> FIRST_TOTAL = List.of(new Term(0, 1));
  private static final List<Term> SECOND_TOTAL = List.of(new Term(1, 1));
  private static final byte[] KEY_BYTES = {1, 2, 3};

  @Test
  void outputsLinearCombinationsOnlyWhereAllThresholdsPass() {
    Release thresholded =
        new Release(
            List.of(
                new Statistic(List.of(new Term(0, 1), new Term(1, 1)), NO_NOISE),
                new Statistic(SECOND_TOTAL, NO_NOISE),
                new Statistic(List.of(new Term(0, -(1L << 40))), NO_NOISE)),
            List.of(
                new Threshold(FIRST_TOTAL, 10, List.of(0), List.of(1), 12),
                new Threshold(SECOND_TOTAL, 11, List.of(1), List.of(), 0)));
    Release unthresholded = new Release(List.of(new Statistic(List.of(), NO_NOISE)), List.of());
    long[] output =
        release(
            List.of(thresholded, unthresholded),
            index -> index % 2 == 0 ? index / 128 : index / 2 % 64,
            KEY_BYTES,
            0);
    for (int group = 0; group < GROUP_COUNT; group++) {
      long first = group / 64;
      long second = group % 64;
      assertThat(Arrays.copyOfRange(output, 6 * group, 6 * group + 6))
          .isEqualTo(
              first >= 12 && second >= 11
                  ? new long[] {1, first + second, second, -(first << 40), 1, 0}
                  : new long[] {0, 0, 0, 0, 1, 0});
    }
  }

  @Test
  void flagTestsThePrecedingStatisticsAndPooledReleaseSumsAllGroups() {
    List<Threshold> thresholds = List.of(new Threshold(FIRST_TOTAL, 10, List.of(0), List.of(), 12));
    List<Statistic> statistics = List.of(new Statistic(FIRST_TOTAL, NO_NOISE));
    List<Release> releases =
        List.of(
            new Release(statistics, thresholds, true),
            new Release(statistics, List.of()),
            new Release(List.of(), thresholds));

    long[] output = release(releases, index -> index / 2 % 2 == 0 ? 11 : 12, KEY_BYTES, 0);

    assertThat(output).startsWith(1, 23L * GROUP_COUNT / 2, 1, 11, 0, 0, 0, 1, 12, 1);
  }

  /** With independent noise for each threshold, a flag would pass in a quarter of the groups. */
  @Test
  void thresholdsOfAFlagShareOneSecretSampleAndKeepTheirExactTests() {
    var flag =
        new Release(
            List.of(),
            List.of(
                new Threshold(FIRST_TOTAL, 10, List.of(), List.of(), 10),
                new Threshold(SECOND_TOTAL, 10, List.of(), List.of(), 10)),
            false,
            1_000.0);
    IntToLongFunction totals = index -> index >= GROUP_COUNT && index % 2 == 1 ? 9 : 10;

    long[] output = release(List.of(flag, flag), totals, KEY_BYTES, 0);

    int[] patternCounts = new int[4];
    for (int group = 0; group < GROUP_COUNT / 2; group++) {
      patternCounts[(int) (2 * output[2 * group] + output[2 * group + 1])]++;
    }
    assertThat(IntStream.of(patternCounts))
        .allMatch(count -> Math.abs(count - GROUP_COUNT / 8) < 80);
    assertThat(Arrays.copyOfRange(output, GROUP_COUNT, output.length)).containsOnly(0);
    assertThat(release(List.of(flag, flag), totals, KEY_BYTES, 0)).isEqualTo(output);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 1, 25})
  void releasesNoCountBelowTen(double epsilon) {
    long[] output = releaseCounts(1 / epsilon, 10, group -> group % 16, KEY_BYTES, 0);
    int releasedCount = 0;
    for (int group = 0; group < GROUP_COUNT; group++) {
      if (output[2 * group] == 0) {
        assertThat(output[2 * group + 1]).isZero();
      } else {
        assertThat(group % 16).isGreaterThanOrEqualTo(10);
        assertThat(output[2 * group + 1]).isGreaterThanOrEqualTo(10);
        releasedCount++;
      }
    }
    assertThat(releasedCount).isGreaterThan(GROUP_COUNT / 8);
  }

  @Test
  void noiseRepeatsAndDependsOnEveryOperatorsKeyAndOnTheEpoch() {
    long[] output = releaseCounts(5, 10, _ -> 1_000, KEY_BYTES, 0);
    assertThat(releaseCounts(5, 10, _ -> 1_000, KEY_BYTES, 0)).isEqualTo(output);
    assertThat(releaseCounts(5, 10, _ -> 1_000, KEY_BYTES, 1)).isNotEqualTo(output);
    for (int operator = 0; operator < 3; operator++) {
      byte[] keyBytes = KEY_BYTES.clone();
      keyBytes[operator] = 9;
      assertThat(releaseCounts(5, 10, _ -> 1_000, keyBytes, 0)).isNotEqualTo(output);
    }
  }

  @Test
  void eachStatisticGetsItsOwnDistributionAndARerunRepeatsIt() {
    List<Noise> noises = List.of(Noise.gaussian(3), Noise.laplace(50), Noise.gaussian(20));
    List<Release> releases =
        noises.stream()
            .map(noise -> new Release(List.of(new Statistic(List.of(), noise)), List.of()))
            .toList();

    long[] output = release(releases, _ -> 0, KEY_BYTES, 0);

    assertThat(release(releases, _ -> 0, KEY_BYTES, 0)).isEqualTo(output);
    for (int index = 0; index < noises.size(); index++) {
      double squares = 0;
      double magnitudes = 0;
      for (int word = 2 * index + 1; word < output.length; word += 2 * noises.size()) {
        squares += (double) output[word] * output[word] / GROUP_COUNT;
        magnitudes += (double) Math.abs(output[word]) / GROUP_COUNT;
      }
      Noise noise = noises.get(index);
      assertThat(squares).isCloseTo(noise.computeVariance(), withinPercentage(12));
      assertThat(magnitudes / Math.sqrt(squares))
          .isCloseTo(Math.sqrt(noise.isGaussian() ? 2 / Math.PI : 0.5), within(0.025));
    }
  }

  @Test
  void plansWithDifferentDigestsShareNoNoise() {
    List<Long> outputs = new ArrayList<>();
    for (String age : List.of("18", "19")) {
      Plan plan =
          SampleQuery.compilePlan(SampleQuery.MANY_GROUPS.text + "cohort: age >= " + age + "\n");
      List<Release> unthresholded =
          List.of(new Release(List.of(new Statistic(List.of(), Noise.laplace(1_000))), List.of()));
      Plan noiseOnly =
          new Plan(
              plan.digest(),
              plan.sites(),
              plan.columns(),
              plan.selection(),
              plan.episodes(),
              plan.index(),
              plan.variables(),
              plan.tabulation(),
              unthresholded,
              plan.maxPersonCount());
      List<long[]> shares =
          new InMemoryNetwork()
              .runParties(party -> {
                QueryCircuit circuit = new QueryCircuit(noiseOnly, party.getIndex());
                var key = TestRuns.createKeys(party.getIndex(), x -> KEY_BYTES[x]);
                return circuit
                    .getRelease()
                    .release(party, new long[circuit.getPartialLength()], key, new byte[1])
                    .own();
              });
      outputs.add(shares.get(0)[1] ^ shares.get(1)[1] ^ shares.get(2)[1]);
    }

    assertThat(outputs).doesNotHaveDuplicates();
  }

  private static long[] releaseCounts(
      double scale, int threshold, IntToLongFunction countByGroup, byte[] keyBytes, int epoch) {
    Release release =
        new Release(
            List.of(new Statistic(FIRST_TOTAL, Noise.laplace(scale))),
            List.of(new Threshold(FIRST_TOTAL, 10, List.of(0), List.of(), threshold)));
    return release(List.of(release), index -> countByGroup.applyAsLong(index / 2), keyBytes, epoch);
  }

  /** Releases two totals for each group, from fresh additive shares. */
  private static long[] release(
      List<Release> releases, IntToLongFunction totalByIndex, byte[] keyBytes, int epoch) {
    Tabulation.Tally twoTotals =
        new Tabulation.Histogram(List.of(new Tabulation.Factor(FALSE, 2)), false);
    Tabulation tabulation =
        new Tabulation(
            TRUE, List.of(new Tabulation.Factor(FALSE, GROUP_COUNT)), List.of(twoTotals));
    Plan plan = TestPlans.createPlan(null, List.of(), tabulation, releases);
    Random random = new Random(epoch);
    long[] first = random.longs(2 * GROUP_COUNT).toArray();
    long[] second = random.longs(2 * GROUP_COUNT).toArray();
    long[] third =
        IntStream.range(0, first.length)
            .mapToLong(index -> totalByIndex.applyAsLong(index) - first[index] - second[index])
            .toArray();
    List<long[]> shares =
        new InMemoryNetwork()
            .runParties(party ->
                new QueryCircuit(plan, party.getIndex())
                    .getRelease()
                    .release(
                        party,
                        SumChecksum.appendChecksum(
                            List.of(first, second, third).get(party.getIndex())),
                        TestRuns.createKeys(party.getIndex(), x -> keyBytes[x]),
                        new byte[] {(byte) epoch})
                    .own());
    assertThat(shares).allMatch(share -> LongStream.of(share).noneMatch(word -> word == 0));
    return IntStream.range(0, plan.getOutputLength())
        .mapToLong(word -> shares.get(0)[word] ^ shares.get(1)[word] ^ shares.get(2)[word])
        .toArray();
  }
}
