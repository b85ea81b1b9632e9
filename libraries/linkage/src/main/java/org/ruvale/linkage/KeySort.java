package org.ruvale.linkage;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Sorts non-negative keys together with their values, by key and then by value. */
final class KeySort {
  private KeySort() {}

  /**
   * Sorts the first {@code length} pairs. Those of all but a huge component fit in one long each,
   * for which the JDK's sort is vectorized.
   */
  static void sortPairs(long[] keys, long[] values, int length) {
    long keyBits = 0;
    long valueBits = 0;
    for (int index = 0; index < length; index++) {
      keyBits |= keys[index];
      valueBits |= values[index];
    }
    int shift = Long.SIZE - Long.numberOfLeadingZeros(valueBits);
    if (shift >= Long.numberOfLeadingZeros(keyBits)) {
      LongArrays.quickSort(keys, values, 0, length);
      return;
    }
    for (int index = 0; index < length; index++) {
      keys[index] = keys[index] << shift | values[index];
    }
    Arrays.sort(keys, 0, length);
    for (int index = 0; index < length; index++) {
      values[index] = keys[index] & ((1L << shift) - 1);
      keys[index] >>>= shift;
    }
  }
}
