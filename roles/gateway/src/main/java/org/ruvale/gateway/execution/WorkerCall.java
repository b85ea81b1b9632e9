package org.ruvale.gateway.execution;

import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.wire.AggregatorEvaluateRequest;
import org.ruvale.wire.AggregatorEvaluateResponse;
import org.ruvale.wire.AggregatorFailure;
import org.ruvale.wire.AggregatorOutput;
import org.ruvale.wire.AggregatorServiceGrpc;

/**
 * The gateway's end of one {@code Evaluate} call. Its futures fail with a {@code FailedException}.
 */
final class WorkerCall implements StreamObserver<AggregatorEvaluateResponse> {
  final CompletableFuture<Void> fetched = new CompletableFuture<>();
  final CompletableFuture<AggregatorOutput> output = new CompletableFuture<>();

  private final NodeDescriptor worker;
  private final StreamObserver<AggregatorEvaluateRequest> requests;

  WorkerCall(NodeDescriptor worker, Channel channel, AggregatorEvaluateRequest request) {
    this.worker = worker;
    requests = AggregatorServiceGrpc.newStub(channel).evaluate(this);
    requests.onNext(request);
  }

  /** Keeps a worker that has its inputs waiting for the debit. */
  void sendHeartbeat() {
    if (fetched.state() == Future.State.SUCCESS) {
      requests.onNext(AggregatorEvaluateRequest.getDefaultInstance());
    }
  }

  void announceDebit() {
    requests.onCompleted();
  }

  /** Aborts the session, unless it has ended. */
  void cancel() {
    if (!output.isDone()) {
      requests.onError(Status.CANCELLED.asRuntimeException());
    }
  }

  @Override
  public void onNext(AggregatorEvaluateResponse response) {
    switch (response.getEventCase()) {
      case FETCHED -> fetched.complete(null);
      case OUTPUT -> output.complete(response.getOutput());
      case FAILURE, EVENT_NOT_SET ->
          fail(
              new Attempt.FailedException(
                  AggregatorFailure.newBuilder()
                      .setReportingWorker(worker.name())
                      .mergeFrom(response.getFailure())
                      .build()));
    }
  }

  @Override
  public void onError(Throwable error) {
    Status status = Status.fromThrowable(error);
    fail(new Attempt.FailedException(worker, status.getCode() + ": " + status.getDescription()));
  }

  @Override
  public void onCompleted() {
    if (!output.isDone()) {
      fail(new Attempt.FailedException(worker, "ended the call without an output"));
    }
  }

  private void fail(Attempt.FailedException failure) {
    output.completeExceptionally(failure);
    fetched.completeExceptionally(failure);
  }
}
