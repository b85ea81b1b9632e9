package org.ruvale.query.result;

import static org.ruvale.query.result.Estimates.NORMAL_QUANTILE;
import static org.ruvale.query.result.Estimates.computeHalfWidth;
import static org.ruvale.query.result.Estimates.formatNumber;
import static org.ruvale.query.result.Estimates.formatNumbers;

import java.util.Arrays;
import java.util.List;
import org.hipparchus.distribution.continuous.TDistribution;
import org.hipparchus.linear.LUDecomposition;
import org.hipparchus.linear.MatrixUtils;
import org.hipparchus.linear.RealMatrix;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.measure.BoundedValue;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.privacy.MeasureStatistics;
import tools.jackson.databind.node.ObjectNode;

/** The mean and standard deviation of a clamped value. */
final class MeanEstimator {
  private final BoundedValue value;
  private final Measure.@Nullable Excess excess;
  private final double range;

  /** Maps the statistics to the sums of 1, x and x^2, for x = steps / range. */
  private final RealMatrix moments;

  MeanEstimator(Measure.Mean measure) {
    this.excess = measure.excess();
    this.value = measure.value();
    this.range = (double) value.range();
    List<Long> countedValues = MeasureStatistics.listCountedValues(value);
    long[][] coefficients = MeasureStatistics.getMeanCoefficients(value);
    RealMatrix matrix =
        MatrixUtils.createRealMatrix(countedValues.isEmpty() ? 3 : countedValues.size(), 3);
    for (int row = 0; row < matrix.getRowDimension(); row++) {
      for (int power = 0; power < 3; power++) {
        matrix.setEntry(
            row,
            power,
            countedValues.isEmpty()
                ? coefficients[row][power] * StrictMath.pow(range, power)
                : StrictMath.pow(countedValues.get(row) / range, power));
      }
    }
    if (countedValues.isEmpty()) {
      // The last statistic, of the units at min, is a part of the first.
      moments =
          new LUDecomposition(matrix)
              .getSolver()
              .getInverse()
              .getSubMatrix(new int[] {0, 1, 2}, new int[] {0, 1, 2, 0});
    } else {
      moments = matrix.transpose();
    }
  }

  void writeCell(Released released, ObjectNode cell) {
    double[] sums =
        moments.operate(
            Arrays.stream(released.values(), 0, moments.getColumnDimension())
                .asDoubleStream()
                .toArray());
    double n = Math.max(2, sums[0]);
    double mean = Math.clamp(sums[1] / n, 0, 1);
    double variance = Math.clamp(sums[2] / n - mean * mean, 0, mean * (1 - mean)) * n / (n - 1);
    double noise = released.propagateNoise(moments.preMultiply(new double[] {-mean / n, 1 / n, 0}));
    double effectiveCount = n / released.getDesignEffect();
    double studentFactor =
        new TDistribution(Math.max(1, effectiveCount - 1)).inverseCumulativeProbability(0.975)
            / NORMAL_QUANTILE;
    double halfWidth =
        computeHalfWidth(studentFactor * studentFactor * variance / effectiveCount, noise);
    double min = value.offset() * value.getStepSize();
    double span = range * value.getStepSize();
    cell.put("count", Math.round(n));
    cell.set("mean", formatNumber(min + span * mean));
    cell.set("standard_deviation", formatNumber(span * Math.sqrt(variance)));
    cell.set(
        "confidence_interval",
        formatNumbers(
            min + span * Math.max(0, mean - halfWidth),
            min + span * Math.min(1, mean + halfWidth)));
    if (excess != null) {
      ClampingBias.adjustCell(excess, released, moments.getColumnDimension(), cell);
    }
  }
}
