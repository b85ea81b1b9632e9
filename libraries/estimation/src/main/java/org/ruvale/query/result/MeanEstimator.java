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
import org.ruvale.query.disclosure.MeanExceptions;
import org.ruvale.query.disclosure.MeasureStatistics;
import org.ruvale.query.disclosure.MeasuredExcess;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.measure.BoundedValue;
import org.ruvale.query.measure.Excess;
import org.ruvale.query.measure.Measure;
import tools.jackson.databind.node.ObjectNode;

/** The mean and standard deviation of a clamped value. */
final class MeanEstimator {
  /** At this ratio of the variance to its noise, the noise almost never makes up most of it. */
  private static final double MIN_SIGNAL_TO_NOISE = 8;

  private static final double MIN_REMAINING_SHARE = 1e-9;

  private final BoundedValue value;
  private final Measure.Mean measure;
  private final double range;

  /** Maps the statistics to the sums of 1, x and x^2, for x = steps / range. */
  private final RealMatrix moments;

  MeanEstimator(Measure.Mean measure) {
    this.measure = measure;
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
    var exceptions = new MeanExceptions(value, released, moments::preMultiply);
    boolean hasFewExceptions = exceptions.isVarianceDisclosive();
    if (hasFewExceptions) {
      variance = exceptions.boundVariance();
    }
    double noise = released.propagateNoise(moments.preMultiply(new double[] {-mean / n, 1 / n, 0}));
    double effectiveCount = n / released.getDesignEffect();
    double studentFactor =
        new TDistribution(Math.max(1, effectiveCount - 1)).inverseCumulativeProbability(0.975)
            / NORMAL_QUANTILE;
    double halfWidth =
        computeHalfWidth(
            released, studentFactor * studentFactor * variance / effectiveCount, noise);
    double min = value.offset() * value.getStepSize();
    double span = range * value.getStepSize();
    cell.put("count", Math.round(n));
    cell.set("mean", formatNumber(min + span * mean));
    cell.set("standard_deviation", formatNumber(span * Math.sqrt(variance)));
    cell.putNull("confidence_interval");
    double[] bounds = {
      correctBound(mean - halfWidth, -1, n, released),
      correctBound(mean + halfWidth, 1, n, released)
    };
    if (!measure.excesses().isEmpty()) {
      double deviation = span * Math.sqrt(variance);
      MeasuredExcess measured =
          new ClampedValues(released, cell).writeMean(value, measure.excesses(), deviation);
      // Near the limit of the excess, a mean is released if its sample has few extreme values.
      for (Excess excess : measure.excesses()) {
        bounds[(excess.sign() + 1) / 2] +=
            excess.sign()
                * measured.getSelectionStrength(excess, deviation)
                * NORMAL_QUANTILE
                * Math.sqrt(variance / effectiveCount);
      }
    }
    if (cell.hasNonNull("mean")) {
      cell.set(
          "confidence_interval",
          formatNumbers(min + span * Math.max(0, bounds[0]), min + span * Math.min(1, bounds[1])));
    }
    double varianceNoise =
        released.propagateNoise(
            moments.preMultiply(new double[] {(mean * mean - variance) / n, -2 * mean / n, 1 / n}));
    if (exceptions.isMeanDisclosive()) {
      cell.putNull("mean").putNull("standard_deviation").putNull("confidence_interval");
      cell.remove("clamped_mean");
      cell.put(
          "warning",
          "mean is null: nearly all persons have one value, so it would count the others; use a"
              + " larger cohort");
    } else if (hasFewExceptions) {
      cell.putNull("standard_deviation");
      Estimates.appendNote(
          cell,
          "standard_deviation is null: nearly all persons have one of two adjacent values, so it"
              + " would count the others; use a larger cohort");
    } else if (variance < MIN_SIGNAL_TO_NOISE * Math.sqrt(varianceNoise)) {
      cell.putNull("standard_deviation");
      Estimates.appendNote(
          cell, "standard_deviation is null: the noise hides it; narrow min and max");
    }
  }

  /**
   * Moves an interval's lower (-1) or upper (1) bound outwards for each {@link ThresholdSelection}.
   * A thresholded count may be lower than it seems, which moves the mean towards the other units.
   */
  private double correctBound(double bound, int sign, double count, Released released) {
    List<Long> values = MeasureStatistics.listCountedValues(value);
    double shift = 0;
    for (int index = 0; index < released.release().thresholds().size(); index++) {
      double factor = ThresholdSelection.getSelectionFactor(released, index);
      double share = Math.min(1, released.getThresholdedCount(index) / count);
      // The part of the thresholded units' weight in the mean that may be due to the selection.
      double loss = 1 - factor / Math.max(MIN_REMAINING_SHARE, factor * share + 1 - share);
      double direction;
      if (values.isEmpty()) {
        // The thresholds are on the distance from max, and on the units above min.
        direction = (index == 0 ? 1 : 0) - bound;
      } else if (values.size() <= MeasureStatistics.MOMENT_COUNT) {
        direction =
            (bound - values.get(index) / range) * share / Math.max(MIN_REMAINING_SHARE, 1 - share);
      } else {
        direction = values.get(index) / range - bound;
      }
      shift = Math.max(shift, sign * direction * loss);
    }
    return bound + sign * shift;
  }
}
