package org.ruvale.aggregator.standby;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.util.Optional;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.query.expression.Input;

/**
 * The replicated results of {@code has_code} calls, which are most of the gates of a record
 * expression. Studies vary their periods more than their code sets, so these are reused more often
 * than whole columns. Three workers' entries belong together only if their generations are equal.
 */
final class CodeMatchCache {
  private static final int HEAP_PERCENT = 5;
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /** {@code chunkId} covers the layout, and so the data dictionary. */
  record Key(SiteChunk chunk, ByteString chunkId, Input.HasCode call, int partyIndex) {}

  record Entry(long generation, SharedPlane plane) {}

  private final Cache<Key, Entry> cache =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(Runtime.getRuntime().maxMemory() / 100 * HEAP_PERCENT)
          .weigher((Key key, Entry _) ->
              ENTRY_OVERHEAD_BYTES + 2 * key.chunk().getWordCount() * Long.BYTES)
          .build();

  Optional<Entry> findEntry(Key key) {
    return Optional.ofNullable(cache.getIfPresent(key));
  }

  /** Adds an entry. Of two concurrent sessions, the same one wins on every worker. */
  void addEntry(Key key, Entry entry) {
    cache
        .asMap()
        .merge(key, entry, (left, right) -> left.generation() > right.generation() ? left : right);
  }

  /** Removes an entry that the other workers of a triple lack. */
  void removeEntry(Key key, Entry entry) {
    cache.asMap().remove(key, entry);
  }

  void invalidateSite(String site) {
    cache.asMap().keySet().removeIf(key -> key.chunk().site().equals(site));
  }
}
