package org.ruvale.query.result;

import static org.ruvale.query.result.Estimates.formatNumbers;

import org.hipparchus.special.Erf;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.measure.Excess;
import org.ruvale.query.measure.Measure;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Widens a mean's interval by what clamping has removed, or withholds the mean if that is much. */
final class ClampingBias {
  /** The largest allowance without a warning, in standard deviations of the values. */
  private static final double MAX_RELATIVE_ALLOWANCE = 0.1;

  /** The largest allowance for the variance of the values, relative to it. */
  private static final double MAX_RELATIVE_VARIANCE_BIAS = 0.5;

  /** A mean is often withheld once its excess is detected, so a release selects negative noise. */
  private static final double MARGIN_DEVIATIONS = 3;

  private static final String OUTLIER_NOTE =
      "most of confidence_interval allows for a few undetectable values outside min and max; to"
          + " narrow it, bound the value in cohort, or winsorize it";

  private ClampingBias() {}

  /** {@code cell} has the estimates of the clamped values. */
  static void adjustCell(Measure.Mean measure, Released released, ObjectNode cell) {
    double count = cell.get("count").asDouble();
    double mean = cell.get("mean").asDouble();
    double deviation = cell.get("standard_deviation").asDouble();
    double span = measure.value().range() * measure.value().getStepSize();
    double[] interval =
        cell.get("confidence_interval").valueStream().mapToDouble(JsonNode::asDouble).toArray();
    for (ExcessBound bound :
        ExcessBound.readBounds(measure.excesses(), MARGIN_DEVIATIONS, released)) {
      Excess excess = bound.excess();
      int sign = excess.sign();
      double halfWidth = Math.abs(interval[(sign + 1) / 2] - mean);
      double allowance = bound.sum() / count;
      if (bound.isDetected() && allowance > MAX_RELATIVE_ALLOWANCE * deviation) {
        cell.set("clamped_mean", cell.get("mean")).putNull("mean").putNull("confidence_interval");
        cell.putNull("standard_deviation");
        cell.put(
            "warning",
            "mean is null, because clamped_mean is biased by " + bound.describeCause("values"));
        return;
      }
      double distance = sign * (excess.bound() - mean);
      if (bound.isDetected()
          && allowance * (2 * distance + excess.cap())
              > MAX_RELATIVE_VARIANCE_BIAS * deviation * deviation) {
        cell.putNull("standard_deviation");
        Estimates.appendNote(
            cell, "standard_deviation is null: it is biased by " + bound.describeCause("values"));
      }
      if (!bound.isSuspected()) {
        // The moments of a duration or a count would predict a tail beyond 0 that it does not have.
        double predicted =
            excess.bound() == 0
                ? 0
                : ExcessBound.TAIL_FACTOR
                    * Math.min(
                        bound.detectionLimit() / count,
                        predictExcess(span - distance, deviation, span));
        if (predicted > MAX_RELATIVE_ALLOWANCE * deviation) {
          cell.put("warning", "the mean may be biased by " + bound.describeCause("values"));
        }
        double tailFactor =
            Math.clamp(excess.maxExcess() / excess.cap(), 1, ExcessBound.TAIL_FACTOR);
        allowance = predicted + StrictMath.hypot(halfWidth, tailFactor * allowance) - halfWidth;
      }
      double outlierAllowance = bound.outlierSum() / count;
      if (outlierAllowance > halfWidth + allowance
          && !cell.path("note").asString("").contains(OUTLIER_NOTE)) {
        Estimates.appendNote(cell, OUTLIER_NOTE);
      }
      // No mean is outside the range of the values' type.
      double maxAllowance = distance + excess.maxExcess() - halfWidth;
      interval[(sign + 1) / 2] +=
          sign * Math.max(allowance, Math.min(allowance + outlierAllowance, maxAllowance));
    }
    cell.set("confidence_interval", formatNumbers(interval));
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
