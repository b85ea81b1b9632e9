package org.ruvale.site.ingest;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.RowGroupReference;
import org.ruvale.site.segment.RowGroup;

/** The identity summaries of the stored rows, replaced ones included. Thread-safe. */
final class IdentityIndex {
  private final BatchLog log;
  private final int threadCount;
  private final Map<Long, Entry> entriesByFirstRow = new HashMap<>();

  /** One row group. */
  record Entry(IdentityRows rows, BitSet rowsWithAge) {}

  IdentityIndex(BatchLog log, int threadCount) {
    this.log = log;
    this.threadCount = threadCount;
  }

  /** Reads those of the given rows that are not in memory yet. */
  synchronized void indexRows(long firstRow, long endRow) {
    log
        .listRowGroups(firstRow, endRow)
        .filter(group -> !entriesByFirstRow.containsKey(group.getFirstRow()))
        .toList()
        .stream()
        .gather(
            Gatherers.mapConcurrent(
                threadCount, group -> Map.entry(group.getFirstRow(), readEntry(group))))
        .forEachOrdered(entry -> entriesByFirstRow.put(entry.getKey(), entry.getValue()));
  }

  /** Returns an entry for each row group before {@code endRow}, in log order. */
  synchronized List<Entry> listEntries(long endRow) {
    indexRows(0, endRow);
    return log.listRowGroups(0, endRow)
        .map(group -> requireNonNull(entriesByFirstRow.get(group.getFirstRow())))
        .toList();
  }

  private Entry readEntry(RowGroupReference reference) {
    RowGroup rowGroup = log.readRowGroup(reference);
    long[] ages = rowGroup.readValues(ColumnEncoding.AGE.name());
    var rowsWithAge = new BitSet(ages.length);
    for (int row = 0; row < ages.length; row++) {
      rowsWithAge.set(row, ages[row] != RowGroup.NULL);
    }
    return new Entry(IdentityRows.readStoredRows(rowGroup), rowsWithAge);
  }
}
