package org.ruvale.mpc.noise;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.mpc.Shares;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.PairKeys;

class DiscreteLaplaceTest {
  private static final int SAMPLE_COUNT = 50_000;

  /** Kolmogorov-Smirnov at a significance level of 0.001. */
  @ParameterizedTest
  @ValueSource(doubles = {0.2, 1, 3.7, 100, 1e15})
  void samplesFollowTheDistribution(double scale) {
    long[] samples = sample(scale)[0];
    Arrays.sort(samples);
    double ratio = Math.exp(-1 / scale);
    for (int rank = 1; rank <= samples.length; rank++) {
      long value = samples[rank - 1];
      if (rank == samples.length || samples[rank] != value) {
        double expected =
            value < 0
                ? Math.exp(value / scale) / (1 + ratio)
                : 1 - Math.exp(-(value + 1) / scale) / (1 + ratio);
        assertThat(Math.abs(expected - (double) rank / samples.length))
            .isLessThan(1.95 / Math.sqrt(samples.length));
      }
    }
  }

  /** The gates' delta rests on the tail, to which the Kolmogorov-Smirnov test is not sensitive. */
  @ParameterizedTest
  @ValueSource(doubles = {0.5, 1, 4})
  void eachValueAndBothTailsHaveTheirProbability(double scale) {
    long[] samples =
        Arrays.stream(sample(scale, scale, scale, scale)).flatMapToLong(Arrays::stream).toArray();
    double ratio = Math.exp(-1 / scale);
    long limit = Math.round(8 * scale);
    for (long value = -limit; value <= limit; value++) {
      long cell = value;
      double atLeast = Math.pow(ratio, (double) Math.abs(value)) / (1 + ratio);
      double expected =
          samples.length * (Math.abs(value) == limit ? atLeast : atLeast * (1 - ratio));
      long observed =
          Arrays.stream(samples).filter(x -> Math.clamp(x, -limit, limit) == cell).count();
      assertThat((double) observed)
          .as("value %s", value)
          .isCloseTo(expected, within(4.5 * Math.sqrt(expected)));
    }
  }

  /** At a large scale, a coin with the wrong weight would show in the low digits only. */
  @Test
  void lowDigitsAreUniformAtALargeScale() {
    long[] counts = new long[64];
    Arrays.stream(sample(1e9)[0]).forEach(value -> counts[Math.floorMod(value, counts.length)]++);
    double expected = (double) SAMPLE_COUNT / counts.length;
    double chiSquared =
        Arrays.stream(counts).mapToDouble(count -> Math.pow(count - expected, 2) / expected).sum();
    assertThat(chiSquared).as("63 degrees of freedom, significance 0.001").isLessThan(103.4);
  }

  @Test
  void statisticsAndCellsAreUncorrelated() {
    long[][] samples = sample(10, 10);
    double bound = 4 * 200 / Math.sqrt(SAMPLE_COUNT);
    assertThat(computeMeanProduct(samples[0], samples[0], 0)).isCloseTo(200, withinPercentage(5));
    assertThat(computeMeanProduct(samples[0], samples[1], 0)).isBetween(-bound, bound);
    assertThat(computeMeanProduct(samples[0], samples[0], 1)).isBetween(-bound, bound);
  }

  /** The expected value is floor(2^128 / (1 + e)), from Python's decimal module. */
  @Test
  void thresholdsAreExactAndEndBelowThePrecision() {
    List<BigInteger> thresholds = DiscreteLaplace.computeThresholds(1);
    assertThat(thresholds)
        .hasSize(7)
        .startsWith(new BigInteger("91516023426863400455010511319499466123"));
    assertThat(DiscreteLaplace.computeThresholds(1e-12)).isEmpty();
    assertThat(DiscreteLaplace.computeThresholds(DiscreteLaplace.MAX_SCALE)).hasSize(57);
    assertThatThrownBy(() -> DiscreteLaplace.computeThresholds(0)).hasMessageContaining("scale");
  }

  private static double computeMeanProduct(long[] left, long[] right, int lag) {
    return IntStream.range(lag, left.length)
        .mapToLong(i -> left[i] * right[i - lag])
        .average()
        .orElseThrow();
  }

  private static long[][] sample(double... scales) {
    List<long[][]> shares =
        new InMemoryNetwork()
            .runParties(party -> {
              byte[] key = new byte[PairKeys.KEY_BYTES];
              key[0] = (byte) party.getIndex();
              return DiscreteLaplace.sample(
                  party, new NoiseKeys(party.exchangeKeys(key)), scales, SAMPLE_COUNT);
            });
    return IntStream.range(0, scales.length)
        .mapToObj(
            statistic -> Shares.addShares(shares.stream().map(share -> share[statistic]).toList()))
        .toArray(long[][]::new);
  }
}
