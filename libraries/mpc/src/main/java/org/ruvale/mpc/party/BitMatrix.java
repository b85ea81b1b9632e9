package org.ruvale.mpc.party;

import java.util.Arrays;

/** Transposes between one 64-bit value for each lane and 64 bit planes. */
public final class BitMatrix {
  private BitMatrix() {}

  /** Returns the 64 planes of {@code values}, least significant first. */
  public static long[][] convertToPlanes(long[] values) {
    long[][] planes = new long[Long.SIZE][Math.ceilDiv(values.length, Long.SIZE)];
    for (int word = 0; word < planes[0].length; word++) {
      long[] submatrix = Arrays.copyOfRange(values, word * Long.SIZE, (word + 1) * Long.SIZE);
      transposeSubmatrix(submatrix);
      for (int bit = 0; bit < Long.SIZE; bit++) {
        planes[bit][word] = submatrix[bit];
      }
    }
    return planes;
  }

  /** Returns the first {@code laneCount} lanes of 64 planes as values. */
  public static long[] convertToValues(long[][] planes, int laneCount) {
    long[] values = new long[laneCount];
    long[] submatrix = new long[Long.SIZE];
    for (int lane = 0; lane < laneCount; lane += Long.SIZE) {
      for (int bit = 0; bit < Long.SIZE; bit++) {
        submatrix[bit] = planes[bit][lane / Long.SIZE];
      }
      transposeSubmatrix(submatrix);
      System.arraycopy(submatrix, 0, values, lane, Math.min(Long.SIZE, laneCount - lane));
    }
    return values;
  }

  /** Swaps the off-diagonal quarters of ever smaller squares. */
  private static void transposeSubmatrix(long[] rows) {
    long mask = 0xffff_ffffL;
    for (int size = 32; size > 0; size /= 2, mask ^= mask << size) {
      for (int row = 0; row < Long.SIZE; row = (row + size + 1) & ~size) {
        long difference = ((rows[row] >>> size) ^ rows[row + size]) & mask;
        rows[row] ^= difference << size;
        rows[row + size] ^= difference;
      }
    }
  }
}
