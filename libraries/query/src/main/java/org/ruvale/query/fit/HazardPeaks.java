package org.ruvale.query.fit;

import java.util.List;
import org.ruvale.query.measure.FollowUp;

/**
 * Finds the intervals of a Cox model whose hazard exceeds the trend of the adjacent ones. The
 * excess events may all be at one time, so a censoring in such an interval may precede all of them
 * or none.
 */
public final class HazardPeaks {
  /** A hazard up to this multiple of the trend counts as smooth. */
  private static final double MAX_SMOOTH_RATIO = 1.5;

  /** From this multiple on, all of the excess counts. */
  private static final double MIN_PEAK_RATIO = 2;

  /** The margin of each count of events, in standard deviations of its sampling and noise. */
  private static final double MARGIN_DEVIATIONS = 1;

  private HazardPeaks() {}

  /**
   * Returns each interval's share of events above the trend, from 0 to 1. The trend is the lower of
   * the extrapolation from the two preceding intervals, and the hazard on both sides of a peak that
   * spans two intervals. The interval after a peak may hold its tail, so it has the hazard before
   * the peak as its trend.
   *
   * @param widths the model's time steps
   * @param riskSets the mean number of units at risk
   * @param noiseVariance that of one element of {@code events}
   */
  public static double[] estimateExcessShares(
      List<Long> widths, double[] events, double[] riskSets, double noiseVariance) {
    int count = events.length;
    double[] lowerRates = new double[count];
    double[] upperRates = new double[count];
    for (int interval = 0; interval < count; interval++) {
      double margin = MARGIN_DEVIATIONS * Math.sqrt(Math.max(1, events[interval]) + noiseVariance);
      double exposure = Math.max(1, riskSets[interval]) * widths.get(interval);
      lowerRates[interval] = (events[interval] - margin) / exposure;
      upperRates[interval] = (Math.max(0, events[interval]) + margin) / exposure;
    }
    double[] shares = new double[count];
    boolean followsPeak = false;
    for (int interval = 1; interval < count; interval++) {
      double previous = upperRates[interval - 1];
      double earlier = upperRates[Math.max(0, interval - 2)];
      double trend =
          interval == 1 ? Double.POSITIVE_INFINITY : previous * Math.max(1, previous / earlier);
      if (interval + 1 < count) {
        trend = Math.min(trend, Math.max(earlier, upperRates[interval + 1]));
      }
      boolean isPeak = lowerRates[interval] > MAX_SMOOTH_RATIO * trend;
      double ratio = lowerRates[interval] / (followsPeak ? Math.min(trend, earlier) : trend);
      if (widths.get(interval) > FollowUp.COX_STEP_DIVISOR && ratio > MAX_SMOOTH_RATIO) {
        double weight = (ratio - MAX_SMOOTH_RATIO) / (MIN_PEAK_RATIO - MAX_SMOOTH_RATIO);
        shares[interval] = Math.min(1, weight) * (1 - 1 / ratio);
      }
      followsPeak = isPeak;
    }
    return shares;
  }
}
