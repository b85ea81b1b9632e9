package org.ruvale.query.fit;

import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.query.measure.FollowUp;

/**
 * The shape of a Newton fit's baseline hazard. A Cox model takes it from the cohort's life table,
 * so only the mean relative risk of the risk set remains to be fitted. That changes slowly, and has
 * one parameter for each <i>period</i>: consecutive intervals whose risk sets are of similar size,
 * since the composition changes only as units leave.
 *
 * @param hazards the hazard that accrues in each of the design's intervals
 * @param periodStarts the first interval of each period
 * @param tieBias see {@link BinningBias#estimateTieBias}
 * @param unexplainedDrift the variance of the risk set's log size within periods, relative to that
 *     between them; both are over the events
 * @param logSizeVariance the whole variance of that log size
 * @param shapeBias the covariance of that log size with the log hazard within intervals, summed
 *     over the events
 * @param peakLoss the censorings of an interval relative to its mean risk set, summed over its
 *     events of {@link HazardPeaks}; the intervals add in quadrature
 * @param censoredShare the censorings' share of an interval's exits, averaged over the events
 */
record BaselineHazard(
    double[] hazards,
    List<Integer> periodStarts,
    double tieBias,
    double unexplainedDrift,
    double logSizeVariance,
    double shapeBias,
    double peakLoss,
    double censoredShare,
    OrderingBias orderingBias) {
  /** Events times epsilon from which a fit affords one more period. */
  private static final List<Double> SIGNALS_OF_FURTHER_PERIODS =
      List.of(1e3, 2e4, 5e4, 1e5, 2e5, 5e5, 1e6);

  private static final int MIN_PERIOD_COUNT = 2;
  private static final double MIN_EVENT_COUNT = 1e-4;

  /** A risk set counts as at least this many standard deviations of its noise. */
  private static final double MIN_RISK_SET_DEVIATIONS = 1.5;

  /** Within an interval, this change puts all events at one edge. */
  private static final double MAX_RELATIVE_HAZARD_CHANGE = 6;

  /** The least events of a period, as a share of the mean. */
  private static final double MIN_PERIOD_SHARE = 0.25;

  /** Periods, and the sum of the squared deviations of the log sizes within them. */
  private record Partition(List<Integer> starts, double squares) {}

  /** Returns a hazard of 1 in each time step. */
  static BaselineHazard createConstant(List<Long> widths) {
    return new BaselineHazard(
        Doubles.toArray(widths), List.of(0), 0, 0, 0, 0, 0, 0, OrderingBias.NONE);
  }

  /**
   * Returns the Nelson-Aalen estimate.
   *
   * @param statistics start with the noisy censorings and events of each interval, and of the units
   *     that are followed to the end
   * @param noiseDeviation the standard deviation of each count's noise
   * @param signal the number of events times the epsilon of one unit
   */
  static BaselineHazard readLifeTable(
      List<Long> widths, long[] statistics, double noiseDeviation, double signal) {
    long[] counts = Arrays.copyOf(statistics, 2 * widths.size() + 2);
    double[] events = readEvents(counts, widths.size());
    double[] hazards = new double[events.length];
    double[] logSizes = new double[events.length];
    double[] losses = new double[events.length];
    double[] entrants = new double[events.length];
    double[] sizes = new double[events.length];
    for (int interval = 0; interval < events.length; interval++) {
      double later = (double) Arrays.stream(counts, 2 * interval + 2, counts.length).sum();
      // A unit that is censored in an interval of one step is at risk in all of it.
      double censoredShare = 0.5 + 1.0 / widths.get(interval);
      double meanAtRisk = later + censoredShare * counts[2 * interval] + events[interval] / 2;
      double minimum =
          MIN_RISK_SET_DEVIATIONS * noiseDeviation * Math.sqrt(counts.length - 2.0 * interval);
      double size = Math.max(Math.max(1, meanAtRisk), Math.max(minimum, events[interval] / 2));
      hazards[interval] = events[interval] / size;
      entrants[interval] = Math.max(minimum, later + counts[2 * interval] + events[interval]);
      sizes[interval] = size;
      logSizes[interval] = StrictMath.log(size);
      losses[interval] =
          widths.get(interval) > FollowUp.COX_STEP_DIVISOR
              ? Math.clamp((counts[2 * interval] + events[interval]) / size, 0, 2)
              : 0;
    }
    double[] excessShares =
        HazardPeaks.estimateExcessShares(widths, events, sizes, noiseDeviation * noiseDeviation);
    double peakSquares = 0;
    double weightedShare = 0;
    for (int interval = 0; interval < events.length; interval++) {
      double censoredLoss = Math.clamp(counts[2 * interval] / sizes[interval], 0, 2);
      double peakLoss = excessShares[interval] * events[interval] * censoredLoss;
      peakSquares += peakLoss * peakLoss;
      double censoredCount = (double) Math.max(0, counts[2 * interval]);
      weightedShare += events[interval] * censoredCount / (censoredCount + events[interval]);
    }
    int periodCount =
        MIN_PERIOD_COUNT
            + (int) SIGNALS_OF_FURTHER_PERIODS.stream().filter(x -> signal >= x).count();
    Partition periods = choosePeriods(events, logSizes, periodCount);
    double totalSquares = sumSquares(events, logSizes, 0, events.length);
    return new BaselineHazard(
        hazards,
        periods.starts,
        BinningBias.estimateTieBias(Doubles.toArray(widths), hazards, events),
        periods.squares
            / Math.max(
                Double.MIN_NORMAL, Math.max(periods.squares, totalSquares - periods.squares)),
        totalSquares / Arrays.stream(events).sum(),
        estimateShapeBias(widths, hazards, events, losses),
        Math.sqrt(peakSquares),
        weightedShare / Arrays.stream(events).sum(),
        OrderingBias.estimateBias(widths, events, entrants, hazards));
  }

  /** {@code losses} are the changes of the risk set's log size within each interval. */
  private static double estimateShapeBias(
      List<Long> widths, double[] hazards, double[] events, double[] losses) {
    double bias = 0;
    for (int interval = 0; interval < events.length; interval++) {
      int before = Math.max(0, interval - 1);
      int after = Math.min(events.length - 1, interval + 1);
      double slope =
          (hazards[after] / widths.get(after) - hazards[before] / widths.get(before))
              / (widths.get(interval) + (widths.get(before) + widths.get(after)) / 2.0);
      double change =
          Math.abs(slope) * widths.get(interval) * widths.get(interval) / hazards[interval];
      if (interval == 0 && after > 0) {
        change = Math.max(change, estimateInitialChange(widths, hazards));
      }
      // After an interval without events, the hazard may start anywhere in this one.
      double onset =
          StrictMath.log(
                  hazards[interval] / widths.get(interval) * widths.get(before) / hazards[before])
              - 1;
      bias +=
          events[interval]
              * losses[interval]
              * Math.min(MAX_RELATIVE_HAZARD_CHANGE, Math.max(change, onset))
              / 12;
    }
    return bias;
  }

  /**
   * Returns the linear change of the hazard in the first interval that gives its events the mean
   * time of a Weibull hazard through the first two intervals. Such a hazard is unbounded at the
   * first edge if its shape is below 1, so the slope between the two intervals understates it.
   */
  private static double estimateInitialChange(List<Long> widths, double[] hazards) {
    double shape =
        StrictMath.log1p(hazards[1] / hazards[0])
            / StrictMath.log1p((double) widths.get(1) / widths.get(0));
    return MAX_RELATIVE_HAZARD_CHANGE * (1 - shape) / (1 + shape);
  }

  /** Subtracts a negative count from the following ones, so that noise adds few events. */
  private static double[] readEvents(long[] counts, int intervalCount) {
    double[] events = new double[intervalCount];
    double deficit = 0;
    for (int interval = 0; interval < intervalCount; interval++) {
      double count = counts[2 * interval + 1] + deficit;
      events[interval] = Math.max(MIN_EVENT_COUNT, count);
      deficit = Math.min(0, count);
    }
    return events;
  }

  /** Returns the best partition into at most {@code maxCount} periods, by dynamic programming. */
  private static Partition choosePeriods(double[] events, double[] logSizes, int maxCount) {
    double minEvents = MIN_PERIOD_SHARE * Arrays.stream(events).sum() / maxCount;
    Partition[] best = new Partition[events.length + 1];
    Arrays.setAll(best, end -> new Partition(List.of(0), sumSquares(events, logSizes, 0, end)));
    for (int count = 1; count < maxCount; count++) {
      for (int end = events.length; end > 1; end--) {
        for (int start = 1; start < end; start++) {
          double squares = best[start].squares + sumSquares(events, logSizes, start, end);
          if (squares < best[end].squares
              && Arrays.stream(events, 0, start).sum() >= minEvents
              && Arrays.stream(events, start, end).sum() >= minEvents) {
            var starts = new ArrayList<>(best[start].starts);
            starts.add(start);
            best[end] = new Partition(List.copyOf(starts), squares);
          }
        }
      }
    }
    return best[events.length];
  }

  private static double sumSquares(double[] weights, double[] values, int from, int to) {
    double mean =
        IntStream.range(from, to).mapToDouble(i -> weights[i] * values[i]).sum()
            / Arrays.stream(weights, from, to).sum();
    return IntStream.range(from, to)
        .mapToDouble(i -> weights[i] * (values[i] - mean) * (values[i] - mean))
        .sum();
  }

  /**
   * Returns the cumulative hazard at each interval's start, and at the end.
   *
   * @param logRatios of each later period to the first one
   */
  double[] accumulateHazard(double[] logRatios) {
    double[] cumulative = new double[hazards.length + 1];
    double factor = 1;
    for (int interval = 0; interval < hazards.length; interval++) {
      int period = periodStarts.indexOf(interval);
      factor = period > 0 ? StrictMath.exp(logRatios[period - 1]) : factor;
      cumulative[interval + 1] = cumulative[interval] + hazards[interval] * factor;
    }
    return cumulative;
  }
}
