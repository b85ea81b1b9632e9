package org.ruvale.linker.search;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Striped;
import java.util.Arrays;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;
import org.ruvale.linker.shard.ShardReader;

/**
 * The oversized blocks of a sequence of views, so that a later view sorts only the records that are
 * new. Thread-safe.
 */
final class SplitBlockCache {
  /** Bounds the encodings that a worker holds while it loads a block. */
  private static final int MAX_READ_RECORD_COUNT = 1 << 14;

  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** A block as of the view with the token {@code viewKey}, at {@code serialCount} serials. */
  private record Entry(
      Object viewKey, int serialCount, SortedNeighbourhoods neighbourhoods, Block block) {}

  private final Striped<Lock> locks = Striped.lock(256);
  private final Cache<Long, Entry> entries =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_BYTES)
          .<Long, Entry>weigher(
              (_, entry) -> Ints.saturatedCast(entry.neighbourhoods().estimateBytes()))
          .build();

  /**
   * Returns whether a load of the block reads only the records that are new since an earlier one.
   */
  boolean containsBlock(long blockKey) {
    return entries.asMap().containsKey(blockKey);
  }

  /** Returns a split block that was loaded for this very view. */
  @Nullable Block findBlock(long blockKey, View view) {
    Entry entry = entries.getIfPresent(blockKey);
    return entry != null && entry.viewKey().equals(view.getKey()) ? entry.block() : null;
  }

  /**
   * Loads a block that may be oversized.
   *
   * @param knownSerials all members, latest first, or null to look them up
   */
  Block loadBlock(long blockKey, int @Nullable [] knownSerials, View view, ShardReader shards) {
    Lock lock = locks.get(blockKey);
    lock.lock();
    try {
      Block cached = findBlock(blockKey, view);
      if (cached != null) {
        return cached;
      }
      int[] serials =
          knownSerials != null
              ? knownSerials
              : shards.findBlocks(new long[] {blockKey}, Integer.MAX_VALUE)[0];
      return Block.isSplit(serials, view)
          ? updateBlock(blockKey, serials, view, shards)
          : Block.createWhole(serials, view);
    } finally {
      lock.unlock();
    }
  }

  private Block updateBlock(long blockKey, int[] serials, View view, ShardReader shards) {
    Entry previous = entries.getIfPresent(blockKey);
    int knownSerialCount = previous == null ? 0 : previous.serialCount();
    int[] newSerials =
        Arrays.stream(serials).takeWhile(serial -> serial >= knownSerialCount).sorted().toArray();
    SortedNeighbourhoods neighbourhoods =
        previous == null ? SortedNeighbourhoods.EMPTY : previous.neighbourhoods();
    for (int start = 0; start < newSerials.length; start += MAX_READ_RECORD_COUNT) {
      int end = Math.min(newSerials.length, start + MAX_READ_RECORD_COUNT);
      int[] readSerials = Arrays.copyOfRange(newSerials, start, end);
      neighbourhoods =
          neighbourhoods.addRecords(blockKey, readSerials, shards.readEncodings(readSerials));
    }
    Block block = Block.createSplit(serials, neighbourhoods, view);
    int serialCount = Math.max(knownSerialCount, view.getPosition().getSerialCount());
    entries.put(blockKey, new Entry(view.getKey(), serialCount, neighbourhoods, block));
    return block;
  }
}
