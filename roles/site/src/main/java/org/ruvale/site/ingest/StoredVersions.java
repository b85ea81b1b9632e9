package org.ruvale.site.ingest;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.ruvale.site.ingest.RecordSchema.StoredColumn;
import org.ruvale.site.input.Header;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.RecordIndex;
import org.ruvale.site.log.RecordIndex.IndexedRowGroup;
import org.ruvale.site.segment.CellBuffer;
import org.ruvale.site.segment.RowGroup;
import org.ruvale.site.segment.TextColumn;

/**
 * How the last stored row of each record of a batch compares with the batch's row. Record keys only
 * select the stored rows to read; ids and cells are compared byte by byte.
 */
final class StoredVersions {
  private final SortedRows rows;
  private final DefaultBirthDates defaultBirthDates;
  private final List<StoredColumn> columns;
  private final Version[] versions;
  private final Int2ObjectMap<Map<String, Version>> otherIds = new Int2ObjectOpenHashMap<>();

  private final LongSet repeatedSequences = new LongOpenHashSet();
  private final Set<Long> waitingSequences;
  private final Set<Long> overtakableSequences;
  private final Set<Long> overtakenSequences = ConcurrentHashMap.newKeySet();

  /** The rows that equal a row of a waiting batch, and those batches. */
  private final BitSet rowsOfWaitingBatches = new BitSet();

  private final Set<Long> repeatedWaitingSequences = new TreeSet<>();

  enum Version {
    ABSENT,
    WITHDRAWN,
    EQUAL,
    /** Equal, but stored under other default birth dates. */
    OUTDATED_AGE,
    /** Equal, but stored under other shared identities. */
    OUTDATED_IDENTITY,
    DIFFERENT;

    boolean isLive() {
      return this != ABSENT && this != WITHDRAWN;
    }
  }

  /** A stored row and a row of the batch with the same key, while they are compared. */
  private static final class Pair {
    final int storedRow;
    final int index;
    final EncodedRow row;
    final String storedId;
    final boolean hasSameId;
    Version version;
    int offset;

    /** The batch of the stored row, if the file needs that row; else -1. */
    long repeatedSequence = -1;

    Pair(int storedRow, int index, EncodedRow row, String storedId, boolean isWithdrawn) {
      this.storedRow = storedRow;
      this.index = index;
      this.row = row;
      this.storedId = storedId;
      hasSameId = storedId.equals(row.getRecordId());
      version = isWithdrawn ? Version.WITHDRAWN : Version.EQUAL;
      offset = row.getContentOffset();
    }
  }

  /**
   * Compares {@code batch} with the first {@code endRow} rows of the log.
   *
   * @param deferredSequences the batches whose rows a file can store again, since it would
   *     otherwise wait for them
   */
  StoredVersions(
      ParsedBatch batch,
      DefaultBirthDates defaultBirthDates,
      BatchLog log,
      RecordIndex index,
      long endRow,
      List<Long> deferredSequences,
      int threadCount) {
    rows = batch.rows();
    waitingSequences = Set.copyOf(deferredSequences);
    overtakableSequences =
        IntStream.range(0, rows.getRowCount()).allMatch(row -> rows.getRow(row).isWithdrawal())
            ? waitingSequences
            : Set.of();
    this.defaultBirthDates = defaultBirthDates;
    columns = batch.schema().listStoredColumns();
    versions = new Version[rows.getRowCount()];
    Arrays.fill(versions, Version.ABSENT);
    index
        .findRowGroups(0, endRow, rows.getKeys())
        .gather(
            Gatherers.mapConcurrent(
                threadCount,
                rowGroup -> compareRowGroup(rowGroup, log.readRowGroup(rowGroup.reference()))))
        .flatMap(List::stream)
        .forEachOrdered(this::recordVersion);
  }

  DefaultBirthDates getDefaultBirthDates() {
    return defaultBirthDates;
  }

  Version getVersion(int index) {
    return versions[index];
  }

  /** Returns the stored records that have the key of the row at {@code index} under another id. */
  Map<String, Version> getOtherIds(int index) {
    return otherIds.getOrDefault(index, Map.of());
  }

  /**
   * Returns the sequences of the batches with a row that this batch repeats, in ascending order.
   */
  List<Long> listRepeatedSequences() {
    return repeatedSequences.longStream().sorted().boxed().toList();
  }

