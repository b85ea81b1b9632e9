package org.ruvale.mpc.compact;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/** Values of {@code width} bits each, without gaps. One further word follows the last value. */
record PackedValues(long[] words, int width) {
  /** A tile has 64 bit rows of this many words, which fit the first-level cache. */
  static final int TILE_WORDS = 64;

  static final int TILE_LANES = TILE_WORDS * Long.SIZE;

  /** The cache lines of this many values fit the first-level cache. */
  private static final int GATHER_STEP = 256;

  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

  long getValue(int index) {
    return completeValue(index, words[(int) (((long) index * width) >>> 6)]);
  }

  /** Writes value {@code order[i]} as value i of {@code target}, for a whole number of tiles. */
  void gatherValues(int[] order, PackedValues target) {
    long[] values = new long[GATHER_STEP];
    for (int from = 0; from < order.length; from += GATHER_STEP) {
      gatherStep(order, from, GATHER_STEP, values, 0);
      target.packValues(values, from / Long.SIZE * target.width);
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

  private void packValues(long[] values, int firstWord) {
    long buffer = 0;
    int bitCount = 0;
    int word = firstWord;
    for (long value : values) {
      buffer |= value << bitCount;
      words[word] = buffer;
      int endBit = bitCount + width;
      buffer = endBit < Long.SIZE ? buffer : value >>> 1 >>> ~bitCount;
      word += endBit >>> 6;
      bitCount = endBit & (Long.SIZE - 1);
    }
  }

  /**
   * Turns the tile at {@code offset} into one word for each lane. All tiles put their lanes in the
   * same order, which is not the planes' order.
   */
  static void transposeTile(long[] words, int offset) {
    long mask = 0xffff_ffffL;
    for (int size = Long.SIZE / 2; size > 0; size /= 2, mask ^= mask << size) {
      int distance = size * TILE_WORDS;
      for (int start = offset; start < offset + TILE_LANES; start += 2 * distance) {
        for (int word = start; word < start + distance; word += SPECIES.length()) {
          LongVector low = LongVector.fromArray(SPECIES, words, word);
          LongVector high = LongVector.fromArray(SPECIES, words, word + distance);
          LongVector difference = low.lanewise(LSHR, size).lanewise(XOR, high).and(mask);
          low.lanewise(XOR, difference.lanewise(LSHL, size)).intoArray(words, word);
          high.lanewise(XOR, difference).intoArray(words, word + distance);
        }
      }
    }
  }
}
