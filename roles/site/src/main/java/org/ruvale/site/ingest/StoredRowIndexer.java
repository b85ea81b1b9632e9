package org.ruvale.site.ingest;

import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.RecordIndex;
import org.ruvale.site.log.RowGroupReference;

/**
 * Fills the indexes that an upload needs, so that the first one after a start, a failover or a
 * large batch does not wait for them. One thread calls it.
 */
final class StoredRowIndexer {
  /** An upload indexes this many rows in under a core-second. */
  private static final int MAX_UNINDEXED_ROW_COUNT = 100_000;

  private final BatchLog log;
  private final RecordIndex index;
  private final IdentityIndex identities;
  private final PaddedPatientIds paddedIds;
  private long indexedRowCount;

  StoredRowIndexer(
      BatchLog log, RecordIndex index, IdentityIndex identities, PaddedPatientIds paddedIds) {
    this.log = log;
    this.index = index;
    this.identities = identities;
    this.paddedIds = paddedIds;
  }

  /** Indexes one row group at a time, which takes one core and holds no lock for long. */
  void indexNewRows() throws InterruptedException {
    long endRow = log.getRowCount();
    if (endRow - indexedRowCount <= MAX_UNINDEXED_ROW_COUNT) {
      return;
    }
    for (RowGroupReference group : log.listRowGroups(indexedRowCount, endRow).toList()) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      index.indexRows(group.getFirstRow(), group.getEndRow());
      identities.indexRows(group.getFirstRow(), group.getEndRow());
      paddedIds.indexRows(group.getEndRow());
      indexedRowCount = group.getEndRow();
    }
  }
}
