package org.ruvale.verification.oracle;

/**
 * Bounds on noise that a correct result exceeds with a probability below 1e-12.
 *
 * @param scale an upper bound on the Laplace scale, or on the Gaussian sigma, of one count
 * @param isGaussian whether the noise is certainly Gaussian. Other noise has at most the variance
 *     of Laplace noise of {@code scale}, so the bounds of that hold for both distributions.
 * @param unitLimit the most units of one person
 * @param includesMissing whether counts include a suppressed number of units that have a null
 */
record NoiseBound(
    double scale, boolean isGaussian, double delta, int unitLimit, boolean includesMissing) {
  private static final double LOG_INVERSE_FAILURE_PROBABILITY = 28.4;

  /** The least part of delta that the manual leaves for the conversion of epsilon to rho. */
  private static final double CONVERSION_DELTA_SHARE = 0.44;

  /** With several units for each person, part of the epsilon may go to the thresholds. */
  static NoiseBound createLaplaceBound(double epsilon, double delta, int unitLimit) {
    return new NoiseBound(
        unitLimit / epsilon * (unitLimit > 1 ? 2 : 1), false, delta, unitLimit, false);
  }

  /** The same for a measure that gets at least {@code rho}. */
  static NoiseBound createGaussianBound(double rho, double delta, int unitLimit) {
    double sigma = unitLimit / Math.sqrt(2 * rho / (unitLimit > 1 ? 2 : 1));
    return new NoiseBound(sigma, true, delta, unitLimit, false);
  }

  /**
   * Returns a lower bound of a query's rho, from {@code epsilon = rho + 2 sqrt(rho log(1 /
   * delta))}.
   */
  static double convertToRho(double epsilon, double delta) {
    double logInverse = -Math.log(CONVERSION_DELTA_SHARE * delta);
    return Math.pow(epsilon / (Math.sqrt(logInverse + epsilon) + Math.sqrt(logInverse)), 2);
  }

  /** Returns the bound for a statistic that gets at least {@code 1 / divisor} of the epsilon. */
  NoiseBound splitEpsilon(double divisor) {
    return new NoiseBound(scale * divisor, isGaussian, delta, unitLimit, includesMissing);
  }

  double getDeviation() {
    return isGaussian ? scale : Math.sqrt(2) * scale;
  }

  /** Bounds the absolute noise in a sum of {@code termCount} noisy counts. */
  double getTolerance(int termCount) {
    return isGaussian
        ? scale * Math.sqrt(2 * LOG_INVERSE_FAILURE_PROBABILITY * termCount)
        : scale * (LOG_INVERSE_FAILURE_PROBABILITY + 11 * Math.sqrt(termCount - 1.0));
  }

  /**
   * Returns the units from which a sum surely passes its threshold, for up to a million thresholds.
   */
  double getCertainCount(int termCount) {
    double logInverse = Math.log(1e6 / delta);
    double scaleCount = isGaussian ? Math.sqrt(2 * logInverse) : logInverse;
    double margin = 1 + Math.floor(scale * scaleCount * Math.sqrt(termCount));
    return unitLimit * CellCheck.MIN_CELL_SIZE + margin + Math.floor(getTolerance(termCount));
  }

  NoiseBound withMissing(boolean newIncludesMissing) {
    return new NoiseBound(scale, isGaussian, delta, unitLimit, newIncludesMissing);
  }

  /** Whether integer noise on a statistic of this sensitivity is certainly zero. */
  boolean isExact(double sensitivity) {
    return sensitivity * getTolerance(1) < 1e-3;
  }
}
