package org.ruvale.aggregator.session;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.ruvale.engine.GatewayLink;
import org.ruvale.wire.AggregatorEvent;

/** The worker's end of one {@code Evaluate} call. Thread-safe. */
final class GatewayCall implements GatewayLink {
  /** An attempt holds memory, so a paused gateway must not keep it for long. */
  static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(10);

  private final StreamObserver<AggregatorEvent> events;
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();
  private final AtomicLong heartbeatCount = new AtomicLong();
  private final Duration heartbeatTimeout;
  private boolean isClosed;

  GatewayCall(StreamObserver<AggregatorEvent> events, Duration heartbeatTimeout) {
    this.events = events;
    this.heartbeatTimeout = heartbeatTimeout;
  }

  @Override
  public CompletableFuture<Boolean> getEnd() {
    return end;
  }

  @Override
  public synchronized void sendEvent(long id, AggregatorEvent.Builder event) {
    if (!isClosed) {
      events.onNext(event.setId(id).build());
    }
  }

  void close(Status status) {
    synchronized (this) {
      if (isClosed) {
        return;
      }
      isClosed = true;
      if (status.isOk()) {
        events.onCompleted();
      } else {
        events.onError(status.asRuntimeException());
      }
    }
    end.complete(status.isOk());
  }

  /** Each command of the gateway starts the timeout again. */
  void restartTimeout() {
    long count = heartbeatCount.incrementAndGet();
    CompletableFuture.delayedExecutor(heartbeatTimeout.toMillis(), TimeUnit.MILLISECONDS)
        .execute(() -> {
          if (heartbeatCount.get() == count) {
            close(Status.DEADLINE_EXCEEDED.withDescription("The gateway has sent no heartbeat"));
          }
        });
  }
}
