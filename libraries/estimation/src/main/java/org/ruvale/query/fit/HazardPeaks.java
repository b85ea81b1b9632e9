package org.ruvale.query.fit;

import java.util.ArrayList;
import java.util.List;
import org.ruvale.query.measure.FollowUp;

/**
 * Finds the events of a Cox model's intervals that exceed the trend of the nearby intervals. They
 * may all be at one time, so a censoring in the same interval may precede all of them or none.
 */
public final class HazardPeaks {
  /** The margin of each count of events, in standard deviations of its sampling and noise. */
  private static final double MARGIN_DEVIATIONS = 1.25;

  /** A peak at an edge raises two intervals, so a trend may skip the adjacent interval. */
  private static final int MAX_NEIGHBOUR_DISTANCE = 2;

  /** Follow-up ends in an interval if the next one's risk set is a smaller share of its own. */
  private static final double MIN_FOLLOWED_SHARE = 0.05;

  /** From this share after the margins, a peak counts with the margins reversed. */
  private static final double CERTAIN_SHARE = 0.5;

  /** Keeps the log of a rate finite. */
  private static final double MIN_EVENT_COUNT = 1e-4;

  private HazardPeaks() {}

  /**
   * Returns each interval's share of events above the trend, from 0 to 1.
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
    double[] midpoints = new double[count];
    long start = 0;
    for (int interval = 0; interval < count; interval++) {
      double margin = MARGIN_DEVIATIONS * Math.sqrt(Math.max(1, events[interval]) + noiseVariance);
      double exposure = Math.max(1, riskSets[interval]) * widths.get(interval);
      lowerRates[interval] = Math.max(MIN_EVENT_COUNT, events[interval] - margin) / exposure;
      upperRates[interval] = (Math.max(0, events[interval]) + margin) / exposure;
      midpoints[interval] = start + widths.get(interval) / 2.0;
      start += widths.get(interval);
    }
    double[] shares = new double[count];
    for (int interval = 0; interval < count; interval++) {
      boolean endsFollowUp =
          interval == count - 1 || riskSets[interval + 1] < MIN_FOLLOWED_SHARE * riskSets[interval];
      double trend = estimateTrend(interval, endsFollowUp, midpoints, upperRates);
      if (widths.get(interval) > FollowUp.COX_STEP_DIVISOR && lowerRates[interval] > trend) {
        double minShare = 1 - trend / lowerRates[interval];
        double maxShare =
            1 - estimateTrend(interval, endsFollowUp, midpoints, lowerRates) / upperRates[interval];
        // The margins keep noise from counting as a peak, and must not reduce a certain one.
        double certainty = Math.min(1, minShare / CERTAIN_SHARE);
        shares[interval] = minShare + certainty * certainty * Math.max(0, maxShare - minShare);
      }
    }
    return shares;
  }

  /**
   * Returns the lowest rate in {@code interval} of the Weibull hazards through two nearby
   * intervals, one on each side. In the first two and the last two intervals, both may be on one
   * side. Without two such intervals the trend is 0. The first interval's trend does not exceed the
   * second's rate, as a hazard that falls from the first edge can be a peak there.
   */
  private static double estimateTrend(
      int interval, boolean endsFollowUp, double[] midpoints, double[] rates) {
    var pairs = new ArrayList<List<Integer>>();
    if (interval == rates.length - 2) {
      pairs.add(List.of(interval - 1, interval - 2));
    }
    if (interval == 1 && !endsFollowUp) {
      pairs.add(List.of(2, 3));
    }
    for (int distance = 1; distance <= MAX_NEIGHBOUR_DISTANCE; distance++) {
      if (endsFollowUp) {
        pairs.add(List.of(interval - distance, interval - distance - 1));
      } else if (interval == 0) {
        pairs.add(List.of(distance, distance + 1));
      }
      for (int other = 1; other <= MAX_NEIGHBOUR_DISTANCE && !endsFollowUp; other++) {
        pairs.add(List.of(interval - distance, interval + other));
      }
    }
    double trend =
        pairs.stream()
            .filter(pair -> pair.stream().allMatch(index -> index >= 0 && index < rates.length))
            .mapToDouble(
                pair -> interpolateRate(interval, pair.get(0), pair.get(1), midpoints, rates))
            .min()
            .orElse(0);
    return interval == 0 && rates.length > 1 ? Math.min(trend, rates[1]) : trend;
  }

  /** The log of a Weibull hazard is linear in the log of time. */
  private static double interpolateRate(
      int interval, int first, int second, double[] midpoints, double[] rates) {
    double exponent =
        StrictMath.log(midpoints[interval] / midpoints[first])
            / StrictMath.log(midpoints[second] / midpoints[first]);
    return rates[first] * StrictMath.pow(rates[second] / rates[first], exponent);
  }
}
