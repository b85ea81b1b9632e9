package org.ruvale.linker.search;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A block in one view. Up to {@link #MAX_WHOLE_BLOCK_RECORDS} live records are compared in all
 * pairs, and more only within sorted neighbourhoods.
 *
 * @param members the live serials of a whole block; empty for a split one
 * @param neighbourhoods present for a split block
 * @param sharedIdentities the keys of the identities whose records have no edges in a split block
 * @param affectedSerials the earlier records whose edges change because the block has just become
 *     split or whole, or has other shared identities
 */
record Block(
    int[] members,
    @Nullable SortedNeighbourhoods neighbourhoods,
    LongSet sharedIdentities,
    int[] affectedSerials) {
  static final int MAX_WHOLE_BLOCK_RECORDS = 128;
  static final int[] NO_SERIALS = {};

  /** Returns whether a block with these serials, removed ones included, is split in the view. */
  static boolean isSplit(int[] serials, View view) {
    return serials.length > MAX_WHOLE_BLOCK_RECORDS
        && Arrays.stream(serials).filter(view::isLive).count() > MAX_WHOLE_BLOCK_RECORDS;
  }

  static Block createWhole(int[] serials, View view) {
    int[] members = serials;
    for (int serial : serials) {
      if (!view.isLive(serial)) {
        members = Arrays.stream(serials).filter(view::isLive).toArray();
        break;
      }
    }
    return new Block(members, null, LongSet.of(), wasSplit(serials, view) ? members : NO_SERIALS);
  }

  static Block createSplit(int[] serials, SortedNeighbourhoods neighbourhoods, View view) {
    LongSet sharedIdentities = neighbourhoods.findSharedIdentities(view::isLive);
    return new Block(
        NO_SERIALS,
        neighbourhoods,
        sharedIdentities,
        wasSplit(serials, view)
                && sharedIdentities.equals(neighbourhoods.findSharedIdentities(view::wasLive))
            ? NO_SERIALS
            : Arrays.stream(serials).filter(view::wasLive).filter(view::isLive).toArray());
  }

  private static boolean wasSplit(int[] serials, View view) {
    return serials.length > MAX_WHOLE_BLOCK_RECORDS
        && Arrays.stream(serials).filter(view::wasLive).count() > MAX_WHOLE_BLOCK_RECORDS;
  }
}
