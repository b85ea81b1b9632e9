package org.ruvale.gateway.execution;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.ruvale.protocol.node.NodeContext;

/** Runs an attempt on acquired triples, and repeats it on others if those are late and stalled. */
final class AttemptDispatcher {
  /** After this time, the triple's measured throughput decides its share again. */
  private static final Duration OVERTAKEN_SUSPICION = Duration.ofSeconds(20);

  private final NodeContext context;
  private final WorkerMonitor monitor;
  private final TripleSelector selector;
  private final QueryQueue queue;
  private final Ticker ticker;
  private final HedgePolicy policy = new HedgePolicy();

  /**
   * What the attempts of one query share.
   *
   * @param timeoutCount the heartbeat timeouts after which a worker is replaced
   * @param checkActive throws when the query has been cancelled or its deadline has passed
   * @param awaitDebit returns once the query is debited; thread-safe
   */
  record Job(
      ExecutionRequest request,
      boolean background,
      int timeoutCount,
      Runnable checkActive,
      Runnable awaitDebit) {}

  AttemptDispatcher(
      NodeContext context,
      WorkerMonitor monitor,
      TripleSelector selector,
      QueryQueue queue,
      Ticker ticker) {
    this.context = context;
    this.monitor = monitor;
    this.selector = selector;
    this.queue = queue;
    this.ticker = ticker;
  }

  /** Returns the job's output, and releases {@code triples}. */
  long[] runJob(Job job, List<Triple> triples) throws Attempt.FailedException {
    Stopwatch age = Stopwatch.createStarted(ticker);
    AttemptRace race = new AttemptRace(() -> offerHedge(job, triples, age.elapsed()));
    long[] output = race.runRace(checkpoint -> runAttempt(job, triples, checkpoint));
    if (race.hasHedgeWon()) {
      context.metrics().counter("ruvale.gateway.won.hedges").increment();
      triples.stream()
          .filter(triple -> !race.getHedgeTriples().contains(triple))
          .flatMap(triple -> triple.workers().stream())
          .forEach(worker -> monitor.suspectWorker(worker, OVERTAKEN_SUSPICION));
    } else {
      policy.recordDuration(age.elapsed());
    }
    return output;
  }

  private Optional<AttemptRace.Hedge> offerHedge(Job job, List<Triple> running, Duration age) {
    if (!queue.hasFreeSlot() || !policy.acquireHedge(age)) {
      return Optional.empty();
    }
    List<Triple> triples = selector.acquireHedgeTriples(running, job.request().getPrice());
    if (triples.isEmpty()) {
      policy.releaseHedge();
      return Optional.empty();
    }
    context.metrics().counter("ruvale.gateway.hedges").increment();
    return Optional.of(
        new AttemptRace.Hedge(
            triples,
            checkpoint -> {
              try {
                return runAttempt(job, triples, checkpoint);
              } finally {
                policy.releaseHedge();
              }
            }));
  }

  private long[] runAttempt(Job job, List<Triple> triples, Runnable checkpoint)
      throws Attempt.FailedException {
    Runnable checkActive =
        () -> {
          job.checkActive().run();
          checkpoint.run();
        };
    try {
      return new Attempt(context.channels(), selector, triples, job.timeoutCount(), checkActive)
          .run(job.request(), job.background(), job.awaitDebit());
    } finally {
      selector.releaseTriples(triples, job.request().getPrice());
    }
  }
}
