package org.ruvale.node;

import com.google.common.base.Ticker;
import java.time.Duration;

/**
 * Decides from heartbeats whether a peer has failed. The timeout is a multiple of the longest
 * recent interval between them. So it stays short for a busy peer whose heartbeats are punctual,
 * and grows for one whose heartbeats are late, which a failover would only load further. After
 * repeated {@link FalseAlarms} it is the largest.
 */
public final class FailureDetector {
  private static final int TIMEOUT_PER_INTERVAL = 2;
  private static final Duration HALF_LIFE = Duration.ofSeconds(15);

  private final Ticker ticker;
  private final long minTimeoutNanos;
  private final long maxTimeoutNanos;
  private final FalseAlarms falseAlarms;
  private long heartbeatNanos;
  private double longestIntervalNanos;

  /** Creates a detector that has just had a heartbeat. */
  public FailureDetector(Duration minTimeout, Duration maxTimeout, Ticker ticker) {
    this(minTimeout, maxTimeout, ticker, new FalseAlarms(ticker));
  }

  /** Creates one of several detectors whose heartbeats share a link. */
  public FailureDetector(
      Duration minTimeout, Duration maxTimeout, Ticker ticker, FalseAlarms falseAlarms) {
    this.falseAlarms = falseAlarms;
    this.ticker = ticker;
    minTimeoutNanos = minTimeout.toNanos();
    maxTimeoutNanos = maxTimeout.toNanos();
    heartbeatNanos = ticker.read();
  }

  /** Records a heartbeat. An interval above the largest timeout was an outage, and is ignored. */
  public synchronized void recordHeartbeat() {
    long timeoutNanos = computeUsualTimeoutNanos();
    long intervalNanos = finishInterval();
    if (intervalNanos <= maxTimeoutNanos) {
      if (intervalNanos > timeoutNanos) {
        falseAlarms.recordAlarm();
      }
      longestIntervalNanos = Math.max(longestIntervalNanos, (double) intervalNanos);
    }
  }

  /** Restarts the timeout after a time in which no heartbeats were expected. */
  public synchronized void restartTimeout() {
    var _ = finishInterval();
  }

  public synchronized Duration getTimeSinceHeartbeat() {
    return Duration.ofNanos(ticker.read() - heartbeatNanos);
  }

  public synchronized Duration getTimeout() {
    return Duration.ofNanos(
        falseAlarms.isCongested() ? maxTimeoutNanos : computeUsualTimeoutNanos());
  }

  /** Returns whether the last heartbeat is older than {@code timeoutCount} timeouts. */
  public synchronized boolean hasTimedOut(int timeoutCount) {
    return getTimeSinceHeartbeat().compareTo(getTimeout().multipliedBy(timeoutCount)) > 0;
  }

  private long computeUsualTimeoutNanos() {
    return Math.clamp(
        (long) (TIMEOUT_PER_INTERVAL * longestIntervalNanos), minTimeoutNanos, maxTimeoutNanos);
  }

  private long finishInterval() {
    long intervalNanos = ticker.read() - heartbeatNanos;
    longestIntervalNanos *= Math.pow(0.5, (double) intervalNanos / (double) HALF_LIFE.toNanos());
    heartbeatNanos += intervalNanos;
    return intervalNanos;
  }
}
