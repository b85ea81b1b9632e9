package org.ruvale.linker.shard;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/**
 * Immutable index entries, sorted by block key and serial, in 8.5 bytes each or less. Keys are
 * uniformly random, so a directory over their leading bits finds a block in two cache misses.
 */
final class SortedRun {
  /** A bucket has 8 to 16 entries on average, which is one or two cache lines. */
  private static final int BUCKET_SIZE_BITS = 3;

  private static final int DIGIT_BITS = 11;
  private static final int PARTITION_BITS = Integer.SIZE - 2 * DIGIT_BITS;

  /** Below this size, the counters of a pass cost more than its entries. */
  private static final int MIN_COUNTING_SORT_SIZE = 256;

  private final long[] entries;
  private final int bucketBits;

  /** The index of each bucket's first entry, and then the entry count. */
  private final int[] bucketStarts;

  private final int maxSerial;

  /** Takes ownership of {@code sortedEntries}. */
  private SortedRun(long[] sortedEntries) {
    entries = sortedEntries;
    bucketBits = getBucketBits(entries.length);
    bucketStarts = computeBucketStarts(List.of(entries), bucketBits);
    maxSerial = Arrays.stream(entries).mapToInt(entry -> (int) entry).max().orElse(-1);
  }

  static long packEntry(int key, int serial) {
    return (long) key << Integer.SIZE | serial;
  }

  /**
   * Sorts {@linkplain #packEntry packed entries} whose serials ascend. The sort is stable, so it
   * needs only the keys: one counting pass divides them into partitions that fit the processor's
   * cache, and two more sort each partition by the other bits, the low ones first.
   */
  static SortedRun sortEntries(List<long[]> batches) {
    int entryCount = batches.stream().mapToInt(batch -> batch.length).sum();
    long[] entries = new long[entryCount];
    int[] positions = computeBucketStarts(batches, PARTITION_BITS);
    for (long[] batch : batches) {
      for (long entry : batch) {
        entries[positions[getBucket(entry, PARTITION_BITS)]++] = entry;
      }
    }
    long[] buffer = new long[0];
    int start = 0;
    for (int end : positions) {
      if (end - start < MIN_COUNTING_SORT_SIZE) {
        Arrays.sort(entries, start, end);
      } else {
        buffer = LongArrays.grow(buffer, end - start, 0);
        sortByDigit(entries, start, buffer, 0, end - start, Integer.SIZE);
        sortByDigit(buffer, 0, entries, start, end - start, Integer.SIZE + DIGIT_BITS);
      }
      start = end;
    }
    return new SortedRun(entries);
  }

  private static void sortByDigit(
      long[] source, int sourceStart, long[] target, int targetStart, int length, int shift) {
    int mask = (1 << DIGIT_BITS) - 1;
    int[] positions = new int[mask + 2];
    positions[0] = targetStart;
    for (int index = sourceStart; index < sourceStart + length; index++) {
      positions[((int) (source[index] >>> shift) & mask) + 1]++;
    }
    for (int digit = 1; digit <= mask; digit++) {
      positions[digit] += positions[digit - 1];
    }
    for (int index = sourceStart; index < sourceStart + length; index++) {
      target[positions[(int) (source[index] >>> shift) & mask]++] = source[index];
    }
  }

  int getEntryCount() {
    return entries.length;
  }

  /**
   * Returns for each key the number of entries that sort before its serial {@code serialCount}.
   * Each step is a loop over all keys, so that the processor overlaps their cache misses.
   */
  int[] findEnds(int[] keys, int serialCount) {
    int[] lows = new int[keys.length];
    int[] highs = new int[keys.length];
    for (int index = 0; index < keys.length; index++) {
      int bucket = getBucket(packEntry(keys[index], 0), bucketBits);
      lows[index] = bucketStarts[bucket];
      highs[index] = bucketStarts[bucket + 1];
    }
    for (int remainingBits = -1; remainingBits != 0 && entries.length > 0; ) {
      remainingBits = 0;
      for (int index = 0; index < keys.length; index++) {
        // A step of a binary search without a branch, which would wait for the entry.
        int low = lows[index];
        int high = highs[index];
        int middle = (low + high) >>> 1;
        long entry = entries[Math.min(middle, entries.length - 1)];
        long key = keys[index];
        // The mask is all ones if the entry sorts first. The halves subtract without overflow.
        int mask =
            (int) ((((entry >> Integer.SIZE) - key) + (((int) entry - serialCount) >> 31)) >> 63);
        lows[index] = Math.min(high, low + ((middle + 1 - low) & mask));
        highs[index] = middle + ((high - middle) & mask);
        remainingBits |= highs[index] - lows[index];
      }
    }
    return lows;
  }

  /**
   * Appends a block's serials before the index {@code end}, latest first, up to {@code maxSize}.
   */
  void appendSerials(int key, int end, int maxSize, IntArrayList output) {
    for (int index = end - 1;
        index >= 0 && entries[index] >> Integer.SIZE == key && output.size() < maxSize;
        index--) {
      output.add((int) entries[index]);
    }
  }

  SortedRun mergeWith(SortedRun other) {
    long[] merged = new long[entries.length + other.entries.length];
    int index = 0;
    int target = 0;
    for (long entry : other.entries) {
      while (index < entries.length && entries[index] <= entry) {
        merged[target++] = entries[index++];
      }
      merged[target++] = entry;
    }
    System.arraycopy(entries, index, merged, target, entries.length - index);
    return new SortedRun(merged);
  }

  /** Returns the entries whose serial is below {@code serialCount}. */
  SortedRun truncateTo(int serialCount) {
    return maxSerial < serialCount
        ? this
        : new SortedRun(
            Arrays.stream(entries).filter(entry -> (int) entry < serialCount).toArray());
  }

  private static int[] computeBucketStarts(List<long[]> batches, int bucketBits) {
    int[] starts = new int[(1 << bucketBits) + 1];
    for (long[] batch : batches) {
      for (long entry : batch) {
        starts[getBucket(entry, bucketBits) + 1]++;
      }
    }
    for (int bucket = 1; bucket < starts.length; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    return starts;
  }

  private static int getBucketBits(int entryCount) {
    return Math.max(
        0, Integer.SIZE - 1 - Integer.numberOfLeadingZeros(entryCount) - BUCKET_SIZE_BITS);
  }

  /** Returns the leading bits of an entry, in the order of signed numbers. */
  private static int getBucket(long entry, int bucketBits) {
    return (int) ((entry ^ Long.MIN_VALUE) >>> Integer.SIZE >>> (Integer.SIZE - bucketBits));
  }
}
