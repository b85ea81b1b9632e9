package org.ruvale.readers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import it.unimi.dsi.fastutil.io.FastBufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes the converted file, one line for each record, and its {@link Origins}. A row that the
 * reader finds invalid is written with an invalid {@code record_type}. So the site accounts for it
 * as for its own errors: it rejects the batch or the row, and a snapshot keeps the stored record.
 */
public final class RecordWriter implements Closeable {
  private static final String RECORD_HEADER =
      "record_id,deleted,record_type,start_date,end_date,diagnoses,procedures,medications,concepts,"
          + "value,hba1c,systolic_bp,bmi";
  private static final String EMPTY_CLINICAL_CELLS = ",".repeat(11);
  private static final CharMatcher LINE_BREAKS = CharMatcher.anyOf("\r\n");
  private static final int BUFFER_BYTES = 1 << 18;

  private final Path recordsFile;
  private final Path originsFile;
  private final OutputStream records;
  private final DataOutputStream origins;
  private final String emptyIdentity;
  private final List<Source> sources = new ArrayList<>();
  private final StringBuilder line = new StringBuilder();
  private long lineCount;
  private boolean lacksPatients;

  /**
   * Writes the header; {@code identityColumns} start with {@code patient_id}. Errors in it are
   * reported at {@code identitySource}.
   */
  public RecordWriter(Path directory, List<String> identityColumns, Source identitySource)
      throws IOException {
    recordsFile = directory.resolve("records.csv");
    originsFile = directory.resolve("origins");
    records = new FastBufferedOutputStream(Files.newOutputStream(recordsFile), BUFFER_BYTES);
    origins =
        new DataOutputStream(
            new FastBufferedOutputStream(Files.newOutputStream(originsFile), BUFFER_BYTES));
    emptyIdentity = ",".repeat(identityColumns.size() - 1);
    startSource(new Source(identitySource.name(), "header line"));
    // The byte-order mark overrides the charset in the site's configuration.
    line.append('\ufeff').append(RECORD_HEADER);
    finishLine(formatCells(identityColumns), 1, "");
  }

  /** Returns {@code cells} as part of a line, such as the identity of many records. */
  public static String formatCells(List<String> cells) {
    return cells.stream().map(RecordWriter::formatCell).collect(joining(","));
  }

  private static String formatCell(String cell) {
    for (int index = 0; index < cell.length(); index++) {
      char character = cell.charAt(index);
      if (character == ',' || character == '"' || character < ' ') {
        return '"' + LINE_BREAKS.collapseFrom(cell, ' ').replace("\"", "\"\"") + '"';
      }
    }
    return cell;
  }

  /** Returns the identity of a patient that the input lacks, which the site must resolve. */
  public String referToPatient(String patientId) {
    lacksPatients = true;
    return formatCell(patientId) + emptyIdentity;
  }

  /** Sets the source of the following positions. */
  public void startSource(Source source) {
    sources.add(source);
  }

  /** Writes a record. {@code identity} is a result of {@link #formatCells}. */
  public void writeRecord(long position, String recordId, String identity, ClinicalCells cells)
      throws IOException {
    line.append(formatCell(recordId)).append(",,").append(cells.recordType);
    line.append(',').append(formatCell(cells.startDate));
    line.append(',').append(formatCell(cells.endDate));
    line.append(',').append(cells.diagnoses);
    line.append(',').append(cells.procedures);
    line.append(',').append(cells.medications);
    line.append(',').append(cells.concepts);
    line.append(',').append(cells.value);
    for (StandardMeasurement measurement : StandardMeasurement.ALL) {
      line.append(',').append(measurement == cells.measurement ? cells.value : "");
    }
    finishLine(identity, position, "");
  }

  public void writeWithdrawal(long position, String recordId) throws IOException {
    writeWithdrawal(position, recordId, emptyIdentity);
  }

  /** With a {@code patient_id} in {@code identity}, it can withdraw all that patient's records. */
  public void writeWithdrawal(long position, String recordId, String identity) throws IOException {
    line.append(formatCell(recordId)).append(",true").append(EMPTY_CLINICAL_CELLS);
    finishLine(identity, position, "");
  }

  /** Writes a row that the site will reject. {@code error} must not quote an identifier. */
  public void writeInvalidRow(long position, String recordId, String error) throws IOException {
    line.append(formatCell(recordId)).append(",,invalid").append(EMPTY_CLINICAL_CELLS.substring(1));
    finishLine(emptyIdentity, position, error);
  }

  private void finishLine(String identity, long position, String error) throws IOException {
    records.write(line.append(',').append(identity).append('\n').toString().getBytes(UTF_8));
    line.setLength(0);
    origins.writeInt(sources.size() - 1);
    origins.writeLong(position);
    origins.writeUTF(error);
    lineCount++;
  }

  /** Returns the result, whose files are complete after {@link #close}. */
  public Conversion createConversion(List<String> recordIdPrefixes, Notes notes) {
    return new Conversion(
        recordsFile,
        new Origins(originsFile, List.copyOf(sources), lineCount),
        List.copyOf(recordIdPrefixes),
        lacksPatients,
        notes.listNotes());
  }

  @Override
  public void close() throws IOException {
    try (records) {
      origins.close();
    }
  }
}
