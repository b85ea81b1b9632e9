package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.ruvale.query.TestQueries.MEASURES;
import static org.ruvale.query.TestQueries.compileMeasure;
import static org.ruvale.query.TestQueries.formatStudy;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.query.disclosure.Mechanism.Allocation;
import org.ruvale.query.plan.Noise;
import org.ruvale.query.result.ResultBuilder;
import org.ruvale.query.simulation.PlaintextRelease;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The planner's choice between Laplace and Gaussian noise. */
class NoiseChoiceTest {
  private static final String COUNT = MEASURES.get("count");

  @Test
  void countsGetGaussianNoiseOnlyWhereItIsSmaller() {
    for (int measureCount = 1; measureCount <= 32; measureCount++) {
      CompiledQuery query = compileMeasure(formatStudy(COUNT, measureCount), 1);
      double laplaceScale = measureCount / (1 - query.capacityBudget().epsilon());

      Noise noise = query.mechanism().allocations().getFirst().noise();

      assertThat(noise.isGaussian()).as("%s measures", measureCount).isEqualTo(measureCount >= 18);
      assertThat(noise.computeVariance()).isLessThan(2 * laplaceScale * laplaceScale);
    }
  }

  @Test
  void regressionOfManyTermsGetsGaussianNoiseBesideALaplaceCount() {
    String study = formatStudy(MEASURES.get("linear regression, rare patterns"), 2);

    JsonNode noise =
        JsonMapper.shared()
            .readTree(ResultBuilder.buildDryRun(compileMeasure(study, 1)))
            .get("noise");

    assertThat(noise.valueStream().filter(entry -> entry.has("distribution")))
        .hasSizeGreaterThan(50)
        .allSatisfy(entry -> {
          boolean isRegression = entry.get("statistic").asString().startsWith("first: ");
          assertThat(entry.get("distribution").asString())
              .isEqualTo(isRegression ? "gaussian" : "laplace");
          assertThat(entry.has("rho")).isEqualTo(isRegression);
        });
  }

  @Test
  void exactQueriesKeepLaplaceNoise() {
    assertThat(
            compileMeasure(formatStudy(COUNT, 32), TestQueries.EXACT_EPSILON)
                .mechanism()
                .allocations())
        .extracting(Allocation::noise)
        .noneMatch(Noise::isGaussian);
  }

  /** The coverage tests rest on the simulation's noise. */
  @ParameterizedTest
  @ValueSource(doubles = {0.1, 1, 5})
  void simulatedNoiseHasTheMomentsOfAGaussian(double epsilon) {
    CompiledQuery query = compileMeasure(formatStudy(COUNT, 32), epsilon);
    Noise noise = query.mechanism().allocations().getFirst().noise();
    var random = new SplittableRandom(1);
    int sampleCount = 32 * 2_000;
    double[] moments = new double[5];
    for (int run = 0; run < 2_000; run++) {
      long[] output = PlaintextRelease.releaseTotals(query.plan(), new long[] {100_000}, random);
      for (int word = 1; word < 64; word += 2) {
        for (int power = 0; power < moments.length; power++) {
          moments[power] += Math.pow((output[word] - 100_000) / noise.scale(), power) / sampleCount;
        }
      }
    }

    double error = 4 / Math.sqrt(sampleCount);
    assertThat(moments[1]).isCloseTo(0, within(error));
    assertThat(moments[2]).isCloseTo(1, within(error * Math.sqrt(2)));
    assertThat(moments[4]).isCloseTo(3, within(error * Math.sqrt(96)));
  }
}
