package org.ruvale.gateway.execution;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.wire.AggregatorTriple;

/** One worker of each operator, in party order. */
record Triple(List<NodeDescriptor> workers) {
  /**
   * Forms disjoint triples of the usable workers. Workers at equal positions stay together where
   * possible, because cached shares are valid only in the triple that made them.
   */
  static List<Triple> formTriples(
      List<List<NodeDescriptor>> workersByOperator, Predicate<NodeDescriptor> isUsable) {
    List<List<NodeDescriptor>> unassigned = new ArrayList<>();
    workersByOperator.forEach(
        workers -> unassigned.add(new ArrayList<>(workers.stream().filter(isUsable).toList())));
    List<Triple> triples = new ArrayList<>();
    for (Triple triple : zipWorkers(workersByOperator)) {
      if (IntStream.range(0, unassigned.size())
          .allMatch(party -> unassigned.get(party).contains(triple.workers.get(party)))) {
        triples.add(triple);
        unassigned.forEach(workers -> workers.removeAll(triple.workers));
      }
    }
    triples.addAll(zipWorkers(unassigned));
    return triples;
  }

  /** Returns the name under which the triple is scheduled: that of its first worker. */
  String getName() {
    return workers.getFirst().name();
  }

  AggregatorTriple toMessage() {
    return AggregatorTriple.newBuilder()
        .addAllWorkers(Lists.transform(workers, NodeDescriptor::name))
        .build();
  }

  boolean hasWorker(String name) {
    return workers.stream().anyMatch(worker -> worker.name().equals(name));
  }

  private static List<Triple> zipWorkers(List<List<NodeDescriptor>> workersByOperator) {
    int tripleCount = workersByOperator.stream().mapToInt(List::size).min().orElse(0);
    return IntStream.range(0, tripleCount)
        .mapToObj(i -> new Triple(workersByOperator.stream().map(list -> list.get(i)).toList()))
        .toList();
  }
}
