package org.ruvale.site.ingest;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.ruvale.site.input.Header;
import org.ruvale.site.input.InputError;
import org.ruvale.site.input.InputFormat;
import org.ruvale.site.input.Row;
import org.ruvale.site.input.RowSource;
import org.ruvale.site.linkage.Identities;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.RecordIndex;
import org.ruvale.site.log.RowGroupReference;
import org.ruvale.site.optout.PatientRecords;
import org.ruvale.site.segment.RowGroup;

/**
 * Completes an upload that names patients by {@code patient_id} alone, as an incremental FHIR
 * export does. Such a row gets the identifiers of that patient's last stored row. Such a withdrawal
 * also withdraws the patient's live records, and the patient's rows of the upload.
 *
 * <p>Its memory follows the number of these patients and of their withdrawn records.
 */
final class PatientResolver {
  private static final String PATIENT_ID = "patient_id";
  private static final Pattern PARTIAL_DATE = Pattern.compile("(18|19|20)\\d\\d(-\\d\\d)?");

  private final Header header;
  private final List<String> otherIdentifiers;

  /**
   * The cells of {@link #otherIdentifiers} by patient; an empty list until a stored row has them.
   */
  private final Map<String, List<String>> identities = new HashMap<>();

  private final Set<String> deletedPatients = new HashSet<>();
  private final Queue<Row> withdrawals = new ArrayDeque<>();

  /** The first {@code endRow} rows of the site's log, and its opt-outs by {@code patient_id}. */
  record History(BatchLog log, RecordIndex index, long endRow, Predicate<String> isOptedOut) {}

  /** Finds the patients to resolve in {@code rows}, which it reads to the end. */
  PatientResolver(RowSource rows, RecordSchema schema, InputFormat format) throws IOException {
    header = Header.resolve(rows.getHeader(), schema.listColumnNames(), format);
    otherIdentifiers =
        schema.listIdentifiers().stream()
            .filter(name -> !name.equals(PATIENT_ID) && header.getCellIndex(name) >= 0)
            .toList();
    for (Row row = rows.readRow(); row != null; row = rows.readRow()) {
      if (hasOnlyPatientId(row) && isWithdrawal(row)) {
        deletedPatients.add(getPatientId(row));
      } else if (hasOnlyPatientId(row)) {
        identities.put(getPatientId(row), List.of());
      }
    }
  }

  private void findIdentities(History history, String prefix) {
    for (RowGroupReference reference : history.log().listRowGroups(0, history.endRow()).toList()) {
      RowGroup group = history.log().readRowGroup(reference);
      String[] patientIds = group.readTexts(RowGroup.getIdentifierColumn(PATIENT_ID));
      var matches = new BitSet();
      for (int row = 0; row < patientIds.length; row++) {
        matches.set(row, identities.containsKey(patientIds[row]));
      }
      if (matches.isEmpty()) {
        continue;
      }
      String[] recordIds = group.readTexts(Header.RECORD_ID, matches::get);
      List<String[]> columns =
          otherIdentifiers.stream()
              .map(name -> group.readTexts(RowGroup.getIdentifierColumn(name), matches::get))
              .toList();
      matches.stream()
          .filter(row -> recordIds[row].startsWith(prefix))
          .forEach(row ->
              identities.put(patientIds[row], columns.stream().map(cells -> cells[row]).toList()));
    }
  }

  private void findWithdrawals(History history, String prefix) {
    var emptyRow = new Row(header.row().line(), createEmptyCells());
    new PatientRecords(history.log(), history.index(), 1)
        .findRecords(deletedPatients::contains, 0, history.endRow()).stream()
            .filter(found ->
                found.isSelected() && found.isLive() && found.recordId().startsWith(prefix))
            .forEach(found -> withdrawals.add(createWithdrawal(emptyRow, found.recordId())));
  }

  /** Returns the completed rows. The added withdrawals come first, so the upload's rows win. */
  RowSource resolveRows(RowSource rows, History history, String prefix) {
    if (!identities.isEmpty()) {
      findIdentities(history, prefix);
    }
    if (!deletedPatients.isEmpty()) {
      findWithdrawals(history, prefix);
    }
    return new RowSource() {
      @Override
      public @Nullable Row readRow() throws IOException {
        Row row = withdrawals.isEmpty() ? rows.readRow() : withdrawals.remove();
        return row == null ? null : resolveRow(row);
      }

      @Override
      public @Nullable InputError findError(Row row) {
        // An erased patient has no stored row, and the site drops the rows of any who opted out.
        return hasOnlyPatientId(row)
                && !isWithdrawal(row)
                && !history.isOptedOut().test(getPatientId(row))
            ? new InputError(
                row.line(),
                null,
                "neither the input nor a stored record has the identity of this patient; for an"
                    + " incremental FHIR export, give the earlier ones with --references")
            : null;
      }

      @Override
      public Row getHeader() {
        return rows.getHeader();
      }

      @Override
      public CellType getCellType(int index) {
        return rows.getCellType(index);
      }

      @Override
      public List<String> getNotes() {
        return rows.getNotes();
      }

      @Override
      public void close() throws IOException {
        rows.close();
      }
    };
  }

  private Row resolveRow(Row row) {
    String patientId = getPatientId(row);
    if (deletedPatients.contains(patientId)) {
      return createWithdrawal(row, getCell(row, Header.RECORD_ID));
    }
    List<String> identity = identities.getOrDefault(patientId, List.of());
    if (identity.isEmpty() || !hasOnlyPatientId(row)) {
      return row;
    }
    List<String> cells = new ArrayList<>(row.cells());
    for (int index = 0; index < identity.size(); index++) {
      String name = otherIdentifiers.get(index);
      String cell = identity.get(index);
      setCell(cells, name, cell);
      if (name.equals(Identities.BIRTH_DATE) && PARTIAL_DATE.matcher(cell).matches()) {
        setCell(cells, RecordSchema.BIRTH_YEAR, cell.substring(0, 4));
      }
    }
    return row.withResolvedCells(cells);
  }

  private Row createWithdrawal(Row uploadedRow, String recordId) {
    List<String> cells = createEmptyCells();
    setCell(cells, Header.RECORD_ID, recordId);
    setCell(cells, RowGroup.DELETED, "true");
    return uploadedRow.withResolvedCells(cells);
  }

  private List<String> createEmptyCells() {
    return new ArrayList<>(Collections.nCopies(header.row().cells().size(), ""));
  }

  private boolean hasOnlyPatientId(Row row) {
    return !getPatientId(row).isEmpty()
        && otherIdentifiers.stream().allMatch(name -> getCell(row, name).isEmpty());
  }

  /** The parser reports an invalid cell. */
  private boolean isWithdrawal(Row row) {
    try {
      return CellParser.parseDeleted(getCell(row, RowGroup.DELETED));
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  /** Returns the id as the site stores it. */
  private String getPatientId(Row row) {
    try {
      return CellParser.parseIdentifier(PATIENT_ID, getCell(row, PATIENT_ID));
    } catch (IllegalArgumentException _) {
      return "";
    }
  }

  /** Returns an empty text for an absent column, and in a row that has not the header's shape. */
  private String getCell(Row row, String column) {
    int index = header.getCellIndex(column);
    return index < 0 || row.cells().size() != header.row().cells().size() ? "" : row.getCell(index);
  }

  private void setCell(List<String> cells, String column, String text) {
    int index = header.getCellIndex(column);
    if (index >= 0) {
      cells.set(index, text);
    }
  }
}
