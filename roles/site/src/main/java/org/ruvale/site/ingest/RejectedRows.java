package org.ruvale.site.ingest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.ruvale.site.input.Header;
import org.ruvale.site.input.InputError;
import org.ruvale.site.input.InvalidBatchException;
import org.ruvale.site.input.Row;

/**
 * The invalid rows of an upload that accepts its valid ones. Only the upload's own response has
 * them; the site stores none. Thread-safe.
 */
public final class RejectedRows {
  /** Bounds the memory of an upload, at about 50,000 rows of usual length. */
  private static final long MAX_CHARACTER_COUNT = 16 << 20;

  private final List<RejectedRow> rows = new ArrayList<>();
  private List<String> header = List.of();
  private int recordIdIndex;
  private String recordIdColumn = "";
  private long characterCount;

  /** A row of the file, and why it is invalid. */
  public record RejectedRow(long line, List<String> cells, List<InputError> errors) {}

  public synchronized List<String> getHeader() {
    return header;
  }

  /** Returns the rows in the order of the file. */
  public synchronized List<RejectedRow> listRows() {
    return rows.stream().sorted(Comparator.comparingLong(RejectedRow::line)).toList();
  }

  synchronized void setHeader(Header fileHeader) {
    header = fileHeader.row().cells();
    recordIdIndex = fileHeader.getCellIndex(Header.RECORD_ID);
    recordIdColumn = fileHeader.getFileColumn(Header.RECORD_ID);
  }

  /**
   * Returns the rows' ids.
   *
   * @throws InvalidBatchException if one is unreadable, since a snapshot would withdraw its record
   */
  synchronized List<String> listRecordIds() {
    List<String> recordIds = new ArrayList<>();
    for (RejectedRow row : listRows()) {
      for (InputError error : row.errors()) {
        if (error.column() == null || error.column().equals(recordIdColumn)) {
          String cause = error.cause() + " (a snapshot needs the record_id of every row)";
          throw new InvalidBatchException(
              List.of(new InputError(row.line(), error.column(), cause)), 1);
        }
      }
      recordIds.add(new Row(row.line(), row.cells()).getCell(recordIdIndex));
    }
    return recordIds;
  }

  /**
   * Adds those of {@code candidates} that have one of the {@code errors}, and returns the others.
   *
   * @throws InvalidBatchException if too many rows are invalid
   */
  synchronized PackedRows removeInvalidRows(PackedRows candidates, List<InputError> errors) {
    Map<Long, List<InputError>> errorsByLine =
        errors.stream().collect(Collectors.groupingBy(InputError::line));
    var validRows = new PackedRows();
    for (int index = 0; index < candidates.getRowCount(); index++) {
      Row row = candidates.getRow(index);
      List<InputError> rowErrors = errorsByLine.get(row.line());
      if (rowErrors == null) {
        validRows.addRow(row);
      } else {
        rows.add(new RejectedRow(row.line(), List.copyOf(row.uploadedCells()), rowErrors));
        characterCount += rows.getLast().toString().length();
      }
    }
    if (characterCount > MAX_CHARACTER_COUNT) {
      throw createFailure(
          "over %d rows are invalid, too many to return".formatted(rows.size() - 1));
    }
    return validRows;
  }

  /** Rejects a file without a valid row, whose format must be wrong. */
  synchronized void checkValidRowCount(long validRowCount) {
    if (validRowCount == 0 && !rows.isEmpty()) {
      throw createFailure("every row is invalid");
    }
  }

  private InvalidBatchException createFailure(String reason) {
    InputError first = listRows().getFirst().errors().getFirst();
    return new InvalidBatchException(
        List.of(new InputError(first.line(), first.column(), first.cause() + " (" + reason + ")")),
        rows.size());
  }
}
