package org.ruvale.site.ingest;

import com.google.common.collect.Streams;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.ruvale.encoding.BirthDateCounts;
import org.ruvale.encoding.IdentitySummary;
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
  private final IdentityIndex identityIndex;
  private final BirthDateCounts birthDateCounts = new BirthDateCounts();

  /** The rows that a later one of the first {@link #coveredRowCount} rows replaces. */
  private BitSet replacedRows = new BitSet();

  private long coveredRowCount;

  /** A stored row group, and which of its rows are live after the batch. */
  private record StoredGroup(
      IndexedRowGroup indexed, IdentityIndex.Entry identities, BitSet liveRows) {}

  BirthDateIndex(BatchLog log, RecordIndex index, IdentityIndex identityIndex) {
    this.log = log;
    this.index = index;
    this.identityIndex = identityIndex;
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
    IdentitySummary.Rows liveRows =
        visitor -> {
          groups.forEach(group -> group.identities().rows().forEachRow(group.liveRows(), visitor));
          fileRows.getIdentities().forEachRow(visitor);
        };
    LongSet keys =
        hasOnlyWithdrawals
            ? new LongOpenHashSet(previousKeys)
            : SharedIdentityCounts.findSharedIdentities(
                liveRows, Math.toIntExact(endRow + fileRows.getRowCount()));
    IntSet dates = hasOnlyWithdrawals ? IntSet.of() : findDefaultDates(liveRows, keys);
    var identities = new SharedIdentityChange(previousKeys, keys);
    List<AgeCorrection> corrections = new ArrayList<>();
    for (StoredGroup group : groups) {
      corrections.addAll(listCorrections(group, dates, identities, batch.schema()));
    }
    return new DefaultBirthDates(batch, dates, identities, corrections);
  }

  private synchronized IntSet findDefaultDates(IdentitySummary.Rows rows, LongSet sharedKeys) {
    return birthDateCounts.findDefaultDates(rows, sharedKeys);
  }

  private List<AgeCorrection> listCorrections(
      StoredGroup group, IntSet dates, SharedIdentityChange identities, RecordSchema schema) {
    IdentityRows rows = group.identities().rows();
    StoredBatch storedBatch = group.indexed().reference().batch();
    boolean hasOtherKeys = !storedBatch.segment().getSharedIdentities().equals(identities.keys());
    var outdatedRows = new BitSet();
    var copiedRows = new BitSet();
    for (int row = 0; row < rows.getRowCount(); row++) {
      // The row has an age despite a default date, or lacks one without it.
      if (rows.hasComputableAge(row)
          && group.identities().rowsWithAge().get(row) == rows.hasDefaultDate(row, dates)) {
        outdatedRows.set(row);
      }
      if (hasOtherKeys && identities.changesRow(rows, row, storedBatch)) {
        copiedRows.set(row);
      }
    }
    copiedRows.or(outdatedRows);
    copiedRows.and(group.liveRows());
    return copiedRows.isEmpty()
        ? List.of()
        : AgeCorrection.createCorrections(
            log, group.indexed(), rows, copiedRows, outdatedRows, schema);
  }

  private synchronized List<StoredGroup> listStoredGroups(SortedRows fileRows, long endRow) {
    BitSet replaced = findReplacedRows(endRow);
    return Streams.zip(
            index.findRowGroups(0, endRow, _ -> true),
            identityIndex.listEntries(endRow).stream(),
            (group, identities) ->
                new StoredGroup(group, identities, findLiveRows(group, replaced, fileRows)))
        .toList();
  }

  private static BitSet findLiveRows(IndexedRowGroup group, BitSet replaced, SortedRows fileRows) {
    int firstRow = Math.toIntExact(group.reference().getFirstRow());
    long[] keys = group.keys();
    BitSet liveRows = replaced.get(firstRow, firstRow + keys.length);
    liveRows.flip(0, keys.length);
    for (int row = 0; row < keys.length; row++) {
      if (fileRows.containsKey(keys[row])) {
        liveRows.clear(row);
      }
    }
    return liveRows;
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
