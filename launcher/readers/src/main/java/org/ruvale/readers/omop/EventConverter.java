package org.ruvale.readers.omop;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.readers.table.Cursor.ABSENT;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.ruvale.readers.ClinicalCells;
import org.ruvale.readers.LookupTable;
import org.ruvale.readers.Notes;
import org.ruvale.readers.Source;
import org.ruvale.readers.table.Cursor;

/** Converts the current row of an {@link EventTable} to clinical cells. */
final class EventConverter {
  private static final int DATE_LENGTH = "2025-01-31".length();
  private static final Pattern MIDNIGHT =
      Pattern.compile("[T ]00:00(:00(\\.0+)?)?(Z|\\+00(:00)?)?");
  private static final Pattern NUMBER_WITH_COMMA =
      Pattern.compile("[+-]?(\\d*|\\d{1,3}(\\.\\d{3})+)(,\\d*)?([eE][+-]?\\d+)?");

  private static final long EQUALS_OPERATOR = 4172703;
  private static final long PRIMARY_DISCHARGE_DIAGNOSIS = 32903;
  private static final long PRIMARY_DIAGNOSIS = 32902;

  /** The condition types that marked a primary diagnosis before the vocabulary of 2020. */
  private static final Set<Long> PRIMARY_TYPES = Set.of(44786627L, 38000183L, 38000199L);

  private final EventTable table;
  private final Cursor cursor;
  private final Context context;
  private final int startDateIndex;
  private final int startTimeIndex;
  private final int endDateIndex;
  private final int endTimeIndex;
  private final int conceptIndex;
  private final int sourceConceptIndex;
  private final int sourceValueIndex;
  private final int valueIndex;
  private final int unitIndex;
  private final int operatorIndex;
  private final int visitIndex;
  private final int statusIndex;
  private final int typeIndex;

  /**
   * What the tables share.
   *
   * @param principalDiagnoses by {@code visit_occurrence_id}: a digit for the rank, and the code
   */
  record Context(
      CodeMapper codes, LookupTable principalDiagnoses, boolean hasDecimalCommas, Notes notes) {}

  EventConverter(EventTable table, Cursor cursor, Context context) {
    this.table = table;
    this.cursor = cursor;
    this.context = context;
    startDateIndex = cursor.getColumn(table.startDateColumn);
    startTimeIndex = cursor.findColumn(table.startDateColumn + "time");
    boolean hasEnd = !table.endDateColumn.isEmpty();
    endDateIndex = hasEnd ? cursor.findColumn(table.endDateColumn) : ABSENT;
    endTimeIndex = hasEnd ? cursor.findColumn(table.endDateColumn + "time") : ABSENT;
    conceptIndex =
        table == EventTable.DEATH || table == EventTable.OBSERVATION_PERIOD
            ? cursor.findColumn("cause_concept_id")
            : cursor.getColumn(table.codePrefix + "_concept_id");
    sourceConceptIndex = cursor.findColumn(table.codePrefix + "_source_concept_id");
    sourceValueIndex = cursor.findColumn(table.codePrefix + "_source_value");
    valueIndex = cursor.findColumn("value_as_number");
    unitIndex = cursor.findColumn("unit_concept_id");
    operatorIndex = cursor.findColumn("operator_concept_id");
    visitIndex = cursor.findColumn("visit_occurrence_id");
    statusIndex = cursor.findColumn("condition_status_concept_id");
    typeIndex = cursor.findColumn("condition_type_concept_id");
  }

  /** Returns the columns that the constructor looks for. */
  static Set<String> listColumns(EventTable table) {
    return Set.of(
        "person_id",
        table.startDateColumn,
        table.startDateColumn + "time",
        table.endDateColumn,
        table.endDateColumn + "time",
        table.codePrefix + "_concept_id",
        table.codePrefix + "_source_concept_id",
        table.codePrefix + "_source_value",
        "value_as_number",
        "unit_concept_id",
        "operator_concept_id",
        "visit_occurrence_id",
        "condition_status_concept_id",
        "condition_type_concept_id");
  }

