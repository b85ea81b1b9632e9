package org.ruvale.transport;

import com.google.common.base.Ticker;
import com.google.common.collect.EvictingQueue;
import java.time.Duration;
import java.util.Collections;

/** Splits the round trips of one peer's pings into the path's delay and a standing queue's. */
final class RoundTripMeter {
  private static final int SAMPLE_COUNT = 3;

  /** Without an answer for this long, the link is idle or has failed. */
  private static final long EXPIRY_NANOS = Duration.ofSeconds(2).toNanos();

  /** The path's delay rises by this part of the elapsed time, so that it follows a longer route. */
  private static final double PATH_DELAY_DRIFT = 1e-4;

  private final Ticker ticker;
  private final EvictingQueue<Long> recentNanos = EvictingQueue.create(SAMPLE_COUNT);
  private double pathNanos = Double.POSITIVE_INFINITY;
  private long sampledAtNanos;

  RoundTripMeter(Ticker ticker) {
    this.ticker = ticker;
    sampledAtNanos = ticker.read();
  }

  /** Ignores a ping that overlaps the last sample, so one pause of either worker is one sample. */
  synchronized void recordAnswer(long pingNanos) {
    long nowNanos = ticker.read();
    if (pingNanos - sampledAtNanos < 0 || nowNanos - pingNanos < 0) {
      return;
    }
    if (pingNanos - sampledAtNanos > EXPIRY_NANOS) {
      recentNanos.clear();
    }
    recentNanos.add(nowNanos - pingNanos);
    pathNanos =
        Math.min(
            (double) (nowNanos - pingNanos),
            pathNanos + PATH_DELAY_DRIFT * (double) (nowNanos - sampledAtNanos));
    sampledAtNanos = nowNanos;
  }

  synchronized LinkDelays getDelays() {
    return recentNanos.isEmpty()
        ? LinkDelays.UNKNOWN
        : new LinkDelays(Duration.ofNanos((long) pathNanos), getQueueingDelay());
  }

  private Duration getQueueingDelay() {
    return recentNanos.size() < SAMPLE_COUNT || ticker.read() - sampledAtNanos > EXPIRY_NANOS
        ? Duration.ZERO
        : Duration.ofNanos(Math.max(0, Collections.min(recentNanos) - (long) pathNanos));
  }
}
