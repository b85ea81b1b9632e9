package org.ruvale.mpc.compact;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/** Values of {@code width} bits each, without gaps. One further word follows the last value. */
record PackedValues(long[] words, int width) {
  /** A tile has 64 bit rows of at most this many words, which fit the first-level cache. */
  static final int TILE_WORDS = 64;

  /** The cache lines of this many values fit the first-level cache. */
  private static final int GATHER_STEP = 256;

  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

  long getValue(int index) {
    return completeValue(index, words[(int) (((long) index * width) >>> 6)]);
  }

  /** Writes value {@code order[i]} as value i of {@code target}, for a multiple of 64 values. */
  void gatherValues(int[] order, PackedValues target) {
    long[] values = new long[GATHER_STEP];
    for (int from = 0; from < order.length; from += GATHER_STEP) {
      int count = Math.min(GATHER_STEP, order.length - from);
      if (target.width == Long.SIZE) {
        gatherStep(order, from, count, target.words, from);
        continue;
      }
      gatherStep(order, from, count, values, 0);
      target.packValues(values, count, from / Long.SIZE * target.width);
    }
  }

  /** Writes value {@code indexes[i]} to {@code values[i]}. */
  void gatherValues(int[] indexes, long[] values) {
    for (int from = 0; from < indexes.length; from += GATHER_STEP) {
      gatherStep(indexes, from, Math.min(GATHER_STEP, indexes.length - from), values, from);
    }
  }

  /** The first loop is short, so that the processor overlaps many of its cache misses. */
  private void gatherStep(int[] indexes, int from, int count, long[] values, int offset) {
    for (int i = 0; i < count; i++) {
      values[offset + i] = words[(int) (((long) indexes[from + i] * width) >>> 6)];
    }
    for (int i = 0; i < count && width < Long.SIZE; i++) {
      values[offset + i] = completeValue(indexes[from + i], values[offset + i]);
    }
  }

  private long completeValue(int index, long firstWord) {
    long position = (long) index * width;
    long nextWord = words[(int) (position >>> 6) + 1];
    return ((firstWord >>> position) | (nextWord << 1 << ~position)) & (-1L >>> -width);
  }

  private void packValues(long[] values, int count, int firstWord) {
    long buffer = 0;
    int bitCount = 0;
    int word = firstWord;
    for (int index = 0; index < count; index++) {
      long value = values[index];
      buffer |= value << bitCount;
      words[word] = buffer;
      int endBit = bitCount + width;
      buffer = endBit < Long.SIZE ? buffer : value >>> 1 >>> ~bitCount;
      word += endBit >>> 6;
      bitCount = endBit & (Long.SIZE - 1);
    }
  }

  /**
   * Turns the 64 rows of {@code wordCount} words at {@code offset} into one word for each lane, or
   * back. The words are not in the order of the rows' lanes.
   */
  static void transposeTile(long[] words, int offset, int wordCount) {
    long mask = 0xffff_ffffL;
    for (int size = Long.SIZE / 2; size > 0; size /= 2, mask ^= mask << size) {
      int distance = size * wordCount;
      for (int start = offset; start < offset + Long.SIZE * wordCount; start += 2 * distance) {
        int word = start;
        for (; word + SPECIES.length() <= start + distance; word += SPECIES.length()) {
          LongVector low = LongVector.fromArray(SPECIES, words, word);
          LongVector high = LongVector.fromArray(SPECIES, words, word + distance);
          LongVector difference = low.lanewise(LSHR, size).lanewise(XOR, high).and(mask);
          low.lanewise(XOR, difference.lanewise(LSHL, size)).intoArray(words, word);
          high.lanewise(XOR, difference).intoArray(words, word + distance);
        }
        for (; word < start + distance; word++) {
          long difference = ((words[word] >>> size) ^ words[word + distance]) & mask;
          words[word] ^= difference << size;
          words[word + distance] ^= difference;
        }
      }
    }
  }
}
