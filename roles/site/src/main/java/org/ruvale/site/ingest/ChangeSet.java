package org.ruvale.site.ingest;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.site.ingest.RecordSchema.StoredColumn;
import org.ruvale.site.ingest.StoredVersions.Version;
import org.ruvale.site.input.InputError;
import org.ruvale.site.input.InvalidBatchException;
import org.ruvale.site.input.NumericText;
import org.ruvale.site.segment.BatchSummary;
import org.ruvale.site.segment.CellBuffer;
import org.ruvale.site.segment.QualitySummary;
import org.ruvale.site.segment.RowChanges;
import org.ruvale.site.segment.RowGroup;
import org.ruvale.site.segment.Segment;
import org.ruvale.site.segment.SegmentFooter;
import org.ruvale.wire.ControlWatermark;

/**
 * The rows of a batch that change the site's records. Only these are stored. Each {@link
 * AgeCorrection} depends on the file's rows, so both must be committed and published as one batch.
 */
final class ChangeSet {
  private static final int MAX_ROW_GROUP_BYTES = 2 << 20;

  /** A file may always store so many rows of waiting batches again, which takes about 100 KB. */
  private static final int MIN_RESTATED_ROW_LIMIT = 1000;

  private static final String HEXADECIMAL_ID_REMEDY =
      "export the column as text, always with the same letter case and braces";

  private final ParsedBatch batch;
  private final SortedRows rows;
  private final DefaultBirthDates defaultBirthDates;
  private final List<Long> overtakenSequences;

  /** The rows to store, by key. A negative value is the complement of a correction's index. */
  private final IntArrayList changedIndexes = new IntArrayList();

  /**
   * The unchanged rows that are stored as copies, so that the batch does not require the waiting
   * batches of their originals.
   */
  private final BitSet restatedRows = new BitSet();

  private long absentCount;

  private final StoredVersions versions;

  private final Multiset<Effect> effects = EnumMultiset.create(Effect.class);
  private final BatchStatistics errors = new BatchStatistics();

  /** The stored spelling of an id that the file has with or without a fraction of zeros. */
  private final Int2ObjectMap<String> storedIds;

  private final BatchStatistics withdrawalErrors = new BatchStatistics();

  private enum Effect {
    ADDED,
    CORRECTED,
    WITHDRAWN,
    UNCHANGED,
    UNKNOWN_WITHDRAWAL,
    OPTED_OUT
  }

  /**
   * Classifies each row.
   *
   * @throws InvalidBatchException if it is ambiguous which record a row means
   */
  ChangeSet(ParsedBatch batch, StoredVersions versions) {
    this.batch = batch;
    this.versions = versions;
    rows = batch.rows();
    storedIds = new Int2ObjectOpenHashMap<>();
    defaultBirthDates = versions.getDefaultBirthDates();
    List<AgeCorrection> corrections = defaultBirthDates.getCorrections();
    int correctionIndex = 0;
    boolean hasWithdrawals = batch.quality().withdrawals() > 0 || rows.hasImpliedWithdrawals();

    for (int index = 0; index < rows.getRowCount(); index++) {
      while (correctionIndex < corrections.size()
          && corrections.get(correctionIndex).key() < rows.getKey(index)) {
        changedIndexes.add(~correctionIndex++);
      }
      Version version = versions.getVersion(index);
      long line = rows.hasImpliedWithdrawals() ? rows.getRow(index).getLine() : 0;
      if (line >= 0 && !version.isLive() && !versions.getOtherIds(index).isEmpty()) {
        version = resolveSpelling(index, version, versions.getOtherIds(index));
      }
      Effect effect = classifyRow(hasWithdrawals && rows.getRow(index).isWithdrawal(), version);
      countEffect(effect, line);
      if (effect == Effect.ADDED && rows.sharesKey(index)) {
        checkHexadecimalIdIsUnique(index);
      }
      if ((effect != Effect.UNCHANGED && effect != Effect.UNKNOWN_WITHDRAWAL)
          || version == Version.OUTDATED_IDENTITY) {
        changedIndexes.add(index);
      } else if (effect == Effect.UNCHANGED && versions.repeatsWaitingRow(index)) {
        changedIndexes.add(index);
        restatedRows.set(index);
      }
    }
    while (correctionIndex < corrections.size()) {
      changedIndexes.add(~correctionIndex++);
    }
    // Copies at most double a large batch. A file that repeats more would not be covered sooner.
    int changedCount = changedIndexes.size() - restatedRows.cardinality();
    boolean restatesRows =
        changedCount > 0
            && restatedRows.cardinality() <= Math.max(MIN_RESTATED_ROW_LIMIT, changedCount);
    if (!restatesRows) {
      changedIndexes.removeIf((int index) -> index >= 0 && restatedRows.get(index));
      restatedRows.clear();
    }
    overtakenSequences =
        Stream.concat(
                versions.listOvertakenSequences().stream(),
                versions.listRepeatedWaitingSequences().stream().filter(_ -> restatesRows))
            .distinct()
            .sorted()
            .toList();
    errors.checkErrors();
  }

