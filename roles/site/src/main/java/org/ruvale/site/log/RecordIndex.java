package org.ruvale.site.log;

import com.google.common.base.Ascii;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.ruvale.site.input.Header;
import org.ruvale.site.input.NumericText;
import org.ruvale.site.segment.RowGroup;
import org.ruvale.wire.SiteRowRange;

/**
 * The record key of each stored row, in 8 bytes of memory a row. A row group is indexed at its
 * first use. Thread-safe.
 */
public final class RecordIndex {
  private final BatchLog log;
  private final ToLongFunction<String> computeKey;
  private final int threadCount;
  private final Map<Long, IndexedRowGroup> rowGroupsByFirstRow = new ConcurrentHashMap<>();

  /**
   * A row group with the key of each of its rows, and its withdrawals and age corrections.
   *
   * @param spellings two bits for each row, which distinguish the spellings of a hexadecimal id
   * @param erasedRows belong to no record, and repeat a neighbour's key so that the keys ascend
   * @param isSorted whether the keys ascend, which those of an earlier release need not
   */
  public record IndexedRowGroup(
      RowGroupReference reference,
      long[] keys,
      BitSet withdrawals,
      BitSet ageCorrections,
      BitSet spellings,
      BitSet erasedRows,
      boolean isSorted) {
    /** Returns the rows with one of {@code sortedKeys}, in time that follows the fewer keys. */
    public BitSet findRows(long[] sortedKeys) {
      var rows = new BitSet();
      int start = isSorted ? findFirstIndex(sortedKeys, keys[0]) : 0;
      int limit = start + keys.length;
      if (isSorted && (limit >= sortedKeys.length || sortedKeys[limit] > keys[keys.length - 1])) {
        for (int index = start;
            index < sortedKeys.length && sortedKeys[index] <= keys[keys.length - 1];
            index++) {
          for (int row = findFirstIndex(keys, sortedKeys[index]);
              row < keys.length && keys[row] == sortedKeys[index];
              row++) {
            rows.set(row);
          }
        }
        rows.andNot(erasedRows);
        return rows;
      }
      for (int row = 0; row < keys.length; row++) {
        rows.set(row, Arrays.binarySearch(sortedKeys, keys[row]) >= 0);
      }
      rows.andNot(erasedRows);
      return rows;
    }

    /** Returns the index of the first element that is at least {@code key}. */
    private static int findFirstIndex(long[] sorted, long key) {
      int index = Arrays.binarySearch(sorted, key);
      while (index > 0 && sorted[index - 1] == key) {
        index--;
      }
      return index < 0 ? ~index : index;
    }
  }

  public RecordIndex(BatchLog log, ToLongFunction<String> computeKey, int threadCount) {
    this.log = log;
    this.computeKey = computeKey;
    this.threadCount = threadCount;
  }

  /**
   * Returns, in log order, the row groups of the given rows that have one of {@code sortedKeys}.
   */
  public Stream<IndexedRowGroup> findRowGroups(long firstRow, long endRow, long[] sortedKeys) {
    return listRowGroups(firstRow, endRow)
        .filter(rowGroup -> !rowGroup.findRows(sortedKeys).isEmpty());
  }

  /**
   * Returns the rows before {@code endRow} that are no withdrawal and the last of their key. This
   * serves statistics: the few different records with one key count as one.
   */
  public BitSet findLiveRows(long endRow) {
    var liveRows = new BitSet();
    var laterKeys = new LongOpenHashSet(Math.toIntExact(endRow));
    for (IndexedRowGroup rowGroup : listRowGroups(0, endRow).toList().reversed()) {
      long firstRow = rowGroup.reference().getFirstRow();
      for (int row = (int) Math.min(rowGroup.keys().length, endRow - firstRow) - 1;
          row >= 0;
          row--) {
        if (!rowGroup.erasedRows().get(row)
            && laterKeys.add(rowGroup.keys()[row] + getSpelling(rowGroup, row))
            && !rowGroup.withdrawals().get(row)) {
          liveRows.set((int) firstRow + row);
        }
      }
    }
    return liveRows;
  }

