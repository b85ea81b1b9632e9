package org.ruvale.gateway.execution;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.ruvale.protocol.config.NodeDescriptor;
import org.ruvale.protocol.rpc.RpcChannels;
import org.ruvale.protocol.wire.AggregatorEvaluateRequest;
import org.ruvale.protocol.wire.AggregatorEvaluateResponse;
import org.ruvale.protocol.wire.AggregatorFailure;
import org.ruvale.protocol.wire.AggregatorReleaseRequest;
import org.ruvale.protocol.wire.AggregatorReleaseResponse;
import org.ruvale.protocol.wire.AggregatorServiceGrpc;
import org.ruvale.protocol.wire.AggregatorServiceGrpc.AggregatorServiceFutureStub;
import org.ruvale.protocol.wire.AggregatorShard;

/** One run of a query on fixed triples, under a fresh session id. */
final class Attempt {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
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

  private final RpcChannels channels;
  private final TripleSelector selector;
  private final List<Triple> triples;
  private final Supplier<Duration> silenceLimit;
  private final Runnable checkActive;
  private final long sessionId = RANDOM.nextLong();
  private final List<AggregatorShard> shards = new ArrayList<>();

  /** {@code checkActive} throws when the query has been cancelled or its deadline has passed. */
  Attempt(
      RpcChannels channels,
      TripleSelector selector,
      List<Triple> triples,
      Supplier<Duration> silenceLimit,
      Runnable checkActive) {
    this.silenceLimit = silenceLimit;
    this.channels = channels;
    this.selector = selector;
    this.triples = triples;
    this.checkActive = checkActive;
    for (Triple triple : triples) {
      shards.add(
          AggregatorShard.newBuilder()
              .addAllWorkers(triple.workers().stream().map(NodeDescriptor::name).toList())
              .build());
    }
  }

  /** Returns when the first triple holds the output shares. */
  void evaluate(ExecutionRequest query, Duration timeout) throws FailedException {
    AggregatorEvaluateRequest request =
        AggregatorEvaluateRequest.newBuilder()
            .setProject(query.project())
            .setQueryId(query.queryId())
            .setQuery(query.canonicalQuery())
            .setEpoch(query.epoch())
            .addAllShards(shards)
            .setSessionId(sessionId)
            .setWeight(query.weight())
            .setTicket(query.ticket())
            .build();
    callWorkers(
        triples, timeout, stub -> stub.evaluate(request), AggregatorEvaluateResponse::getFailure);
  }

  /** Collects the output shares of a debited query, and reconstructs the output. */
  long[] release(Duration timeout) throws FailedException {
    AggregatorReleaseRequest request =
        AggregatorReleaseRequest.newBuilder().setSessionId(sessionId).build();
    List<AggregatorReleaseResponse> responses =
        callWorkers(
            triples.subList(0, 1),
            timeout,
            stub -> stub.release(request),
            AggregatorReleaseResponse::getFailure);
    long[] output = new long[responses.getFirst().getOutputShareCount()];
    for (AggregatorReleaseResponse response : responses) {
      if (response.getOutputShareCount() != output.length) {
        throw new IllegalStateException("the operators' output shares differ in length");
      }
      Arrays.setAll(output, i -> output[i] ^ response.getOutputShare(i));
    }
    return output;
  }

  /** Calls all workers, and cancels the remaining calls at the first failure. */
  private <T> List<T> callWorkers(
      List<Triple> calledTriples,
      Duration timeout,
      Function<AggregatorServiceFutureStub, ListenableFuture<T>> startCall,
      Function<T, AggregatorFailure> getFailure)
      throws FailedException {
    List<NodeDescriptor> workers =
        calledTriples.stream().flatMap(triple -> triple.workers().stream()).toList();
    List<ListenableFuture<T>> calls = new ArrayList<>();
    Semaphore completions = new Semaphore(0);
    try {
      for (NodeDescriptor worker : workers) {
        ListenableFuture<T> call =
            startCall.apply(
                AggregatorServiceGrpc.newFutureStub(channels.getChannel(worker))
                    .withDeadlineAfter(timeout.toMillis(), TimeUnit.MILLISECONDS));
        call.addListener(completions::release, MoreExecutors.directExecutor());
        calls.add(call);
      }
      while (true) {
        var _ = Uninterruptibles.tryAcquireUninterruptibly(completions, POLL_INTERVAL);
        boolean complete = calls.stream().allMatch(Future::isDone);
        for (int i = 0; i < calls.size(); i++) {
          checkCall(workers.get(i), calls.get(i), getFailure);
        }
        if (complete) {
          return calls.stream().map(Futures::getUnchecked).toList();
        }
        checkActive.run();
        var replaceable = selector.findReplaceableWorker(calledTriples, silenceLimit.get());
        if (replaceable.isPresent()) {
          throw new FailedException(replaceable.get(), "does not answer");
        }
      }
    } finally {
      calls.forEach(call -> call.cancel(false));
    }
  }

  private <T> void checkCall(
      NodeDescriptor worker, Future<T> call, Function<T, AggregatorFailure> getFailure)
      throws FailedException {
    Future.State state = call.state();
    if (state == Future.State.FAILED) {
      Status status = Status.fromThrowable(call.exceptionNow());
      throw new FailedException(worker, status.getCode() + ": " + status.getDescription());
    }
    if (state == Future.State.SUCCESS) {
      AggregatorFailure failure = getFailure.apply(call.resultNow());
      if (!failure.equals(AggregatorFailure.getDefaultInstance())) {
        throw new FailedException(failure);
      }
    }
  }
}
