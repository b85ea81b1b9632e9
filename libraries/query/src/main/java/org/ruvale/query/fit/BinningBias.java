package org.ruvale.query.fit;

/**
 * The bias of a Cox model's coefficients from a baseline hazard that is constant in each interval.
 * Within an interval, high-risk units leave first, so the covariates' mean drifts in proportion to
 * the coefficients and the accrued hazard. The bias is the covariance of that drift with the true
 * baseline hazard, whose slope is estimated from the neighbouring intervals.
 */
public final class BinningBias {
  private static final double MAX_LOG_HAZARD_CHANGE = 3;

  private BinningBias() {}

  /**
   * Returns the bias relative to a coefficient.
   *
   * @param widths the length of each interval
   * @param hazards the hazard that a typical unit accrues in each interval; 0 if unknown
   * @param events the events of each interval
   */
  public static double estimateRelativeBias(double[] widths, double[] hazards, double[] events) {
    double weightedBias = 0;
    double eventCount = 0;
    for (int interval = 0; interval < widths.length; interval++) {
      int other = interval == 0 ? 1 : interval - 1;
      if (other < widths.length && hazards[interval] > 0 && hazards[other] > 0) {
        double logRatio =
            StrictMath.log(hazards[interval] / widths[interval] * widths[other] / hazards[other]);
        double change =
            Math.abs(logRatio) * 2 * widths[interval] / (widths[interval] + widths[other]);
        weightedBias +=
            Math.max(0, events[interval])
                * Math.min(MAX_LOG_HAZARD_CHANGE, change)
                * Math.min(1, hazards[interval])
                / 12;
      }
      eventCount += Math.max(0, events[interval]);
    }
    return weightedBias / Math.max(1, eventCount);
  }
}
