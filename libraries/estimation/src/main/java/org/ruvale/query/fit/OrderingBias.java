package org.ruvale.query.fit;

import java.util.Arrays;
import java.util.List;
import org.ruvale.query.measure.FollowUp;

/**
 * The allowance for the unknown order of a Cox model's events in an interval in which much of the
 * risk set has the event. At worst they are all close to one time. Person-time then shows only a
 * part of the effect in that interval, and none of it if every unit has the event.
 *
 * @param lostShare the part of a constant effect that the fit can lose
 * @param hiddenShare the part of the events whose effect need not show in the estimate at all
 * @param eventCount the events of all intervals
 */
public record OrderingBias(double lostShare, double hiddenShare, double eventCount) {
  static final OrderingBias NONE = new OrderingBias(0, 0, 0);

  /** The standard error that allows for a worst case, relative to it. */
  private static final double ERROR_FACTOR = 0.5;

  /** The assumed log hazard ratio of a hidden effect, for one standard deviation of a column. */
  private static final double HIDDEN_EFFECT = 0.4;

  private static final double MAX_LOST_SHARE = 0.9;

  /**
   * Each array has one element for each interval.
   *
   * @param widths the model's time steps
   * @param entrants the units at risk at the start
   * @param hazards the events divided by the mean risk set
   */
  public static OrderingBias estimateBias(
      List<Long> widths, double[] events, double[] entrants, double[] hazards) {
    double eventCount = Math.max(1, Arrays.stream(events).sum());
    double lostShare = 0;
    double hiddenShare = 0;
    for (int interval = 0; interval < events.length; interval++) {
      double risk =
          Math.max(
              events[interval] / Math.max(1, entrants[interval]),
              -StrictMath.expm1(-hazards[interval]));
      // Events in one step of the query's time are tied in the exact likelihood too.
      double tiedShare = (double) FollowUp.COX_STEP_DIVISOR / widths.get(interval);
      double loss = (1 - tiedShare * tiedShare) * computeLoss(risk);
      double share = Math.max(0, events[interval]) / eventCount;
      lostShare += share * loss;
      hiddenShare += share * loss * loss;
    }
    return new OrderingBias(Math.min(MAX_LOST_SHARE, lostShare), hiddenShare, eventCount);
  }

  /**
   * Returns what a coefficient's standard error gains, in quadrature.
   *
   * @param inverseInformation the coefficient's variance without noise
   */
  public double computeAllowance(double coefficient, double inverseInformation) {
    return ERROR_FACTOR
        * Math.hypot(
            coefficient * lostShare / (1 - lostShare),
            HIDDEN_EFFECT * hiddenShare * Math.sqrt(eventCount * Math.max(0, inverseInformation)));
  }

  /**
   * Returns 1 minus the derivative of the log of events per person-time with respect to the log
   * hazard, if a share {@code risk} of the units has its event in the middle of the interval.
   */
  private static double computeLoss(double risk) {
    if (risk <= 0 || risk >= 1) {
      return risk <= 0 ? 0 : 1;
    }
    return 1 + (1 - risk) * StrictMath.log1p(-risk) / (risk * (1 - risk / 2));
  }
}