  /** A negative {@code line} is that of an implied withdrawal. */
  private void countEffect(Effect effect, long line) {
    if (line >= 0 || effect == Effect.WITHDRAWN) {
      effects.add(effect);
      absentCount += line == EncodedRow.ABSENT_LINE ? 1 : 0;
    } else if (line == EncodedRow.OPTED_OUT_LINE) {
      effects.add(Effect.OPTED_OUT);
    }
  }

  private static Effect classifyRow(boolean isWithdrawal, Version version) {
    return switch (version) {
      case ABSENT -> isWithdrawal ? Effect.UNKNOWN_WITHDRAWAL : Effect.ADDED;
      case WITHDRAWN -> isWithdrawal ? Effect.UNCHANGED : Effect.ADDED;
      case EQUAL, OUTDATED_IDENTITY -> Effect.UNCHANGED;
      case OUTDATED_AGE -> Effect.CORRECTED;
      case DIFFERENT -> isWithdrawal ? Effect.WITHDRAWN : Effect.CORRECTED;
    };
  }

  /**
   * {@code 6000.0} means the record {@code 6000}. {@code 7} and {@code 007} are different records,
   * but an unknown one beside a live one has probably lost its zeros, unless the file has both.
   */
  private Version resolveSpelling(int index, Version ownVersion, Map<String, Version> otherIds) {
    EncodedRow row = rows.getRow(index);
    String recordId = row.getRecordId();
    Version version = ownVersion;
    for (Map.Entry<String, Version> other : otherIds.entrySet()) {
      if (!version.isLive()
          && NumericText.removeZeroFraction(other.getKey())
              .equals(NumericText.removeZeroFraction(recordId))) {
        version = other.getValue();
        storedIds.put(index, other.getKey());
      }
    }
    boolean isRespelled =
        version == Version.WITHDRAWN
            && (NumericText.normalizeHexadecimalId(recordId).isPresent()
                || isPadded(recordId)
                || otherIds.keySet().stream().anyMatch(ChangeSet::isPadded));
    if (isRespelled && row.isWithdrawal()) {
      if (!rows.sharesKey(index) && otherIds.values().stream().anyMatch(Version::isLive)) {
        String cause =
            "this id is withdrawn, but its record stays live with other letter case, braces or padding;"
                + " withdraw that spelling, or remove the row";
        withdrawalErrors.addError(new InputError(row.getLine(), batch.recordIdColumn(), cause));
      }
    } else if ((version == Version.ABSENT || isRespelled) && !rows.sharesKey(index)) {
      otherIds.forEach((otherId, other) -> {
        if (other.isLive()) {
          String cause =
              "the site has no record %s, but the row would %s the record %s; %s"
                  .formatted(
                      recordId,
                      row.isWithdrawal() ? "withdraw" : "duplicate",
                      otherId,
                      describeRemedy(recordId, otherId));
          errors.addError(new InputError(row.getLine(), batch.recordIdColumn(), cause));
        }
      });
    }
    return version;
  }

  private static boolean isPadded(String recordId) {
    return recordId.endsWith("\0");
  }

