package org.ruvale.scheduling;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingLong;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The two home triples of each task, by rendezvous hash. Adding or removing a triple changes only
 * the homes of its own tasks. A triple's name is that of its first operator's worker.
 *
 * <p>A gateway must not learn the layout, so every query has the same {@link #TASK_COUNT} tasks.
 * The workers map the chunks of a segment to consecutive tasks, and a task may have no chunk.
 */
public final class TaskPlacement {
  /** Above the 607 chunks of a billion records, so that a task is about one chunk at most. */
  public static final int TASK_COUNT = 1024;

  private static final int HOME_COUNT = 2;

  /** A row owner has at most this many times the mean number of rows, if the sites allow it. */
  private static final double MAX_ROW_COUNT_RATIO = 1.1;

  private final List<String> triples;
  private final List<List<String>> homesByTask;

  public TaskPlacement(List<String> triples) {
    this(Maps.toMap(triples, triple -> triple));
  }

  /** Places the tasks as if each triple had its key as its name. */
  public TaskPlacement(Map<String, String> keysByTriple) {
    triples = List.copyOf(keysByTriple.keySet());
    homesByTask =
        IntStream.range(0, TASK_COUNT)
            .mapToObj(task ->
                triples.stream()
                    .collect(
                        Comparators.greatest(
                            HOME_COUNT,
                            Comparator.comparing(keysByTriple::get, compareScores(task)))))
            .toList();
  }

  public static BitSet createAllTasks() {
    BitSet tasks = new BitSet();
    tasks.set(0, TASK_COUNT);
    return tasks;
  }

  /**
   * Returns for each site the one of {@code owners} that fetches its rows. The largest site chooses
   * first, and takes the highest owner in its rendezvous order that has room, or else the emptiest.
   */
  public static List<String> assignSites(List<Long> rowCounts, List<String> owners) {
    long[] weights = rowCounts.stream().mapToLong(TaskPlacement::roundRowCount).toArray();
    double maxLoad = MAX_ROW_COUNT_RATIO * LongStream.of(weights).sum() / owners.size();
    Map<String, Long> loads = new HashMap<>();
    String[] ownerBySite = new String[weights.length];
    IntStream.range(0, weights.length)
        .boxed()
        .sorted(comparingLong(site -> -weights[site]))
        .forEachOrdered(site -> {
          ownerBySite[site] =
              owners.stream()
                  .filter(owner -> loads.getOrDefault(owner, 0L) + weights[site] <= maxLoad)
                  .max(compareScores(TASK_COUNT + site))
                  .orElseGet(() ->
                      Collections.min(
                          owners,
                          comparingLong((String owner) -> loads.getOrDefault(owner, 0L))
                              .thenComparing(compareScores(TASK_COUNT + site))));
          loads.merge(ownerBySite[site], weights[site], Long::sum);
        });
    return List.of(ownerBySite);
  }

  /** Keeps three significant bits, so that a batch rarely changes an owner. */
  private static long roundRowCount(long rowCount) {
    return rowCount & -Math.max(1, Long.highestOneBit(rowCount) >> 2);
  }

  public List<String> getTriples() {
    return triples;
  }

  /** Returns the tasks whose chunks {@code triple} indexes and caches. */
  public BitSet getHomeTasks(String triple) {
    BitSet tasks = new BitSet();
    IntStream.range(0, TASK_COUNT)
        .filter(task -> homesByTask.get(task).contains(triple))
        .forEach(tasks::set);
    return tasks;
  }

  /** Returns the homes of {@code task}, the first home first. */
  public List<String> getHomes(int task) {
    return homesByTask.get(task);
  }

  /** Gives each task to its first home among {@code usable}, or else its highest usable triple. */
  public Map<String, BitSet> assignTasks(Collection<String> usable) {
    Map<String, BitSet> tasksByTriple = new TreeMap<>();
    for (int task = 0; task < TASK_COUNT; task++) {
      tasksByTriple
          .computeIfAbsent(listCandidates(task, usable).getFirst(), _ -> new BitSet())
          .set(task);
    }
    return tasksByTriple;
  }

  /** Returns the homes of {@code task} among {@code usable}, or else its highest usable triple. */
  List<String> listCandidates(int task, Collection<String> usable) {
    List<String> homes = homesByTask.get(task).stream().filter(usable::contains).toList();
    return homes.isEmpty() ? List.of(Collections.max(usable, compareScores(task))) : homes;
  }

  private static Comparator<String> compareScores(int key) {
    return comparingLong(triple ->
        Hashing.murmur3_128().newHasher().putInt(key).putString(triple, UTF_8).hash().asLong());
  }
}
