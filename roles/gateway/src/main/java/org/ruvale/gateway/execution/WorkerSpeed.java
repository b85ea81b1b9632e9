package org.ruvale.gateway.execution;

import com.google.common.base.Ticker;
import org.jspecify.annotations.Nullable;
import org.ruvale.wire.AggregatorLoad;

/** Moving averages of the cumulative counters in a worker's load reports. */
final class WorkerSpeed {
  private static final double CURRENT_WINDOW_SECONDS = 0.5;
  private static final double PEAK_WINDOW_SECONDS = 120;

  private final Ticker ticker;
  private @Nullable AggregatorLoad lastLoad;
  private long updatedAtNanos;
  private double currentRate;
  private double peakRate;
  private double laneSeconds;
  private double roundCount;
  private boolean isBusy;

  WorkerSpeed(Ticker ticker) {
    this.ticker = ticker;
  }

  synchronized void recordLoad(AggregatorLoad load) {
    long nowNanos = ticker.read();
    // The counters restart with the worker.
    if (lastLoad != null
        && load.getSentBytes() >= lastLoad.getSentBytes()
        && load.getLaneNanos() >= lastLoad.getLaneNanos()) {
      double seconds = (nowNanos - updatedAtNanos) / 1e9;
      double retainedFraction = Math.exp(-seconds / CURRENT_WINDOW_SECONDS);
      currentRate =
          currentRate * retainedFraction
              + (load.getSentBytes() - lastLoad.getSentBytes())
                  / Math.max(CURRENT_WINDOW_SECONDS, seconds);
      peakRate = Math.max(currentRate, peakRate * Math.exp(-seconds / PEAK_WINDOW_SECONDS));
      isBusy = load.getLaneNanos() > lastLoad.getLaneNanos();
      if (isBusy) {
        laneSeconds =
            laneSeconds * retainedFraction + (load.getLaneNanos() - lastLoad.getLaneNanos()) / 1e9;
        roundCount =
            roundCount * retainedFraction
                + (double) (load.getRoundCount() - lastLoad.getRoundCount());
      }
    }
    lastLoad = load;
    updatedAtNanos = nowNanos;
  }

  /** Returns the bytes that the worker sends to its peers each second. */
  synchronized double getCurrentRate() {
    return currentRate;
  }

  synchronized double getPeakRate() {
    return peakRate;
  }

  /** Returns whether a lane ran between the last two reports. */
  synchronized boolean isBusy() {
    return isBusy;
  }

  /** Returns the mean duration of a round when the worker was last busy, or 0. */
  synchronized double getRoundSeconds() {
    return laneSeconds / Math.max(1, roundCount);
  }
}