  private static String describeRemedy(String recordId, String otherId) {
    if (isPadded(recordId) || isPadded(otherId)) {
      return "they differ in NUL padding; export the column with the same type and width as before";
    }
    return NumericText.normalizeHexadecimalId(recordId).isPresent()
        ? HEXADECIMAL_ID_REMEDY
        : "export the column as text, which keeps its zeros and separators, or send different"
            + " records in one file";
  }

  /** Unlike {@code 7} and {@code 007}, two spellings of a GUID are never two records. */
  private void checkHexadecimalIdIsUnique(int index) {
    EncodedRow row = rows.getRow(index);
    if (NumericText.normalizeHexadecimalId(row.getRecordId()).isEmpty()) {
      return;
    }
    int firstIndex = rows.findKey(rows.getKey(index));
    for (int otherIndex = firstIndex; otherIndex < rows.getKeyEnd(firstIndex); otherIndex++) {
      EncodedRow other = rows.getRow(otherIndex);
      if (otherIndex != index
          && !other.isWithdrawal()
          && NumericText.normalizeHexadecimalId(other.getRecordId())
              .equals(NumericText.normalizeHexadecimalId(row.getRecordId()))) {
        String cause =
            "the row would duplicate the record %s of line %d; %s"
                .formatted(other.getRecordId(), other.getLine(), HEXADECIMAL_ID_REMEDY);
        errors.addError(new InputError(row.getLine(), batch.recordIdColumn(), cause));
      }
    }
  }

  /**
   * Rejects the repeated withdrawal of an id whose record is live in another spelling. Only a new
   * upload is checked, since the retry of a duplicate's withdrawal has the same rows.
   */
  void checkRespelledWithdrawals() {
    withdrawalErrors.checkErrors();
  }

  /** Returns the batches that store unchanged rows, and that {@code published} lacks. */
  List<Long> listRequiredSequences(ControlWatermark published) {
    // No epoch may have the copy of a row without the batch of its original.
    return Stream.concat(
            versions.listRepeatedSequences().stream()
                .filter(sequence -> !overtakenSequences.contains(sequence)),
            changedIndexes
                .intStream()
                .filter(index -> index < 0)
                .mapToObj(index -> getCorrection(index).sequence()))
        .distinct()
        .sorted()
        .filter(sequence -> !NetworkState.containsBatch(published, sequence))
        .toList();
  }

  /** Returns the number of withdrawals to store. */
  long countWithdrawals() {
    return effects.count(Effect.WITHDRAWN)
        + restatedRows.stream().filter(index -> rows.getRow(index).isWithdrawal()).count();
  }

  /** Returns the deferred batches whose repeated rows are stored again. */
  List<Long> listOvertakenSequences() {
    return overtakenSequences;
  }

  DefaultBirthDates getDefaultBirthDates() {
    return defaultBirthDates;
  }

  /** Returns the number of rows to store, with the corrections of ages. */
  int getRowCount() {
    return changedIndexes.size();
  }

  RowChanges countChanges() {
    return new RowChanges(
        effects.count(Effect.ADDED),
        effects.count(Effect.CORRECTED),
        effects.count(Effect.WITHDRAWN),
        effects.count(Effect.UNCHANGED),
        rows.getReplacedCount(),
        effects.count(Effect.UNKNOWN_WITHDRAWAL),
        (long) effects.count(Effect.OPTED_OUT),
        absentCount);
  }

  BatchSummary summarizeBatch() {
    RowChanges changes = countChanges();
    return new BatchSummary(changes.countFileRows(), changes, summarizeQuality());
  }

  private QualitySummary summarizeQuality() {
    RowChanges changes = countChanges();
    List<String> notes = new ArrayList<>(defaultBirthDates.getNotes());
    if (rows.getRowCount() == 0) {
      notes.add("the file has no rows, so nothing was stored; check the export");
    }
    if (changes.replacedInFile() > 0) {
      notes.add(
          ("rows replaced by a later row with the same record_id: %d. Their values are not stored,"
                  + " so put all codes of a record in one row")
              .formatted(changes.replacedInFile()));
    }
    if (changes.unknownWithdrawals() > 0) {
      notes.add(
          "withdrawals of a record_id that the site does not have: "
              + changes.unknownWithdrawals());
    }
    return batch.quality().withNotes(notes);
  }