  /**
   * Returns those of the deferred sequences with a withdrawal that counts as a change, ascending.
   */
  List<Long> listOvertakenSequences() {
    return overtakenSequences.stream().sorted().toList();
  }

  /** Returns whether the row at {@code index} equals a row of one of the deferred sequences. */
  boolean repeatsWaitingRow(int index) {
    return rowsOfWaitingBatches.get(index);
  }

  /** Returns the deferred sequences with such a row, ascending. */
  List<Long> listRepeatedWaitingSequences() {
    return List.copyOf(repeatedWaitingSequences);
  }

  private void recordVersion(Pair pair) {
    if (pair.repeatedSequence >= 0) {
      repeatedSequences.add(pair.repeatedSequence);
      if (waitingSequences.contains(pair.repeatedSequence)) {
        rowsOfWaitingBatches.set(pair.index);
        repeatedWaitingSequences.add(pair.repeatedSequence);
      }
    }
    if (pair.hasSameId) {
      versions[pair.index] = pair.version;
    } else {
      otherIds.computeIfAbsent(pair.index, _ -> new TreeMap<>()).put(pair.storedId, pair.version);
    }
  }

  private List<Pair> compareRowGroup(IndexedRowGroup indexed, RowGroup rowGroup) {
    long[] keys = indexed.keys();
    TextColumn storedIds = rowGroup.readTextColumn(Header.RECORD_ID);
    List<Pair> pairs = new ArrayList<>();
    for (int row : indexed.findRows(rows.getKeys()).stream().toArray()) {
      int first = rows.findKey(keys[row]);
      for (int index = first; index < rows.getKeyEnd(first); index++) {
        pairs.add(
            new Pair(
                row,
                index,
                rows.getRow(index),
                storedIds.getText(row),
                indexed.withdrawals().get(row)));
      }
    }
    for (StoredColumn column : columns.subList(1, columns.size() - 1)) {
      if (pairs.stream().anyMatch(pair -> pair.version == Version.EQUAL)) {
        compareColumn(rowGroup.readEncodedCells(column.name()), column.isText(), pairs);
      }
    }
    long sequence = indexed.reference().batch().entry().getSequence();
    for (Pair pair : pairs) {
      if (pair.version == Version.WITHDRAWN && overtakableSequences.contains(sequence)) {
        pair.version = Version.DIFFERENT;
        overtakenSequences.add(sequence);
      }
    }
    // The original of a copy is equal too, and the file needs only that one.
    for (Pair pair : pairs) {
      if (!indexed.ageCorrections().get(pair.storedRow)
          && (pair.version == Version.EQUAL
              || (pair.version == Version.WITHDRAWN && pair.row.isWithdrawal()))) {
        pair.repeatedSequence = sequence;
      }
    }
    compareAges(rowGroup.readValues(columns.getLast().name()), pairs);
    for (Pair pair : pairs) {
      if (pair.version == Version.EQUAL
          && defaultBirthDates.hasChangedIdentity(pair.index, indexed.reference().batch())) {
        pair.version = Version.OUTDATED_IDENTITY;
      }
    }
    return pairs;
  }

  /** Equal dates give different ages if only one upload took the birth date for a default. */
  private void compareAges(long[] storedAges, List<Pair> pairs) {
    for (Pair pair : pairs) {
      if (pair.version == Version.EQUAL
          && (storedAges[pair.storedRow] == RowGroup.NULL)
              != (pair.row.bytes()[pair.offset] == 0
                  || defaultBirthDates.containsRow(pair.index))) {
        pair.version = Version.OUTDATED_AGE;
      }
    }
  }

  private static void compareColumn(byte[] cells, boolean isText, List<Pair> pairs) {
    int row = 0;
    int offset = 0;
    for (Pair pair : pairs) {
      for (; row < pair.storedRow; row++) {
        offset = CellBuffer.skipCell(cells, offset, isText);
      }
      if (pair.version == Version.EQUAL) {
        byte[] newCells = pair.row.bytes();
        int newOffset = pair.offset;
        pair.offset = CellBuffer.skipCell(newCells, newOffset, isText);
        int end = CellBuffer.skipCell(cells, offset, isText);
        if (!Arrays.equals(cells, offset, end, newCells, newOffset, pair.offset)) {
          pair.version = Version.DIFFERENT;
        }
      }
    }
  }
}
