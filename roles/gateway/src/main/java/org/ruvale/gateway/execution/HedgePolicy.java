package org.ruvale.gateway.execution;

import com.google.common.collect.EvictingQueue;
import com.google.common.math.Quantiles;
import java.time.Duration;

/** Decides when an attempt is late enough for a hedge, and limits the hedges that run at once. */
final class HedgePolicy {
  private static final Duration MIN_DELAY = Duration.ofSeconds(1);
  private static final double DELAY_PER_MEDIAN_DURATION = 1.5;
  private static final int MIN_SAMPLE_COUNT = 8;
  private static final int MAX_HEDGE_COUNT = 3;

  private final EvictingQueue<Long> recentMillis = EvictingQueue.create(64);
  private int hedgeCount;

  synchronized void recordDuration(Duration duration) {
    recentMillis.add(duration.toMillis());
  }

  /** Returns whether an attempt of this age may get a hedge, which {@link #releaseHedge} ends. */
  synchronized boolean acquireHedge(Duration age) {
    if (hedgeCount == MAX_HEDGE_COUNT
        || age.compareTo(MIN_DELAY) < 0
        || recentMillis.size() < MIN_SAMPLE_COUNT
        || (double) age.toMillis()
            < DELAY_PER_MEDIAN_DURATION * Quantiles.median().compute(recentMillis)) {
      return false;
    }
    hedgeCount++;
    return true;
  }

  synchronized void releaseHedge() {
    hedgeCount--;
  }
}
