package org.ruvale.query.result;

import static org.ruvale.query.result.Estimates.formatNumbers;

import com.google.common.collect.ImmutableSortedMultiset;
import org.hipparchus.special.Erf;
import org.ruvale.query.measure.BoundedValue;
import org.ruvale.query.measure.Measure;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Widens a mean's interval by what clamping has removed, or withholds the mean if that is much. */
final class ClampingBias {
  /** Noise alone passes this many standard deviations on one side in under 0.4% of cells. */
  private static final double MIN_SIGNAL_TO_NOISE = 3.5;

  /** The measured excess is capped too, and a long tail has up to this multiple of it. */
  private static final double TAIL_FACTOR = 2;

  /** The largest allowance without a warning, in standard deviations of the values. */
  private static final double MAX_RELATIVE_ALLOWANCE = 0.1;

  private ClampingBias() {}

  /**
   * {@code cell} has the estimates of the clamped values, and {@code row} the sum of the excess.
   */
  static void adjustCell(Measure.Excess excess, Released released, int row, ObjectNode cell) {
    // The excess is counted in units at the cap, so that a large sum proves many persons.
    double cap = (double) excess.maxSteps();
    double biasPerUnit = cap * excess.wide().getStepSize() / cell.get("count").asDouble();
    double mean = cell.get("mean").asDouble();
    double deviation = cell.get("standard_deviation").asDouble();
    double detectionLimit =
        (double) released.thresholds().getMinCellSize() * released.getDesignEffect()
            + MIN_SIGNAL_TO_NOISE * Math.sqrt(released.getNoiseVariance(row)) / cap;
    double threshold =
        released
            .thresholds()
            .getThreshold(ImmutableSortedMultiset.of(released.getNoiseScale(row)), cap);
    double[] interval =
        cell.get("confidence_interval").valueStream().mapToDouble(JsonNode::asDouble).toArray();
    for (int sign = -1; sign <= 1; sign += 2) {
      double bound = getBound(excess.clamped(), sign);
      if (getBound(excess.wide(), sign) == bound) {
        continue;
      }
      double origin = getBound(excess.clamped(), -sign);
      double unitCount = sign * released.values()[row] / cap;
      boolean isDetected = unitCount >= detectionLimit;
      // A duration or a count ends at 0 without a tail.
      double predicted =
          bound == 0
              ? 0
              : predictExcess(sign * (mean - origin), deviation, sign * (bound - origin));
      // The interval shows the allowance, so a sum below its threshold counts as the threshold.
      double allowance =
          TAIL_FACTOR
              * (isDetected
                  ? Math.max(unitCount, threshold) * biasPerUnit
                  : Math.min(detectionLimit * biasPerUnit, predicted));
      interval[(sign + 1) / 2] += sign * allowance;
      String cause = sign > 0 ? "values above max; raise max" : "values below min; lower min";
      if (allowance > MAX_RELATIVE_ALLOWANCE * deviation) {
        if (isDetected) {
          cell.set("clamped_mean", cell.get("mean")).putNull("mean").putNull("confidence_interval");
          cell.put("warning", "mean is null, because clamped_mean is biased by " + cause);
          return;
        }
        cell.put("warning", "the mean may be biased by " + cause);
      }
    }
    cell.set("confidence_interval", formatNumbers(interval));
  }

  private static double getBound(BoundedValue value, int sign) {
    return (value.offset() + (sign > 0 ? value.range() : 0)) * value.getStepSize();
  }

  /** Returns the mean excess over {@code bound} of a lognormal variable with these moments. */
  private static double predictExcess(double mean, double deviation, double bound) {
    if (mean <= 0 || deviation <= 0) {
      return 0;
    }
    double logVariance = StrictMath.log1p(deviation * deviation / (mean * mean));
    double distance = StrictMath.log(bound / mean);
    double divisor = Math.sqrt(2 * logVariance);
    return (mean * Erf.erfc((distance - logVariance / 2) / divisor)
            - bound * Erf.erfc((distance + logVariance / 2) / divisor))
        / 2;
  }
}
