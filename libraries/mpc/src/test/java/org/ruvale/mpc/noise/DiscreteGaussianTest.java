package org.ruvale.mpc.noise;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.ruvale.mpc.noise.Probabilities.CONTEXT;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.hipparchus.distribution.continuous.NormalDistribution;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.mpc.Shares;
import org.ruvale.mpc.noise.DiscreteGaussian.Addend;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.sum.RingConversion;

class DiscreteGaussianTest {
  private static final int SAMPLE_COUNT = 40_000;
  private static final BigDecimal THRESHOLD_OF_ONE = BigDecimal.TWO.pow(128);

  @ParameterizedTest
  @ValueSource(doubles = {0.4, 1, 5, 5.01, 8.2, 23})
  void eachValueHasItsProbability(double sigma) {
    long[] samples = sampleOnShares(SAMPLE_COUNT, sigma)[0];
    int limit = (int) Math.ceil(2.5 * sigma);
    double[] expected = new double[2 * limit + 1];
    for (int value = -20 * limit; value <= 20 * limit; value++) {
      expected[limit + Math.clamp(value, -limit, limit)] +=
          Math.exp(-value * (value / (2 * sigma * sigma)));
    }
    double total = Arrays.stream(expected).sum();
    long[] observed = new long[expected.length];
    Arrays.stream(samples).forEach(x -> observed[limit + Math.clamp(x, -limit, limit)]++);

    for (int index = 0; index < expected.length; index++) {
      double count = SAMPLE_COUNT * expected[index] / total;
      assertThat((double) observed[index])
          .as("value %s", index - limit)
          .isCloseTo(count, within(4.5 * Math.sqrt(count)));
    }
  }

  /** Kolmogorov-Smirnov and chi-squared with 63 degrees of freedom, at a significance of 0.001. */
  @ParameterizedTest
  @ValueSource(doubles = {1e4, DiscreteGaussian.MAX_SIGMA})
  void wideSamplesAreNormalWithUniformLowDigits(double sigma) {
    long[] samples = sampleOnShares(4_000, sigma)[0];
    Arrays.sort(samples);
    var normal = new NormalDistribution(0, sigma);
    long[] counts = new long[64];
    for (int rank = 0; rank < samples.length; rank++) {
      counts[Math.floorMod(samples[rank], counts.length)]++;
      assertThat(normal.cumulativeProbability((double) samples[rank]))
          .isCloseTo((rank + 0.5) / samples.length, within(1.95 / Math.sqrt(samples.length)));
    }
    double expected = (double) samples.length / counts.length;

    assertThat(Arrays.stream(counts).mapToDouble(x -> Math.pow(x - expected, 2) / expected).sum())
        .isLessThan(103.4);
  }

  @Test
  void statisticsAndCellsAreUncorrelated() {
    long[][] samples = sampleOnShares(SAMPLE_COUNT, 6, 6);
    double bound = 4 * 36 / Math.sqrt(SAMPLE_COUNT);

    assertThat(computeMeanProduct(samples[0], samples[0], 0)).isCloseTo(36, within(1.5 * bound));
    assertThat(computeMeanProduct(samples[0], samples[1], 0)).isBetween(-bound, bound);
    assertThat(computeMeanProduct(samples[0], samples[0], 1)).isBetween(-bound, bound);
  }

