package org.ruvale.query.result;

import static org.ruvale.query.result.Estimates.formatExact;
import static org.ruvale.query.result.Estimates.formatNumber;
import static org.ruvale.query.result.Estimates.formatNumbers;

import java.util.ArrayList;
import java.util.List;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.result.CumulativeHazard.Subinterval;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The life table of one group. No combination of its numbers gives a small count:
 *
 * <ul>
 *   <li>An interval with too few events is pooled with the following ones. {@code survival} is
 *       shown where the pool has enough, and the pool's {@code events} are not.
 *   <li>Too few censored units stay in the risk set until their pool has enough. The confidence
 *       interval allows for them.
 *   <li>{@code at_risk} is shown only up to the first count that is not.
 * </ul>
 */
final class SurvivalEstimator {
  /** The largest part of an interval whose hazard is pooled for want of units at risk. */
  private static final double MAX_POOLED_SHARE = 0.25;

  static final String FEW_EVENTS =
      "survival is null: too few events occurred since the previous estimate; use wider bins or a"
          + " larger epsilon";

  private static final String SHORT_FOLLOW_UP =
      "survival is null: too few persons are still followed without the event; use an earlier last"
          + " edge or a larger epsilon";

  /** A noisy count, and the number of statistics that it sums. */
  private record Count(long value, int termCount) {
    static final Count ZERO = new Count(0, 0);

    Count plus(Count other) {
      return new Count(value + other.value, termCount + other.termCount);
    }
  }

  private final Measure.Survival measure;
  private final Released released;
  private final int rowCount;
  private final CumulativeHazard hazard = new CumulativeHazard();
  private Count pooledEvents = Count.ZERO;
  private Count pooledCensored = Count.ZERO;
  private double shownHazard;
  private boolean hasFollowUp = true;
  private int suppressedCount;

  SurvivalEstimator(Measure.Survival measure, Released released) {
    this.measure = measure;
    this.released = released;
    this.rowCount = 1 + measure.widths().stream().mapToInt(widths -> 2 * widths.size() + 1).sum();
  }

  void writeCell(ObjectNode cell) {
    ArrayNode intervals = cell.putArray("intervals");
    int firstRow = 0;
    for (int index = 0; index < measure.widths().size(); index++) {
      ObjectNode interval = intervals.addObject();
      interval.set("from", formatExact(measure.edges().get(index)));
      interval.set("to", formatExact(measure.edges().get(index + 1)));
      writeInterval(index, firstRow, interval);
      firstRow += 2 * measure.widths().get(index).size() + 1;
    }
    cell.put("suppressed_counts", suppressedCount);
  }

  private void writeInterval(int index, int firstRow, ObjectNode interval) {
    int size = measure.widths().get(index).size();
    Count events = sumRows(firstRow, firstRow + size);
    Count censored = sumRows(firstRow + size, firstRow + 2 * size + 1);
    Count later = sumRows(firstRow + 2 * size + 1, rowCount);
    boolean hasEventFree = provesMinimum(later.plus(censored).plus(pooledCensored));
    boolean startsPool = pooledEvents.termCount == 0;
    pooledEvents = pooledEvents.plus(events);
    boolean hasEvents =
        hasEventFree
            && (startsPool ? released.flags().get(2 * index) : provesMinimum(pooledEvents));

    boolean hasCensored = released.flags().get(2 * index + 1);
    boolean removesCensored = hasCensored;
    if (!hasCensored
        && pooledCensored.termCount > 0
        && provesMinimum(pooledCensored.plus(censored))) {
      removesCensored = true;
      pooledCensored = Count.ZERO;
    }
    long atRisk = events.plus(censored).plus(later).plus(pooledCensored).value;
    if (!removesCensored) {
      pooledCensored = pooledCensored.plus(censored);
    }
    Count atLastStep = sumRows(firstRow + 2 * size, rowCount);
    hasFollowUp =
        hasFollowUp
            && released.isEstimable(
                (double) atLastStep.value, released.getCountVariance(atLastStep.termCount))
            && addHazard(measure.widths().get(index), firstRow, atRisk, removesCensored);

    boolean showsEvents = hasEvents && startsPool;
    boolean showsCensored = hasCensored && provesMinimum(later.plus(pooledCensored));
    interval.put("suppressed", !showsEvents && !showsCensored);
    interval.put("at_risk", suppressedCount == 0 ? (Long) atRisk : null);
    interval.put("events", showsEvents ? (Long) events.value : null);
    interval.put("censored", showsCensored ? (Long) censored.value : null);
    suppressedCount += (showsEvents ? 0 : 1) + (showsCensored ? 0 : 1);
    interval.putNull("survival").putNull("confidence_interval");
    if (hasEvents) {
      if (hasFollowUp
          && Double.isFinite(hazard.getEstimate())
          && hazard.getEstimate() > shownHazard) {
        writeEstimate(later.termCount, interval);
      }
      pooledEvents = Count.ZERO;
    }
    if (interval.hasNonNull("survival")) {
      interval.put("suppressed", false);
    } else {
      boolean isFollowed = hasFollowUp && hasEventFree && Double.isFinite(hazard.getEstimate());
      interval.put("warning", isFollowed ? FEW_EVENTS : SHORT_FOLLOW_UP);
    }
  }

  /** Returns false if the noise hides the units at risk in too many subintervals. */
  private boolean addHazard(List<Long> widths, int firstRow, long atRisk, boolean removesCensored) {
    double maxSurplus =
        pooledCensored.termCount == 0 ? 0 : released.getThreshold(pooledCensored.termCount);
    var subintervals = new ArrayList<Subinterval>();
    double remaining = (double) atRisk;
    int followedCount = 0;
    for (int index = 0; index < widths.size(); index++) {
      double events = (double) released.values()[firstRow + index];
      double censored =
          removesCensored ? (double) released.values()[firstRow + widths.size() + index] : 0;
      subintervals.add(new Subinterval(widths.get(index), remaining, events, censored, maxSurplus));
      double noise = released.getCountVariance(rowCount - firstRow - 2 * index);
      followedCount += followedCount == index && released.isEstimable(remaining, noise) ? 1 : 0;
      remaining -= events + censored;
    }
    if (followedCount < (1 - MAX_POOLED_SHARE) * widths.size()) {
      return false;
    }
    for (int index = 0; index < followedCount; index++) {
      hazard.addSubintervals(
          subintervals.subList(index, index + 1 < followedCount ? index + 1 : widths.size()));
    }
    return true;
  }

  private void writeEstimate(int laterTermCount, ObjectNode interval) {
    double[] bounds = hazard.computeInterval(released, laterTermCount);
    var events =
        new Released.NoisyCount(
            (double) pooledEvents.value,
            released.getCountVariance(pooledEvents.termCount),
            released.getThreshold(pooledEvents.termCount));
    double surplusShare = 1 - ThresholdSelection.getSelectionFactor(released, events);
    bounds[0] *= 1 - surplusShare * (1 - shownHazard / hazard.getEstimate());
    shownHazard = hazard.getEstimate();
    interval.set("survival", formatNumber(StrictMath.exp(-shownHazard)));
    interval.set(
        "confidence_interval",
        formatNumbers(StrictMath.exp(-bounds[1]), StrictMath.exp(-bounds[0])));
  }

  private Count sumRows(int from, int to) {
    return new Count(released.sumValues(from, to), to - from);
  }

  private boolean provesMinimum(Count count) {
    return released.provesMinimum((double) count.value, count.termCount);
  }
}
