package org.ruvale.control;

import static java.util.Objects.requireNonNull;

import io.grpc.stub.ServerCallStreamObserver;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.Role;
import org.ruvale.control.state.ControlState;
import org.ruvale.control.state.Visibility;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.node.Loops;
import org.ruvale.wire.ControlUpdate;
import org.ruvale.wire.ControlWatchRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The open watch streams. Each gets the difference between the last state sent to it and the
 * current one, so a slow reader skips states and buffers nothing.
 */
final class WatchStreams implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WatchStreams.class);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(300);

  private final Map<Subscriber, NetworkState> sentStates = new ConcurrentHashMap<>();
  private final Semaphore changes = new Semaphore(0);
  private @Nullable Thread sender;

  private record Subscriber(
      Visibility visibility,
      ServerCallStreamObserver<ControlUpdate> stream,
      boolean allowsFollower) {}

  void start(ControlState state, BooleanSupplier isLeader, BooleanSupplier isReady) {
    sender =
        Thread.ofPlatform()
            .daemon()
            .name("control-watch")
            .start(Loops.exitOnFailure(() -> sendUpdates(state, isLeader, isReady)));
  }

  void signalChange() {
    changes.release();
  }

  void addStream(
      Visibility visibility,
      ServerCallStreamObserver<ControlUpdate> stream,
      ControlState.View view,
      ControlWatchRequest request) {
    stream.onNext(visibility.describeState(view, request.getStateIndex()));
    sentStates.put(
        new Subscriber(visibility, stream, request.getAllowsForwarding()), view.network());
    signalChange();
  }

  @Override
  public void close() {
    if (sender != null) {
      sender.interrupt();
    }
  }

  private void sendUpdates(ControlState state, BooleanSupplier isLeader, BooleanSupplier isReady) {
    long nextHeartbeat = System.nanoTime();
    try {
      while (true) {
        if (changes.tryAcquire(nextHeartbeat - System.nanoTime(), TimeUnit.NANOSECONDS)) {
          changes.drainPermits();
        }
        boolean heartbeat = System.nanoTime() - nextHeartbeat >= 0;
        if (heartbeat) {
          nextHeartbeat = System.nanoTime() + HEARTBEAT_INTERVAL.toNanos();
        }
        boolean leader = isLeader.getAsBoolean();
        ControlState.View view = state.getView();
        // Nearly all subscribers have the same state, so one comparison serves them.
        var changesBySentState = new IdentityHashMap<NetworkState, ControlUpdate>();
        for (Subscriber subscriber : List.copyOf(sentStates.keySet())) {
          try {
            if (subscriber.stream().isCancelled()
                || !(leader || (subscriber.allowsFollower() && isReady.getAsBoolean()))) {
              sentStates.remove(subscriber);
              subscriber.stream().onCompleted();
            } else if (subscriber.stream().isReady()) {
              sendUpdate(subscriber, view, changesBySentState, heartbeat);
            }
          } catch (RuntimeException e) {
            // Without heartbeats, its client opens a new stream.
            sentStates.remove(subscriber);
            LOG.warn(
                "Dropping the watch of {}: {}",
                subscriber.visibility().caller().name(),
                e.toString());
          }
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void sendUpdate(
      Subscriber subscriber,
      ControlState.View view,
      IdentityHashMap<NetworkState, ControlUpdate> changesBySentState,
      boolean heartbeat) {
    NetworkState sent = requireNonNull(sentStates.get(subscriber));
    ControlUpdate changed = ControlUpdate.getDefaultInstance();
    // A stream that was added during this round can have a later state than the view.
    if (sent.index() < view.network().index()) {
      sentStates.put(subscriber, view.network());
      ControlUpdate changes =
          changesBySentState.computeIfAbsent(
              sent, _ -> Visibility.findChanges(sent, view.network()));
      changed = subscriber.visibility().filterChanges(changes).build();
    }
    if (changed.getSerializedSize() > 0) {
      subscriber.stream().onNext(changed.toBuilder().setPosition(view.position()).build());
    } else if (heartbeat && subscriber.visibility().caller().role() == Role.AGGREGATOR) {
      subscriber.stream().onNext(changed.toBuilder().setHeartbeatPosition(view.position()).build());
    } else if (heartbeat) {
      subscriber.stream().onNext(changed);
    }
  }
}
