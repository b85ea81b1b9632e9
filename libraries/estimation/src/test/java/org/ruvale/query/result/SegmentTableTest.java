package org.ruvale.query.result;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import org.hipparchus.linear.ArrayRealVector;
import org.junit.jupiter.api.Test;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.QueryCompiler;
import org.ruvale.query.QuerySettings;
import org.ruvale.query.disclosure.NoisyThresholds;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.disclosure.SegmentStatistics;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.plan.Release;
import org.ruvale.query.schema.DataDictionary;
import tools.jackson.databind.node.ObjectNode;

/** The bias bound of a Cox model whose intervals the noise merges. */
class SegmentTableTest {
  private static final CompiledQuery QUERY =
      new QueryCompiler(
              new QuerySettings(
                  DataDictionary.DEFAULT,
                  List.of("north"),
                  BigDecimal.ONE,
                  new BigDecimal("1e-9"),
                  10))
          .compile(
              """
              variables:
                days: {aggregate: count}
                died: {aggregate: exists, where: record_type = 'death'}
                male: {aggregate: exists, where: sex = 'male'}
              measure: {type: cox_regression, time: days, event: died, bins: [0, 730], entry: 0, covariates: {male: male}}
              epsilon: 1
              """);
  private static final Measure.SegmentRegression MEASURE =
      (Measure.SegmentRegression) QUERY.study().entries().getFirst().measure();

  @Test
  void coarseFitDiffersIfEachRiskSetHasSeveralIntervals() {
    var table =
        new SegmentTable(
            MEASURE,
            new WeightedCells(createStatistics(4.5), MEASURE.weight(), 1),
            IntStream.range(0, 2)
                .mapToObj(x -> new SegmentTable.Pattern(x, new ArrayRealVector(1, x), 1, 1))
                .toList());

    double fine = table.fitModel().orElseThrow().coefficients().getEntry(0);
    double coarse = table.fitCoarseModel().orElseThrow().coefficients().getEntry(0);

    assertThat(Math.abs(coarse - fine)).isGreaterThan(0.05);
  }

  @Test
  void fitIsWithheldIfAllIntervalsFormOneRiskSet() {
    assertThat(estimateCell(4.5).at("/coefficients/0").isNumber()).isTrue();
    assertThat(estimateCell(2).get("coefficients").isNull()).isTrue();
    assertThat(estimateCell(2).get("warning").asString()).contains("bias of the fit has no bound");
  }

  private static ObjectNode estimateCell(double signalToNoise) {
    ObjectNode cell = Estimates.JSON.objectNode();
    new SegmentEstimator(MEASURE, createStatistics(signalToNoise)).writeCell(cell);
    return cell;
  }

  /**
   * Each interval's time is {@code signalToNoise} standard deviations of its noise. The hazard
   * falls, and the share of the second pattern rises.
   */
  private static Released createStatistics(double signalToNoise) {
    var layout = new SegmentStatistics(MEASURE);
    Release release = QUERY.mechanism().releases().getFirst();
    long[] values = new long[release.statistics().size()];
    for (int interval = 0; interval < layout.countIntervals(); interval++) {
      int row = layout.getTimeRow(0, interval, 0);
      double time =
          signalToNoise * Math.sqrt(2 * release.statistics().get(row).noise().computeVariance());
      double share = (interval + 0.5) / layout.countIntervals();
      long eventCount = 200;
      values[row] = Math.round(time * (1 - share));
      values[row + 1] = Math.round(time * share);
      values[layout.getIntervalEventRow(0, interval)] = eventCount;
      values[layout.getEventCell(0, 0)] += eventCount - Math.round(eventCount * share);
      values[layout.getEventCell(0, 1)] += Math.round(eventCount * share);
    }
    return new Released(
        release,
        QUERY.mechanism().parts().getFirst(),
        new NoisyThresholds(QUERY.mechanism().parameters()),
        true,
        values,
        List.of(),
        new double[0]);
  }
}
