package org.ruvale.gateway.execution;

import com.google.common.base.Ticker;
import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Compares the links of triples by their workers' load reports. It is not thread-safe. */
final class TripleLinks {
  /** A triple is stalled while it sends at less than this part of another one's peak rate. */
  private static final double STALLED_RATE_SHARE = 0.25;

  private static final long MIN_CONGESTED_DELAY_MILLIS = 25;
  private static final int CONGESTED_DELAY_FACTOR = 4;

  /** A busy host stalls a healthy worker's links for up to a second or two. */
  private static final long MIN_CONGESTED_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long MAX_POLL_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** The first and the last poll of an interval in which a triple had a slow queue. */
  private record Interval(long startNanos, long endNanos) {}

  private final WorkerStates monitor;
  private final Ticker ticker;
  private final Map<Triple, Interval> slowIntervals = new HashMap<>();

  TripleLinks(WorkerStates monitor, Ticker ticker) {
    this.monitor = monitor;
    this.ticker = ticker;
  }

  /** Returns whether a link of {@code triple} is full although the triple is stalled. */
  boolean hasSlowQueue(Triple triple, List<Triple> triples) {
    return getDelayMillis(triple) >= MIN_CONGESTED_DELAY_MILLIS
        && triples.stream()
            .anyMatch(other ->
                !other.equals(triple)
                    && getCurrentRate(triple) < STALLED_RATE_SHARE * getPeakRate(other));
  }

  /**
   * Returns whether the recent calls have found a lasting slow queue. A link that {@code triples}
   * share delays all of them, and does not count.
   */
  boolean pollCongestion(Triple triple, List<Triple> triples) {
    if (!hasSlowQueue(triple, triples)) {
      return false;
    }
    long nowNanos = ticker.read();
    Interval interval =
        slowIntervals.merge(
            triple,
            new Interval(nowNanos, nowNanos),
            (last, next) ->
                nowNanos - last.endNanos() > MAX_POLL_INTERVAL_NANOS
                    ? next
                    : new Interval(last.startNanos(), nowNanos));
    List<Long> otherDelaysMillis =
        triples.stream().filter(other -> !other.equals(triple)).map(this::getDelayMillis).toList();
    return nowNanos - interval.startNanos() >= MIN_CONGESTED_NANOS
        && (double) getDelayMillis(triple)
            > CONGESTED_DELAY_FACTOR * Quantiles.median().compute(otherDelaysMillis);
  }

  double getCurrentRate(Triple triple) {
    return triple.workers().stream()
        .mapToDouble(worker -> monitor.getSendRate(worker).getCurrentRate())
        .sum();
  }

  double getPeakRate(Triple triple) {
    return triple.workers().stream()
        .mapToDouble(worker -> monitor.getSendRate(worker).getPeakRate())
        .sum();
  }

  private long getDelayMillis(Triple triple) {
    return triple.workers().stream().mapToLong(monitor::getQueueingDelayMillis).max().orElseThrow();
  }
}
