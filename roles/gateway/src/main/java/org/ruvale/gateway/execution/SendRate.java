package org.ruvale.gateway.execution;

import com.google.common.base.Ticker;

/** What a worker sends to its peers each second: now, and at its recent peak. */
final class SendRate {
  private static final double CURRENT_WINDOW_SECONDS = 0.5;
  private static final double PEAK_WINDOW_SECONDS = 120;

  private final Ticker ticker;
  private long updatedAtNanos;
  private long totalBytes = Long.MAX_VALUE;
  private double currentRate;
  private double peakRate;

  SendRate(Ticker ticker) {
    this.ticker = ticker;
    updatedAtNanos = ticker.read();
  }

  /** Records the worker's cumulative counter, which restarts with the worker. */
  synchronized void recordTotal(long bytes) {
    long now = ticker.read();
    double seconds = (now - updatedAtNanos) / 1e9;
    currentRate =
        currentRate * Math.exp(-seconds / CURRENT_WINDOW_SECONDS)
            + Math.max(0, bytes - totalBytes) / Math.max(CURRENT_WINDOW_SECONDS, seconds);
    peakRate = Math.max(currentRate, peakRate * Math.exp(-seconds / PEAK_WINDOW_SECONDS));
    totalBytes = bytes;
    updatedAtNanos = now;
  }

  synchronized double getCurrentRate() {
    return currentRate;
  }

  synchronized double getPeakRate() {
    return peakRate;
  }
}