  /**
   * No sample of a test reaches the tails, or the low digits of a comparison. So this one chooses
   * the uniform numbers: each threshold, and the number below it.
   */
  @ParameterizedTest
  @ValueSource(doubles = {0.3, 7.77, 25})
  void magnitudeChangesExactlyAtEachThreshold(double variance) {
    List<BigInteger> thresholds = GaussianTable.computeThresholds(BigDecimal.valueOf(variance));
    var uniforms = new ArrayList<BigInteger>();
    for (BigInteger threshold : thresholds) {
      uniforms.addAll(List.of(threshold, threshold.subtract(BigInteger.ONE).max(BigInteger.ZERO)));
    }
    GaussianTable[] tables = new GaussianTable[uniforms.size()];
    Arrays.fill(tables, GaussianTable.getTable(BigDecimal.valueOf(variance)));
    int wordCount = tables.length / Long.SIZE;
    long[][] planes = new long[GaussianTable.DIGIT_BITS][GaussianTable.DIGIT_COUNT * wordCount];
    for (int lane = 0; lane < tables.length; lane++) {
      for (int bit = 0; bit < 128; bit++) {
        planes[bit % planes.length][bit / planes.length * wordCount + lane / Long.SIZE] |=
            (uniforms.get(lane).testBit(bit) ? 1L : 0) << lane;
      }
    }
    SharedPlane signs = SharedPlane.wrapPublic(new long[] {0x6666666666666666L, -1});
    List<SharedPlane> uniformBits = Arrays.stream(planes).map(SharedPlane::wrapPublic).toList();

    long[] samples =
        Shares.addShares(
            new InMemoryNetwork()
                .runParties(party -> TableSampler.sampleTables(party, tables, uniformBits, signs)));

    for (int lane = 0; lane < tables.length; lane++) {
      BigInteger uniform = uniforms.get(lane);
      long magnitude = thresholds.stream().filter(x -> uniform.compareTo(x) < 0).count();
      assertThat(samples[lane])
          .isEqualTo((1 - 2 * RingConversion.getBit(signs.own(), lane)) * magnitude);
    }
  }

  /** The expected values are from Python's decimal module, with magnitudes up to 64. */
  @Test
  void thresholdsAreExact() {
    List<BigInteger> thresholds = GaussianTable.computeThresholds(GaussianTable.MAX_VARIANCE);

    assertThat(thresholds.getFirst()).hasToString("313131762232971217030856405996611119064");
    assertThat(thresholds.get(30)).hasToString("338863561602120701437794885133");
    assertThat(thresholds.getLast()).hasToString("143");
    assertThat(GaussianTable.computeThresholds(new BigDecimal("1e-30")))
        .containsOnly(BigInteger.ZERO);
  }

  /** Convolves the rounded tables exactly, and compares the result with the definition. */
  @ParameterizedTest
  @ValueSource(doubles = {0.1, 2, 5, 5.001, 7.1, 10.99, 11.001, 27.5, 70})
  void distanceFromTheIdealDistributionIsBelowItsBound(double sigma) {
    Map<Long, BigDecimal> masses = Map.of(0L, BigDecimal.ONE);
    List<Addend> addends = DiscreteGaussian.listAddends(sigma);
    for (Addend addend : addends.reversed()) {
      masses = convolveAddend(masses, addend);
    }
    BigDecimal exponent = BigDecimal.ONE.divide(new BigDecimal(sigma).pow(2), CONTEXT);
    BigDecimal base = Probabilities.computeExponential(exponent.divide(BigDecimal.TWO));
    int limit = (int) (16 * sigma) + 1;
    List<BigDecimal> weights =
        IntStream.rangeClosed(-limit, limit).mapToObj(x -> base.pow(-x * x, CONTEXT)).toList();
    BigDecimal total = weights.stream().reduce(BigDecimal.ZERO, (x, y) -> x.add(y, CONTEXT));
    double distance = 0;
    for (int value = -limit; value <= limit; value++) {
      BigDecimal ideal = weights.get(value + limit).divide(total, CONTEXT);
      BigDecimal actual = masses.getOrDefault((long) value, BigDecimal.ZERO);
      distance += Math.max(0, ideal.subtract(actual).doubleValue());
    }

    assertThat(distance).isLessThan(addends.size() * 0x1p-120);
  }

  @Test
  void addendsKeepTheSmoothingAndAddUpToTheVariance() {
    var random = new Random(1);
    for (int run = 0; run < 2_000; run++) {
      double sigma = Math.pow(DiscreteGaussian.MAX_SIGMA, run == 0 ? 1 : random.nextDouble());
      List<Addend> addends = DiscreteGaussian.listAddends(sigma);
      BigDecimal variance = addends.getLast().variance();
      for (Addend addend : addends.reversed().subList(1, addends.size())) {
        double previous = variance.doubleValue();
        variance =
            variance.add(addend.variance().multiply(BigDecimal.valueOf(addend.factor()).pow(2)));
        double square = addend.variance().doubleValue() * previous / variance.doubleValue();
        assertThat(2 * Math.exp(-2 * Math.PI * Math.PI * square)).isLessThan(0x1p-122);
      }

      assertThat(variance).isEqualByComparingTo(new BigDecimal(sigma).pow(2));
      assertThat(addends)
          .hasSizeLessThanOrEqualTo(44)
          .allMatch(x -> x.variance().doubleValue() <= 25);
    }
    assertThatThrownBy(() -> DiscreteGaussian.listAddends(0)).hasMessageContaining("sigma");
  }

