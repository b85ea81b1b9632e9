package org.ruvale.aggregator.layout;

import java.util.Arrays;
import java.util.List;

/**
 * The two-pass permutation that fills a range of a plane's positions. The first pass visits each
 * block of site rows once, and appends the range's rows to a staging buffer. The second pass
 * reorders that buffer, which fits the processor's cache.
 */
final class StagingIndex {
  /** The most positions whose staging buffer stays in a 1 MB cache during the second pass. */
  static final int MAX_POSITION_COUNT = 1 << 19;

  private static final int CACHE_LINE_BYTES = 64;

  private final SourceBlocks blocks;
  private final int firstWord;

  /** Block b fills the staging buffer from element b up to element b + 1. */
  private final int[] stagingOffsets;

  /** For each staging element, its row within its block. */
  private final char[] blockRows;

  /**
   * For each position, its staging element. Padding names one further element, which stays zero.
   */
  private final int[] stagingIndexes;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the prefetch.
  private int prefetchSink;

  /**
   * Indexes the positions from {@code from} to {@code to}, both multiples of 64.
   *
   * @param rowNumbers for each position of the plane, its {@link SourceBlocks#getRowNumber}, or -1
   */
  StagingIndex(SourceBlocks blocks, long[] rowNumbers, int from, int to) {
    this.blocks = blocks;
    firstWord = from / Long.SIZE;
    stagingOffsets = new int[blocks.getBlockCount() + 1];
    for (int position = from; position < to; position++) {
      if (rowNumbers[position] >= 0) {
        stagingOffsets[(int) (rowNumbers[position] / SourceBlocks.BLOCK_ROWS) + 1]++;
      }
    }
    for (int block = 1; block < stagingOffsets.length; block++) {
      stagingOffsets[block] += stagingOffsets[block - 1];
    }
    blockRows = new char[stagingOffsets[stagingOffsets.length - 1]];
    stagingIndexes = new int[to - from];
    Arrays.fill(stagingIndexes, blockRows.length);
    int[] nextOffsets = stagingOffsets.clone();
    for (int position = from; position < to; position++) {
      if (rowNumbers[position] >= 0) {
        int element = nextOffsets[(int) (rowNumbers[position] / SourceBlocks.BLOCK_ROWS)]++;
        stagingIndexes[position - from] = element;
        blockRows[element] = (char) (rowNumbers[position] % SourceBlocks.BLOCK_ROWS);
      }
    }
  }

  int getStagingLength() {
    return blockRows.length + 1;
  }

  int countRows(int site, int blockIndex) {
    int block = blocks.findBlockNumber(site, blockIndex);
    return block < 0 ? 0 : stagingOffsets[block + 1] - stagingOffsets[block];
  }

  /** Sets the bit of each of the range's rows in a block. */
  void markRows(int site, int blockIndex, long[] mask) {
    int block = blocks.findBlockNumber(site, blockIndex);
    if (block >= 0) {
      for (int i = stagingOffsets[block], end = stagingOffsets[block + 1]; i < end; i++) {
        mask[blockRows[i] / Long.SIZE] |= 1L << blockRows[i];
      }
    }
  }

  /** First pass: copies the range's rows from a block that has one byte for each row. */
  void stageBytes(int site, int blockIndex, byte[] blockBytes, byte[] staging) {
    int block = blocks.findBlockNumber(site, blockIndex);
    if (block >= 0) {
      for (int i = stagingOffsets[block], end = stagingOffsets[block + 1]; i < end; i++) {
        staging[i] = blockBytes[blockRows[i]];
      }
    }
  }

  /** First pass for a block of which few rows are needed: reads single bits of its planes. */
  void stageBits(int site, int blockIndex, List<PlaneView> planes, byte[] staging) {
    int block = blocks.findBlockNumber(site, blockIndex);
    if (block >= 0) {
      for (int i = stagingOffsets[block]; i < stagingOffsets[block + 1]; i++) {
        int value = 0;
        for (int bit = 0; bit < planes.size(); bit++) {
          value |= planes.get(bit).getBit(blockRows[i]) << bit;
        }
        staging[i] = (byte) value;
      }
    }
  }

  /** Second pass: writes bit b of the staged bytes to the range's words of plane b. */
  void gatherPlanes(byte[] staging, List<long[]> planes) {
    prefetchStaging(staging);
    byte[] tile = new byte[Math.min(8192, stagingIndexes.length)];
    for (int start = 0; start < stagingIndexes.length; start += tile.length) {
      int length = Math.min(tile.length, stagingIndexes.length - start);
      gatherTile(staging, start, length, tile);
      for (int bit = 0; bit < planes.size(); bit++) {
        BitTransposer.extractPlane(
            tile, length, bit, planes.get(bit), firstWord + start / Long.SIZE);
      }
    }
  }

  /** Reads the buffer sequentially, which loads it much faster than the gather's random reads. */
  private void prefetchStaging(byte[] staging) {
    int sum = 0;
    for (int i = 0; i < blockRows.length; i += CACHE_LINE_BYTES) {
      sum += staging[i];
    }
    prefetchSink = sum;
  }

  private void gatherTile(byte[] staging, int start, int length, byte[] tile) {
    for (int i = 0; i < length; i++) {
      tile[i] = staging[stagingIndexes[start + i]];
    }
  }
}
