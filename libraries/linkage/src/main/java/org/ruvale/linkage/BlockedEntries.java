package org.ruvale.linkage;

import static org.ruvale.linkage.EncodingLayout.ENTRY_WORDS;

import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * The entries of some encodings, ordered by token and then by record.
 *
 * @param sources for each entry, its record in the high half and its slot in the low half
 */
record BlockedEntries(int recordCount, long[] tokens, long[] sources, long[] words) {
  /** Receives the range of one block's entries. */
  interface BlockVisitor {
    void visitBlock(int start, int end);
  }

  static BlockedEntries sortEntries(byte[][] encodings) {
    int entryCount = 0;
    for (byte[] encoding : encodings) {
      entryCount += Encodings.countEntries(encoding);
    }
    long[] tokens = new long[entryCount];
    long[] sources = new long[entryCount];
    for (int record = 0, entry = 0; record < encodings.length; record++) {
      for (int slot = Encodings.countEntries(encodings[record]) - 1; slot >= 0; slot--) {
        tokens[entry] = Encodings.getToken(encodings[record], slot);
        sources[entry++] = (long) record << 32 | slot;
      }
    }
    LongArrays.quickSort(tokens, sources);
    long[] words = new long[entryCount * ENTRY_WORDS];
    for (int entry = 0; entry < entryCount; entry++) {
      byte[] encoding = encodings[(int) (sources[entry] >>> 32)];
      Encodings.copyEntry(encoding, (int) sources[entry], words, entry * ENTRY_WORDS);
    }
    return new BlockedEntries(encodings.length, tokens, sources, words);
  }

  int getRecord(int entry) {
    return (int) (sources[entry] >>> 32);
  }

  void forEachBlock(BlockVisitor visitor) {
    for (int start = 0, end; start < tokens.length; start = end) {
      end = start + 1;
      while (end < tokens.length && tokens[end] == tokens[start]) {
        end++;
      }
      visitor.visitBlock(start, end);
    }
  }
}
