package org.ruvale.query.fit;

import static org.ruvale.query.plan.ModelFit.UNIT_SENSITIVITY;

import com.google.common.math.LongMath;

/**
 * The resolution of a step's fixed-point numbers. Units with equal covariates have equal rounding
 * errors, so those errors do not average out, while a standard error falls with the square root of
 * the events. Each bit costs gates, so the resolution grows with the cohort.
 *
 * @param unitCount noisy, like {@code eventCount}
 * @param eventCount in a logistic model, the smaller of the events and the non-events
 * @param maxRange the largest {@link Column#range}; it takes bits of a unit's sensitivity
 * @param tolerance the largest error from each source of rounding, in standard errors
 */
record Precision(double unitCount, double eventCount, long maxRange, double tolerance) {
  /** The largest relative error of an interpolated exponential, on segments of length 1. */
  private static final double INTERPOLATION_ERROR = 1.0 / 12;

  /** The integer that represents the information weight of an average unit is at least this. */
  private static final double MIN_MEAN_WEIGHT = 128;

  /** Returns the arithmetic for units with at most {@code hazardCap} expected events. */
  FixedPoint chooseFixedPoint(double hazardCap) {
    double relativeError = tolerance / Math.sqrt(eventCount);
    long maxOne = Long.highestOneBit(UNIT_SENSITIVITY / maxRange / (long) Math.ceil(hazardCap));
    return new FixedPoint(
        roundUpToPowerOfTwo(
            unitCount / eventCount / 2 / relativeError, 1 << 16, Math.min(1 << 29, maxOne)),
        roundUpToPowerOfTwo(0.5 / relativeError, 1 << 12, 1 << 20),
        roundUpToPowerOfTwo(Math.sqrt(INTERPOLATION_ERROR / relativeError), 8, 256));
  }

  /**
   * Returns the integer that represents the largest information weight, {@code maxWeight}. It is a
   * power of two of at least {@code minRange}.
   */
  long chooseWeightRange(double maxWeight, long minRange) {
    return roundUpToPowerOfTwo(
        MIN_MEAN_WEIGHT * maxWeight * unitCount / eventCount,
        minRange,
        Math.min(1 << 29, Long.highestOneBit(UNIT_SENSITIVITY / maxRange / maxRange)));
  }

  /**
   * Returns the mean square of a coefficient's rounding error, relative to its sampling variance.
   */
  double computeRoundingVariance(FixedPoint fixedPoint) {
    double valueStep = unitCount / eventCount / fixedPoint.one();
    double predictorStep = 1.0 / fixedPoint.predictorOne();
    double interpolationError =
        INTERPOLATION_ERROR / fixedPoint.segmentsPerOne() / fixedPoint.segmentsPerOne();
    return eventCount
        * (valueStep * valueStep
            + predictorStep * predictorStep
            + interpolationError * interpolationError)
        / 4;
  }

  Precision scaleTolerance(double factor) {
    return new Precision(unitCount, eventCount, maxRange, factor * tolerance);
  }

  private static long roundUpToPowerOfTwo(double value, long min, long max) {
    return LongMath.ceilingPowerOfTwo(Math.clamp((long) Math.ceil(value), min, max));
  }
}
