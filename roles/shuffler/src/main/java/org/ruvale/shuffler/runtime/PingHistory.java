package org.ruvale.shuffler.runtime;

import com.google.common.base.Ticker;
import io.grpc.Status;
import java.time.Duration;
import org.ruvale.node.FailureDetector;

/** The pings of one node. It is down until it answers that it is ready. Thread-safe. */
final class PingHistory {
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MAX_TIMEOUT = Duration.ofSeconds(6);

  /** A ping that ends this long after its timeout was delayed by a pause of this process. */
  private static final Duration LOCAL_PAUSE_THRESHOLD = Duration.ofMillis(500);

  private final Ticker ticker;
  private final FailureDetector detector;
  private long changedAtNanos;
  private boolean live;
  private boolean timingOut;
  private boolean ignoredLastError;

  PingHistory(Ticker ticker) {
    this.ticker = ticker;
    detector = new FailureDetector(MIN_TIMEOUT, MAX_TIMEOUT, ticker);
    changedAtNanos = ticker.read();
  }

  /** Returns the timeout of the ping that starts now. */
  synchronized Duration startPing() {
    detector.restartTimeout();
    return detector.getTimeout();
  }

  synchronized void recordAnswer(boolean isReady) {
    detector.recordHeartbeat();
    timingOut = false;
    ignoredLastError = false;
    setLive(isReady);
  }

  /** Returns false, and changes nothing, if a local pause explains the error: once in a row. */
  synchronized boolean recordError(Status.Code code) {
    Duration excess = detector.getTimeSinceHeartbeat().minus(detector.getTimeout());
    ignoredLastError = !ignoredLastError && excess.compareTo(LOCAL_PAUSE_THRESHOLD) > 0;
    if (ignoredLastError) {
      return false;
    }
    timingOut = code == Status.Code.DEADLINE_EXCEEDED;
    setLive(false);
    return true;
  }

  synchronized boolean isTimingOut() {
    return timingOut;
  }

  /** Returns zero if the node is live, and a positive duration otherwise. */
  synchronized Duration getDowntime() {
    return live ? Duration.ZERO : Duration.ofNanos(ticker.read() - changedAtNanos + 1);
  }

  /** Returns for how long the node has been live; zero if it is down. */
  synchronized Duration getUptime() {
    return live ? Duration.ofNanos(ticker.read() - changedAtNanos) : Duration.ZERO;
  }

  private void setLive(boolean isLive) {
    if (live != isLive) {
      changedAtNanos = ticker.read();
    }
    live = isLive;
  }
}