  /**
   * Returns the ids in {@code laterRanges} that have the key of a row from {@code firstRow} to
   * before {@code endRow}. They include every such record that has a row in those ranges.
   */
  public Set<String> findLaterRecordIds(
      long firstRow, long endRow, List<SiteRowRange> laterRanges) {
    if (laterRanges.isEmpty()) {
      return Set.of();
    }
    long[] keys =
        listRowGroups(firstRow, endRow)
            .flatMapToLong(group -> Arrays.stream(group.keys()))
            .sorted()
            .toArray();
    Set<String> recordIds = new HashSet<>();
    for (SiteRowRange range : laterRanges) {
      for (IndexedRowGroup group :
          findRowGroups(range.getFirstRow(), range.getEndRow(), keys).toList()) {
        String[] ids = log.readRowGroup(group.reference()).readTexts(Header.RECORD_ID);
        for (int index = 0; index < ids.length; index++) {
          long row = group.reference().getFirstRow() + index;
          if (row >= range.getFirstRow()
              && row < range.getEndRow()
              && Arrays.binarySearch(keys, group.keys()[index]) >= 0) {
            recordIds.add(ids[index]);
          }
        }
      }
    }
    return recordIds;
  }

  /** Reads those of the given rows that are not indexed yet. */
  public void indexRows(long firstRow, long endRow) {
    log.listRowGroups(firstRow, endRow)
        .filter(this::needsIndexing)
        .gather(Gatherers.mapConcurrent(threadCount, this::indexRowGroup))
        .forEach(rowGroup -> rowGroupsByFirstRow.put(rowGroup.reference().getFirstRow(), rowGroup));
  }

  private boolean needsIndexing(RowGroupReference rowGroup) {
    IndexedRowGroup indexed = rowGroupsByFirstRow.get(rowGroup.getFirstRow());
    return indexed == null
        || indexed.erasedRows().cardinality() < log.getErasedRows().countRows(rowGroup);
  }

  /** Returns the record key of each row of {@code rowGroup}. */
  public long[] getKeys(RowGroupReference rowGroup) {
    IndexedRowGroup indexed = rowGroupsByFirstRow.get(rowGroup.getFirstRow());
    if (indexed == null) {
      indexed = indexRowGroup(rowGroup);
      rowGroupsByFirstRow.put(rowGroup.getFirstRow(), indexed);
    }
    return indexed.keys();
  }

  /** Returns the row groups of the given rows, in log order. */
  public Stream<IndexedRowGroup> listRowGroups(long firstRow, long endRow) {
    indexRows(firstRow, endRow);
    return log.listRowGroups(firstRow, endRow)
        .map(rowGroup -> rowGroupsByFirstRow.get(rowGroup.getFirstRow()));
  }

  /** Indexes a batch that is not in the log yet, and keeps nothing of it. */
  List<IndexedRowGroup> indexBatch(StoredBatch batch) {
    return batch.segment().getRowGroups().stream()
        .map(frame -> new RowGroupReference(batch, frame))
        .gather(Gatherers.mapConcurrent(threadCount, this::indexRowGroup))
        .toList();
  }

  private IndexedRowGroup indexRowGroup(RowGroupReference reference) {
    RowGroup rowGroup = log.readRowGroup(reference);
    String[] recordIds = rowGroup.readTexts(Header.RECORD_ID);
    long[] keys = new long[recordIds.length];
    boolean isSorted = keys.length > 0;
    var erasedRows = new BitSet();
    for (int row = 0; row < keys.length; row++) {
      long previousKey = row == 0 ? Long.MIN_VALUE : keys[row - 1];
      erasedRows.set(row, recordIds[row].isEmpty());
      keys[row] = erasedRows.get(row) ? previousKey : computeKey.applyAsLong(recordIds[row]);
      isSorted &= previousKey <= keys[row];
    }
    return new IndexedRowGroup(
        reference,
        keys,
        readFlags(rowGroup, RowGroup.DELETED),
        readFlags(rowGroup, RowGroup.AGE_CORRECTION),
        findSpellings(recordIds),
        erasedRows,
        isSorted);
  }

  private static BitSet findSpellings(String[] recordIds) {
    var spellings = new BitSet();
    for (int row = 0; row < recordIds.length; row++) {
      String recordId = recordIds[row];
      if (NumericText.normalizeHexadecimalId(recordId).isPresent()) {
        spellings.set(2 * row, !Ascii.toLowerCase(recordId).equals(recordId));
        spellings.set(2 * row + 1, recordId.startsWith("{"));
      }
    }
    return spellings;
  }

  private static int getSpelling(IndexedRowGroup rowGroup, int row) {
    return (rowGroup.spellings().get(2 * row) ? 1 : 0)
        + (rowGroup.spellings().get(2 * row + 1) ? 2 : 0);
  }

  private static BitSet readFlags(RowGroup rowGroup, String column) {
    long[] values = rowGroup.readValues(column);
    var flags = new BitSet();
    for (int row = 0; row < values.length; row++) {
      flags.set(row, values[row] == 1);
    }
    return flags;
  }
}