  /** Returns the cursor's source, with the CDM's names for the site's columns. */
  Source describeSource() {
    Map<String, String> names = new HashMap<>();
    names.put("record_id", table.getKeyColumn());
    names.put("start_date", table.startDateColumn);
    names.put("end_date", table.endDateColumn);
    names.put("value", "value_as_number");
    names.put("birth_year", "year_of_birth of its person");
    names.put("birth_date", "birth_date of its person");
    Set.of("diagnoses", "procedures", "medications")
        .forEach(column -> names.put(column, table.codePrefix + "_source_value"));
    return new Source(cursor.getSource().name(), cursor.getSource().unit(), names);
  }

  /**
   * Converts the row with the primary key {@code key}.
   *
   * @throws IllegalArgumentException with the cause, if the row is invalid
   */
  ClinicalCells convertRow(String key) throws IOException {
    long conceptId = Ids.readConceptId(cursor, conceptIndex);
    var cells =
        new ClinicalCells(
            table == EventTable.VISIT_OCCURRENCE
                ? context.codes().findVisitType(conceptId)
                : table.recordType,
            readDate(startDateIndex, startTimeIndex),
            readDate(endDateIndex, endTimeIndex));
    long sourceId = Ids.readConceptId(cursor, sourceConceptIndex);
    context
        .codes()
        .addCodes(
            table,
            conceptId,
            sourceId,
            Ids.parseSourceCode(cursor.getCell(sourceValueIndex)),
            cells);
    switch (table) {
      case MEASUREMENT -> setValue(cells);
      case CONDITION_OCCURRENCE -> rememberPrincipalDiagnosis(cells);
      case VISIT_OCCURRENCE -> {
        String diagnosis = context.principalDiagnoses().findValue(key);
        if (diagnosis != null) {
          cells.diagnoses.addCode(diagnosis.substring(1));
        }
      }
      default -> {}
    }
    return cells;
  }

  /** Drops the midnight that an export has added to a date, which a time zone must not move. */
  private String readDate(int dateIndex, int timeIndex) throws IOException {
    String date = cursor.getCell(dateIndex);
    if (date.isEmpty()) {
      return cursor.getCell(timeIndex);
    }
    return date.length() > DATE_LENGTH
            && MIDNIGHT.matcher(date).region(DATE_LENGTH, date.length()).matches()
        ? date.substring(0, DATE_LENGTH)
        : date;
  }

  private void setValue(ClinicalCells cells) throws IOException {
    long unitId = Ids.readConceptId(cursor, unitIndex);
    long operatorId = Ids.readConceptId(cursor, operatorIndex);
    CodeMapper.addConceptId(unitId, cells);
    String number = cursor.getCell(valueIndex);
    if (number.isEmpty()) {
      return;
    }
    if (operatorId != 0 && operatorId != EQUALS_OPERATOR) {
      context.notes().countRow(ClinicalCells.CENSORED_VALUE_NOTE);
      return;
    }
    if (context.hasDecimalCommas() && !cursor.isNumeric(valueIndex)) {
      checkArgument(
          NUMBER_WITH_COMMA.matcher(number).matches(),
          "value_as_number: expected a number with a decimal comma");
      number = number.replace(".", "").replace(',', '.');
    }
    checkArgument(
        number.indexOf(',') < 0,
        "value_as_number has a comma; set --decimal-separator, or remove the digit groups");
    cells.setValue(number, unitId == 0 ? "" : Long.toString(unitId), context.notes());
  }

  /** Of several, the discharge diagnosis wins, and then the first code in alphabetical order. */
  private void rememberPrincipalDiagnosis(ClinicalCells cells) throws IOException {
    if (cells.diagnoses.isEmpty() || cursor.getCell(visitIndex).isEmpty()) {
      return;
    }
    long status = Ids.readConceptId(cursor, statusIndex);
    if (status == PRIMARY_DISCHARGE_DIAGNOSIS
        || status == PRIMARY_DIAGNOSIS
        || PRIMARY_TYPES.contains(Ids.readConceptId(cursor, typeIndex))) {
      String visitId = Ids.parseKey(cursor.getCell(visitIndex), "visit_occurrence_id");
      String candidate = (status == PRIMARY_DISCHARGE_DIAGNOSIS ? "0" : "1") + cells.diagnoses;
      String current = context.principalDiagnoses().findValue(visitId);
      if (current == null || candidate.compareTo(current) < 0) {
        context.principalDiagnoses().putValue(visitId, candidate);
      }
    }
  }
}
