package org.ruvale.query.disclosure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.ruvale.query.plan.Noise.gaussian;
import static org.ruvale.query.plan.Noise.laplace;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.ruvale.query.plan.Noise;

class NoiseTailTest {
  private static final int MAX_MAGNITUDE = 600;
  private static final double PROBABILITY = 1e-9;

  static List<List<Noise>> listSums() {
    return List.of(
        List.of(gaussian(0.3)),
        List.of(gaussian(1.49)),
        List.of(gaussian(8.2)),
        List.of(gaussian(3), gaussian(3), gaussian(20)),
        List.of(laplace(4)),
        List.of(laplace(4), laplace(4), laplace(0.5)),
        List.of(laplace(5), gaussian(6)),
        List.of(laplace(0.01), gaussian(30)));
  }

  @ParameterizedTest
  @MethodSource("listSums")
  void marginIsSafeAndWithinAQuarterOfTheSmallestSafeOne(List<Noise> addends) {
    double[] masses = convolveAddends(addends);

    int margin = (int) NoiseTail.findMargin(NoiseTail.sortAddends(addends), PROBABILITY);

    assertThat(sumTail(masses, margin)).isLessThanOrEqualTo(PROBABILITY);
    assertThat(sumTail(masses, 3 * margin / 4)).isGreaterThan(PROBABILITY);
  }

  @ParameterizedTest
  @MethodSource("listSums")
  void variancesAreThoseOfTheDistributions(List<Noise> addends) {
    double[] masses = convolveAddends(addends);

    assertThat(addends.stream().mapToDouble(Noise::computeVariance).sum())
        .isCloseTo(
            IntStream.range(0, masses.length)
                .mapToDouble(index -> masses[index] * Math.pow(index - MAX_MAGNITUDE, 2))
                .sum(),
            withinPercentage(1e-9));
  }

  private static double sumTail(double[] masses, int margin) {
    return Arrays.stream(masses, MAX_MAGNITUDE + margin, masses.length).sum();
  }

  /** Returns the probability of each sum, at the sum plus {@link #MAX_MAGNITUDE}. */
  private static double[] convolveAddends(List<Noise> addends) {
    double[] masses = new double[2 * MAX_MAGNITUDE + 1];
    masses[MAX_MAGNITUDE] = 1;
    for (Noise noise : addends) {
      double[] sums = new double[masses.length];
      for (int from = 0; from < masses.length; from++) {
        for (int to = 0; to < masses.length; to++) {
          double distance = Math.abs(to - from) / noise.scale();
          sums[to] +=
              masses[from] * Math.exp(noise.isGaussian() ? -distance * distance / 2 : -distance);
        }
      }
      double total = Arrays.stream(sums).sum();
      masses = Arrays.stream(sums).map(weight -> weight / total).toArray();
    }
    return masses;
  }
}
