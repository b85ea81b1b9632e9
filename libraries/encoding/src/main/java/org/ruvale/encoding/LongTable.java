package org.ruvale.encoding;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * A map from nonzero keys to nonzero values, with linear probing. It is larger than a core's cache,
 * so a key and its value share a cache line, and the lookups of a record overlap. Immutable.
 */
final class LongTable {
  private static final float MAX_LOAD_FACTOR = 0.6f;

  /** Pairs of a key and its value. Both are 0 in an empty slot. */
  private final long[] slots;

  LongTable(LongSet keys, LongUnaryOperator getValue) {
    slots = new long[2 * HashCommon.arraySize(keys.size() + 1, MAX_LOAD_FACTOR)];
    keys.forEach((long key) -> {
      long value = getValue.applyAsLong(key);
      if (key != 0 && value != 0) {
        int offset = findOffset(key);
        slots[offset] = key;
        slots[offset + 1] = value;
      }
    });
  }

  /** Returns 0 for an absent key. */
  long getValue(long key) {
    return slots[findOffset(key) + 1];
  }

  /** Returns the {@link #getValue} of each key. */
  long[] getValues(long[] keys) {
    long[] values = new long[keys.length];
    // No branch depends on these loads, so their cache misses are concurrent.
    for (int index = 0; index < keys.length; index++) {
      values[index] = slots[getFirstOffset(keys[index])];
    }
    for (int index = 0; index < keys.length; index++) {
      values[index] = values[index] == 0 || keys[index] == 0 ? 0 : getValue(keys[index]);
    }
    return values;
  }

  long[] listKeys() {
    return IntStream.range(0, slots.length / 2)
        .mapToLong(slot -> slots[2 * slot])
        .filter(key -> key != 0)
        .toArray();
  }

  private int getFirstOffset(long key) {
    return (int) HashCommon.murmurHash3(key) & (slots.length - 2);
  }

  private int findOffset(long key) {
    int offset = getFirstOffset(key);
    while (slots[offset] != key && slots[offset] != 0) {
      offset = (offset + 2) & (slots.length - 2);
    }
    return offset;
  }
}
