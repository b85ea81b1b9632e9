package org.ruvale.gateway.execution;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.scheduling.TaskPlacement;
import org.ruvale.scheduling.TripleGroup;

/**
 * Divides the triples into groups, each of which can evaluate a query. A triple's group follows
 * from its position, so a lost triple changes no other triple's caches. See
 * journal/decisions/task-scheduling.md.
 *
 * @param names of all triples, in the order of the network description
 * @param keys see {@link org.ruvale.config.AggregatorOperators#listTripleKeys}
 * @param neededShardCount the fewest triples whose caches hold the layout
 */
record ShardPlanner(List<String> names, List<String> keys, int neededShardCount, int groupCount) {
  /** The caches of this many slots fit a heap of 6 GB. */
  private static final long MAX_SHARD_SLOT_COUNT = 64_000_000;

  /** Each task has two homes in its group. */
  private static final int REDUNDANCY = 2;

  private static final LoadingCache<Map<String, String>, TaskPlacement> PLACEMENTS =
      CacheBuilder.newBuilder()
          .expireAfterAccess(Duration.ofHours(1))
          .build(CacheLoader.from(TaskPlacement::new));

  /**
   * Shards add no resources to triples that share hosts, so each of those is a group.
   *
   * @param leaders the first operator's workers
   * @param shardCount see {@link SchedulingSettings}
   */
  static ShardPlanner create(
      List<NodeDescriptor> leaders, List<String> keys, long slotCount, int shardCount) {
    List<String> names = leaders.stream().map(NodeDescriptor::name).toList();
    if (shardCount == 0
        && leaders.stream().map(NodeDescriptor::host).distinct().count() < leaders.size()) {
      return new ShardPlanner(names, keys, 1, names.size());
    }
    int neededCount = (int) Math.max(1, Math.ceilDiv(slotCount, MAX_SHARD_SLOT_COUNT));
    int groupSize = shardCount > 0 ? shardCount : REDUNDANCY * neededCount;
    return new ShardPlanner(
        names, keys, Math.min(neededCount, groupSize), Math.max(1, names.size() / groupSize));
  }

  /** Returns the groups that have enough {@code usable} triples, or else one group of all. */
  List<TripleGroup> formGroups(List<String> usable) {
    List<TripleGroup> groups = new ArrayList<>();
    for (int group = 0; group < groupCount; group++) {
      List<String> members =
          IntStream.iterate(group, x -> x < names.size(), x -> x + groupCount)
              .mapToObj(names::get)
              .toList();
      List<String> usableMembers = members.stream().filter(usable::contains).toList();
      if (usableMembers.size() >= neededShardCount) {
        groups.add(new TripleGroup(getPlacement(members), usableMembers));
      }
    }
    return groups.isEmpty() && !usable.isEmpty()
        ? List.of(new TripleGroup(getPlacement(names), usable))
        : groups;
  }

  /** Standby shares are stored on all triples, whatever their groups. */
  TaskPlacement getStandbyPlacement() {
    return getPlacement(names);
  }

  private TaskPlacement getPlacement(List<String> members) {
    return PLACEMENTS.getUnchecked(
        Maps.toMap(
            members,
            name -> names.indexOf(name) < keys.size() ? keys.get(names.indexOf(name)) : name));
  }
}
