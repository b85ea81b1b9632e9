package org.ruvale.gateway.execution;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.ruvale.protocol.config.NodeDescriptor;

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

  /**
   * Divides {@code triples} into as many groups of at least {@code shardCount} as possible, or into
   * one smaller group. The same triples give the same groups, so a triple keeps its shard.
   */
  static List<List<Triple>> groupTriples(List<Triple> triples, int shardCount) {
    int groupCount = Math.min(triples.size(), Math.max(1, triples.size() / shardCount));
    return IntStream.range(0, groupCount)
        .mapToObj(group ->
            triples.subList(
                group * triples.size() / groupCount, (group + 1) * triples.size() / groupCount))
        .toList();
  }

  private static List<Triple> zipWorkers(List<List<NodeDescriptor>> workersByOperator) {
    int tripleCount = workersByOperator.stream().mapToInt(List::size).min().orElse(0);
    return IntStream.range(0, tripleCount)
        .mapToObj(i -> new Triple(workersByOperator.stream().map(list -> list.get(i)).toList()))
        .toList();
  }
}