  /** Writes the payload of the batch's segment. */
  void writeSegment(OutputStream output, int threadCount) throws IOException {
    List<StoredColumn> columns = batch.schema().listStoredColumns();
    try {
      splitRowGroups().stream()
          .gather(Gatherers.mapConcurrent(threadCount, indexes -> encodeRowGroup(indexes, columns)))
          .forEachOrdered(rowGroup -> {
            try {
              Segment.writeRowGroup(output, rowGroup);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    Segment.writeFooter(
        output,
        new SegmentFooter(
            Streams.concat(
                    columns.stream().map(StoredColumn::name),
                    Stream.of(RowGroup.IDENTITY_SUMMARY),
                    Stream.of(RowGroup.AGE_CORRECTION).filter(_ -> hasCorrections()))
                .toList(),
            batch.usedColumns().columns(),
            summarizeQuality(),
            countChanges(),
            defaultBirthDates.listSharedIdentities(),
            batch.erasureCount() == 0 ? null : batch.erasureCount(),
            null));
  }

  private List<IntList> splitRowGroups() {
    List<IntList> rowGroups = new ArrayList<>();
    for (int start = 0, end = 0; start < changedIndexes.size(); start = end) {
      int maxEnd = Math.min(changedIndexes.size(), start + RowGroup.MAX_ROW_COUNT);
      for (int size = 0; end < maxEnd && size < MAX_ROW_GROUP_BYTES; end++) {
        int index = changedIndexes.getInt(end);
        size += index < 0 ? getRow(index).bytes().length : rows.getRowSize(index);
      }
      rowGroups.add(changedIndexes.subList(start, end));
    }
    return rowGroups;
  }

  private byte[] encodeRowGroup(IntList indexes, List<StoredColumn> columns) {
    // Reading them in a loop of its own lets the cache misses of the unordered file overlap.
    EncodedRow[] encodedRows = new EncodedRow[indexes.size()];
    Arrays.setAll(encodedRows, position -> getRow(indexes.getInt(position)));
    List<CellBuffer> buffers =
        columns.stream().map(_ -> new CellBuffer(4 * indexes.size())).toList();
    int ageIndex = columns.size() - 1;
    var summaries = new CellBuffer(IdentityRows.WORDS_PER_ROW * Long.BYTES * indexes.size());
    var correctionFlags = new CellBuffer();
    for (int position = 0; position < encodedRows.length; position++) {
      int index = indexes.getInt(position);
      EncodedRow row = encodedRows[position];
      correctionFlags.addValue(index < 0 || restatedRows.get(index) ? 1 : RowGroup.NULL);
      if (index < 0) {
        getCorrection(index).identities().writeRow(getCorrection(index).storedRow(), summaries);
      } else {
        rows.getIdentities().writeRow(index, summaries);
      }
      int offset = row.getContentOffset();
      if (storedIds.containsKey(index)) {
        buffers.getFirst().addText(storedIds.get(index));
      } else {
        buffers.getFirst().addEncoded(row.bytes(), row.getRecordIdOffset(), offset);
      }
      for (int column = 1; column < columns.size(); column++) {
        int end = CellBuffer.skipCell(row.bytes(), offset, columns.get(column).isText());
        if (column == ageIndex && index >= 0 && defaultBirthDates.containsRow(index)) {
          buffers.get(column).addValue(RowGroup.NULL);
        } else {
          buffers.get(column).addEncoded(row.bytes(), offset, end);
        }
        offset = end;
      }
    }
    return RowGroup.encodeRowGroup(
        indexes.size(),
        Streams.concat(
                buffers.stream(),
                Stream.of(summaries),
                Stream.of(correctionFlags).filter(_ -> hasCorrections()))
            .toList());
  }

  private EncodedRow getRow(int index) {
    return index < 0 ? getCorrection(index).row() : rows.getRow(index);
  }

  private AgeCorrection getCorrection(int index) {
    return defaultBirthDates.getCorrections().get(~index);
  }

  private boolean hasCorrections() {
    return !defaultBirthDates.getCorrections().isEmpty() || !restatedRows.isEmpty();
  }

  boolean usesEventTypes() {
    return batch.usesEventTypes();
  }
}
