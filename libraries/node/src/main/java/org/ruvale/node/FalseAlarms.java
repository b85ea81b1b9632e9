package org.ruvale.node;

import com.google.common.base.Ticker;
import java.time.Duration;

/**
 * The heartbeats that came after their {@link FailureDetector}'s timeout. One is a pause of the
 * peer. Two show a link that loses packets, where TCP's backoff makes each further gap over twice
 * the last. Detectors whose heartbeats share a link share an instance. Thread-safe.
 */
public final class FalseAlarms {
  private static final long WINDOW_NANOS = Duration.ofSeconds(30).toNanos();

  private final Ticker ticker;
  private long lastAlarmNanos;
  private long congestedUntilNanos;

  public FalseAlarms(Ticker ticker) {
    this.ticker = ticker;
    congestedUntilNanos = ticker.read();
    lastAlarmNanos = congestedUntilNanos - WINDOW_NANOS;
  }

  synchronized void recordAlarm() {
    long nowNanos = ticker.read();
    if (nowNanos - lastAlarmNanos < WINDOW_NANOS) {
      congestedUntilNanos = nowNanos + WINDOW_NANOS;
    }
    lastAlarmNanos = nowNanos;
  }

  public synchronized boolean isCongested() {
    return ticker.read() - congestedUntilNanos < 0;
  }
}
