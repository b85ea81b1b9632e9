package org.ruvale.query.fit;

import org.ruvale.query.fit.PassBuilder.NoisySum;
import org.ruvale.query.plan.ModelFit;

/**
 * The most expected events of one unit. The noise of a score is proportional to it, and a cap that
 * binds for many units biases the fit.
 */
final class HazardCap {
  private static final double MAX_CUMULATIVE_HAZARD = 16;
  private static final double MIN_VALUE = 1.0 / 256;

  /** The cap grows if its excess exceeds this many standard deviations of the noise. */
  private static final double EXCESS_DEVIATIONS = 4;

  private final double maxValue;
  private final double growthFactor;
  private double value;

  /**
   * Chooses the first step's cap.
   *
   * @param eventShare the share of the units that have an event
   * @param samplingToNoise the events' sampling deviation times the epsilon of one unit
   */
  HazardCap(
      ModelFit.Design design, boolean hasRareEvents, double eventShare, double samplingToNoise) {
    maxValue = design.isLogistic() ? 1 : MAX_CUMULATIVE_HAZARD;
    growthFactor = hasRareEvents ? 2 : 1.25;
    // Frequent events need a higher cap, and a cohort whose noise is negligible affords one.
    // In standard errors, the bias of censoring grows with the cohort.
    double sizeFactor =
        StrictMath.pow(Math.clamp(samplingToNoise / 100, 1, 1.75), design.isCox() ? 1 : 1.5);
    // A Cox model's lower cap offsets the noise of its periods.
    double minimum = design.isCox() ? 0.2 : 0.4;
    double required =
        hasRareEvents ? 7 * eventShare : Math.max(1, sizeFactor * (minimum + 4 * eventShare));
    double affordable = samplingToNoise / (hasRareEvents ? 500 : 300);
    value = Math.clamp(Math.max(required, affordable), MIN_VALUE, maxValue);
  }

  double getValue() {
    return value;
  }

  /** {@code excess} counts the capped units, or sums their expected events above the cap. */
  void growIfBinding(NoisySum excess) {
    if (excess.value() > EXCESS_DEVIATIONS * Math.sqrt(excess.variance())) {
      value = Math.min(maxValue, growthFactor * value);
    }
  }
}
