package org.ruvale.engine.layout;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.mpc.party.CorruptShareException;

/**
 * The two-pass permutation that fills a range of a plane's positions. The first pass visits each
 * chunk of site rows once, and appends the range's rows to a staging buffer. The second pass
 * reorders that buffer, which fits the processor's cache.
 */
final class StagingIndex {
  /** The most positions whose staging buffer stays in a 1 MB cache during the second pass. */
  static final int MAX_POSITION_COUNT = 1 << 19;

  private static final int CACHE_LINE_BYTES = 64;

  private final SourceChunks chunks;
  private final int firstWord;

  /** Chunk b fills the staging buffer from element b up to element b + 1. */
  private final int[] stagingOffsets;

  /** For each staging element, its row within its chunk. */
  private final char[] chunkRows;

  /** For each chunk, the sum of its {@link #chunkRows}. */
  private final int[] rowSums;

  /**
   * For each position, its staging element. Padding names one further element, which stays zero.
   */
  private final int[] stagingIndexes;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the prefetch.
  private int prefetchSink;

  /**
   * Indexes the positions from {@code from} to {@code to}, both multiples of 64.
   *
   * @param rowNumbers for each position of the plane, its {@link SourceChunks#getRowNumber}, or -1
   */
  StagingIndex(SourceChunks chunks, long[] rowNumbers, int from, int to) {
    this.chunks = chunks;
    firstWord = from / Long.SIZE;
    stagingOffsets = new int[chunks.getChunkCount() + 1];
    for (int position = from; position < to; position++) {
      if (rowNumbers[position] >= 0) {
        stagingOffsets[(int) (rowNumbers[position] / SourceChunks.CHUNK_ROWS) + 1]++;
      }
    }
    for (int chunk = 1; chunk < stagingOffsets.length; chunk++) {
      stagingOffsets[chunk] += stagingOffsets[chunk - 1];
    }
    chunkRows = new char[stagingOffsets[stagingOffsets.length - 1]];
    stagingIndexes = new int[to - from];
    Arrays.fill(stagingIndexes, chunkRows.length);
    int[] nextOffsets = stagingOffsets.clone();
    for (int position = from; position < to; position++) {
      if (rowNumbers[position] >= 0) {
        int element = nextOffsets[(int) (rowNumbers[position] / SourceChunks.CHUNK_ROWS)]++;
        stagingIndexes[position - from] = element;
        chunkRows[element] = (char) (rowNumbers[position] % SourceChunks.CHUNK_ROWS);
      }
    }
    rowSums = sumAllRows();
  }

  /**
   * Decodes {@link #encodeRows}. The result has only a first pass, and only the rows of {@code
   * site}.
   */
  StagingIndex(int site, ByteString encoding) {
    ByteBuffer buffer = encoding.asReadOnlyByteBuffer();
    chunks = new SourceChunks(site, buffer.getInt());
    stagingOffsets = new int[chunks.getChunkCount() + 1];
    for (int chunk = 1; chunk < stagingOffsets.length; chunk++) {
      stagingOffsets[chunk] = stagingOffsets[chunk - 1] + buffer.getInt();
    }
    chunkRows = new char[stagingOffsets[stagingOffsets.length - 1]];
    buffer.asCharBuffer().get(chunkRows);
    rowSums = sumAllRows();
    firstWord = 0;
    stagingIndexes = new int[0];
  }

  /** Returns the number of the site's chunks, the number of rows in each, and those rows. */
  ByteString encodeRows(int site) {
    int chunkCount = chunks.countChunks(site);
    ByteBuffer buffer =
        ByteBuffer.allocate(Integer.BYTES * (1 + chunkCount) + Character.BYTES * countRows(site));
    buffer.putInt(chunkCount);
    for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
      buffer.putInt(countRows(site, chunkIndex));
    }
    buffer.asCharBuffer().put(chunkRows, getStagingOffset(site), countRows(site));
    return ByteString.copyFrom(buffer.array());
  }

  /** Returns the first staging element of a site. Its rows are consecutive. */
  int getStagingOffset(int site) {
    return chunks.countChunks(site) == 0 ? 0 : stagingOffsets[chunks.findChunkNumber(site, 0)];
  }

  int countRows(int site) {
    int chunkCount = chunks.countChunks(site);
    return chunkCount == 0
        ? 0
        : stagingOffsets[chunks.findChunkNumber(site, 0) + chunkCount] - getStagingOffset(site);
  }

  int getStagingLength() {
    return chunkRows.length + 1;
  }

  int countRows(int site, int chunkIndex) {
    int chunk = chunks.findChunkNumber(site, chunkIndex);
    return chunk < 0 ? 0 : stagingOffsets[chunk + 1] - stagingOffsets[chunk];
  }

  /**
   * First pass: copies the range's rows from a chunk that has one byte for each row. Returns their
   * sum, from a second reading.
   */
  long stageBytes(int site, int chunkIndex, byte[] chunkBytes, byte[] staging) {
    int chunk = chunks.findChunkNumber(site, chunkIndex);
    if (chunk < 0) {
      return 0;
    }
    int from = stagingOffsets[chunk];
    int to = stagingOffsets[chunk + 1];
    for (int i = from; i < to; i++) {
      staging[i] = chunkBytes[chunkRows[i]];
    }
    // It has at most 2^19 terms.
    int sum = 0;
    int rowSum = 0;
    for (int i = from; i < to; i++) {
      sum += Byte.toUnsignedInt(chunkBytes[chunkRows[i]]);
      rowSum += chunkRows[i];
    }
    verifyRows(chunk, rowSum);
    return sum;
  }

  /** Like {@link #stageBytes}, for a chunk of which few rows are needed: reads single bits. */
  long stageBits(int site, int chunkIndex, List<PlaneView> planes, byte[] staging) {
    int chunk = chunks.findChunkNumber(site, chunkIndex);
    if (chunk < 0) {
      return 0;
    }
    for (int i = stagingOffsets[chunk]; i < stagingOffsets[chunk + 1]; i++) {
      int value = 0;
      for (int bit = 0; bit < planes.size(); bit++) {
        value |= planes.get(bit).getBit(chunkRows[i]) << bit;
      }
      staging[i] = (byte) value;
    }
    long sum = 0;
    for (int bit = 0; bit < planes.size(); bit++) {
      for (int i = stagingOffsets[chunk]; i < stagingOffsets[chunk + 1]; i++) {
        sum += (long) planes.get(bit).getBit(chunkRows[i]) << bit;
      }
    }
    verifyRows(chunk, sumRows(chunk));
    return sum;
  }

  private int[] sumAllRows() {
    return IntStream.range(0, chunks.getChunkCount()).map(this::sumRows).toArray();
  }

  private int sumRows(int chunk) {
    int sum = 0;
    for (int i = stagingOffsets[chunk]; i < stagingOffsets[chunk + 1]; i++) {
      sum += chunkRows[i];
    }
    return sum;
  }

  /** Both readings would follow a row number that has changed in memory. */
  private void verifyRows(int chunk, int rowSum) {
    if (rowSum != rowSums[chunk]) {
      throw new CorruptShareException("the permutation's index differs from its checksum");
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
    for (int i = 0; i < chunkRows.length; i += CACHE_LINE_BYTES) {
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
