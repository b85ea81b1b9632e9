package org.ruvale.control.raft;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;

/**
 * Tells a member that is stuck from one that is only slow to become ready, as when it replays its
 * log on a busy machine. A restart would repeat that member's replay and its TLS handshakes.
 */
final class StallTimer {
  private static final Duration INITIAL_TIMEOUT = Duration.ofSeconds(15);

  private final Stopwatch sinceProgress;
  private Duration timeout = INITIAL_TIMEOUT;
  private long term;
  private long appliedIndex;

  StallTimer(Ticker ticker) {
    sinceProgress = Stopwatch.createStarted(ticker);
  }

  void restartTimer() {
    sinceProgress.reset().start();
  }

  void recordReady() {
    timeout = INITIAL_TIMEOUT;
    restartTimer();
  }

  /** Returns whether neither value has changed for the timeout, and then starts again. */
  boolean hasStalled(long currentTerm, long currentAppliedIndex) {
    boolean hasProgress = currentTerm != term || currentAppliedIndex != appliedIndex;
    boolean hasStalled = !hasProgress && sinceProgress.elapsed().compareTo(timeout) > 0;
    term = currentTerm;
    appliedIndex = currentAppliedIndex;
    if (hasProgress || hasStalled) {
      restartTimer();
    }
    return hasStalled;
  }

  /** Returns the timeout that has passed, and doubles it. */
  Duration doubleTimeout() {
    Duration passed = timeout;
    timeout = timeout.multipliedBy(2);
    return passed;
  }
}
