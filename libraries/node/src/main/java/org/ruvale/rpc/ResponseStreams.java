package org.ruvale.rpc;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a blocking producer of a response stream under gRPC flow control. */
public final class ResponseStreams {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResponseStreams.class);

  private ResponseStreams() {}

  /**
   * Runs {@code producer} on {@code executor}, because gRPC reports readiness only after the
   * handler has returned. Its sink waits while the client is slow, and throws once it has gone.
   */
  public static <T> void sendResponses(
      StreamObserver<T> observer, Executor executor, Consumer<Consumer<T>> producer) {
    var call = (ServerCallStreamObserver<T>) observer;
    Semaphore stateChanges = new Semaphore(0);
    call.setOnReadyHandler(stateChanges::release);
    call.setOnCancelHandler(stateChanges::release);
    Consumer<T> sink =
        message -> {
          while (!call.isReady() && !call.isCancelled()) {
            stateChanges.acquireUninterruptibly();
          }
          if (call.isCancelled()) {
            throw Status.CANCELLED.asRuntimeException();
          }
          call.onNext(message);
        };
    executor.execute(() -> {
      try {
        producer.accept(sink);
        call.onCompleted();
      } catch (StatusRuntimeException e) {
        call.onError(e);
      } catch (RuntimeException e) {
        LOGGER.warn("A response stream failed", e);
        call.onError(Status.UNAVAILABLE.withDescription("The node failed").asException());
      }
    });
  }
}
