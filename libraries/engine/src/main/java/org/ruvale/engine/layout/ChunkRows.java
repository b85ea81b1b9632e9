package org.ruvale.engine.layout;

/** Some rows of one chunk, as the non-zero words of a bit mask. */
record ChunkRows(char[] wordIndexes, long[] masks) {
  static final int CHUNK_WORDS = SourceChunks.CHUNK_ROWS / Long.SIZE;
  private static final int ENTRY_BYTES = Character.BYTES + Long.BYTES;

  static ChunkRows compressMask(long[] mask) {
    int entryCount = 0;
    for (long word : mask) {
      entryCount += word == 0 ? 0 : 1;
    }
    char[] wordIndexes = new char[entryCount];
    long[] masks = new long[entryCount];
    for (int word = 0, entry = 0; entry < entryCount; word++) {
      if (mask[word] != 0) {
        wordIndexes[entry] = (char) word;
        masks[entry++] = mask[word];
      }
    }
    return new ChunkRows(wordIndexes, masks);
  }

  int countBytes() {
    return masks.length * ENTRY_BYTES;
  }

  /** Returns the number of these rows that are set in {@code plane}, which is not packed. */
  int countSetRows(PlaneView plane) {
    long[] words = plane.words();
    int setRowCount = 0;
    for (int entry = 0; entry < masks.length && wordIndexes[entry] < plane.wordCount(); entry++) {
      setRowCount += Long.bitCount(words[plane.offset() + wordIndexes[entry]] & masks[entry]);
    }
    return setRowCount;
  }
}
