package org.ruvale.gateway.execution;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.ruvale.node.Loops;
import org.ruvale.rpc.RpcChannels;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays recent queries on a triple that gets none. After a worker's restart, that compiles its
 * code and fills its caches. On an excluded triple, it shows the recovery. A replay repeats a
 * debited query's noise, so it reveals nothing new.
 */
final class WorkerWarmer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerWarmer.class);
  private static final int MAX_QUERY_COUNT = 16;
  private static final long REPLAY_INTERVAL_MILLIS = 300;

  /** The range of the intervals between an excluded triple's replays. A failure doubles them. */
  private static final int MIN_INTERVALS_PER_PROBE = 10;

  private static final int MAX_INTERVALS_PER_PROBE = 40;

  /** A replay this short shows a recovery, although it sends too little to show a rate. */
  private static final Duration MAX_FAST_REPLAY_DURATION = Duration.ofSeconds(1);

  private static final Duration SLOW_REPLAY_TIMEOUT = Duration.ofSeconds(10);

  private final RpcChannels channels;
  private final TripleSelector selector;
  private final Ticker ticker;

  /** The least recently run query first. */
  private final Deque<ExecutionRequest> recentQueries = new ArrayDeque<>();

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());

  private int intervalCount;
  private int intervalsPerProbe = MIN_INTERVALS_PER_PROBE;

  WorkerWarmer(RpcChannels channels, TripleSelector selector, Ticker ticker) {
    this.ticker = ticker;
    this.channels = channels;
    this.selector = selector;
    var _ =
        timer.scheduleWithFixedDelay(
            Loops.continueOnFailure(() ->
                selector
                    .findColdTriple()
                    .or(this::findExcludedTriple)
                    .ifPresent(this::replayQuery)),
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

  private Optional<Triple> findExcludedTriple() {
    intervalCount = (intervalCount + 1) % intervalsPerProbe;
    return intervalCount == 0 ? selector.findExcludedTriple() : Optional.empty();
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
      List<Triple> group = selector.formReplayGroup(triple);
      Stopwatch duration = Stopwatch.createStarted(ticker);
      AtomicBoolean hasRecovered = new AtomicBoolean();
      new Attempt(
              channels,
              selector,
              group,
              Collections.nCopies(group.size(), 0),
              1,
              _ -> {
                hasRecovered.compareAndSet(false, selector.hasRecoveredRate(triple));
                if (selector.isSlow(triple)
                    && !hasRecovered.get()
                    && duration.elapsed().compareTo(SLOW_REPLAY_TIMEOUT) > 0) {
                  throw new CancellationException("the triple is still slow");
                }
              })
          .run(query.get(), 0, true, () -> {});
      intervalsPerProbe = MIN_INTERVALS_PER_PROBE;
      if (hasRecovered.get()
          || (duration.elapsed().compareTo(MAX_FAST_REPLAY_DURATION) <= 0
              && !selector.isSlow(triple))) {
        selector.readmitTriple(triple);
      }
      recordQuery(query.get());
    } catch (CancellationException e) {
      intervalsPerProbe = Math.min(MAX_INTERVALS_PER_PROBE, 2 * intervalsPerProbe);
      recordQuery(query.get());
    } catch (Attempt.FailedException e) {
      LOGGER.debug("a warm-up query failed: {}", e.getMessage());
    }
  }
}
