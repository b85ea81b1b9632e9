package org.ruvale.gateway.execution;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.ruvale.node.Loops;
import org.ruvale.scheduling.QuerySchedule.Policy;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats recent queries with a triple that has just started, which compiles its code and fills its
 * caches before it gets leases. A repetition has the debited query's noise, so it reveals nothing
 * new.
 */
final class WorkerWarmer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerWarmer.class);
  private static final int MAX_QUERY_COUNT = 16;
  private static final long INTERVAL_MILLIS = 300;

  private final Attempt.Environment environment;

  /** The least recently run query first. */
  private final Deque<ExecutionRequest> recentQueries = new ArrayDeque<>();

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());

  WorkerWarmer(Attempt.Environment environment) {
    this.environment = environment;
    var _ =
        timer.scheduleWithFixedDelay(
            Loops.continueOnFailure(this::warmTriple),
            INTERVAL_MILLIS,
            INTERVAL_MILLIS,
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

  private void warmTriple() {
    TripleSelector selector = environment.committees().getSelector();
    List<Triple> group = selector.formWarmUpGroup();
    Optional<ExecutionRequest> query = group.isEmpty() ? Optional.empty() : takeQuery();
    if (query.isEmpty()) {
      return;
    }

    var options =
        new Attempt.Options(
            selector,
            group,
            Policy.EARLIEST_FINISH_WITHOUT_HEDGES,
            true,
            1,
            List.copyOf(environment.monitor().listStandbySites()));

    try {
      new Attempt(environment, query.get(), options, _ -> {}).run(() -> {}, () -> {});
      recordQuery(query.get());
    } catch (AttemptFailedException e) {
      LOGGER.debug("a warm-up query failed: {}", e.getMessage());
    }
  }
}
