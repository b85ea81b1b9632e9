package org.ruvale.scheduling;

import static java.util.Comparator.comparingDouble;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.Map;
import java.util.function.Function;

/**
 * The last divisions of whole queries in each group. Workers cache the shares and matrices of the
 * chunks that they have evaluated, so a repeated division is cheaper than a slightly better one.
 * Not thread-safe.
 */
final class RecentDivisions {
  /** With this many, 7% of the leases of two triples are new. */
  private static final int MAX_DIVISION_COUNT = 4;

  /**
   * A division is repeated if it takes at most this many times as long as a new one. See
   * journal/decisions/task-scheduling.md.
   */
  private static final double MAX_DURATION_RATIO = 1.1;

  private static final int MAX_GROUP_COUNT = 64;

  private final LoadingCache<TripleGroup, Deque<Map<String, BitSet>>> divisionsByGroup =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_GROUP_COUNT)
          .build(CacheLoader.from(() -> new ArrayDeque<>()));

  /**
   * Returns the best recent division of {@code group} that is about as fast as {@code fastest}, or
   * else that one.
   */
  TaskDivision chooseDivision(
      TripleGroup group, TaskDivision fastest, Function<String, TaskDivision.Speed> getSpeed) {
    Deque<Map<String, BitSet>> recent = divisionsByGroup.getUnchecked(group);
    TaskDivision chosen =
        recent.stream()
            .map(tasksByTriple -> TaskDivision.create(tasksByTriple, getSpeed))
            .filter(x -> x.finishSeconds() <= MAX_DURATION_RATIO * fastest.finishSeconds())
            .min(comparingDouble(TaskDivision::finishSeconds))
            .orElse(fastest);
    if (!recent.remove(chosen.tasksByTriple()) && recent.size() == MAX_DIVISION_COUNT) {
      recent.removeLast();
    }
    recent.addFirst(chosen.tasksByTriple());
    return chosen;
  }
}
