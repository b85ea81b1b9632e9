package org.ruvale.gateway.execution;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.gateway.execution.WorkerStates.Health;

/** Workers on separate hosts. */
final class FakeWorkers implements WorkerStates {
  private static final long THREE_SHARD_SLOT_COUNT = 150_000_000;

  final Map<String, Health> healths = new HashMap<>();
  long slotCount = THREE_SHARD_SLOT_COUNT;
  int tripleCount = 6;
  boolean sharesHost;

  @Override
  public List<List<NodeDescriptor>> listWorkersByOperator() {
    return Stream.of("a", "b", "c")
        .map(operator ->
            IntStream.range(0, tripleCount)
                .mapToObj(i -> operator + i)
                .map(name ->
                    new NodeDescriptor(
                        name, Role.AGGREGATOR, operator, sharesHost ? "host" : name, 0))
                .toList())
        .toList();
  }

  @Override
  public Health getHealth(NodeDescriptor worker) {
    return healths.getOrDefault(worker.name(), Health.HEALTHY);
  }

  @Override
  public boolean hasTimedOut(NodeDescriptor worker, int timeoutCount) {
    return getHealth(worker) == Health.DOWN;
  }

  @Override
  public long getWeight(NodeDescriptor worker) {
    return 0;
  }

  @Override
  public long getSlotCount(NodeDescriptor worker) {
    return slotCount;
  }
}
