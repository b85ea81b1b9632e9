package org.ruvale.gateway.execution;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.ruvale.config.NodeDescriptor;

/**
 * Divides triples on separate hosts into groups, each of which evaluates a query in shards. A
 * triple's group follows from its position, so that a lost or slow triple moves only its own slices
 * and all other caches stay valid. See journal/decisions/growth.md.
 *
 * @param leaders the first operator's workers, in the order of the network description
 * @param slotCount the size of the layout
 */
record ShardPlanner(List<NodeDescriptor> leaders, long slotCount) {
  /** The caches of a shard of this size fit a heap of 6 GB. */
  private static final long MAX_SHARD_SLOT_COUNT = 64_000_000;

  /** A group has this many times the shards that it needs, so that it can lose triples. */
  private static final int REDUNDANCY = 2;

  /** Returns the fewest shards whose caches fit their workers. */
  int countNeededShards() {
    return (int) Math.max(1, Math.ceilDiv(slotCount, MAX_SHARD_SLOT_COUNT));
  }

  /**
   * Returns the groups of the {@code usable} triples that have enough shards, or else one group of
   * all of them.
   */
  List<List<Triple>> formGroups(List<Triple> usable) {
    int groupCount = Math.max(1, leaders.size() / (REDUNDANCY * countNeededShards()));
    List<List<Triple>> groups =
        usable.stream()
            .collect(
                groupingBy(
                    triple -> leaders.indexOf(triple.workers().getFirst()) % groupCount,
                    TreeMap::new,
                    toList()))
            .values()
            .stream()
            .filter(group -> group.size() >= countNeededShards())
            .toList();
    return groups.isEmpty() && !usable.isEmpty() ? List.of(usable) : groups;
  }

  /**
   * Returns the triples that are not {@code avoided}, or all of them if those are too few for the
   * layout.
   */
  List<Triple> removeIfEnough(List<Triple> triples, Predicate<Triple> avoided) {
    List<Triple> remaining = triples.stream().filter(avoided.negate()).toList();
    return remaining.size() >= countNeededShards() ? remaining : triples;
  }
}
