package org.ruvale.gateway.execution;

import com.google.common.base.Ticker;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.error.ErrorCode;
import org.ruvale.error.RefusedException;
import org.ruvale.node.Backoff;
import org.ruvale.node.CommitteeTerms;
import org.ruvale.node.NodeContext;
import org.ruvale.scheduling.QueryQueue;
import org.ruvale.scheduling.QuerySchedule.Policy;
import org.ruvale.scheduling.TripleLoads;
import org.ruvale.trace.Trace;
import org.ruvale.wire.AggregatorFailure;
import org.ruvale.wire.AggregatorFailure.Kind;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs queries on the aggregator workers, and starts another attempt when one has failed as a
 * whole. A query that waits for a site waits here, on a virtual thread, and holds nothing on the
 * workers.
 */
public final class WorkerQueryExecutor implements QueryExecutor {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerQueryExecutor.class);
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(1));

  private static final int MAX_TIMEOUT_COUNT = 16;

  /** A debit is never refunded, so its evaluation is worth finishing after the deadline. */
  private static final Duration DEBITED_GRACE = Duration.ofSeconds(10);

  private final NodeContext context;
  private final WorkerMonitor monitor;
  private final CommitteeSelector committees;
  private final WorkerWarmer warmer;
  private final SpareCacheFiller filler;
  private final SiteOutages outages;
  private final QueryQueue queue;
  private final Attempt.Environment environment;
  private volatile boolean closed;

  public WorkerQueryExecutor(NodeContext context) {
    this.context = context;
    Ticker ticker = context.ticker();
    outages = new SiteOutages(ticker);
    monitor = new WorkerMonitor(context, ticker);
    int shardCount = context.getSettings(SchedulingSettings.DEFAULT).shardCount();
    committees = new CommitteeSelector(monitor, ticker, shardCount);
    environment =
        new Attempt.Environment(
            context, monitor, committees, new TripleLoads(monitor::getOtherCost));
    warmer = new WorkerWarmer(environment);
    filler = new SpareCacheFiller(environment);
    queue = new QueryQueue(() -> committees.getSelector().countGroups(), ticker);
    context
        .metrics()
        .gauge("ruvale.gateway.waiting.queries", queue, QueryQueue::countWaitingQueries);
    context.metrics().gauge("ruvale.gateway.capacity", queue, QueryQueue::getCapacity);
  }

  @Override
  public Reservation reserveCapacity(String project, long weight, Duration timeout) {
    return queue.reserveEntry(project, ExecutionRequest.computeRelativePrice(weight), timeout)
        ::close;
  }

  @Override
  public Set<String> listStandbySites() {
    return monitor.listStandbySites();
  }

  @Override
  public List<String> listCommittee() {
    return committees.getSelector().getCommittee().operators();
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

    warmer.close();
    monitor.close();
  }

  /** All attempts of one query. */
  private final class RetryingExecution implements Execution {
    private final ExecutionRequest request;
    private final boolean alreadyDebited;

    private final CompletableFuture<Void> inputsReady = new CompletableFuture<>();
    private final CompletableFuture<Void> debitCommitted = new CompletableFuture<>();
    private final CompletableFuture<long[]> result = new CompletableFuture<>();
    private final Set<Triple> failedTriples = new HashSet<>();
    private final StandbyChoices standby = new StandbyChoices();
    private final Set<String> awaitedSites = ConcurrentHashMap.newKeySet();
    private final Multiset<String> failuresByOperator = HashMultiset.create();
    private final QueryQueue.Entry entry;
    private volatile @Nullable AggregatorFailure lastFailure;
    private volatile Instant attemptDeadline = Instant.MIN;

    /**
     * Doubles with each rerun, or overloaded workers would cause reruns that overload them more.
     */
    private int timeoutCount = 1;

    /** The attempts that have failed because of workers. */
    private int workerFailureCount;

    /** Whether a division by speed has exceeded a worker's memory. */
    private boolean isEven;

    RetryingExecution(ExecutionRequest request, boolean alreadyDebited) {
      this.request = request;
      this.alreadyDebited = alreadyDebited;
      entry = queue.addEntry(request.project(), request.getRelativePrice(), getRemainingTime());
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
        filler.recordQuery(request);
      } catch (RuntimeException e) {
        result.completeExceptionally(e);
      }
    }

    private long[] retryUntilDeadline() {
      int failureCount = 0;
      while (true) {
        checkActive();
        awaitSlot();
        // Two failures in a committee whose workers all report may be due to the links between
        // them.
        TripleSelector selector =
            workerFailureCount > 0 && workerFailureCount % 2 == 0
                ? committees.selectAlternative(failuresByOperator)
                : committees.selectCommittee();
        List<Triple> triples =
            isEven ? selector.selectResponsiveTriples() : selector.selectTriples(failedTriples);
        if (triples.isEmpty()) {
          entry.releaseSlot(false);
          sleepBeforeRetry(BACKOFF.firstDelay());
          continue;
        }
        var options =
            new Attempt.Options(
                selector,
                triples,
                isEven ? Policy.ROUND_ROBIN : Policy.EARLIEST_FINISH,
                entry.isBackground(),
                timeoutCount,
                standby.listSites(monitor.listStandbySites()));
        Attempt attempt = new Attempt(environment, request, options, this::reportFailure);
        try {
          long[] output = runAttempt(attempt);
          committees.recordAnswer(selector);
          return output;
        } catch (AttemptFailedException e) {
          // A call that ran into the deadline says nothing about its worker.
          checkActive();
          if (standby.recordFailure(e.getFailure())) {
            reportFailure(e.getFailure());
          } else {
            recordFailure(selector, attempt, e.getFailure(), failureCount);
            awaitRetry(e.getFailure(), failureCount++);
          }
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
      Trace trace = new Trace(request.queryId().text());
      CompletableFuture<Void> slot = entry.requestSlot();
      while (!slot.isDone()) {
        slot.copy()
            .completeOnTimeout(null, BACKOFF.maxDelay().toMillis(), TimeUnit.MILLISECONDS)
            .join();
        checkActive();
      }
      trace.endPhase("queue");
    }

    private long[] runAttempt(Attempt attempt) throws AttemptFailedException {
      boolean completed = false;
      if (isDebited()) {
        extendAttemptDeadline();
      }
      try {
        long[] output = attempt.run(this::awaitDebit, this::checkActive);
        completed = true;
        return output;
      } finally {
        attemptDeadline = Instant.MIN;

        entry.releaseSlot(completed);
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

    private void reportFailure(AggregatorFailure failure) {
      if (!failure.equals(lastFailure)) {
        LOGGER.info("a part of query {} failed: {}", request.queryId(), failure.getMessage());
      }
      lastFailure = failure;
      Stream.of(failure.getWorker(), failure.getReportingWorker())
          .flatMap(name -> context.network().findNode(name).stream())
          .forEach(worker -> failuresByOperator.add(worker.organization()));
      context
          .metrics()
          .counter("ruvale.gateway.failed.attempts", "kind", failure.getKind().name())
          .increment();
    }

    /** Throws if no other attempt should follow. */
    private void recordFailure(
        TripleSelector selector, Attempt attempt, AggregatorFailure failure, int failureCount) {
      List<Triple> triples = attempt.listLeasedTriples();
      // An attempt that has no triple left has reported its last failure already.
      if (!failure.equals(lastFailure) || attempt.getFailedTriples().isEmpty()) {
        reportFailure(failure);
      }
      switch (failure.getKind()) {
        case SITE_DENIED, EPOCH_EXPIRED, INVALID_QUERY -> throw createRefusal(failure);
        case OVERLOADED -> {
          if (!isDebited()) {
            throw createRefusal(failure);
          }
        }
        case SHARD_TOO_LARGE -> {
          if (!isDebited()
              && isEven
              && attempt.getFailedTriples().isEmpty()
              && selector.isWholeGroup(triples)) {
            throw new RefusedException(
                ErrorCode.INVALID_QUERY, failure.getMessage() + "; use fewer values");
          }
          isEven = true;
        }
        case TRANSIENT -> {
          timeoutCount = Math.min(2 * timeoutCount, MAX_TIMEOUT_COUNT);
          // A committee that has been replaced meanwhile needs no alternative.
          boolean isReplaced =
              selector.getTerm() != CommitteeTerms.TRIAL
                  && !selector.getCommittee().equals(committees.selectCommittee().getCommittee());
          workerFailureCount = isReplaced ? 0 : workerFailureCount + 1;
        }
        default -> {}
      }
      // Mixed triples start with cold caches, so they are tried only for failures of workers.
      if (failure.getKind() == Kind.SITE_UNAVAILABLE && triples.size() > 1) {
        TripleSelector.recordUnreachableSite(failedTriples, triples, failure.getReportingWorker());
      } else if (failure.getKind() != Kind.TRANSIENT && failureCount > 0) {
        failedTriples.clear();
      } else {
        // Of several triples, only those with a failed worker are avoided.
        failedTriples.addAll(
            triples.size() == 1 && attempt.getFailedTriples().isEmpty()
                ? triples
                : attempt.getFailedTriples());
      }
    }

    private void checkActive() {
      if (result.isDone() || closed) {
        throw new CancellationException("query " + request.queryId() + " was cancelled");
      }
      if (getRemainingTime().isPositive() || context.clock().instant().isBefore(attemptDeadline)) {
        return;
      }
      List<String> operators = committees.listUnavailableOperators();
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

  private static RefusedException createRefusal(AggregatorFailure failure) {
    ErrorCode code =
        switch (failure.getKind()) {
          case SITE_UNAVAILABLE -> ErrorCode.SITE_UNAVAILABLE;
          case SITE_DENIED -> ErrorCode.SITE_DECLINED;
          case OVERLOADED -> ErrorCode.OVERLOADED;
          case EPOCH_EXPIRED -> ErrorCode.EPOCH_EXPIRED;
          case INVALID_QUERY -> ErrorCode.INVALID_QUERY;
          case TRANSIENT, NOT_DEBITED, SHARD_TOO_LARGE, YIELDED, REVOKED, UNRECOGNIZED ->
              ErrorCode.AGGREGATOR_UNAVAILABLE;
        };
    return new RefusedException(
        code,
        failure.getMessage(),
        failure.getSite().isEmpty() ? List.of() : List.of(failure.getSite()));
  }
}
