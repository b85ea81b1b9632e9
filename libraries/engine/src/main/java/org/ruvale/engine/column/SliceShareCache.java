package org.ruvale.engine.column;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ruvale.engine.layout.Slice;
import org.ruvale.mpc.party.SharedPlane;

/**
 * Replicated shares in layout order. A hit saves the fetch, the permutation and the resharing.
 *
 * <p>Three workers' entries belong together only if one session made them, so each carries that
 * session's generation. Eviction is strict LRU: the workers of a triple see the same accesses, and
 * so mostly keep the same entries. The entries are soft, so a full heap costs cache misses and not
 * the process.
 */
public final class SliceShareCache {
  private static final int PLANE_OVERHEAD_BYTES = 96;

  /**
   * Identifies a value.
   *
   * @param excludedSites the positions of the sites whose rows are zeros; must not be modified
   */
  public record Key(HashCode column, BitSet excludedSites, Slice.Id slice) {}

  /**
   * One worker's shares of a column's planes in a slice.
   *
   * @param generation positive, and greater for a later session of one leader
   */
  public record Entry(long generation, List<SharedPlane> planes) {}

  private final Cache<Key, Entry> cache;
  private final long maxBytes;

  public SliceShareCache(long maxBytes) {
    this.maxBytes = maxBytes;
    cache =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .softValues()
            .maximumWeight(maxBytes)
            .weigher((Key _, Entry entry) -> countBytes(entry))
            .build();
  }

  public long getMaxBytes() {
    return maxBytes;
  }

  /** Returns the size of all entries. It visits each of them, so it is for metrics only. */
  public long countCachedBytes() {
    return cache.asMap().values().stream().mapToLong(SliceShareCache::countBytes).sum();
  }

  public @Nullable Entry findEntry(Key key) {
    return cache.getIfPresent(key);
  }

  /** Adds an entry. Of two concurrent sessions, the same one wins on every worker. */
  public void addEntry(Key key, Entry entry) {
    cache
        .asMap()
        .merge(key, entry, (left, right) -> left.generation() > right.generation() ? left : right);
  }

  /** Removes an entry that the other workers of a triple lack. */
  public void removeEntry(Key key, Entry entry) {
    cache.asMap().remove(key, entry);
  }

  public void clear() {
    cache.invalidateAll();
  }

  /** Removes the entries of all slices of these segments. */
  public void evictSegments(Set<ByteString> segmentDigests) {
    if (!segmentDigests.isEmpty()) {
      cache.asMap().keySet().removeIf(key -> segmentDigests.contains(key.slice().segmentDigest()));
    }
  }

  private static int countBytes(Entry entry) {
    return entry.planes().stream()
        .mapToInt(plane -> PLANE_OVERHEAD_BYTES + 2 * Long.BYTES * plane.own().length)
        .sum();
  }
}
