package org.ruvale.query.fit;

import com.google.common.math.LongMath;

/**
 * The resolution of a pass's fixed-point numbers. Units with equal covariates have equal rounding
 * errors, so those errors do not average out, while a standard error falls with the square root of
 * the events. Each bit costs gates, so the resolution grows with the cohort.
 *
 * @param unitCount noisy, like {@code totalWeight}
 * @param totalWeight the sum of the units' weights in the information; about the events
 * @param tolerance the largest error from each source of rounding, in standard errors
 */
record Precision(double unitCount, double totalWeight, double tolerance) {
  /** The largest relative error of an interpolated exponential, on segments of length 1. */
  private static final double INTERPOLATION_ERROR = 1.0 / 12;

  /** The weight of an average unit is at least this integer, at a tolerance of 1. */
  private static final double MEAN_WEIGHT_FACTOR = 16;

  /** The whitened information can be 64 times the expected one before its sums overflow. */
  private static final double MAX_INFORMATION_ONE = 0x1p56;

  /** Below the sampler's limit. */
  private static final double MAX_SIGMA = 0x1p49;

  FixedPoint chooseFixedPoint() {
    double relativeError = tolerance / Math.sqrt(totalWeight);
    return new FixedPoint(
        roundUpToPowerOfTwo(
            unitCount / totalWeight / 2 / relativeError,
            Math.max(1 << 14, getWeightOne()),
            1 << 28),
        roundUpToPowerOfTwo(0.5 / relativeError, 1 << 10, 1 << 20),
        roundUpToPowerOfTwo(Math.sqrt(INTERPOLATION_ERROR / relativeError), 4, 256));
  }

  /** Returns the power of two that represents a weight of 1 in the information. */
  long getWeightOne() {
    double meanWeight = Math.min(1 << 10, MEAN_WEIGHT_FACTOR / Math.sqrt(tolerance));
    return roundUpToPowerOfTwo(meanWeight * unitCount / totalWeight, 1 << 8, 1 << 28);
  }

  /**
   * Returns the integer that represents a whitened coordinate of 1. If 64 bits allow, it gives a
   * column's entries of the whitening at least 4 bits.
   *
   * @param maxRange the largest integer of any column
   * @param scoreDeviation the noise of a whitened score; {@code matrixDeviation} that of a matrix
   */
  double chooseWhiteningOne(long maxRange, double scoreDeviation, double matrixDeviation) {
    double root = Math.sqrt(totalWeight);
    // A whitened score is at most a few times the root of the total weight.
    double maxScoreOne = Math.min(0x1p59 / root, MAX_SIGMA / scoreDeviation);
    double maxMatrixOne = Math.min(MAX_INFORMATION_ONE, MAX_SIGMA / matrixDeviation);
    return Math.min(
        Math.max(32, 8 * maxRange) * root,
        Math.min(maxScoreOne / chooseFixedPoint().one(), Math.sqrt(maxMatrixOne / getWeightOne())));
  }

  /**
   * Returns the mean square of a coefficient's rounding error, relative to its sampling variance.
   */
  double computeRoundingVariance() {
    FixedPoint fixedPoint = chooseFixedPoint();
    double valueStep = unitCount / totalWeight / fixedPoint.one();
    double predictorStep = 1.0 / fixedPoint.predictorOne();
    double interpolationError =
        INTERPOLATION_ERROR / fixedPoint.segmentsPerOne() / fixedPoint.segmentsPerOne();
    return totalWeight
        * (valueStep * valueStep
            + predictorStep * predictorStep
            + interpolationError * interpolationError)
        / 4;
  }

  Precision scaleTolerance(double factor) {
    return new Precision(unitCount, totalWeight, factor * tolerance);
  }

  private static long roundUpToPowerOfTwo(double value, long min, long max) {
    return LongMath.ceilingPowerOfTwo(Math.clamp((long) Math.ceil(value), min, max));
  }
}
