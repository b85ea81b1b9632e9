package org.ruvale.query.fit;

import static org.assertj.core.api.Assertions.assertThat;

import org.hipparchus.distribution.continuous.GammaDistribution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LevelEvidenceTest {
  /** Integrates the tail of two uniform coordinates over the cube's side. */
  @ParameterizedTest
  @CsvSource({"2, 1e-3", "2, 1e-12", "15, 1e-3", "15, 1e-12", "80, 1e-12"})
  void noiseExceedsTheMarginWithAtMostItsProbability(int dimension, double probability) {
    double margin = LevelEvidence.findPairMargin(dimension, probability);
    var side = new GammaDistribution(dimension + 1, 1);

    double tail = 0;
    for (int step = 0; step < 20_000; step++) {
      double length = margin + (step + 0.5) / 100;
      tail += side.density(length) * Math.pow(1 - margin / length, 2) / 2 / 100;
    }

    assertThat(tail).isBetween(probability / 10, probability);
  }
}
