package org.ruvale.controlclient;

import com.google.common.base.Ticker;
import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.ruvale.node.Backoff;
import org.ruvale.node.FailureDetector;
import org.ruvale.node.Loops;
import org.ruvale.wire.ControlEmpty;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlUpdate;
import org.ruvale.wire.ControlWatchRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link NetworkState} current from the leader's watch stream, across leader changes. */
final class StateWatcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StateWatcher.class);

  /** Three heartbeat intervals of the server. */
  private static final Duration MIN_HEARTBEAT_TIMEOUT = Duration.ofMillis(900);

  private static final Duration MAX_HEARTBEAT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(50), Duration.ofMillis(500));

  private final LeaderConnection connection;
  private final PositionStore positions;
  private final List<Consumer<NetworkState>> listeners = new CopyOnWriteArrayList<>();
  private final ExecutorService notifier =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().name("control-listener").factory());
  private final Thread thread =
      Thread.ofVirtual().name("control-watch").unstarted(Loops.exitOnFailure(this::runWatch));
  private boolean started;
  private @Nullable NetworkState state;

  StateWatcher(LeaderConnection connection, PositionStore positions) {
    this.connection = connection;
    this.positions = positions;
  }

  synchronized Optional<NetworkState> findState() {
    if (!started) {
      started = true;
      thread.start();
    }
    return Optional.ofNullable(state);
  }

  synchronized void addListener(Consumer<NetworkState> listener) {
    listeners.add(listener);
    findState().ifPresent(current -> notifier.execute(() -> listener.accept(current)));
  }

  synchronized Optional<NetworkState> awaitState(
      Predicate<NetworkState> condition, Duration timeout) {
    long deadline = System.nanoTime() + timeout.toNanos();
    try {
      while (true) {
        Optional<NetworkState> matching = findState().filter(condition);
        long remaining = deadline - System.nanoTime();
        if (matching.isPresent() || remaining <= 0) {
          return matching;
        }
        TimeUnit.NANOSECONDS.timedWait(this, remaining);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  /** Replaces the state with {@code next} unless it is already as recent, and returns it. */
  synchronized NetworkState offerState(NetworkState next) {
    if (state != null && next.index() <= state.index()) {
      return state;
    }
    state = next;
    notifyAll();
    if (!notifier.isShutdown()) {
      listeners.forEach(listener -> notifier.execute(() -> listener.accept(next)));
    }
    return next;
  }

  @Override
  public synchronized void close() {
    started = true;
    thread.interrupt();
    notifier.shutdownNow();
  }

  private void runWatch() {
    int retryCount = 0;
    try {
      while (true) {
        try {
          connection.executeRequest(
              ControlRequest.newBuilder().setGetPosition(ControlEmpty.getDefaultInstance()),
              LEADER_TIMEOUT);
          followStream(Objects.requireNonNull(connection.getLeader()));
          retryCount = 0;
        } catch (RuntimeException e) {
          if (Thread.currentThread().isInterrupted()) {
            return;
          }
          LOG.warn("Cannot watch control: {}", e.getMessage());
        }
        BACKOFF.sleepBeforeRetry(retryCount++);
      }
    } catch (InterruptedException e) {
      LOG.debug("Stopped watching control");
    }
  }

  /** Returns when the stream ends, its heartbeats stop, or another member becomes the leader. */
  private void followStream(String member) throws InterruptedException {
    NetworkState streamed = findState().orElse(NetworkState.EMPTY);
    var request =
        ControlWatchRequest.newBuilder()
            .setKnownPosition(positions.getPosition())
            .setStateIndex(streamed.index())
            .setAllowsForwarding(connection.isForwarding())
            .build();
    try (Context.CancellableContext context = Context.ROOT.withCancellation()) {
      var stream = new WatchStream(member);
      context.run(() -> connection.createStub(member).watch(request, stream));
      while (member.equals(connection.getLeader())) {
        Optional<ControlUpdate> update = stream.awaitUpdate();
        if (update.isEmpty()) {
          return;
        }
        if (update.get().hasPosition()) {
          positions.advancePosition(update.get().getPosition());
          streamed = streamed.applyUpdate(update.get());
          offerState(streamed);
        }
      }
    }
  }

  /** Handles heartbeats on the event loop, so that only changes wake the watching thread. */
  private final class WatchStream implements StreamObserver<ControlUpdate> {
    private final String member;

    /** An empty value ends the stream. */
    private final BlockingQueue<Optional<ControlUpdate>> updates = new LinkedBlockingQueue<>();

    private final FailureDetector detector =
        new FailureDetector(MIN_HEARTBEAT_TIMEOUT, MAX_HEARTBEAT_TIMEOUT, Ticker.systemTicker());
    private volatile boolean hasReceivedUpdate;

    WatchStream(String member) {
      this.member = member;
    }

    /** Returns the next update, or nothing if the stream has ended or its heartbeats stopped. */
    Optional<ControlUpdate> awaitUpdate() throws InterruptedException {
      while (true) {
        // The first update also waits for the connection and the whole state.
        Duration timeout = hasReceivedUpdate ? detector.getTimeout() : MAX_HEARTBEAT_TIMEOUT;
        long remainingNanos = timeout.minus(detector.getTimeSinceHeartbeat()).toNanos();
        Optional<ControlUpdate> update = updates.poll(remainingNanos, TimeUnit.NANOSECONDS);
        if (update != null) {
          return update;
        } else if (remainingNanos <= 0) {
          return Optional.empty();
        }
      }
    }

    @Override
    public void onNext(ControlUpdate update) {
      detector.recordHeartbeat();
      hasReceivedUpdate = true;
      positions.advancePosition(update.getHeartbeatPosition());
      if (update.hasPosition() || !member.equals(connection.getLeader())) {
        updates.add(Optional.of(update));
      }
    }

    @Override
    public void onError(Throwable failure) {
      updates.add(Optional.empty());
    }

    @Override
    public void onCompleted() {
      updates.add(Optional.empty());
    }
  }
}
