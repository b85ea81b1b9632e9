package org.ruvale.aggregator.layout;

import java.util.Arrays;
import org.ruvale.protocol.layout.SegmentFile.SlotRows;
import org.ruvale.protocol.sharing.ColumnSharing;

/** Numbers the blocks of consecutive site rows that one slice can refer to. */
final class SourceBlocks {
  static final int BLOCK_ROWS = ColumnSharing.CHUNK_ROWS;

  /** Site s has the block numbers from element s up to element s + 1. */
  private final int[] firstBlockBySite;

  SourceBlocks(SlotRows slotRows) {
    int[] blockCounts = new int[0];
    short[] sites = slotRows.siteIndexes();
    int[] rows = slotRows.rowIndexes();
    for (int i = 0; i < sites.length; i++) {
      int site = sites[i];
      if (site >= blockCounts.length) {
        blockCounts = Arrays.copyOf(blockCounts, site + 1);
      }
      if (site >= 0 && rows[i] / BLOCK_ROWS >= blockCounts[site]) {
        blockCounts[site] = rows[i] / BLOCK_ROWS + 1;
      }
    }
    firstBlockBySite = new int[blockCounts.length + 1];
    for (int site = 0; site < blockCounts.length; site++) {
      firstBlockBySite[site + 1] = firstBlockBySite[site] + blockCounts[site];
    }
  }

  int getBlockCount() {
    return firstBlockBySite[firstBlockBySite.length - 1];
  }

  /** Returns a row's block number times {@link #BLOCK_ROWS}, plus its index in that block. */
  long getRowNumber(int site, int row) {
    return (long) firstBlockBySite[site] * BLOCK_ROWS + row;
  }

  /** Returns the number of a site's block, or -1 if the slice has no row in it. */
  int findBlockNumber(int site, int blockIndex) {
    return blockIndex < countBlocks(site) ? firstBlockBySite[site] + blockIndex : -1;
  }

  int countBlocks(int site) {
    return site + 1 < firstBlockBySite.length
        ? firstBlockBySite[site + 1] - firstBlockBySite[site]
        : 0;
  }
}
