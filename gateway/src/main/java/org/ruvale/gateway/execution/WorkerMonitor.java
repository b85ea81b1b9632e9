package org.ruvale.gateway.execution;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Context;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.ruvale.protocol.config.NodeDescriptor;
import org.ruvale.protocol.config.Role;
import org.ruvale.protocol.node.NodeContext;
import org.ruvale.protocol.wire.AggregatorLoad;
import org.ruvale.protocol.wire.AggregatorLoadRequest;
import org.ruvale.protocol.wire.AggregatorServiceGrpc;

/**
 * Watches every worker's load reports. A paused worker closes no socket, so only its silence shows
 * the pause.
 */
final class WorkerMonitor implements AutoCloseable {
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(100);

  /** After this silence a worker gets no new queries. */
  private static final Duration SELECTION_SILENCE_LIMIT = Duration.ofMillis(250);

  /** After this silence its running queries move to another triple. */
  static final Duration SILENCE_LIMIT = Duration.ofMillis(450);

  private static final Duration UNRESPONSIVE_LIMIT = Duration.ofSeconds(3);
  private static final Duration SUSPICION_DURATION = Duration.ofSeconds(3);

  /** How willingly a worker is used, best first. */
  enum Health {
    HEALTHY,
    /** It has just started, and would answer slowly. */
    COLD,
    /** It reports, but a recent session failed because of it. */
    SUSPECTED,
    /** It has missed reports, as in a long garbage collection. */
    SILENT,
    /** It is still loading its first layout. */
    UNREADY,
    DOWN
  }

  private static final class WorkerState {
    final AtomicLong localWeight = new AtomicLong();
    volatile long otherWeight;
    volatile long slotCount;
    volatile long bytesPerSecond;
    volatile boolean connected = true;
    volatile boolean ready;
    volatile boolean cold;
    volatile long heardAtNanos = System.nanoTime();
    volatile long suspectedUntilNanos = System.nanoTime();
  }

  private final NodeContext context;
  private final Map<NodeDescriptor, WorkerState> states = new ConcurrentHashMap<>();
  private volatile boolean closed;

  WorkerMonitor(NodeContext context) {
    this.context = context;
    context.network().getNodes(Role.AGGREGATOR).forEach(this::getState);
  }

  Health getHealth(NodeDescriptor worker) {
    WorkerState state = getState(worker);
    long now = System.nanoTime();
    if (!state.connected || now - state.heardAtNanos > UNRESPONSIVE_LIMIT.toNanos()) {
      return Health.DOWN;
    }
    if (!state.ready) {
      return Health.UNREADY;
    }
    if (now - state.heardAtNanos > SELECTION_SILENCE_LIMIT.toNanos()) {
      return Health.SILENT;
    }
    if (now - state.suspectedUntilNanos < 0) {
      return Health.SUSPECTED;
    }
    return state.cold ? Health.COLD : Health.HEALTHY;
  }

  /** Returns the time since the worker's last answer. */
  Duration getSilence(NodeDescriptor worker) {
    return Duration.ofNanos(System.nanoTime() - getState(worker).heardAtNanos);
  }

  /**
   * Returns the weight of the worker's sessions: this gateway's exactly, and the others' as last
   * reported.
   */
  long getWeight(NodeDescriptor worker) {
    WorkerState state = getState(worker);
    return state.localWeight.get() + state.otherWeight;
  }

  void addWeight(NodeDescriptor worker, long change) {
    getState(worker).localWeight.addAndGet(change);
  }

  long getSlotCount(NodeDescriptor worker) {
    return getState(worker).slotCount;
  }

  /** Returns the worker's measured throughput, or 0 if it is unknown. */
  long getBytesPerSecond(NodeDescriptor worker) {
    return getState(worker).bytesPerSecond;
  }

  void suspectWorker(NodeDescriptor worker) {
    getState(worker).suspectedUntilNanos = System.nanoTime() + SUSPICION_DURATION.toNanos();
  }

  @Override
  public void close() {
    closed = true;
  }

  private WorkerState getState(NodeDescriptor worker) {
    return states.computeIfAbsent(
        worker,
        _ -> {
          WorkerState state = new WorkerState();
          Thread.startVirtualThread(() -> watchWorker(worker, state));
          return state;
        });
  }

  private void watchWorker(NodeDescriptor worker, WorkerState state) {
    while (isWatched(worker)) {
      try (Context.CancellableContext call = Context.ROOT.withCancellation()) {
        call.run(() -> readReports(worker, state));
      } catch (StatusRuntimeException e) {
        state.connected = false;
      }
      Uninterruptibles.sleepUninterruptibly(RECONNECT_DELAY);
    }
    states.remove(worker, state);
  }

  private void readReports(NodeDescriptor worker, WorkerState state) {
    Iterator<AggregatorLoad> reports =
        AggregatorServiceGrpc.newBlockingStub(context.channels().getChannel(worker))
            .watchLoad(AggregatorLoadRequest.getDefaultInstance());
    while (reports.hasNext() && isWatched(worker)) {
      AggregatorLoad load = reports.next();
      state.otherWeight = Math.max(0, load.getWeight() - state.localWeight.get());
      state.ready = load.getReady();
      state.cold = load.getCold();
      state.slotCount = load.getSlotCount();
      state.bytesPerSecond = load.getBytesPerSecond();
      state.heardAtNanos = System.nanoTime();
      state.connected = true;
    }
  }

  private boolean isWatched(NodeDescriptor worker) {
    return !closed && context.network().nodes().contains(worker);
  }
}
