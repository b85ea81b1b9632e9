package org.ruvale.aggregator.standby;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.Comparator;
import java.util.List;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.query.expression.Input;
import org.ruvale.sharing.ColumnSharing;

/**
 * The replicated results of {@code has_code} calls, which are most of the gates of a record
 * expression. Studies vary their periods more than their code sets, so these are reused more often
 * than whole columns. Three workers' entries belong together only if their generations are equal.
 */
final class CodeMatchCache {
  private static final int HEAP_PERCENT = 5;
  private static final Comparator<Entry> ORDER =
      Comparator.comparingInt((Entry entry) -> entry.chunks().size())
          .thenComparingLong(Entry::generation);

  /** The layout's id covers the data dictionary. */
  record Key(String site, String layoutId, Input.HasCode call) {}

  /** One plane for each of the site's first full chunks. */
  record Entry(long generation, List<SharedPlane> chunks) {
    static final Entry EMPTY = new Entry(0, List.of());
  }

  private final Cache<Key, Entry> cache =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(Runtime.getRuntime().maxMemory() / 100 * HEAP_PERCENT)
          .weigher((Key _, Entry entry) ->
              entry.chunks().size() * 2 * (ColumnSharing.CHUNK_ROWS / Byte.SIZE))
          .build();

  Entry getEntry(Key key) {
    Entry entry = cache.getIfPresent(key);
    return entry == null ? Entry.EMPTY : entry;
  }

  /** Adds an entry. Of two concurrent sessions, the same one wins on every worker. */
  void addEntry(Key key, Entry entry) {
    cache.asMap().merge(key, entry, (left, right) -> ORDER.compare(left, right) > 0 ? left : right);
  }

  /** Removes an entry that the other workers of a triple lack. */
  void removeEntry(Key key, Entry entry) {
    cache.asMap().remove(key, entry);
  }

  void invalidateSite(String site) {
    cache.asMap().keySet().removeIf(key -> key.site().equals(site));
  }
}
