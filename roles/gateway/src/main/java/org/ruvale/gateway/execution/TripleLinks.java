package org.ruvale.gateway.execution;

import com.google.common.math.Quantiles;
import java.util.List;

/** Compares the links of triples by their workers' load reports. */
record TripleLinks(WorkerStates monitor) {
  /** A triple is stalled while it sends at less than this part of another one's peak rate. */
  static final double STALLED_RATE_SHARE = 0.25;

  private static final long MIN_CONGESTED_DELAY_MILLIS = 25;
  private static final int CONGESTED_DELAY_FACTOR = 4;

  /**
   * Returns whether a link of {@code triple} is full although the triple is stalled. A link that
   * {@code triples} share delays all of them, and does not count.
   */
  boolean isCongested(Triple triple, List<Triple> triples) {
    long delayMillis = getDelayMillis(triple);
    if (delayMillis < MIN_CONGESTED_DELAY_MILLIS) {
      return false;
    }
    List<Triple> others = triples.stream().filter(other -> !other.equals(triple)).toList();
    return others.stream()
            .anyMatch(other -> getCurrentRate(triple) < STALLED_RATE_SHARE * getPeakRate(other))
        && (double) delayMillis
            > CONGESTED_DELAY_FACTOR
                * Quantiles.median().compute(others.stream().map(this::getDelayMillis).toList());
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
