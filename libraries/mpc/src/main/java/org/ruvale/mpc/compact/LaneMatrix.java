package org.ruvale.mpc.compact;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.party.RowDigests;
import org.ruvale.mpc.party.ShareChecksum;

/**
 * 64 rows of {@code wordCount} words. In <i>row form</i> they are bit rows. In <i>value form</i>,
 * its transpose, word {@code bit * wordCount + word} has all 64 rows of that word's bit.
 */
record LaneMatrix(long[] words, int wordCount) {
  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

  /** Returns a matrix with arbitrary content. */
  static LaneMatrix allocate(PlanePool pool, int wordCount) {
    return new LaneMatrix(pool.allocate(Long.SIZE * wordCount), wordCount);
  }

  int countLanes() {
    return Long.SIZE * wordCount;
  }

  /** Sets all rows from {@code firstRow} on to zero. */
  void clearRows(int firstRow) {
    Arrays.fill(words, firstRow * wordCount, countLanes(), 0);
  }

  /**
   * Returns the XOR of the {@link RowDigests}, each rotated by its row's index. A bit's position in
   * it is symmetric in its row and its bit index, so both forms have the same digest.
   */
  long computeDigest() {
    return combineDigests(RowDigests.digestRows(words, Long.SIZE, wordCount), 0);
  }

  /** Returns the digest of the matrix that has up to 64 rows from {@code firstRow} on. */
  static long combineDigests(long[] rowDigests, int firstRow) {
    long digest = 0;
    // JDK 25.0.3 miscompiles a rotation by the loop index; see journal/decisions/jvm-options.md.
    for (int row = Math.min(rowDigests.length, firstRow + Long.SIZE) - 1; row >= firstRow; row--) {
      digest = Long.rotateLeft(digest, 1) ^ rowDigests[row];
    }
    return digest;
  }

  /** Returns a checksum of the value form that a permutation keeps. */
  long sumValues() {
    return ShareChecksum.sumWords(words, 0, countLanes());
  }

  /** Returns row 0 of a matrix in value form. */
  long[] readFirstRow() {
    long[] row = new long[wordCount];
    for (int bit = 0; bit < Long.SIZE; bit++) {
      addLowestBits(words, bit * wordCount, bit, row);
    }
    return row;
  }

  private static void addLowestBits(long[] values, int from, int bit, long[] row) {
    int word = 0;
    for (int bound = SPECIES.loopBound(row.length); word < bound; word += SPECIES.length()) {
      LongVector.fromArray(SPECIES, values, from + word)
          .and(1)
          .lanewise(LSHL, bit)
          .lanewise(XOR, LongVector.fromArray(SPECIES, row, word))
          .intoArray(row, word);
    }
    for (; word < row.length; word++) {
      row[word] ^= (values[from + word] & 1) << bit;
    }
  }

  /** Writes value {@code indexes[i]} of {@code source} as value i of {@code target}. */
  static void gatherValues(long[] source, int[] indexes, long[] target) {
    for (int index = 0; index < indexes.length; index++) {
      target[index] = source[indexes[index]];
    }
  }

  /** Like {@link #gatherValues}, but XORs the values into {@code target}. */
  static void addValues(long[] source, int[] indexes, long[] target) {
    for (int index = 0; index < indexes.length; index++) {
      target[index] ^= source[indexes[index]];
    }
  }

  /** Predicts the digest of what {@link #addValues} adds to a matrix of {@code wordCount} words. */
  static long digestValues(long[] source, int[] indexes, int wordCount) {
    long digest = 0;
    for (int row = 0, first = 0; first < indexes.length; row++, first += wordCount) {
      int end = Math.min(indexes.length, first + wordCount);
      long rowDigest = 0;
      for (int index = first; index < end; index++) {
        rowDigest = Long.rotateLeft(rowDigest, 1) ^ source[indexes[index]];
      }
      digest ^= Long.rotateLeft(rowDigest, row + first + wordCount - end);
    }
    return digest;
  }

  /** Changes from one form to the other, in three passes. */
  void transpose() {
    swapSquares(words, wordCount, 16, 0x0000_0000_ffff_ffffL, 0x0000_ffff_0000_ffffL);
    swapSquares(words, wordCount, 4, 0x00ff_00ff_00ff_00ffL, 0x0f0f_0f0f_0f0f_0f0fL);
    swapSquares(words, wordCount, 1, 0x3333_3333_3333_3333L, 0x5555_5555_5555_5555L);
  }

  /** Swaps the off-diagonal squares of {@code 2 * size} bits, and then those of {@code size}. */
  private static void swapSquares(
      long[] words, int wordCount, int size, long outerMask, long innerMask) {
    int distance = size * wordCount;
    for (int start = 0; start < Long.SIZE * wordCount; start += 4 * distance) {
      int word = start;
      for (int end = start + SPECIES.loopBound(distance); word < end; word += SPECIES.length()) {
        LongVector a = LongVector.fromArray(SPECIES, words, word);
        LongVector b = LongVector.fromArray(SPECIES, words, word + distance);
        LongVector c = LongVector.fromArray(SPECIES, words, word + 2 * distance);
        LongVector d = LongVector.fromArray(SPECIES, words, word + 3 * distance);
        LongVector ac = a.lanewise(LSHR, 2L * size).lanewise(XOR, c).and(outerMask);
        LongVector bd = b.lanewise(LSHR, 2L * size).lanewise(XOR, d).and(outerMask);
        a = a.lanewise(XOR, ac.lanewise(LSHL, 2L * size));
        b = b.lanewise(XOR, bd.lanewise(LSHL, 2L * size));
        c = c.lanewise(XOR, ac);
        d = d.lanewise(XOR, bd);
        LongVector ab = a.lanewise(LSHR, size).lanewise(XOR, b).and(innerMask);
        LongVector cd = c.lanewise(LSHR, size).lanewise(XOR, d).and(innerMask);
        a.lanewise(XOR, ab.lanewise(LSHL, size)).intoArray(words, word);
        b.lanewise(XOR, ab).intoArray(words, word + distance);
        c.lanewise(XOR, cd.lanewise(LSHL, size)).intoArray(words, word + 2 * distance);
        d.lanewise(XOR, cd).intoArray(words, word + 3 * distance);
      }
      for (; word < start + distance; word++) {
        swapBits(words, word, word + 2 * distance, 2 * size, outerMask);
        swapBits(words, word + distance, word + 3 * distance, 2 * size, outerMask);
        swapBits(words, word, word + distance, size, innerMask);
        swapBits(words, word + 2 * distance, word + 3 * distance, size, innerMask);
      }
    }
  }

  private static void swapBits(long[] words, int low, int high, int size, long mask) {
    long difference = ((words[low] >>> size) ^ words[high]) & mask;
    words[low] ^= difference << size;
    words[high] ^= difference;
  }
}
