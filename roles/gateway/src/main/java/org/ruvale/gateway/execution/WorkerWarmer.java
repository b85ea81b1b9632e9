package org.ruvale.gateway.execution;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.ruvale.protocol.rpc.RpcChannels;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays recent queries on a triple that gets none. After a worker's restart, that compiles its
 * code and fills its caches. On a slow triple, it renews the measurement that shows a recovery. A
 * replay repeats a debited query's noise, so it reveals nothing new.
 */
final class WorkerWarmer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerWarmer.class);
  private static final int MAX_QUERY_COUNT = 16;
  private static final long REPLAY_INTERVAL_MILLIS = 300;

  /** A slow triple is measured once in this many intervals, and only after a new query. */
  private static final int INTERVALS_PER_MEASUREMENT = 10;

  private final RpcChannels channels;
  private final TripleSelector selector;

  /** The least recently run query first. */
  private final Deque<ExecutionRequest> recentQueries = new ArrayDeque<>();

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());

  private int intervalsSinceMeasurement;
  private boolean hasNewQuery;

  WorkerWarmer(RpcChannels channels, TripleSelector selector) {
    this.channels = channels;
    this.selector = selector;
    var _ =
        timer.scheduleWithFixedDelay(
            () -> selector.findColdTriple().or(this::findSlowTriple).ifPresent(this::replayQuery),
            REPLAY_INTERVAL_MILLIS,
            REPLAY_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  synchronized void recordQuery(ExecutionRequest request) {
    hasNewQuery = true;
    addQuery(request);
  }

  private synchronized void addQuery(ExecutionRequest request) {
    recentQueries.addLast(request);
    if (recentQueries.size() > MAX_QUERY_COUNT) {
      recentQueries.removeFirst();
    }
  }

  @Override
  public void close() {
    timer.shutdown();
  }

  private synchronized Optional<Triple> findSlowTriple() {
    if (!hasNewQuery || ++intervalsSinceMeasurement < INTERVALS_PER_MEASUREMENT) {
      return Optional.empty();
    }
    hasNewQuery = false;
    intervalsSinceMeasurement = 0;
    return selector.findSlowTriple();
  }

  private synchronized Optional<ExecutionRequest> takeQuery() {
    return Optional.ofNullable(recentQueries.pollFirst());
  }

  private void replayQuery(Triple triple) {
    Optional<ExecutionRequest> query = takeQuery();
    if (query.isEmpty()) {
      return;
    }
    try {
      new Attempt(channels, selector, List.of(triple), 1, () -> {})
          .run(query.get(), true, () -> {});
      addQuery(query.get());
    } catch (Attempt.FailedException e) {
      LOGGER.debug("a warm-up query failed: {}", e.getMessage());
    }
  }
}
