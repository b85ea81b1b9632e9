package org.ruvale.gateway.execution;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.rpc.RpcChannels;
import org.ruvale.wire.AggregatorEvaluateRequest;
import org.ruvale.wire.AggregatorFailure;
import org.ruvale.wire.AggregatorOutput;
import org.ruvale.wire.AggregatorShard;

/** One run of a query on fixed triples, under a fresh session id. */
final class Attempt {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
  private static final SecureRandom RANDOM = new SecureRandom();

  /** The attempt has failed; another one may succeed. */
  static final class FailedException extends Exception {
    private static final long serialVersionUID = 1L;
    private final AggregatorFailure failure;

    FailedException(AggregatorFailure failure) {
      super(failure.getMessage());
      this.failure = failure;
    }

    FailedException(NodeDescriptor worker, String reason) {
      this(
          AggregatorFailure.newBuilder()
              .setWorker(worker.name())
              .setMessage(worker.name() + ": " + reason)
              .build());
    }

    AggregatorFailure getFailure() {
      return failure;
    }
  }

  /** Is polled while an attempt waits, and ends it by throwing. */
  @FunctionalInterface
  interface Checkpoint {
    void checkAttempt(Attempt attempt) throws FailedException;
  }

  private final RpcChannels channels;
  private final TripleSelector selector;
  private final List<Triple> triples;
  private final int timeoutCount;
  private final Checkpoint checkActive;
  private final long sessionId = RANDOM.nextLong();
  private final List<WorkerCall> calls = new ArrayList<>();
  private final List<AggregatorShard> shards = new ArrayList<>();
  private final int tripleCount;
  private final Stopwatch sinceHeartbeat = Stopwatch.createStarted();

  /**
   * Prepares an attempt.
   *
   * @param halvingCounts how often the shard of each of {@code triples} is halved
   * @param timeoutCount the heartbeat timeouts after which a worker is replaced
   * @param checkActive is polled, and throws when the query has been cancelled or its deadline has
   *     passed
   */
  Attempt(
      RpcChannels channels,
      TripleSelector selector,
      List<Triple> triples,
      List<Integer> halvingCounts,
      int timeoutCount,
      Checkpoint checkActive) {
    this.timeoutCount = timeoutCount;
    this.channels = channels;
    this.selector = selector;
    this.triples = triples;
    this.checkActive = checkActive;
    List<NodeDescriptor> leaders = selector.listLeaders(triples);
    tripleCount = leaders.size();
    for (Triple triple : triples) {
      shards.add(
          AggregatorShard.newBuilder()
              .setTriplePosition(leaders.indexOf(triple.workers().getFirst()))
              .setHalvingCount(halvingCounts.get(shards.size()))
              .addAllWorkers(triple.workers().stream().map(NodeDescriptor::name).toList())
              .build());
    }
  }

  /**
   * Returns the query's output.
   *
   * @param executionId equal for attempts that may reuse each other's batches, or 0
   * @param awaitDebit blocks after all workers have their inputs, before they open anything
   */
  long[] run(ExecutionRequest query, long executionId, boolean background, Runnable awaitDebit)
      throws FailedException {
    AggregatorEvaluateRequest request =
        AggregatorEvaluateRequest.newBuilder()
            .setProject(query.project())
            .setQueryId(query.queryId().text())
            .setQuery(query.canonicalQuery())
            .setAdmittedPlan(query.admittedPlan())
            .setEpoch(query.epoch().value())
            .addAllShards(shards)
            .setTripleCount(tripleCount)
            .setSessionId(sessionId)
            .setExecutionId(executionId)
            .setWeight(query.getPrice())
            .setBackground(background)
            .setTicket(query.ticket())
            .build();
    try {
      for (Triple triple : triples) {
        for (NodeDescriptor worker : triple.workers()) {
          calls.add(new WorkerCall(worker, channels.getChannel(worker), request));
        }
      }
      awaitCalls(call -> call.fetched, this::sendHeartbeats);
      awaitDebit.run();
      calls.forEach(WorkerCall::announceDebit);
      awaitCalls(call -> call.output, () -> {});
      int operatorCount = triples.getFirst().workers().size();
      return reconstructOutput(
          calls.stream().limit(operatorCount).map(call -> call.output.resultNow()).toList());
    } finally {
      calls.forEach(WorkerCall::cancel);
    }
  }

  List<Triple> listUnfinishedTriples() {
    return IntStream.range(0, triples.size())
        .filter(shard -> !getLeaderCall(shard).output.isDone())
        .mapToObj(triples::get)
        .toList();
  }

  private WorkerCall getLeaderCall(int shardIndex) {
    return calls.get(shardIndex * calls.size() / triples.size());
  }

  /** Combines the operators' shares, in party order, if both copies of each share are equal. */
  static long[] reconstructOutput(List<AggregatorOutput> shares) throws FailedException {
    long[] output = new long[shares.getFirst().getOwnShareCount()];
    for (int party = 0; party < shares.size(); party++) {
      List<Long> share = shares.get(party).getOwnShareList();
      if (share.size() != output.length
          || !share.equals(shares.get((party + 1) % shares.size()).getPreviousShareList())) {
        throw new FailedException(
            AggregatorFailure.newBuilder()
                .setMessage("Two operators sent different copies of an output share")
                .build());
      }
      Arrays.setAll(output, i -> output[i] ^ share.get(i));
    }
    return output;
  }

  private void sendHeartbeats() {
    if (sinceHeartbeat.elapsed().compareTo(HEARTBEAT_INTERVAL) >= 0) {
      sinceHeartbeat.reset().start();
      calls.forEach(WorkerCall::sendHeartbeat);
    }
  }

  /** Waits for one step of all calls, and throws at the first failure of any. */
  private void awaitCalls(Function<WorkerCall, CompletableFuture<?>> step, Runnable onPoll)
      throws FailedException {
    Semaphore completions = new Semaphore(0);
    for (WorkerCall call : calls) {
      var _ = step.apply(call).whenComplete((_, _) -> completions.release());
    }
    while (true) {
      var _ = Uninterruptibles.tryAcquireUninterruptibly(completions, POLL_INTERVAL);
      boolean complete = calls.stream().map(step).allMatch(Future::isDone);
      for (WorkerCall call : calls) {
        if (call.output.isCompletedExceptionally()) {
          throw (FailedException) call.output.exceptionNow();
        }
      }
      if (complete) {
        return;
      }
      checkActive.checkAttempt(this);
      onPoll.run();
      var replaceable = selector.findReplaceableWorker(triples, timeoutCount);
      if (replaceable.isPresent()) {
        throw new FailedException(replaceable.get(), "does not answer");
      }
    }
  }
}
