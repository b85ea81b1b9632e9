package org.ruvale.site.log;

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
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.SiteLiveRowRequest;

/**
 * Computes a batch's {@link LiveRowDigest} from the stored segments. A row is live if it is the
 * last with its {@code record_id}, and no withdrawal.
 */
public record LiveRows(BatchLog log, RecordIndex index) {
  /** Bounds the record ids in memory. */
  private static final int MAX_KEYS_PER_PASS = 1 << 19;

  /** A filter of 128 KB, which stays in the processor's cache. */
  private static final int FILTER_BITS = 20;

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
    LongSet keys = findRepeatedKeys(covered, added);
    int passCount = Math.ceilDiv(keys.size(), MAX_KEYS_PER_PASS);
    for (int pass = 0; pass < passCount; pass++) {
      int remainder = pass;
      visitSelectedRows(
          Stream.concat(covered.stream(), added.stream()).toList(),
          coveredRowCount,
          isIncludedRow,
          key -> Math.floorMod(key, passCount) == remainder && keys.contains(key),
          consumer);
    }
  }

  /** Returns the keys of {@code added} that more than one row has. */
  private static LongSet findRepeatedKeys(
      List<IndexedRowGroup> covered, List<IndexedRowGroup> added) {
    long[] addedKeys = added.stream().flatMapToLong(group -> Arrays.stream(group.keys())).toArray();
    Arrays.parallelSort(addedKeys);
    LongSet keys = new LongOpenHashSet();
    for (int index = 1; index < addedKeys.length; index++) {
      if (addedKeys[index] == addedKeys[index - 1]) {
        keys.add(addedKeys[index]);
      }
    }
    // Keys are uniform, and most stored ones miss this filter of a small batch.
    var prefixes = new BitSet();
    for (long key : addedKeys) {
      prefixes.set((int) (key >>> (Long.SIZE - FILTER_BITS)));
    }
    for (IndexedRowGroup group : covered) {
      for (long key : group.keys()) {
        if (prefixes.get((int) (key >>> (Long.SIZE - FILTER_BITS)))
            && Arrays.binarySearch(addedKeys, key) >= 0) {
          keys.add(key);
        }
      }
    }
    return keys;
  }

  /** Passes the selected rows that a row from {@code firstAddedRow} on replaces. */
  private void visitSelectedRows(
      List<IndexedRowGroup> groups,
      long firstAddedRow,
      LongPredicate isIncludedRow,
      LongPredicate isSelected,
      LongConsumer consumer) {
    Map<String, Long> liveRowsByRecordId = new HashMap<>();
    for (IndexedRowGroup group : groups) {
      long[] keys = group.keys();
      if (!group.hasKey(isSelected)) {
        continue;
      }
      String[] recordIds =
          log.readRowGroup(group.reference())
              .readTexts(Header.RECORD_ID, row -> isSelected.test(keys[row]));
      for (int row = 0; row < keys.length; row++) {
        long logRow = group.reference().getFirstRow() + row;
        if (isSelected.test(keys[row]) && isIncludedRow.test(logRow)) {
          Long replacedRow =
              group.withdrawals().get(row)
                  ? liveRowsByRecordId.remove(recordIds[row])
                  : liveRowsByRecordId.put(recordIds[row], logRow);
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
