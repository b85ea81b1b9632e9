package org.ruvale.controlclient;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Limits how often all requests of one client together ask every member, while none answers as the
 * leader. Hundreds of nodes would otherwise take the CPU time that the election needs. Thread-safe.
 */
final class ProbePacer {
  /** Longer than a usual election, during which each request looks for the leader by itself. */
  private static final long UNPACED_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private OptionalLong outageStartNanos = OptionalLong.empty();
  private long nextRoundNanos;

  /** Returns whether a request may ask all members now. */
  synchronized boolean tryStartRound(long nowNanos) {
    if (outageStartNanos.isEmpty()) {
      outageStartNanos = OptionalLong.of(nowNanos);
    }
    long outageNanos = nowNanos - outageStartNanos.getAsLong();
    if (outageNanos >= UNPACED_NANOS && nowNanos - nextRoundNanos < 0) {
      return false;
    }
    nextRoundNanos = nowNanos + Math.min(outageNanos / 10, MAX_INTERVAL_NANOS);
    return true;
  }

  /** Returns for how long requests have asked all members without a response. */
  synchronized Duration getOutageTime(long nowNanos) {
    return Duration.ofNanos(nowNanos - outageStartNanos.orElse(nowNanos));
  }

  synchronized void recordResponse() {
    outageStartNanos = OptionalLong.empty();
  }
}
