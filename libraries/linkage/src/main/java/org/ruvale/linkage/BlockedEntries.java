package org.ruvale.linkage;

import static org.ruvale.linkage.EncodingLayout.ENTRY_WORDS;

import java.util.Arrays;

/**
 * The entries of some encodings, ordered by token and then by record. Of consecutive identical
 * encodings it has only the first two. Each later one has the edges of the second, since a block's
 * identical entries are all compared with the first of them.
 *
 * @param weights for each record, how many it stands for: itself and the omitted ones after it
 * @param sources for each entry, its record, and then {@value #SLOT_BITS} bits of its slot
 */
record BlockedEntries(int[] weights, long[] tokens, long[] sources, long[] words) {
  private static final int SLOT_BITS = 8;

  /** Receives the range of one block's entries. */
  interface BlockVisitor {
    void visitBlock(int start, int end);
  }

  static BlockedEntries sortEntries(byte[][] encodings) {
    int[] weights = computeWeights(encodings);
    int entryCount = 0;
    for (int record = 0; record < encodings.length; record += weights[record]) {
      entryCount += Encodings.countEntries(encodings[record]);
    }
    long[] tokens = new long[entryCount];
    long[] sources = new long[entryCount];
    for (int record = 0, entry = 0; record < encodings.length; record += weights[record]) {
      for (int slot = Encodings.countEntries(encodings[record]) - 1; slot >= 0; slot--) {
        tokens[entry] = Encodings.getToken(encodings[record], slot);
        sources[entry++] = (long) record << SLOT_BITS | slot;
      }
    }
    KeySort.sortPairs(tokens, sources, entryCount);
    long[] words = new long[entryCount * ENTRY_WORDS];
    for (int entry = 0; entry < entryCount; entry++) {
      byte[] encoding = encodings[(int) (sources[entry] >>> SLOT_BITS)];
      Encodings.copyEntry(
          encoding, (int) sources[entry] & ((1 << SLOT_BITS) - 1), words, entry * ENTRY_WORDS);
    }
    return new BlockedEntries(weights, tokens, sources, words);
  }

  private static int[] computeWeights(byte[][] encodings) {
    int[] weights = new int[encodings.length];
    for (int start = 0, end; start < encodings.length; start = end) {
      end = start + 1;
      while (end < encodings.length && Arrays.equals(encodings[start], encodings[end])) {
        end++;
      }
      weights[start] = 1;
      if (end > start + 1) {
        weights[start + 1] = end - start - 1;
      }
    }
    return weights;
  }

  /** Returns the number of records of the entries from {@code start} to before {@code end}. */
  int countRecords(int start, int end) {
    int recordCount = 0;
    for (int entry = start; entry < end; entry++) {
      recordCount += weights[getRecord(entry)];
    }
    return recordCount;
  }

  int getRecord(int entry) {
    return (int) (sources[entry] >>> SLOT_BITS);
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
