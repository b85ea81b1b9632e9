package org.ruvale.gateway.execution;

import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Context;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.ruvale.config.AggregatorOperators;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.gateway.execution.WorkerStates.Health;
import org.ruvale.node.CommitteeTerms;
import org.ruvale.node.FailureDetector;
import org.ruvale.node.Loops;
import org.ruvale.node.NodeContext;
import org.ruvale.wire.AggregatorCommittee;
import org.ruvale.wire.AggregatorLoad;
import org.ruvale.wire.AggregatorLoadRequest;
import org.ruvale.wire.AggregatorServiceGrpc;

/** Watches every worker's load reports, which are also its heartbeats. */
final class WorkerMonitor implements WorkerStates, AutoCloseable {
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(100);

  /** Without a heartbeat for this long, a worker gets no new queries. */
  private static final Duration SELECTION_TIMEOUT = Duration.ofMillis(250);

  /** The range of the timeout after which its leases move to another triple. */
  private static final Duration MIN_TIMEOUT = Duration.ofMillis(450);

  private static final Duration MAX_TIMEOUT = Duration.ofSeconds(3);

  /** The range of the time for which a failure makes other workers preferred. */
  private static final Duration MIN_SUSPICION = Duration.ofSeconds(3);

  private static final Duration MAX_SUSPICION = Duration.ofSeconds(48);

  private final class WorkerState {
    final FailureDetector detector = new FailureDetector(MIN_TIMEOUT, MAX_TIMEOUT, ticker);

    final AtomicLong localWeight = new AtomicLong();
    volatile long otherWeight;
    volatile long slotCount;
    volatile List<String> standbySites = List.of();

    volatile boolean connected = true;
    volatile boolean ready;
    volatile boolean cold;
    volatile boolean hasSpareCache;
    final AtomicLong connectionCount = new AtomicLong();
    volatile long suspectedUntilNanos = ticker.read();
    volatile long suspicionNanos;
  }

  private final NodeContext context;
  private final Ticker ticker;
  private final Map<NodeDescriptor, WorkerState> states = new ConcurrentHashMap<>();
  private final LoadingCache<NetworkConfig, AggregatorOperators> operatorsByNetwork =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(NetworkConfig::getOperators));
  private final CommitteeTerms committees = new CommitteeTerms();
  private volatile boolean closed;

  WorkerMonitor(NodeContext context, Ticker ticker) {
    this.context = context;
    this.ticker = ticker;
    context.network().getNodes(Role.AGGREGATOR).forEach(this::getState);
  }

  @Override
  public AggregatorOperators getOperators() {
    return operatorsByNetwork.getUnchecked(context.network());
  }

  @Override
  public AggregatorCommittee getLatestCommittee() {
    return committees.getLatest();
  }

  @Override
  public Health getHealth(NodeDescriptor worker) {
    WorkerState state = getState(worker);
    Duration heartbeatAge = state.detector.getTimeSinceHeartbeat();
    if (!state.connected || heartbeatAge.compareTo(MAX_TIMEOUT) > 0) {
      return Health.DOWN;
    }
    if (!state.ready) {
      return Health.UNREADY;
    }
    if (heartbeatAge.compareTo(SELECTION_TIMEOUT) > 0) {
      return Health.LATE;
    }
    if (ticker.read() - state.suspectedUntilNanos < 0) {
      return Health.SUSPECTED;
    }
    return state.cold ? Health.COLD : Health.HEALTHY;
  }

  @Override
  public boolean hasTimedOut(NodeDescriptor worker, int timeoutCount) {
    return getState(worker).detector.hasTimedOut(timeoutCount);
  }

  @Override
  public long getWeight(NodeDescriptor worker) {
    WorkerState state = getState(worker);
    return state.localWeight.get() + state.otherWeight;
  }

  /** Returns the unfinished cost that other gateways have leased to a triple. */
  double getOtherCost(String tripleName) {
    return context
        .network()
        .findNode(tripleName)
        .map(states::get)
        .map(state -> (double) state.otherWeight / ExecutionRequest.FIXED_PRICE)
        .orElse(0.0);
  }

  /** Returns the sites for which any punctual worker asks to use the standby shares. */
  Set<String> listStandbySites() {
    return states.values().stream()
        .filter(state -> state.connected && !state.detector.hasTimedOut(1))
        .flatMap(state -> state.standbySites.stream())
        .collect(Collectors.toSet());
  }

  boolean hasSpareCache(NodeDescriptor worker) {
    return getState(worker).hasSpareCache;
  }

  /** Returns a number that grows whenever the worker may have restarted. */
  long countConnections(NodeDescriptor worker) {
    return getState(worker).connectionCount.get();
  }

  void addWeight(NodeDescriptor worker, long change) {
    getState(worker).localWeight.addAndGet(change);
  }

  @Override
  public long getSlotCount(NodeDescriptor worker) {
    return getState(worker).slotCount;
  }

  /**
   * Makes other workers preferred to {@code worker} for a time. That doubles while a running worker
   * fails again soon after each suspicion, as one does that cannot reach another role.
   */
  synchronized void suspectWorker(NodeDescriptor worker) {
    WorkerState state = getState(worker);
    long sinceSuspicionNanos = ticker.read() - state.suspectedUntilNanos;
    if (sinceSuspicionNanos >= 0) {
      long nanos = sinceSuspicionNanos < MIN_SUSPICION.toNanos() ? 2 * state.suspicionNanos : 0;
      state.suspicionNanos = Math.clamp(nanos, MIN_SUSPICION.toNanos(), MAX_SUSPICION.toNanos());
      state.suspectedUntilNanos = ticker.read() + state.suspicionNanos;
    }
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
          Thread.startVirtualThread(Loops.exitOnFailure(() -> watchWorker(worker, state)));
          return state;
        });
  }

  private void watchWorker(NodeDescriptor worker, WorkerState state) {
    while (isWatched(worker)) {
      try (Context.CancellableContext call = Context.ROOT.withCancellation()) {
        call.run(() -> readReports(worker, state));
      } catch (StatusRuntimeException e) {
        state.connected = false;
        state.connectionCount.incrementAndGet();
        state.suspicionNanos = 0;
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
      state.hasSpareCache = load.getHasSpareCache();
      state.slotCount = load.getSlotCount();
      state.standbySites = load.getStandbySitesList();

      committees.recordCommittee(load.getCommittee());
      state.detector.recordHeartbeat();
      state.connected = true;
    }
  }

  private boolean isWatched(NodeDescriptor worker) {
    return !closed && context.network().nodes().contains(worker);
  }
}
