package org.ruvale.shuffler.files;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.function.IntToLongFunction;

/**
 * The build side of a hash join with a file. A bit filter rejects most absent keys in the cache.
 */
public final class KeyIndex {
  public static final int ABSENT = -1;
  private static final int MIN_FILTER_BITS_PER_KEY = 16;
  private static final int MIN_FILTER_BITS = 1 << 18;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private final Long2IntOpenHashMap indexesByKey;
  private final long[] filter;
  private final int hashShift;

  /** Indexes the keys that {@code getKey} returns for the indexes below {@code keyCount}. */
  public KeyIndex(int keyCount, IntToLongFunction getKey) {
    indexesByKey = new Long2IntOpenHashMap(keyCount);
    indexesByKey.defaultReturnValue(ABSENT);
    hashShift =
        Long.numberOfLeadingZeros(
            Math.max(MIN_FILTER_BITS, (long) MIN_FILTER_BITS_PER_KEY * keyCount) - 1);
    filter = new long[(int) ((-1L >>> hashShift) / Long.SIZE) + 1];
    for (int index = 0; index < keyCount; index++) {
      long key = getKey.applyAsLong(index);
      long bit = computeBit(key);
      filter[(int) (bit >>> 6)] |= 1L << bit;
      indexesByKey.put(key, index);
    }
  }

  /** Returns the last index of {@code key}, or {@link #ABSENT}. */
  public int findIndex(long key) {
    long bit = computeBit(key);
    return (filter[(int) (bit >>> 6)] & (1L << bit)) == 0 ? ABSENT : indexesByKey.get(key);
  }

  private long computeBit(long key) {
    return (key * GOLDEN_RATIO) >>> hashShift;
  }
}
