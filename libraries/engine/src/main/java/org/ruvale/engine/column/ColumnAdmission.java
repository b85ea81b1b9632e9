package org.ruvale.engine.column;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;

/**
 * Decides which columns enter a cache. Most queries have a filter column that no later query uses;
 * in an LRU cache those evict the wide columns, which take seconds to fetch again. See
 * journal/decisions/share-caches.md.
 */
public final class ColumnAdmission {

  private static final int MAX_RECENT_COLUMN_COUNT = 4096;

  private final Cache<HashCode, Long> firstSessionByColumn =
      CacheBuilder.newBuilder().maximumSize(MAX_RECENT_COLUMN_COUNT).build();

  /** Records a use of {@code column}, and returns whether its shares should be cached. */
  public boolean admitColumn(Column column, long sessionId) {
    long firstSessionId =
        firstSessionByColumn.asMap().computeIfAbsent(column.digest(), _ -> sessionId);
    return firstSessionId != sessionId || column.isWide();
  }
}
