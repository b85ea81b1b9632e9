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
 * Replays recent queries on a triple with a restarted worker, until its code is compiled and its
 * caches hold the common columns. A replay repeats a debited query's noise, so it reveals nothing
 * new.
 */
final class WorkerWarmer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerWarmer.class);
  private static final int MAX_QUERY_COUNT = 16;
  private static final long REPLAY_INTERVAL_MILLIS = 300;

  private final RpcChannels channels;
  private final TripleSelector selector;

  /** The least recently run query first. */
  private final Deque<ExecutionRequest> recentQueries = new ArrayDeque<>();

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());

  WorkerWarmer(RpcChannels channels, TripleSelector selector) {
    this.channels = channels;
    this.selector = selector;
    var _ =
        timer.scheduleWithFixedDelay(
            () -> selector.findColdTriple().ifPresent(this::replayQuery),
            REPLAY_INTERVAL_MILLIS,
            REPLAY_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  synchronized void recordQuery(ExecutionRequest request) {
    recentQueries.addLast(request);
    if (recentQueries.size() > MAX_QUERY_COUNT) {
      recentQueries.removeFirst();
    }
  }

  @Override
  public void close() {
    timer.shutdown();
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
      new Attempt(channels, selector, List.of(triple), () -> WorkerMonitor.SILENCE_LIMIT, () -> {})
          .run(query.get(), () -> {});
      recordQuery(query.get());
    } catch (Attempt.FailedException e) {
      LOGGER.debug("a warm-up query failed: {}", e.getMessage());
    }
  }
}
