package org.ruvale.linker.search;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import org.ruvale.linkage.ComponentLinker;
import org.ruvale.linkage.EncodingLayout;
import org.ruvale.linker.shard.Sharding;

/**
 * A connected component of the match graph. Its records are ordered by their encodings, so its
 * clusters do not depend on serials, and thus not on batches or mixes.
 *
 * @param sharedIdentitySerial a record whose identity is shared in a split block, if there is one
 */
record Component(int[] serials, byte[][] encodings, OptionalInt sharedIdentitySerial) {
  /**
   * Appends the component's clusters to {@code clusters}, each with ascending serials.
   *
   * @return a record whose identity has too many persons or records, if there is one
   */
  OptionalInt appendClusters(ComponentLinker linker, List<int[]> clusters) {
    if (serials.length == 1) {
      clusters.add(serials);
      return sharedIdentitySerial;
    }
    ComponentLinker.Clusters linked = linker.linkRecords(encodings);
    int[] labels = linked.labels();
    labelIdenticalEncodingsAlike(labels);
    for (IntArrayList members :
        Sharding.groupIndexes(labels.length, labels.length, i -> labels[i])) {
      // Identical encodings can have taken a cluster above the limit again.
      for (List<Integer> part : Lists.partition(members, EncodingLayout.MAX_PERSON_RECORDS)) {
        clusters.add(part.stream().mapToInt(index -> serials[index]).sorted().toArray());
      }
    }
    return linked.sharedIdentityIndex() < 0
        ? sharedIdentitySerial
        : OptionalInt.of(serials[linked.sharedIdentityIndex()]);
  }

  /**
   * Only their serials order identical encodings, so they must not be told apart: unless each is a
   * cluster by itself, all join the first cluster that one of them is in.
   */
  private void labelIdenticalEncodingsAlike(int[] labels) {
    int[] clusterSizes = new int[labels.length];
    for (int label : labels) {
      clusterSizes[label]++;
    }
    for (int start = 0, end = 0; start < labels.length; start = end) {
      int sharedLabel = -1;
      for (; end < labels.length && Arrays.equals(encodings[start], encodings[end]); end++) {
        if (sharedLabel < 0 && clusterSizes[labels[end]] > 1) {
          sharedLabel = labels[end];
        }
      }
      if (sharedLabel >= 0) {
        Arrays.fill(labels, start, end, sharedLabel);
      }
    }
  }
}
