package org.ruvale.aggregator.schedule;

import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Measures how many estimated bytes of circuit traffic a worker completes in each second in which
 * it runs at least one batch. Idle time and the fetch from sites do not count.
 */
public final class ThroughputMeter {
  /** Below this, fixed costs and the kind of query dominate the measurement. */
  private static final double MIN_BYTES = 100e6;

  /** The weight of a batch falls by a factor of e after this many later bytes. */
  private static final double WINDOW_BYTES = 1e9;

  /** It also falls by that factor in this time, so a slow worker's few queries show a recovery. */
  private static final double WINDOW_SECONDS = 20;

  private static final Duration EXPIRY = Duration.ofMinutes(3);

  private final LongSupplier nanoClock;
  private int runningBatchCount;
  private long updatedAtNanos;
  private long completedAtNanos;
  private double measuredBytes;
  private double busySeconds;
  private double completedBytes;

  public ThroughputMeter(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    updatedAtNanos = nanoClock.getAsLong();
    completedAtNanos = updatedAtNanos;
  }

  /**
   * Runs {@code batch}, which sends {@code sentBytes}. If it throws, the time since the last
   * completion is discarded, because waiting for a failed worker is no measurement of speed.
   */
  public <R> R measureBatch(long sentBytes, Supplier<R> batch) {
    startBatch();
    try {
      R result = batch.get();
      recordCompletion(sentBytes);
      return result;
    } finally {
      endBatch();
    }
  }

  /** Returns 0 if the recent batches are too few for a measurement. */
  public synchronized long getBytesPerSecond() {
    return isExpired() || measuredBytes < MIN_BYTES ? 0 : (long) (completedBytes / busySeconds);
  }

  private synchronized void startBatch() {
    if (isExpired()) {
      busySeconds = 0;
      completedBytes = 0;
      measuredBytes = 0;
    }
    if (runningBatchCount++ == 0) {
      updatedAtNanos = nanoClock.getAsLong();
    }
  }

  private synchronized void recordCompletion(long bytes) {
    long now = nanoClock.getAsLong();
    double retainedFraction =
        Math.exp(-bytes / WINDOW_BYTES - (now - completedAtNanos) / 1e9 / WINDOW_SECONDS);
    completedAtNanos = now;
    measuredBytes += (double) bytes;
    busySeconds = busySeconds * retainedFraction + (now - updatedAtNanos) / 1e9;
    completedBytes = completedBytes * retainedFraction + bytes;
    updatedAtNanos = now;
  }

  private synchronized void endBatch() {
    runningBatchCount--;
    updatedAtNanos = nanoClock.getAsLong();
  }

  private boolean isExpired() {
    return runningBatchCount == 0 && nanoClock.getAsLong() - updatedAtNanos > EXPIRY.toNanos();
  }
}
