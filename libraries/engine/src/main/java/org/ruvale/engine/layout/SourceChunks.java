package org.ruvale.engine.layout;

import java.util.Arrays;
import org.ruvale.layout.SegmentFile.SlotRows;
import org.ruvale.sharing.ColumnSharing;

/** Numbers the chunks of consecutive site rows that one slice can refer to. */
final class SourceChunks {
  static final int CHUNK_ROWS = ColumnSharing.CHUNK_ROWS;

  /** Site s has the chunk numbers from element s up to element s + 1. */
  private final int[] firstChunkBySite;

  SourceChunks(SlotRows slotRows) {
    int[] chunkCounts = new int[0];
    short[] sites = slotRows.siteIndexes();
    int[] rows = slotRows.rowIndexes();
    for (int i = 0; i < sites.length; i++) {
      int site = sites[i];
      if (site >= chunkCounts.length) {
        chunkCounts = Arrays.copyOf(chunkCounts, site + 1);
      }
      if (site >= 0 && rows[i] / CHUNK_ROWS >= chunkCounts[site]) {
        chunkCounts[site] = rows[i] / CHUNK_ROWS + 1;
      }
    }
    firstChunkBySite = new int[chunkCounts.length + 1];
    for (int site = 0; site < chunkCounts.length; site++) {
      firstChunkBySite[site + 1] = firstChunkBySite[site] + chunkCounts[site];
    }
  }

  /** Numbers the chunks of one site. */
  SourceChunks(int site, int chunkCount) {
    firstChunkBySite = new int[site + 2];
    firstChunkBySite[site + 1] = chunkCount;
  }

  int getChunkCount() {
    return firstChunkBySite[firstChunkBySite.length - 1];
  }

  /** Returns a row's chunk number times {@link #CHUNK_ROWS}, plus its index in that chunk. */
  long getRowNumber(int site, int row) {
    return (long) firstChunkBySite[site] * CHUNK_ROWS + row;
  }

  /** Returns the number of a site's chunk, or -1 if the slice has no row in it. */
  int findChunkNumber(int site, int chunkIndex) {
    return chunkIndex < countChunks(site) ? firstChunkBySite[site] + chunkIndex : -1;
  }

  private int countSites() {
    return firstChunkBySite.length - 1;
  }

  int countChunks(int site) {
    return site < countSites() ? firstChunkBySite[site + 1] - firstChunkBySite[site] : 0;
  }
}
