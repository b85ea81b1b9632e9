package org.ruvale.query.fit;

import org.ruvale.query.measure.FollowUp;

/** The bias of a Cox model's coefficients from times that are known only to a step. */
public final class BinningBias {
  /** Fitted to the distance from Efron's estimate in simulations with up to 60% ties in a step. */
  private static final double TIE_BIAS_DIVISOR = 12;

  private BinningBias() {}

  /**
   * Returns the bias from ties, relative to a coefficient. It is of second order in the hazard of
   * one step of the query's time.
   *
   * @param widths the model's time steps in each interval
   * @param hazards the hazard that a typical unit accrues in each interval
   * @param events the events of each interval
   */
  public static double estimateTieBias(double[] widths, double[] hazards, double[] events) {
    double weightedBias = 0;
    double eventCount = 0;
    for (int interval = 0; interval < widths.length; interval++) {
      double hazard =
          Math.clamp(FollowUp.COX_STEP_DIVISOR * hazards[interval] / widths[interval], 0, 2);
      weightedBias += Math.max(0, events[interval]) * hazard * hazard / TIE_BIAS_DIVISOR;
      eventCount += Math.max(0, events[interval]);
    }
    return weightedBias / Math.max(1, eventCount);
  }
}
