package org.ruvale.accounting;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConcentratedPrivacyTest {
  /** The tests of OpenDP's make_zCDP_to_approxDP have these values for a sigma of 4. */
  @Test
  void conversionEqualsThatOfOpenDp() {
    double rho = ConcentratedPrivacy.computeRho(0.6880024554878085, 1e-3);

    assertThat(ConcentratedPrivacy.computeSigma(1, rho)).isCloseTo(4, withinPercentage(1e-6));
    assertThat(ConcentratedPrivacy.computeRho(0, 0.1508457845622862))
        .isCloseTo(1 / 32.0, withinPercentage(1e-6));
  }

  /** The exact delta is the sum of {@code max(0, P(x) - e^epsilon P(x - sensitivity))}. */
  @ParameterizedTest
  @CsvSource({"0.01, 1e-9, 1", "1, 1e-9, 1", "1, 1e-15, 7", "10, 1e-6, 3", "25, 1e-3, 40"})
  void exactDeltaOfTheNoiseIsBelowTheGrantedOne(double epsilon, double delta, int sensitivity) {
    double sigma =
        ConcentratedPrivacy.computeSigma(
            sensitivity, ConcentratedPrivacy.computeRho(epsilon, delta));
    double total = 0;
    double excess = 0;
    for (double value = -Math.ceil(15 * sigma); value <= 15 * sigma; value++) {
      double weight = Math.exp(-value * value / (2 * sigma * sigma));
      double shifted = Math.exp(-Math.pow(value - sensitivity, 2) / (2 * sigma * sigma));
      total += weight;
      excess += Math.max(0, weight - Math.exp(epsilon) * shifted);
    }

    assertThat(excess / total).isBetween(0.03 * delta, delta);
  }

  @ParameterizedTest
  @CsvSource({"1e-12, 1e-15", "1e-6, 1e-3", "1, 1e-9", "1e15, 1e-9", "1e20, 1e-3"})
  void rhoIsAtLeastThatOfBunAndSteinke(double epsilon, double delta) {
    double root = epsilon / (Math.sqrt(epsilon - Math.log(delta)) + Math.sqrt(-Math.log(delta)));

    assertThat(ConcentratedPrivacy.computeRho(epsilon, delta))
        .isBetween((1 - 1e-9) * root * root, epsilon + delta);
  }
}
