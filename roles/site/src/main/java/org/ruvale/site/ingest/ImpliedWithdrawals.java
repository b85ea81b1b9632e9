package org.ruvale.site.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.util.Iterator;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.site.input.NumericText;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.RecordIndex;
import org.ruvale.site.optout.OptOutList;
import org.ruvale.site.optout.PatientRecords;
import org.ruvale.site.optout.PatientRecords.PatientRecord;

/**
 * Adds to a file the withdrawals that the site's state implies: in place of each row of a patient
 * who has opted out, and for each record that a snapshot lacks. Thread-safe.
 */
record ImpliedWithdrawals(
    Ingester.Environment environment, BatchLog log, RecordIndex index, BirthDateIndex birthDates) {
  private static final int PATIENT_ID_INDEX = 0;

  /**
   * A file with its implied withdrawals.
   *
   * @param refusal of a snapshot whose withdrawals need a confirmation
   * @param optOuts the list under which it was completed
   * @param erasedRowCount the log's at that time
   */
  record CompletedBatch(
      ParsedBatch batch,
      Optional<ConfirmationRequiredException> refusal,
      OptOutList optOuts,
      long erasedRowCount,
      @Nullable SortedRows ownRows)
      implements Closeable {
    @Override
    public void close() throws IOException {
      if (ownRows != null) {
        ownRows.close();
      }
    }
  }

  /** Completes {@code upload} as the batch after the first {@code endRow} rows of the log. */
  CompletedBatch completeBatch(UploadReader.Upload upload, OptOutList optOuts, long endRow)
      throws IOException {
    long erasedRowCount = log.getErasedRows().rowCount();
    ParsedBatch file = upload.batch();
    AbsentRecords absentRecords =
        upload.snapshot() == null
            ? null
            : new AbsentRecords(upload.snapshot(), file.rows(), upload.rejectedKeys());
    Iterator<String> optedOutIds = findOptedOutIds(file.rows(), optOuts, endRow).iterator();
    Iterator<String> absentIds =
        (absentRecords != null
                ? absentRecords.findRecordIds(
                    log,
                    index.listRowGroups(0, endRow),
                    birthDates.findReplacedRows(endRow),
                    environment.threadCount())
                : upload.withdrawnIds().stream())
            .iterator();
    SortedRows rows = null;
    if (optedOutIds.hasNext() || absentIds.hasNext()) {
      rows = new SortedRows(environment.segments().createTemporaryFile());
      try {
        rows.copyRows(file.rows());
        appendWithdrawals(rows, file.schema(), EncodedRow.OPTED_OUT_LINE, optedOutIds);
        appendWithdrawals(rows, file.schema(), EncodedRow.ABSENT_LINE, absentIds);
        rows.sortRows();
      } catch (IOException | RuntimeException e) {
        rows.close();
        throw e;
      }
    }
    return new CompletedBatch(
        file.withRows(rows == null ? file.rows() : rows, optOuts.listErasures().size()),
        Optional.ofNullable(absentRecords).flatMap(AbsentRecords::findRefusal),
        optOuts,
        erasedRowCount,
        rows);
  }

  private Stream<String> findOptedOutIds(SortedRows rows, OptOutList optOuts, long endRow) {
    if (optOuts.getExcludedCount() == 0) {
      return Stream.of();
    }
    int[] indexes =
        IntStream.range(0, rows.getRowCount())
            .parallel()
            .filter(rowIndex -> {
              EncodedRow row = rows.getRow(rowIndex);
              return lacksPatientId(row)
                  || optOuts.excludesPatient(row.getIdentifier(PATIENT_ID_INDEX));
            })
            .toArray();
    // A row without a patient_id belongs to the patient of its stored record.
    long[] keys =
        IntStream.of(indexes)
            .filter(row -> lacksPatientId(rows.getRow(row)))
            .mapToLong(rows::getKey)
            .toArray();
    Set<String> excludedRecordIds =
        new PatientRecords(log, index, environment.threadCount())
            .findRecordsByKey(optOuts::excludesPatient, keys, endRow).stream()
                .filter(PatientRecord::isSelected)
                .map(found -> NumericText.removeZeroFraction(found.recordId()))
                .collect(Collectors.toSet());
    return IntStream.of(indexes)
        .mapToObj(rows::getRow)
        .filter(row ->
            !lacksPatientId(row)
                || excludedRecordIds.contains(NumericText.removeZeroFraction(row.getRecordId())))
        .map(EncodedRow::getRecordId);
  }

  private static boolean lacksPatientId(EncodedRow row) {
    return !row.isWithdrawal() && row.getIdentifier(PATIENT_ID_INDEX).isEmpty();
  }

  private void appendWithdrawals(
      SortedRows rows, RecordSchema schema, long line, Iterator<String> recordIds)
      throws IOException {
    int columnCount = schema.listStoredColumns().size();
    while (recordIds.hasNext()) {
      String recordId = recordIds.next();
      rows.appendWithdrawal(
          environment.secrets().computeRecordKey(recordId),
          EncodedRow.createWithdrawal(line, recordId, columnCount));
    }
  }
}
