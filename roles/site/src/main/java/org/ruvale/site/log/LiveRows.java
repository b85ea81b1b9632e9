package org.ruvale.site.log;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.ruvale.controlclient.LiveRowDigest;
import org.ruvale.site.input.Header;
import org.ruvale.site.log.RecordIndex.IndexedRowGroup;
import org.ruvale.site.segment.TextColumn;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.SiteLiveRowRequest;

/**
 * Computes a batch's {@link LiveRowDigest} from the stored segments. A row is live if it is the
 * last with its {@code record_id}, and no withdrawal.
 */
public record LiveRows(BatchLog log, RecordIndex index) {
  /** Bounds the record ids in memory. */
  private static final int MAX_KEYS_PER_PASS = 1 << 19;

  /**
   * Returns the digest after a batch whose segment is stored.
   *
   * @param entry has the batch's {@code digest}, and a {@code first_row} that the log has reached
   */
  public long computeDigest(ControlBatch entry) throws IOException {
    long endRow = entry.getFirstRow();
    ControlBatch previous =
        endRow == 0 ? ControlBatch.getDefaultInstance() : log.getBatchOfRow(endRow - 1).entry();
    long coveredRowCount = previous.hasLiveRowDigest() ? endRow : 0;
    List<IndexedRowGroup> covered = index.listRowGroups(0, coveredRowCount).toList();
    List<IndexedRowGroup> added =
        Stream.concat(
                index.listRowGroups(coveredRowCount, endRow),
                index.indexBatch(log.openBatch(entry)).stream())
            .toList();
    return previous.getLiveRowDigest() + sumChanges(covered, added, coveredRowCount, _ -> true);
  }

  /** Returns the digest of a log that has only the requested rows, which this log must hold. */
  public long computeDigest(SiteLiveRowRequest request) {
    BitSet rows = new BitSet();
    rows.set(0, Math.toIntExact(request.getEndRow()));
    request
        .getExcludedRowsList()
        .forEach(range ->
            rows.clear(Math.toIntExact(range.getFirstRow()), Math.toIntExact(range.getEndRow())));
    return sumChanges(
        List.of(),
        index.listRowGroups(0, request.getEndRow()).toList(),
        0,
        row -> rows.get((int) row));
  }

  /** Returns what the included rows of {@code added} add to the digest of {@code covered}. */
  private long sumChanges(
      List<IndexedRowGroup> covered,
      List<IndexedRowGroup> added,
      long coveredRowCount,
      LongPredicate isIncludedRow) {
    long digest = 0;
    for (IndexedRowGroup group : added) {
      for (int row = 0; row < group.keys().length; row++) {
        if (isIncludedRow.test(group.reference().getFirstRow() + row)) {
          digest += hashRow(group, row);
        }
      }
    }
    var replacedDigest = new LongAdder();
    visitReplacedRows(
        covered,
        added,
        coveredRowCount,
        isIncludedRow,
        row -> replacedDigest.add(LiveRowDigest.hashRow(row)));
    return digest - replacedDigest.sum();
  }

  /**
   * Passes each row that is no withdrawal, and that a row from {@code firstRow} to before {@code
   * endRow} replaces. Both are boundaries of batches.
   */
  public void forEachReplacedRow(long firstRow, long endRow, LongConsumer consumer) {
    if (firstRow < endRow) {
      visitReplacedRows(
          index.listRowGroups(0, firstRow).toList(),
          index.listRowGroups(firstRow, endRow).toList(),
          firstRow,
          _ -> true,
          consumer);
    }
  }

  private void visitReplacedRows(
      List<IndexedRowGroup> covered,
      List<IndexedRowGroup> added,
      long coveredRowCount,
      LongPredicate isIncludedRow,
      LongConsumer consumer) {
    long[] keys = findRepeatedKeys(covered, added);
    for (int start = 0; start < keys.length; start += MAX_KEYS_PER_PASS) {
      visitSelectedRows(
          Stream.concat(covered.stream(), added.stream()).toList(),
          coveredRowCount,
          isIncludedRow,
          Arrays.copyOfRange(keys, start, Math.min(keys.length, start + MAX_KEYS_PER_PASS)),
          consumer);
    }
  }

  /** Returns the keys of {@code added} that more than one row has, in ascending order. */
  private static long[] findRepeatedKeys(
      List<IndexedRowGroup> covered, List<IndexedRowGroup> added) {
    long[] addedKeys =
        Longs.concat(added.stream().map(IndexedRowGroup::keys).toArray(long[][]::new));
    Arrays.parallelSort(addedKeys);
    LongSet keys = new LongOpenHashSet();
    for (int index = 1; index < addedKeys.length; index++) {
      if (addedKeys[index] == addedKeys[index - 1]) {
        keys.add(addedKeys[index]);
      }
    }
    for (IndexedRowGroup group : covered) {
      group.findRows(addedKeys).stream().forEach(row -> keys.add(group.keys()[row]));
    }
    long[] sortedKeys = keys.toLongArray();
    Arrays.sort(sortedKeys);
    return sortedKeys;
  }

  /**
   * Passes the rows with one of {@code sortedKeys} that a row from {@code firstAddedRow} on
   * replaces.
   */
  private void visitSelectedRows(
      List<IndexedRowGroup> groups,
      long firstAddedRow,
      LongPredicate isIncludedRow,
      long[] sortedKeys,
      LongConsumer consumer) {
    Map<String, Long> liveRowsByRecordId = new HashMap<>();
    for (IndexedRowGroup group : groups) {
      BitSet rows = group.findRows(sortedKeys);
      if (rows.isEmpty()) {
        continue;
      }
      TextColumn recordIds = log.readRowGroup(group.reference()).readTextColumn(Header.RECORD_ID);
      for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
        long logRow = group.reference().getFirstRow() + row;
        if (isIncludedRow.test(logRow)) {
          Long replacedRow =
              group.withdrawals().get(row)
                  ? liveRowsByRecordId.remove(recordIds.getText(row))
                  : liveRowsByRecordId.put(recordIds.getText(row), logRow);
          if (replacedRow != null && logRow >= firstAddedRow) {
            consumer.accept(replacedRow);
          }
        }
      }
    }
  }

  private static long hashRow(IndexedRowGroup group, int row) {
    return group.withdrawals().get(row)
        ? 0
        : LiveRowDigest.hashRow(group.reference().getFirstRow() + row);
  }
}
