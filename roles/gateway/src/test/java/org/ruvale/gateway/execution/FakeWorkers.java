package org.ruvale.gateway.execution;

import com.google.common.base.Ticker;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.wire.AggregatorLoad;

/** Workers on separate hosts, and a virtual clock. */
final class FakeWorkers extends Ticker implements WorkerStates {
  private static final long THREE_SHARD_SLOT_COUNT = 150_000_000;
  private static final long REPORT_INTERVAL_NANOS = 100_000_000;

  final Map<String, Health> healths = new HashMap<>();

  long slotCount = THREE_SHARD_SLOT_COUNT;
  int tripleCount = 6;
  private final Map<NodeDescriptor, Long> weights = new HashMap<>();
  private final Map<NodeDescriptor, AggregatorLoad.Builder> loads = new HashMap<>();
  private final Map<NodeDescriptor, WorkerSpeed> speeds = new HashMap<>();
  private long nanos;

  /** What each worker of a triple does in one report interval. */
  record Activity(long sentBytes, int laneCount, double roundSeconds) {}

  /** Advances by one report interval. {@code getActivity} takes a triple's position. */
  void reportLoads(IntFunction<Activity> getActivity) {
    nanos += REPORT_INTERVAL_NANOS;
    for (int position = 0; position < tripleCount; position++) {
      Activity activity = getActivity.apply(position);
      long laneNanos = activity.laneCount() * REPORT_INTERVAL_NANOS;
      for (List<NodeDescriptor> operatorWorkers : listWorkersByOperator()) {
        NodeDescriptor worker = operatorWorkers.get(position);
        var load = loads.computeIfAbsent(worker, _ -> AggregatorLoad.newBuilder());
        load.setSentBytes(load.getSentBytes() + activity.sentBytes())
            .setLaneNanos(load.getLaneNanos() + laneNanos)
            .setRoundCount(
                load.getRoundCount() + Math.round(laneNanos / 1e9 / activity.roundSeconds()));
        getSpeed(worker).recordLoad(load.build());
      }
    }
  }

  @Override
  public long read() {
    return nanos;
  }

  @Override
  public List<List<NodeDescriptor>> listWorkersByOperator() {
    return Stream.of("a", "b", "c")
        .map(operator ->
            IntStream.range(0, tripleCount)
                .mapToObj(i -> operator + i)
                .map(name -> new NodeDescriptor(name, Role.AGGREGATOR, operator, name, 0))
                .toList())
        .toList();
  }

  @Override
  public Health getHealth(NodeDescriptor worker) {
    return healths.getOrDefault(worker.name(), Health.HEALTHY);
  }

  @Override
  public boolean isOnlyLate(NodeDescriptor worker) {
    return getHealth(worker) == Health.LATE;
  }

  @Override
  public boolean hasTimedOut(NodeDescriptor worker, int timeoutCount) {
    return getHealth(worker) == Health.DOWN;
  }

  @Override
  public WorkerSpeed getSpeed(NodeDescriptor worker) {
    return speeds.computeIfAbsent(worker, _ -> new WorkerSpeed(this));
  }

  @Override
  public long getWeight(NodeDescriptor worker) {
    return weights.getOrDefault(worker, 0L);
  }

  @Override
  public void addWeight(NodeDescriptor worker, long change) {
    weights.merge(worker, change, Long::sum);
  }

  @Override
  public long getSlotCount(NodeDescriptor worker) {
    return slotCount;
  }
}
