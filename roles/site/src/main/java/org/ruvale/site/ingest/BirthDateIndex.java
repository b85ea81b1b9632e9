package org.ruvale.site.ingest;

import com.google.common.collect.Streams;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ruvale.encoding.DefaultIdentifiers;
import org.ruvale.encoding.DefaultIdentifiers.Defaults;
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
  private final DefaultIdentifiers defaultIdentifiers = new DefaultIdentifiers();

  /** By a row group's first row, under {@link #comparedDefaults}, which a batch rarely changes. */
  private final Map<Long, OutdatedRows> outdatedRowsByGroup = new HashMap<>();

  private @Nullable Defaults comparedDefaults;

  /** The rows that a later one of the first {@link #coveredRowCount} rows replaces. */
  private BitSet replacedRows = new BitSet();

  private long coveredRowCount;

  /** A stored row group, and which of its rows are live after the batch. */
  private record StoredGroup(
      IndexedRowGroup indexed, IdentityIndex.Entry identities, BitSet liveRows) {}

  /**
   * The rows of a group, live or not, that were stored under other defaults.
   *
   * @param all those with another age or identity
   */
  private record OutdatedRows(BitSet withOtherAge, BitSet all) {}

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
    Set<Long> previousKeys =
        endRow == 0 ? Set.of() : log.getBatchOfRow(endRow - 1).segment().getSharedIdentities();
    return hasOnlyWithdrawals
        ? new DefaultBirthDates(
            batch, IntSet.of(), new SharedIdentityChange(previousKeys, previousKeys), List.of())
        : evaluateBatch(batch, endRow, previousKeys);
  }

  private synchronized DefaultBirthDates evaluateBatch(
      ParsedBatch batch, long endRow, Set<Long> previousKeys) {
    List<StoredGroup> groups = listStoredGroups(batch.rows(), endRow);
    Defaults defaults =
        defaultIdentifiers.findDefaults(visitor -> {
          groups.forEach(group -> group.identities().rows().forEachRow(group.liveRows(), visitor));
          batch.rows().getIdentities().forEachRow(visitor);
        });
    if (!defaults.equals(comparedDefaults)) {
      comparedDefaults = defaults;
      outdatedRowsByGroup.clear();
    }
    var identities = new SharedIdentityChange(previousKeys, defaults.sharedIdentities());
    List<AgeCorrection> corrections = new ArrayList<>();
    for (StoredGroup group : groups) {
      OutdatedRows outdated =
          outdatedRowsByGroup.computeIfAbsent(
              group.indexed().reference().getFirstRow(),
              _ -> findOutdatedRows(group, defaults.birthDates(), identities));
      BitSet copiedRows = (BitSet) outdated.all().clone();
      copiedRows.and(group.liveRows());
      if (!copiedRows.isEmpty()) {
        corrections.addAll(
            AgeCorrection.createCorrections(
                log,
                group.indexed(),
                group.identities().rows(),
                copiedRows,
                outdated.withOtherAge(),
                batch.schema()));
      }
    }
    return new DefaultBirthDates(batch, defaults.birthDates(), identities, corrections);
  }

  private static OutdatedRows findOutdatedRows(
      StoredGroup group, IntSet dates, SharedIdentityChange identities) {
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
    return new OutdatedRows(outdatedRows, copiedRows);
  }

  private List<StoredGroup> listStoredGroups(SortedRows fileRows, long endRow) {
    BitSet replaced = findReplacedRows(endRow);
    return Streams.zip(
            index.listRowGroups(0, endRow),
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
    liveRows.andNot(group.erasedRows());
    liveRows.andNot(group.findRows(fileRows.getKeys()));
    return liveRows;
  }

  /** Returns the rows before {@code endRow} that a later one replaces; the set never changes. */
  synchronized BitSet findReplacedRows(long endRow) {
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
