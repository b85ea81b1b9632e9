package org.ruvale.verification.oracle;

/**
 * Bounds on Laplace noise that a correct result exceeds with a probability below 1e-12.
 *
 * @param scale an upper bound on the noise scale of one count
 * @param unitLimit the most units of one person
 * @param includesMissing whether counts include a suppressed number of units that have a null
 */
record NoiseBound(double scale, double delta, int unitLimit, boolean includesMissing) {
  private static final double LOG_INVERSE_FAILURE_PROBABILITY = 28.4;

  /** With several units for each person, part of the epsilon may go to the thresholds. */
  static NoiseBound createBound(double epsilon, double delta, int unitLimit) {
    return new NoiseBound(unitLimit / epsilon * (unitLimit > 1 ? 2 : 1), delta, unitLimit, false);
  }

  /** Returns the bound for a statistic that gets at least {@code 1 / divisor} of the epsilon. */
  NoiseBound splitEpsilon(double divisor) {
    return new NoiseBound(scale * divisor, delta, unitLimit, includesMissing);
  }

  /** Bounds the absolute noise in a sum of {@code termCount} noisy counts. */
  double getTolerance(int termCount) {
    return scale * (LOG_INVERSE_FAILURE_PROBABILITY + 11 * Math.sqrt(termCount - 1.0));
  }

  /**
   * Returns the units from which a sum surely passes its threshold, for up to a million thresholds.
   */
  double getCertainCount(int termCount) {
    double margin = 1 + Math.floor(scale * Math.log(1e6 / delta) * Math.sqrt(termCount));
    return unitLimit * CellCheck.MIN_CELL_SIZE + margin + Math.floor(getTolerance(termCount));
  }

  NoiseBound withMissing(boolean newIncludesMissing) {
    return new NoiseBound(scale, delta, unitLimit, newIncludesMissing);
  }

  /** Whether integer noise on a statistic of this sensitivity is certainly zero. */
  boolean isExact(double sensitivity) {
    return sensitivity * getTolerance(1) < 1e-3;
  }
}
