package org.ruvale.gateway.execution;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.error.ErrorCode;
import org.ruvale.error.RefusedException;
import org.ruvale.node.Backoff;
import org.ruvale.node.Loops;
import org.ruvale.node.NodeContext;
import org.ruvale.scheduling.QueryQueue;
import org.ruvale.wire.AggregatorFailure;
import org.ruvale.wire.AggregatorFailure.Kind;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs queries on the aggregator workers, and reruns them on another triple after a failure. A
 * query that waits for a site waits here, on a virtual thread, and holds nothing on the workers.
 */
public final class WorkerQueryExecutor implements QueryExecutor {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerQueryExecutor.class);
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(1));

  private static final Duration SUSPICION_DURATION = Duration.ofSeconds(3);
  private static final int MAX_TIMEOUT_COUNT = 16;
  private static final long SAMPLE_INTERVAL_MILLIS = 100;

  /** A debit is never refunded, so its evaluation is worth finishing after the deadline. */
  private static final Duration DEBITED_GRACE = Duration.ofSeconds(10);

  private final NodeContext context;
  private final WorkerMonitor monitor;
  private final TripleSelector selector;
  private final WorkerWarmer warmer;
  private final SiteOutages outages;
  private final QueryQueue queue;
  private final ScheduledExecutorService speedSampler =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
  private volatile boolean closed;

  public WorkerQueryExecutor(NodeContext context) {
    this.context = context;
    Ticker ticker = context.ticker();
    outages = new SiteOutages(ticker);
    monitor = new WorkerMonitor(context, ticker);
    selector = new TripleSelector(monitor, ticker);
    warmer = new WorkerWarmer(context.channels(), selector, ticker);
    queue = new QueryQueue(selector::countGroups, ticker);
    var _ =
        speedSampler.scheduleWithFixedDelay(
            Loops.continueOnFailure(selector::sampleSpeeds),
            0,
            SAMPLE_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
    context
        .metrics()
        .gauge("ruvale.gateway.waiting.queries", queue, QueryQueue::countWaitingQueries);
    context
        .metrics()
        .gauge("ruvale.gateway.excluded.triples", selector, TripleSelector::countExcludedTriples);
    context.metrics().gauge("ruvale.gateway.capacity", queue, QueryQueue::getCapacity);
  }

  @Override
  public Reservation reserveCapacity(String project, long weight, Duration timeout) {
    return queue.reserveEntry(project, computeRelativePrice(weight), timeout)::close;
  }

  @Override
  public Execution startExecution(ExecutionRequest request, boolean alreadyDebited) {
    RetryingExecution execution = new RetryingExecution(request, alreadyDebited);
    Thread.startVirtualThread(execution::run);
    return execution;
  }

  @Override
  public void close() {
    closed = true;
    speedSampler.shutdown();
    warmer.close();
    monitor.close();
  }

  /** All attempts of one query. */
  private final class RetryingExecution implements Execution {
    private final ExecutionRequest request;
    private final boolean alreadyDebited;
    private final long executionId = ThreadLocalRandom.current().nextLong();
    private final CompletableFuture<Void> inputsReady = new CompletableFuture<>();
    private final CompletableFuture<Void> debitCommitted = new CompletableFuture<>();
    private final CompletableFuture<long[]> result = new CompletableFuture<>();
    private final Set<Triple> failedTriples = new HashSet<>();
    private final Set<String> awaitedSites = ConcurrentHashMap.newKeySet();
    private final QueryQueue.Entry entry;
    private volatile @Nullable AggregatorFailure lastFailure;
    private volatile Instant attemptDeadline = Instant.MIN;

    /**
     * Doubles with each rerun, or overloaded workers would cause reruns that overload them more.
     */
    private int timeoutCount = 1;

    RetryingExecution(ExecutionRequest request, boolean alreadyDebited) {
      this.request = request;
      this.alreadyDebited = alreadyDebited;
      entry =
          queue.addEntry(
              request.project(), computeRelativePrice(request.weight()), getRemainingTime());
    }

    @Override
    public void awaitInputs() {
      awaitStep(inputsReady);
    }

    @Override
    public long[] computeOutput() {
      debitCommitted.complete(null);
      awaitStep(result);
      return result.resultNow();
    }

    @Override
    public void close() {
      result.cancel(false);
    }

    /** Waits for {@code step}, or throws the failure that ends the execution first. */
    private void awaitStep(CompletableFuture<?> step) {
      try {
        CompletableFuture.anyOf(result, step).join();
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
    }

    void run() {
      try (entry) {
        result.complete(retryUntilDeadline());
        warmer.recordQuery(request);
      } catch (RuntimeException e) {
        result.completeExceptionally(e);
      }
    }

    private long[] retryUntilDeadline() {
      for (int failureCount = 0; ; failureCount++) {
        checkActive();
        awaitSlot();
        List<Triple> triples = selector.acquireTriples(failedTriples, request.getPrice());
        if (triples.isEmpty()) {
          entry.releaseSlot(false);
          sleepBeforeRetry(BACKOFF.firstDelay());
          continue;
        }
        List<Integer> halvingCounts = selector.listHalvingCounts(triples);
        try {
          return runAttempt(triples, halvingCounts);
        } catch (Attempt.FailedException e) {
          // A call that ran into the deadline says nothing about its worker.
          checkActive();
          recordFailure(triples, halvingCounts, e.getFailure(), failureCount);
          awaitRetry(e.getFailure(), failureCount);
        }
      }
    }

    private void awaitRetry(AggregatorFailure failure, int failureCount) {
      if (failure.getKind() == Kind.SITE_UNAVAILABLE && failureCount > 0) {
        awaitedSites.add(failure.getSite());
        outages.awaitRetry(failure.getSite(), this::checkActive);
      } else if (failureCount > 0) {
        sleepBeforeRetry(BACKOFF.computeDelay(failureCount - 1));
      }
    }

    private void awaitSlot() {
      CompletableFuture<Void> slot = entry.requestSlot();
      while (!slot.isDone()) {
        slot.copy()
            .completeOnTimeout(null, BACKOFF.maxDelay().toMillis(), TimeUnit.MILLISECONDS)
            .join();
        checkActive();
      }
    }

    private long[] runAttempt(List<Triple> triples, List<Integer> halvingCounts)
        throws Attempt.FailedException {
      boolean completed = false;
      if (isDebited()) {
        extendAttemptDeadline();
      }
      try {
        long[] output =
            new Attempt(
                    context.channels(),
                    selector,
                    triples,
                    halvingCounts,
                    timeoutCount,
                    this::checkAttempt)
                .run(request, executionId, entry.isBackground(), this::awaitDebit);
        if (halvingCounts.contains(1)) {
          context.metrics().counter("ruvale.gateway.uneven.attempts").increment();
        }
        completed = true;
        return output;
      } finally {
        attemptDeadline = Instant.MIN;
        selector.releaseTriples(triples, request.getPrice());
        entry.releaseSlot(completed);
      }
    }

    /** Fails an attempt that would take longer on a slow triple than a rerun takes without it. */
    private void checkAttempt(Attempt attempt) throws Attempt.FailedException {
      checkActive();
      Optional<Triple> slowTriple = selector.findSlowTriple(attempt.listUnfinishedTriples());
      if (slowTriple.isPresent()) {
        context.metrics().counter("ruvale.gateway.moved.attempts").increment();
        throw new Attempt.FailedException(
            AggregatorFailure.newBuilder()
                .setMessage(
                    "The triple of %s is too slow"
                        .formatted(slowTriple.get().workers().getFirst().name()))
                .build());
      }
    }

    /** Holds an attempt whose workers have their inputs until the query is debited. */
    private void awaitDebit() {
      awaitedSites.forEach(outages::endOutage);
      if (!debitCommitted.isDone()) {
        checkActive();
        inputsReady.complete(null);
        awaitStep(debitCommitted);
      }
      extendAttemptDeadline();
    }

    /** An attempt that has not failed goes on, since a rerun would be no faster. */
    private void extendAttemptDeadline() {
      attemptDeadline = context.clock().instant().plus(request.computeAttemptTimeout());
    }

    private boolean isDebited() {
      return alreadyDebited || debitCommitted.isDone();
    }

    /** Throws if no other attempt should follow. */
    private void recordFailure(
        List<Triple> triples,
        List<Integer> halvingCounts,
        AggregatorFailure failure,
        int failureCount) {
      if (!failure.equals(lastFailure)) {
        LOGGER.info("an attempt of query {} failed: {}", request.queryId(), failure.getMessage());
      }
      lastFailure = failure;
      context
          .metrics()
          .counter("ruvale.gateway.failed.attempts", "kind", failure.getKind().name())
          .increment();
      switch (failure.getKind()) {
        case SITE_DENIED, EPOCH_EXPIRED, INVALID_QUERY -> throw createRefusal(failure);
        case OVERLOADED -> {
          if (!isDebited()) {
            throw createRefusal(failure);
          }
        }
        case SHARD_TOO_LARGE -> {
          if (!isDebited() && selector.isWholeGroup(triples, halvingCounts)) {
            throw new RefusedException(
                ErrorCode.INVALID_QUERY, failure.getMessage() + "; use fewer values");
          }
          selector.readmitAllTriples();
        }
        case TRANSIENT -> timeoutCount = Math.min(2 * timeoutCount, MAX_TIMEOUT_COUNT);
        default -> {}
      }
      Optional<NodeDescriptor> failedWorker =
          findWorker(failure.getWorker())
              .map(reported ->
                  selector.chooseFailedWorker(
                      reported, findWorker(failure.getReportingWorker()).orElse(reported)));
      // Mixed triples start with cold caches, so they are tried only for failures of workers.
      if (failure.getKind() == Kind.SITE_UNAVAILABLE && triples.size() > 1) {
        TripleSelector.recordUnreachableSite(failedTriples, triples, failure.getReportingWorker());
      } else if (failure.getKind() != Kind.TRANSIENT && failureCount > 0) {
        failedTriples.clear();
      } else {
        // Of several shards, only the triple of the failed worker is avoided.
        for (Triple triple : triples) {
          if (triples.size() == 1
              || (failedWorker.filter(triple.workers()::contains).isPresent()
                  && selector.excludeTriple(triple))) {
            failedTriples.add(triple);
          }
        }
      }
      failedWorker.ifPresent(worker -> monitor.suspectWorker(worker, SUSPICION_DURATION));
    }

    private Optional<NodeDescriptor> findWorker(String name) {
      return context.network().findNode(name).filter(node -> node.role() == Role.AGGREGATOR);
    }

    private void checkActive() {
      if (result.isDone() || closed) {
        throw new CancellationException("query " + request.queryId() + " was cancelled");
      }
      if (getRemainingTime().isPositive() || context.clock().instant().isBefore(attemptDeadline)) {
        return;
      }
      List<String> operators = selector.listUnavailableOperators();
      if (!operators.isEmpty()) {
        throw new RefusedException(
            ErrorCode.AGGREGATOR_UNAVAILABLE,
            "No worker of " + String.join(", ", operators) + " answered before the deadline");
      }
      throw lastFailure != null
          ? createRefusal(lastFailure)
          : new RefusedException(
              ErrorCode.OVERLOADED, "The workers did not finish the query before its deadline");
    }

    private Duration getRemainingTime() {
      Duration remaining = Duration.between(context.clock().instant(), request.deadline());
      return inputsReady.isDone() ? remaining.plus(DEBITED_GRACE) : remaining;
    }

    private void sleepBeforeRetry(Duration delay) {
      Uninterruptibles.sleepUninterruptibly(Collections.min(List.of(delay, getRemainingTime())));
    }
  }

  /** Returns a price in multiples of the cheapest query's. */
  private static double computeRelativePrice(long weight) {
    return (double) ExecutionRequest.computePrice(weight) / ExecutionRequest.FIXED_PRICE;
  }

  private static RefusedException createRefusal(AggregatorFailure failure) {
    ErrorCode code =
        switch (failure.getKind()) {
          case SITE_UNAVAILABLE -> ErrorCode.SITE_UNAVAILABLE;
          case SITE_DENIED -> ErrorCode.SITE_DECLINED;
          case OVERLOADED -> ErrorCode.OVERLOADED;
          case EPOCH_EXPIRED -> ErrorCode.EPOCH_EXPIRED;
          case INVALID_QUERY -> ErrorCode.INVALID_QUERY;
          case TRANSIENT, NOT_DEBITED, SHARD_TOO_LARGE, UNRECOGNIZED ->
              ErrorCode.AGGREGATOR_UNAVAILABLE;
        };
    return new RefusedException(
        code,
        failure.getMessage(),
        failure.getSite().isEmpty() ? List.of() : List.of(failure.getSite()));
  }
}
