package org.ruvale.aggregator.session;

import com.google.common.primitives.Longs;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.ruvale.aggregator.link.SessionFailure;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.node.Failpoints;
import org.ruvale.wire.AggregatorEvaluateResponse;
import org.ruvale.wire.AggregatorFailure.Kind;
import org.ruvale.wire.AggregatorOutput;

/** The worker's end of one {@code Evaluate} call. Only the session's thread sends. */
final class GatewayCall implements Session.Caller {
  /** A session holds memory while it waits, so a paused gateway must not keep it for long. */
  static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(10);

  private final StreamObserver<AggregatorEvaluateResponse> responses;
  private final CompletableFuture<Void> debit = new CompletableFuture<>();
  private final CompletableFuture<Boolean> outcome = new CompletableFuture<>();
  private final AtomicLong heartbeatCount = new AtomicLong();
  private final Duration heartbeatTimeout;

  GatewayCall(StreamObserver<AggregatorEvaluateResponse> responses, Duration heartbeatTimeout) {
    this.responses = responses;
    this.heartbeatTimeout = heartbeatTimeout;
  }

  /** Completes, with whether the session has succeeded, before the last response is sent. */
  CompletableFuture<Boolean> getOutcome() {
    return outcome;
  }

  void announceDebit() {
    debit.complete(null);
  }

  @Override
  public CompletableFuture<Void> requestDebit() {
    responses.onNext(AggregatorEvaluateResponse.newBuilder().setFetched(true).build());
    restartTimeout();
    return debit;
  }

  @Override
  public void sendOutput(Optional<SharedPlane> output) {
    output.ifPresent(shares -> Failpoints.corruptWord("aggregator.output-share", shares.own()));
    var message = AggregatorOutput.newBuilder();
    output.ifPresent(shares ->
        message
            .addAllOwnShare(Longs.asList(shares.own()))
            .addAllPreviousShare(Longs.asList(shares.previous())));
    finish(AggregatorEvaluateResponse.newBuilder().setOutput(message).build());
  }

  void sendFailure(SessionFailure failure) {
    finish(AggregatorEvaluateResponse.newBuilder().setFailure(failure.getFailure()).build());
  }

  /** Starts the timeout of the debit again. Each heartbeat of the gateway does that. */
  void restartTimeout() {
    long count = heartbeatCount.incrementAndGet();
    CompletableFuture.delayedExecutor(heartbeatTimeout.toMillis(), TimeUnit.MILLISECONDS)
        .execute(() -> {
          if (heartbeatCount.get() == count) {
            debit.completeExceptionally(
                new SessionFailure(Kind.TRANSIENT, "The gateway has not committed the debit"));
          }
        });
  }

  private void finish(AggregatorEvaluateResponse response) {
    if (outcome.complete(response.hasOutput())) {
      responses.onNext(response);
      responses.onCompleted();
    }
  }
}
