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

  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

  long getValue(int index) {
    long position = (long) index * width;
    int word = (int) (position >>> 6);
    return (words[word] >>> position | words[word + 1] << 1 << ~position) & (-1L >>> -width);
  }

  /** Writes value {@code order[i]} as value i of {@code target}, for a multiple of 64 values. */
  void gatherValues(int[] order, PackedValues target) {
    long buffer = 0;
    int bitCount = 0;
    int word = 0;
    for (int index : order) {
      long value = getValue(index);
      buffer |= value << bitCount;
      target.words[word] = buffer;
      int endBit = bitCount + target.width;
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
