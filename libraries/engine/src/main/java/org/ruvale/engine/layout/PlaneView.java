package org.ruvale.engine.layout;

/** One bit plane inside {@code words}: row r is bit {@code r % 64} of its word {@code r / 64}. */
public record PlaneView(long[] words, int offset, int wordCount) {
  int getBit(int row) {
    return (int) (words[offset + row / Long.SIZE] >>> row) & 1;
  }

  long countBits() {
    long bitCount = 0;
    for (int word = offset; word < offset + wordCount; word++) {
      bitCount += Long.bitCount(words[word]);
    }
    return bitCount;
  }
}
