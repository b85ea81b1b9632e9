package org.ruvale.aggregator.column;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.ruvale.node.FailureDetector;

/**
 * The probes of one site replica. Suspicion causes only a hedged request, so one late probe is
 * enough. A failure causes a rerun or a standby evaluation, which add to the congestion that delays
 * probes, so it needs a connection error or the {@link FailureDetector}'s timeout.
 */
final class ReplicaProbes {
  private static final Duration MIN_FAILURE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MAX_FAILURE_TIMEOUT = Duration.ofSeconds(4);

  private final FailureDetector detector;
  private boolean suspected;
  private boolean disconnected;

  ReplicaProbes(Ticker ticker) {
    detector = new FailureDetector(MIN_FAILURE_TIMEOUT, MAX_FAILURE_TIMEOUT, ticker);
  }

  synchronized void startProbing() {
    detector.restartTimeout();
  }

  synchronized void recordAnswer() {
    detector.recordHeartbeat();
    suspected = false;
    disconnected = false;
  }

  synchronized void recordError(boolean timedOut) {
    suspected = true;
    disconnected |= !timedOut;
  }

  synchronized boolean isSuspected() {
    return suspected;
  }

  synchronized boolean hasFailed() {
    return disconnected || (suspected && detector.hasTimedOut(1));
  }
}
