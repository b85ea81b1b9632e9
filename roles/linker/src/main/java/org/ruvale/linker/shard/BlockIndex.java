package org.ruvale.linker.shard;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An append-only multimap from block key to serials: a few sorted runs of geometrically falling
 * size. Appended entries are sorted at the next read, so a bulk load or a restart sorts once.
 * Thread-safe.
 */
final class BlockIndex {
  /** A run is merged into its predecessor unless that is this many times larger. */
  private static final int GROWTH_FACTOR = 16;

  private final List<long[]> pendingEntries = new ArrayList<>();
  private List<SortedRun> runs = List.of();

  /** The index at one moment; {@code runs} are in the order of their serials. */
  record Snapshot(List<SortedRun> runs) {
    /**
     * Returns up to {@code limit} of each block's serials below {@code serialCount}, latest first.
     * A block of one entry counts as empty, since that is the record which has led to it.
     */
    int[][] findSerials(int[] keys, int serialCount, int limit) {
      int[][] ends = new int[runs.size()][];
      Arrays.setAll(ends, run -> runs.get(run).findEnds(keys, serialCount));
      int[][] blocks = new int[keys.length][];
      var serials = new IntArrayList();
      for (int index = 0; index < keys.length; index++) {
        serials.clear();
        for (int run = runs.size() - 1; run >= 0; run--) {
          runs.get(run).appendSerials(keys[index], ends[run][index], limit, serials);
        }
        blocks[index] = serials.size() > 1 ? serials.toIntArray() : IntArrays.EMPTY_ARRAY;
      }
      return blocks;
    }
  }

  /**
   * Adds {@linkplain SortedRun#packEntry entries} whose serials ascend, and exceed all earlier
   * ones.
   */
  synchronized void addEntries(long[] entries) {
    pendingEntries.add(entries);
  }

  synchronized Snapshot createSnapshot() {
    if (!pendingEntries.isEmpty()) {
      SortedRun run = SortedRun.sortEntries(pendingEntries);
      pendingEntries.clear();
      List<SortedRun> newRuns = new ArrayList<>(runs);
      while (!newRuns.isEmpty()
          && newRuns.getLast().getEntryCount() / GROWTH_FACTOR <= run.getEntryCount()) {
        run = newRuns.removeLast().mergeWith(run);
      }
      newRuns.add(run);
      runs = List.copyOf(newRuns);
    }
    return new Snapshot(runs);
  }

  /** Removes the entries of the serials from {@code serialCount} on. */
  synchronized void truncateTo(int serialCount) {
    runs = createSnapshot().runs().stream().map(run -> run.truncateTo(serialCount)).toList();
  }
}
