package org.ruvale.shuffler.linkers;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Disjoint clusters of serials, in one flat array for each cluster size. Not thread-safe. */
public final class ClusterSet {
  private final Map<Integer, IntArrayList> serialsBySize = new TreeMap<>(Comparator.reverseOrder());
  private final BitSet members = new BitSet();
  private final BitSet sharedIdentitySerials = new BitSet();

  /** Returns a view of the clusters, by descending size. */
  public Iterable<int[]> listLargestFirst() {
    return Iterables.concat(
        serialsBySize.entrySet().stream()
            .map(entry -> splitSerials(entry.getKey(), entry.getValue()))
            .toList());
  }

  /** Returns a record of each component with an identity of too many persons or records. */
  public IntStream streamSharedIdentitySerials() {
    return sharedIdentitySerials.stream();
  }

  void addSharedIdentitySerial(int serial) {
    sharedIdentitySerials.set(serial);
  }

  public boolean containsSerial(int serial) {
    return members.get(serial);
  }

  /** Adds a cluster that is disjoint from those in the set, or equal to one of them. */
  public void addCluster(int[] cluster) {
    if (!members.get(cluster[0])) {
      IntArrayList serials = serialsBySize.computeIfAbsent(cluster.length, _ -> new IntArrayList());
      serials.addElements(serials.size(), cluster);
      for (int serial : cluster) {
        members.set(serial);
      }
    }
  }

  /** Adds those clusters of an earlier position that neither this set nor a removal supersedes. */
  public void addUnchangedClusters(ClusterSet earlier, BitSet removedSerials) {
    earlier
        .streamSharedIdentitySerials()
        .filter(serial -> !members.get(serial) && !removedSerials.get(serial))
        .forEach(sharedIdentitySerials::set);
    for (int[] cluster : earlier.listLargestFirst()) {
      if (Arrays.stream(cluster)
          .noneMatch(serial -> members.get(serial) || removedSerials.get(serial))) {
        addCluster(cluster);
      }
    }
  }

  private static Iterable<int[]> splitSerials(int clusterSize, IntArrayList serials) {
    return Iterables.transform(
        ContiguousSet.closedOpen(0, serials.size() / clusterSize),
        index ->
            Arrays.copyOfRange(serials.elements(), index * clusterSize, (index + 1) * clusterSize));
  }
}
