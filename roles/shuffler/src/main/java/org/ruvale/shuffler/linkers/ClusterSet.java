package org.ruvale.shuffler.linkers;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.IntStream;

/**
 * Disjoint clusters of serials, in flat arrays of clusters of one size. Any number of threads can
 * add clusters without a lock.
 */
public final class ClusterSet {
  private static final int COPIED_BATCH_CLUSTER_COUNT = 1 << 14;

  private final Map<Integer, Queue<int[]>> pagesBySize =
      new ConcurrentSkipListMap<>(Comparator.reverseOrder());
  private final SerialSet members = new SerialSet();
  private final Set<Integer> sharedIdentitySerials = new ConcurrentSkipListSet<>();

  /** Returns a view of the clusters, by descending size. */
  public Iterable<int[]> listLargestFirst() {
    return Iterables.concat(
        pagesBySize.entrySet().stream()
            .flatMap(
                entry -> entry.getValue().stream().map(page -> splitPage(entry.getKey(), page)))
            .toList());
  }

  public long countSerials() {
    return pagesBySize.values().stream()
        .flatMap(Queue::stream)
        .mapToLong(page -> page.length)
        .sum();
  }

  /** Returns a record of each component with an identity of too many persons or records. */
  public IntStream streamSharedIdentitySerials() {
    return sharedIdentitySerials.stream().mapToInt(Integer::intValue);
  }

  void addSharedIdentitySerial(int serial) {
    sharedIdentitySerials.add(serial);
  }

  public boolean containsSerial(int serial) {
    return members.containsSerial(serial);
  }

  public void addCluster(int[] cluster) {
    addClusters(new int[] {cluster.length}, cluster);
  }

  /**
   * Adds consecutive clusters of {@code serials}. Each is disjoint from those in the set, or equal
   * to one of them, in the same order.
   */
  public void addClusters(int[] sizes, int[] serials) {
    Int2ObjectMap<IntArrayList> pages = new Int2ObjectOpenHashMap<>();
    int offset = 0;
    for (int size : sizes) {
      // Of two threads with the same cluster, the one that adds its first serial stores it.
      if (members.addSerial(serials[offset])) {
        IntArrayList page = pages.computeIfAbsent(size, _ -> new IntArrayList());
        page.addElements(page.size(), serials, offset, size);
        for (int index = offset + 1; index < offset + size; index++) {
          members.addSerial(serials[index]);
        }
      }
      offset += size;
    }
    for (Int2ObjectMap.Entry<IntArrayList> page : pages.int2ObjectEntrySet()) {
      pagesBySize
          .computeIfAbsent(page.getIntKey(), _ -> new ConcurrentLinkedQueue<>())
          .add(page.getValue().toIntArray());
    }
  }

  /** Adds those clusters of an earlier position that neither this set nor a removal supersedes. */
  public void addUnchangedClusters(ClusterSet earlier, BitSet removedSerials) {
    earlier
        .streamSharedIdentitySerials()
        .filter(serial -> !containsSerial(serial) && !removedSerials.get(serial))
        .forEach(sharedIdentitySerials::add);
    for (var batch : Iterables.partition(earlier.listLargestFirst(), COPIED_BATCH_CLUSTER_COUNT)) {
      var sizes = new IntArrayList();
      var serials = new IntArrayList();
      for (int[] cluster : batch) {
        if (Arrays.stream(cluster)
            .noneMatch(serial -> containsSerial(serial) || removedSerials.get(serial))) {
          sizes.add(cluster.length);
          serials.addElements(serials.size(), cluster);
        }
      }
      addClusters(sizes.toIntArray(), serials.toIntArray());
    }
  }

  private static Iterable<int[]> splitPage(int clusterSize, int[] page) {
    return Iterables.transform(
        ContiguousSet.closedOpen(0, page.length / clusterSize),
        index -> Arrays.copyOfRange(page, index * clusterSize, (index + 1) * clusterSize));
  }
}
