package org.ruvale.mpc.noise;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.PairKeys;

class CubeNoiseTest {
  private static final int SAMPLE_COUNT = 4_000;

  @Test
  void coordinatesAreCentredAndUncorrelatedWithTheStatedVariance() {
    double scale = 1e12;
    double variance = 4 * 5 * scale * scale / 12;
    List<long[]> samples = sampleCubes(3, scale, SAMPLE_COUNT);

    for (int axis : List.of(0, 1, 2)) {
      assertThat(samples.stream().mapToDouble(x -> (double) x[axis]).average().orElseThrow())
          .isCloseTo(0, within(0.06 * Math.sqrt(variance)));
      assertThat(averageProducts(samples, axis, axis)).isCloseTo(variance, withinPercentage(10));
      assertThat(averageProducts(samples, axis, (axis + 1) % 3))
          .isCloseTo(0, within(0.1 * variance));
    }
  }

  /** A shift of each coordinate changes the positive orthant's probability by e^epsilon. */
  @ParameterizedTest
  @ValueSource(doubles = {1, 2})
  void auditMeasuresThePlannedEpsilon(double epsilon) {
    long sensitivity = 1_000;
    List<long[]> samples = sampleCubes(2, 2 * sensitivity / epsilon, SAMPLE_COUNT);

    long withPerson = samples.stream().filter(x -> Math.min(x[0], x[1]) >= 0).count();
    long withoutPerson = samples.stream().filter(x -> Math.min(x[0], x[1]) >= sensitivity).count();

    assertThat(Math.log((double) withPerson / withoutPerson))
        .isCloseTo(epsilon, withinPercentage(15));
  }

  @Test
  void equalKeysGiveEqualNoise() {
    long[] expected = sampleCubes(70, 1e9, 1).getFirst();
    assertThat(sampleCubes(70, 1e9, 1).getFirst()).isEqualTo(expected);
  }

  private static double averageProducts(List<long[]> samples, int left, int right) {
    return samples.stream().mapToDouble(x -> (double) x[left] * x[right]).average().orElseThrow();
  }

  private static List<long[]> sampleCubes(int dimension, double scale, int count) {
    List<long[]> shares =
        new InMemoryNetwork()
            .runParties(party -> {
              byte[] key = new byte[PairKeys.KEY_BYTES];
              Arrays.fill(key, (byte) party.getIndex());
              return CubeNoise.sample(
                  party,
                  new NoiseKeys(party.exchangeKeys(key)),
                  Collections.nCopies(count, new CubeNoise.Cube(dimension, scale)));
            });
    return IntStream.range(0, count)
        .mapToObj(sample ->
            IntStream.range(sample * dimension, (sample + 1) * dimension)
                .mapToLong(index -> shares.stream().mapToLong(share -> share[index]).sum())
                .toArray())
        .toList();
  }
}
