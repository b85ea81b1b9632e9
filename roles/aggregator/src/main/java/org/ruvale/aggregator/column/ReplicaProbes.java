package org.ruvale.aggregator.column;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.ruvale.node.FailureDetector;
import org.ruvale.node.FalseAlarms;

/**
 * The probes of one site replica. Suspicion causes only a hedged request, so one late probe is
 * enough. A failure causes a rerun or a standby evaluation, which add to the congestion that delays
 * probes, so it needs a connection error or the {@link FailureDetector}'s timeout.
 */
final class ReplicaProbes {
  private static final Duration MIN_FAILURE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MAX_FAILURE_TIMEOUT = Duration.ofSeconds(4);

  /** Above a probe's first timeout and a round trip between continents. */
  private static final Duration MIN_OVERDUE_TIMEOUT = Duration.ofMillis(400);

  private final FailureDetector detector;
  private final FailureDetector overdueDetector;
  private boolean suspected;
  private boolean disconnected;

  /** {@code falseAlarms} are those of all replicas, since they share the worker's link. */
  ReplicaProbes(Ticker ticker, FalseAlarms falseAlarms) {
    detector = new FailureDetector(MIN_FAILURE_TIMEOUT, MAX_FAILURE_TIMEOUT, ticker, falseAlarms);
    overdueDetector =
        new FailureDetector(MIN_OVERDUE_TIMEOUT, MAX_FAILURE_TIMEOUT, ticker, falseAlarms);
  }

  synchronized void startProbing() {
    detector.restartTimeout();
    overdueDetector.restartTimeout();
  }

  synchronized void recordAnswer() {
    detector.recordHeartbeat();
    overdueDetector.recordHeartbeat();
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

  /** Like {@link #hasFailed}, with a shorter timeout for a replica that is usually punctual. */
  synchronized boolean isOverdue() {
    return disconnected || (suspected && overdueDetector.hasTimedOut(1));
  }

  synchronized boolean hasFailed() {
    return hasFailedAfter(1);
  }

  synchronized boolean hasFailedAfter(int timeoutCount) {
    return disconnected || (suspected && detector.hasTimedOut(timeoutCount));
  }
}
