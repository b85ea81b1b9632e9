package org.ruvale.gateway.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.ruvale.protocol.node.NodeContext;
import org.ruvale.protocol.wire.AggregatorFailure;

/** Runs an attempt on acquired triples, and repeats it on others if those are late and stalled. */
final class AttemptDispatcher {
  /** A triple whose shard would be halved this often is excluded instead, if the others suffice. */
  private static final int EXCLUDING_HALVING_COUNT = 2;

  private final NodeContext context;
  private final TripleSelector selector;
  private final QueryQueue queue;
  private final Ticker ticker;
  private final ShardBalancer balancer;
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

  AttemptDispatcher(NodeContext context, TripleSelector selector, QueryQueue queue, Ticker ticker) {
    this.context = context;
    this.selector = selector;
    this.queue = queue;
    this.ticker = ticker;
    balancer = new ShardBalancer(ticker);
  }

  /** Returns the job's output, and releases {@code triples}. */
  long[] runJob(Job job, List<Triple> triples) throws Attempt.FailedException {
    Stopwatch age = Stopwatch.createStarted(ticker);
    AtomicReference<List<Triple>> awaitedTriples = new AtomicReference<>(triples);
    AttemptRace race =
        new AttemptRace(
            () -> offerHedge(job, triples, requireNonNull(awaitedTriples.get()), age.elapsed()));
    long[] output =
        race.runRace(checkpoint ->
            runAttempt(
                job,
                triples,
                attempt -> {
                  awaitedTriples.set(attempt.listAwaitedTriples());
                  checkpoint.run();
                }));
    if (race.hasHedgeWon()) {
      context.metrics().counter("ruvale.gateway.won.hedges").increment();
      triples.stream()
          .filter(triple -> !race.getHedgeTriples().contains(triple))
          .forEach(this::excludeTriple);
    } else {
      policy.recordDuration(age.elapsed());
    }
    return output;
  }

  private Optional<AttemptRace.Hedge> offerHedge(
      Job job, List<Triple> running, List<Triple> awaited, Duration age) {
    if (!queue.hasFreeSlot() || !policy.acquireHedge(age)) {
      return Optional.empty();
    }
    List<Triple> triples = selector.acquireHedgeTriples(running, awaited, job.request().getPrice());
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
                return runAttempt(job, triples, _ -> checkpoint.run());
              } finally {
                policy.releaseHedge();
              }
            }));
  }

  /** Fails an attempt that would take longer on its slow link than a rerun takes without it. */
  private void checkLinks(Attempt attempt) throws Attempt.FailedException {
    Optional<Triple> congested = selector.excludeCongestedTriple(attempt.listUnfinishedTriples());
    if (congested.isPresent()) {
      context.metrics().counter("ruvale.gateway.congested.attempts").increment();
      throw new Attempt.FailedException(
          AggregatorFailure.newBuilder()
              .setMessage(
                  "The triple of %s has a congested link"
                      .formatted(congested.get().workers().getFirst().name()))
              .build());
    }
  }

  private void excludeTriple(Triple triple) {
    if (selector.excludeTriple(triple)) {
      balancer.resetTriple(triple);
    }
  }

  private long[] runAttempt(Job job, List<Triple> triples, Consumer<Attempt> checkpoint)
      throws Attempt.FailedException {
    try {
      List<Integer> halvingCounts = balancer.listHalvingCounts(triples);
      Attempt attempt =
          new Attempt(
              context.channels(),
              selector,
              triples,
              halvingCounts,
              job.timeoutCount(),
              running -> {
                job.checkActive().run();
                checkLinks(running);
                checkpoint.accept(running);
              });
      long[] output = attempt.run(job.request(), job.background(), job.awaitDebit());
      balancer.recordDurations(triples, halvingCounts, attempt.listEvaluationMillis());
      List<Integer> nextCounts = balancer.listHalvingCounts(triples);
      for (int shard = 0; shard < triples.size(); shard++) {
        if (nextCounts.get(shard) >= EXCLUDING_HALVING_COUNT) {
          excludeTriple(triples.get(shard));
        }
      }
      if (Collections.max(halvingCounts) > 0) {
        context.metrics().counter("ruvale.gateway.uneven.attempts").increment();
      }
      return output;
    } finally {
      selector.releaseTriples(triples, job.request().getPrice());
    }
  }
}
