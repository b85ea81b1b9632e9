package org.ruvale.aggregator.layout;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One bit plane inside {@code words}: row r is bit {@code r % 64} of its word {@code r / 64}.
 *
 * @param packedRows if not null, the words have only these rows, until {@link #unpackRows}
 */
public record PlaneView(
    long[] words, int offset, int wordCount, @Nullable List<ChunkRows> packedRows) {
  public PlaneView(long[] words, int offset, int wordCount) {
    this(words, offset, wordCount, null);
  }

  PlaneView unpackRows() {
    return packedRows == null
        ? this
        : new PlaneView(ChunkRows.unpackPlane(packedRows, words, offset), 0, ChunkRows.CHUNK_WORDS);
  }

  int getBit(int row) {
    return (int) (words[offset + row / Long.SIZE] >>> row) & 1;
  }
}
