package org.ruvale.aggregator.schedule;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Measures how many estimated bytes of circuit traffic a worker completes in each second in which
 * it runs at least one batch. Idle time and the fetch from sites do not count.
 */
public final class ThroughputMeter {
  /** Below this, fixed costs and the kind of query dominate the measurement. */
  private static final double MIN_BYTES = 100e6;

  /** The weight of a batch falls by a factor of e after this many later bytes. */
  private static final double WINDOW_BYTES = 1e9;

  /** A slow worker gets few queries, so only the expiry lets it show that it has recovered. */
  private static final Duration EXPIRY = Duration.ofMinutes(3);

  private final LongSupplier nanoClock;
  private int runningBatchCount;
  private long updatedAtNanos;
  private double busySeconds;
  private double completedBytes;

  public ThroughputMeter(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    updatedAtNanos = nanoClock.getAsLong();
  }

  /** Runs {@code batch}, which sends {@code sentBytes}. A batch that throws adds only its time. */
  public void measureBatch(long sentBytes, Runnable batch) {
    recordChange(1, 0);
    long completed = 0;
    try {
      batch.run();
      completed = sentBytes;
    } finally {
      recordChange(-1, completed);
    }
  }

  /** Returns 0 if the recent batches are too few for a measurement. */
  public synchronized long getBytesPerSecond() {
    return isExpired() || completedBytes < MIN_BYTES ? 0 : (long) (completedBytes / busySeconds);
  }

  private synchronized void recordChange(int batchCountChange, long bytes) {
    long now = nanoClock.getAsLong();
    double retainedFraction = isExpired() ? 0 : Math.exp(-bytes / WINDOW_BYTES);
    double addedSeconds = runningBatchCount > 0 ? (now - updatedAtNanos) / 1e9 : 0;
    busySeconds = busySeconds * retainedFraction + addedSeconds;
    completedBytes = completedBytes * retainedFraction + bytes;
    runningBatchCount += batchCountChange;
    updatedAtNanos = now;
  }

  private boolean isExpired() {
    return runningBatchCount == 0 && nanoClock.getAsLong() - updatedAtNanos > EXPIRY.toNanos();
  }
}
