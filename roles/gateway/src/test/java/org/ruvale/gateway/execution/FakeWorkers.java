package org.ruvale.gateway.execution;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.ruvale.config.AggregatorOperators;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.gateway.execution.WorkerStates.Health;
import org.ruvale.node.CommitteeTerms;
import org.ruvale.wire.AggregatorCommittee;

/** Workers on separate hosts. */
final class FakeWorkers implements WorkerStates {
  private static final long THREE_SHARD_SLOT_COUNT = 150_000_000;

  final Map<String, Health> healths = new HashMap<>();
  long slotCount = THREE_SHARD_SLOT_COUNT;
  final CommitteeTerms terms = new CommitteeTerms();
  List<String> operators = List.of("a", "b", "c");
  int tripleCount = 6;
  boolean sharesHost;

  @Override
  public AggregatorOperators getOperators() {
    return new AggregatorOperators(
        List.of("a", "b", "c", "d"),
        Map.of("d", 2),
        operators.stream()
            .flatMap(operator ->
                IntStream.range(0, tripleCount)
                    .mapToObj(i -> operator + i)
                    .map(name ->
                        new NodeDescriptor(
                            name, Role.AGGREGATOR, operator, sharesHost ? "host" : name, 0)))
            .toList());
  }

  @Override
  public AggregatorCommittee getLatestCommittee() {
    return terms.getLatest();
  }

  /** Returns the selector of the first committee, for the present workers. */
  TripleSelector createSelector(int shardCount) {
    return new TripleSelector(this, getOperators().listCommittees().getFirst(), 0, shardCount);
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
