package org.ruvale.gateway.admission;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import com.google.common.collect.EvictingQueue;
import java.time.Duration;
import java.util.Comparator;
import java.util.Queue;

/**
 * Tells a failed or paused gateway from an overloaded one, by the delays of its recent probes.
 * Adopting the queries of an overloaded gateway would run them twice and add to the overload.
 */
final class ProbeHistory {
  static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MIN_SUSPICION_TIMEOUT = Duration.ofMillis(500);
  private static final int SUSPICION_FACTOR = 8;
  private static final int DELAY_COUNT = 32;

  private final Stopwatch probeInFlight;
  private final Queue<Duration> delays = EvictingQueue.create(DELAY_COUNT);
  private boolean ready = true;

  ProbeHistory(Ticker ticker) {
    probeInFlight = Stopwatch.createUnstarted(ticker);
  }

  /** Returns false if a probe is in flight already. */
  synchronized boolean startProbe() {
    if (probeInFlight.isRunning()) {
      return false;
    }
    probeInFlight.start();
    return true;
  }

  synchronized void finishProbe(boolean ready) {
    this.ready = ready;
    if (ready) {
      delays.add(probeInFlight.elapsed());
    }
    probeInFlight.reset();
  }

  /** Returns whether the gateway is unreachable, not ready, or has not answered for 10 s. */
  synchronized boolean hasFailed() {
    return !ready || probeInFlight.elapsed().compareTo(FAILURE_TIMEOUT) > 0;
  }

  /** Ignores the longest recent delay, which is that of an earlier pause. */
  synchronized boolean isSuspected() {
    Duration usualDelay =
        delays.stream().sorted(Comparator.reverseOrder()).skip(1).findFirst().orElse(Duration.ZERO);
    Duration timeout =
        Comparators.max(MIN_SUSPICION_TIMEOUT, usualDelay.multipliedBy(SUSPICION_FACTOR));
    return hasFailed() || probeInFlight.elapsed().compareTo(timeout) > 0;
  }
}
