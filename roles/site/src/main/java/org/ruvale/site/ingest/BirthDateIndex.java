package org.ruvale.site.ingest;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.ruvale.encoding.BirthDateCounts;
import org.ruvale.encoding.SharedIdentityCounts;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.LiveRows;
import org.ruvale.site.log.RecordIndex;
import org.ruvale.site.log.RecordIndex.IndexedRowGroup;
import org.ruvale.site.log.StoredBatch;

/**
 * Finds the site's default birth dates and shared identities. They are a function of the records
 * that are live after a batch, so they depend neither on the division of rows into files nor on
 * replaced rows. Thread-safe.
 */
final class BirthDateIndex {
  private final BatchLog log;
  private final RecordIndex index;
  private final int threadCount;
  private final Map<Long, BirthDateRows> rowsByFirstRow = new HashMap<>();

  /** The rows that a later one of the first {@link #coveredRowCount} rows replaces. */
  private BitSet replacedRows = new BitSet();

  private long coveredRowCount;

  /** A stored row group, and which of its rows are live after the batch. */
  private record StoredGroup(IndexedRowGroup indexed, BirthDateRows rows, IntPredicate isLive) {
    IntStream streamLiveRows() {
      return IntStream.range(0, rows.getRowCount()).filter(isLive);
    }
  }

  BirthDateIndex(BatchLog log, RecordIndex index, int threadCount) {
    this.log = log;
    this.index = index;
    this.threadCount = threadCount;
  }

  /** Evaluates {@code batch} as the batch after the first {@code endRow} rows of the log. */
  DefaultBirthDates findDefaultDates(ParsedBatch batch, long endRow) {
    SortedRows fileRows = batch.rows();
    // Corrections could delay a file of withdrawals, so they are left to the next file.
    boolean hasOnlyWithdrawals =
        IntStream.range(0, fileRows.getRowCount())
            .allMatch(row -> fileRows.getRow(row).isWithdrawal());
    List<StoredGroup> groups = hasOnlyWithdrawals ? List.of() : listStoredGroups(fileRows, endRow);
    Set<Long> previousKeys =
        endRow == 0 ? Set.of() : log.getBatchOfRow(endRow - 1).segment().getSharedIdentities();
    var identities =
        new SharedIdentityChange(
            previousKeys, hasOnlyWithdrawals ? previousKeys : findSharedIdentities(groups, batch));

    var counts = new BirthDateCounts();
    for (StoredGroup group : groups) {
      group
          .streamLiveRows()
          .forEach(row -> counts.addEntry(group.rows().getEntry(row, identities.keys())));
    }
    for (BirthDateRows rows : batch.birthDates()) {
      IntStream.range(0, rows.getRowCount())
          .forEach(row -> counts.addEntry(rows.getEntry(row, identities.keys())));
    }
    IntSet dates = new IntOpenHashSet();
    counts
        .findDefaultDates()
        .forEach(date ->
            dates.add(date.getYear() * 10_000 + date.getMonthValue() * 100 + date.getDayOfMonth()));

    List<AgeCorrection> corrections = new ArrayList<>();
    for (StoredGroup group : groups) {
      StoredBatch storedBatch = group.indexed().reference().batch();
      var outdatedRows = new BitSet();
      var copiedRows = new BitSet();
      for (int row = 0; row < group.rows().getRowCount(); row++) {
        if (group.rows().hasOutdatedAge(row, dates) && group.isLive().test(row)) {
          outdatedRows.set(row);
        }
        if (identities.changesRow(group.rows(), row, storedBatch) && group.isLive().test(row)) {
          copiedRows.set(row);
        }
      }
      copiedRows.or(outdatedRows);
      if (!copiedRows.isEmpty()) {
        corrections.addAll(
            AgeCorrection.createCorrections(
                log, group.indexed(), copiedRows, outdatedRows, batch.schema()));
      }
    }
    return new DefaultBirthDates(batch, dates, identities, corrections);
  }

  private static Set<Long> findSharedIdentities(List<StoredGroup> groups, ParsedBatch batch) {
    var counts = new SharedIdentityCounts();
    for (StoredGroup group : groups) {
      group.streamLiveRows().forEach(row -> counts.addEntry(group.rows().getIdentityEntry(row)));
    }
    for (BirthDateRows rows : batch.birthDates()) {
      IntStream.range(0, rows.getRowCount())
          .forEach(row -> counts.addEntry(rows.getIdentityEntry(row)));
    }
    return counts.findSharedIdentities();
  }

  /** Reads those of the given rows that are not in memory yet. */
  synchronized void indexRows(long firstRow, long endRow) {
    log
        .listRowGroups(firstRow, endRow)
        .filter(group -> !rowsByFirstRow.containsKey(group.getFirstRow()))
        .toList()
        .stream()
        .gather(
            Gatherers.mapConcurrent(
                threadCount,
                group ->
                    Map.entry(
                        group.getFirstRow(),
                        BirthDateRows.readStoredRows(log.readRowGroup(group)))))
        .forEachOrdered(entry -> rowsByFirstRow.put(entry.getKey(), entry.getValue()));
  }

  private synchronized List<StoredGroup> listStoredGroups(SortedRows fileRows, long endRow) {
    indexRows(0, endRow);
    BitSet replaced = findReplacedRows(endRow);
    return index
        .findRowGroups(0, endRow, _ -> true)
        .map(group -> {
          int firstRow = Math.toIntExact(group.reference().getFirstRow());
          return new StoredGroup(
              group,
              requireNonNull(rowsByFirstRow.get((long) firstRow)),
              row -> !replaced.get(firstRow + row) && !fileRows.containsKey(group.keys()[row]));
        })
        .toList();
  }

  /** Returns a set that is never changed afterwards. */
  private BitSet findReplacedRows(long endRow) {
    boolean isLater = endRow >= coveredRowCount;
    BitSet replaced = isLater ? (BitSet) replacedRows.clone() : new BitSet();
    new LiveRows(log, index)
        .forEachReplacedRow(
            isLater ? coveredRowCount : 0, endRow, row -> replaced.set(Math.toIntExact(row)));
    if (isLater) {
      replacedRows = replaced;
      coveredRowCount = endRow;
    }
    return replaced;
  }
}