  /** Another assignment of the keys to the parties, as with another three operators. */
  @Test
  void samplesDependOnTheSetOfKeysAlone() {
    double[] sigmas = {3, 1e6};
    Function<Integer, long[]> sampleWithOffset =
        offset ->
            Shares.addShares(
                new InMemoryNetwork()
                    .runParties(party ->
                        DiscreteGaussian.sample(party, exchangeKeys(party, offset), sigmas, 70)[
                            1]));

    assertThat(sampleWithOffset.apply(1)).isEqualTo(sampleWithOffset.apply(0));
  }

  @ParameterizedTest
  @ValueSource(doubles = {3, 8.2, 30, 1e6, 1e11})
  void needsNoMoreRoundsThanLaplaceNoise(double deviation) {
    var gaussian = new InMemoryNetwork();
    gaussian.runParties(party ->
        DiscreteGaussian.sample(party, exchangeKeys(party, 0), new double[] {deviation}, 256));
    var laplace = new InMemoryNetwork();
    double[] scales = {deviation / Math.sqrt(2)};
    laplace.runParties(party -> DiscreteLaplace.sample(party, exchangeKeys(party, 0), scales, 256));

    for (int party = 0; party < Party.COUNT; party++) {
      assertThat(gaussian.countRounds(party)).isLessThanOrEqualTo(laplace.countRounds(party));
      assertThat(gaussian.getSentBytes(party))
          .isLessThan(256L * 500 * DiscreteGaussian.listAddends(deviation).size());
    }
  }

  private static Map<Long, BigDecimal> convolveAddend(Map<Long, BigDecimal> masses, Addend addend) {
    var tails = new ArrayList<>(List.of(THRESHOLD_OF_ONE));
    GaussianTable.computeThresholds(addend.variance()).forEach(x -> tails.add(new BigDecimal(x)));
    tails.add(BigDecimal.ZERO);
    var result = new HashMap<Long, BigDecimal>();
    for (int magnitude = 0; magnitude <= Long.SIZE; magnitude++) {
      BigDecimal halfMass =
          tails
              .get(magnitude)
              .subtract(tails.get(magnitude + 1))
              .divide(THRESHOLD_OF_ONE.multiply(BigDecimal.TWO), CONTEXT);
      for (long shift : new long[] {magnitude * addend.factor(), -magnitude * addend.factor()}) {
        masses.forEach((value, mass) ->
            result.merge(
                value + shift, mass.multiply(halfMass, CONTEXT), (x, y) -> x.add(y, CONTEXT)));
      }
    }
    return result;
  }

  private static double computeMeanProduct(long[] left, long[] right, int lag) {
    return IntStream.range(lag, left.length)
        .mapToLong(i -> left[i] * right[i - lag])
        .average()
        .orElseThrow();
  }

  private static NoiseKeys exchangeKeys(Party party, int offset) {
    byte[] key = new byte[PairKeys.KEY_BYTES];
    key[0] = (byte) ((party.getIndex() + offset) % Party.COUNT);
    return new NoiseKeys(party.exchangeKeys(key));
  }

  private static long[][] sampleOnShares(int cellCount, double... sigmas) {
    List<long[][]> shares =
        new InMemoryNetwork()
            .runParties(
                party -> DiscreteGaussian.sample(party, exchangeKeys(party, 0), sigmas, cellCount));
    return IntStream.range(0, sigmas.length)
        .mapToObj(
            statistic -> Shares.addShares(shares.stream().map(share -> share[statistic]).toList()))
        .toArray(long[][]::new);
  }
}
