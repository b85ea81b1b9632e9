package org.ruvale.shuffler.linkers;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Disjoint clusters of serials, in flat arrays. Not thread-safe. */
public final class ClusterSet {
  private final IntArrayList serials = new IntArrayList();
  private final IntArrayList offsets = IntArrayList.of(0);
  private final BitSet members = new BitSet();
  private final BitSet sharedIdentitySerials = new BitSet();

  public int getClusterCount() {
    return offsets.size() - 1;
  }

  public int getClusterSize(int index) {
    return offsets.getInt(index + 1) - offsets.getInt(index);
  }

  public int[] getCluster(int index) {
    return Arrays.copyOfRange(serials.elements(), offsets.getInt(index), offsets.getInt(index + 1));
  }

  /** Maps all members in parallel, and returns each cluster's ascending values by its index. */
  public IntFunction<long[]> mapClusters(IntToLongFunction getValue) {
    long[] values = new long[serials.size()];
    Arrays.parallelSetAll(values, index -> getValue.applyAsLong(serials.getInt(index)));
    IntStream.range(0, getClusterCount())
        .parallel()
        .forEach(index -> Arrays.sort(values, offsets.getInt(index), offsets.getInt(index + 1)));
    return index -> Arrays.copyOfRange(values, offsets.getInt(index), offsets.getInt(index + 1));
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
  void addCluster(int[] cluster) {
    if (!members.get(cluster[0])) {
      serials.addElements(serials.size(), cluster);
      offsets.add(serials.size());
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
    for (int index = 0; index < earlier.getClusterCount(); index++) {
      int[] cluster = earlier.getCluster(index);
      if (Arrays.stream(cluster)
          .noneMatch(serial -> members.get(serial) || removedSerials.get(serial))) {
        addCluster(cluster);
      }
    }
  }
}
