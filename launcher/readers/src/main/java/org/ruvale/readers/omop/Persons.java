package org.ruvale.readers.omop;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.ruvale.readers.LookupTable;
import org.ruvale.readers.Notes;
import org.ruvale.readers.RecordWriter;
import org.ruvale.readers.Source;
import org.ruvale.readers.table.Cursor;
import org.ruvale.readers.table.Table;
import org.ruvale.site.input.Header;
import org.ruvale.site.input.InputFormat;
import org.ruvale.site.input.NullMarkers;
import org.ruvale.site.input.NumericText;

/** The join of the table {@code person} with the site's patient index. */
final class Persons implements AutoCloseable {
  private static final String PERSON_ID = "person_id";
  private static final String SOURCE_VALUE = "person_source_value";
  private static final String PATIENT_ID = "patient_id";

  /** The first of these that the patient index has joins it to {@code person}. */
  private static final List<String> KEY_COLUMNS = List.of(PERSON_ID, SOURCE_VALUE, PATIENT_ID);

  /** The first identity columns, in which {@code person} completes the patient index. */
  private static final List<String> PERSON_COLUMNS =
      List.of(PATIENT_ID, "sex", "birth_date", "birth_year");

  private static final Splitter STORED_CELLS = Splitter.on('\0');

  private final LookupTable indexRows;
  private final LookupTable identities;
  private List<String> identityColumns = PERSON_COLUMNS;
  private Source identitySource = new Source("person", "line");
  private String keyColumn = "";
  private boolean hasPatientIds;

  Persons(Path scratchDirectory) {
    indexRows = new LookupTable(scratchDirectory);
    identities = new LookupTable(scratchDirectory);
  }

  List<String> listIdentityColumns() {
    return identityColumns;
  }

  boolean containsPerson(String personId) {
    return identities.findValue(personId) != null;
  }

  Source getIdentitySource() {
    return identitySource;
  }

  /**
   * Returns the identity cells of a person's records.
   *
   * @throws IllegalArgumentException if either table lacks the person
   */
  String getIdentity(String personId) {
    String identity = identities.findValue(personId);
    if (identity == null) {
      throw new IllegalArgumentException("the table person has no row with this person_id");
    }
    checkArgument(
        !identity.isEmpty(),
        "%s has no row with the person's %s; add one, whose names may be empty",
        identitySource.name(),
        keyColumn);
    return identity;
  }

  /** Loads the patient index. Its other columns go to the site, which knows the network's. */
  void loadIndex(Table index, InputFormat format) throws IOException {
    List<String> keyNames = new ArrayList<>(KEY_COLUMNS);
    format
        .columnNames()
        .forEach((name, column) -> {
          if (KEY_COLUMNS.contains(column)) {
            keyNames.add(name);
          }
        });
    index.readParts(keyNames, Set.of(), cursor -> loadIndexPart(cursor, format));
  }

  private void loadIndexPart(Cursor cursor, InputFormat format) throws IOException {
    Map<String, Integer> indexes = resolveColumns(cursor, format);
    identitySource = cursor.getSource();
    keyColumn = KEY_COLUMNS.stream().filter(indexes::containsKey).findFirst().orElse(PERSON_ID);
    int keyIndex = indexes.getOrDefault(keyColumn, Cursor.ABSENT);
    checkArgument(keyIndex != Cursor.ABSENT, "%s has no column person_id", identitySource.name());
    hasPatientIds = indexes.containsKey(PATIENT_ID);
    identityColumns =
        Stream.concat(
                PERSON_COLUMNS.stream(),
                indexes.keySet().stream().filter(name -> !KEY_COLUMNS.contains(name)))
            .distinct()
            .toList();
    while (cursor.advanceRow()) {
      // A patient index also has the patients that the CDM lacks.
      if (cursor.getCell(keyIndex).isEmpty()) {
        continue;
      }
      List<String> cells = new ArrayList<>();
      for (String column : identityColumns) {
        Integer index = indexes.get(column);
        cells.add(index == null ? "" : cursor.getText(index).replace("\0", ""));
      }
      putOnce(
          indexRows, Ids.readKey(cursor, keyIndex), String.join("\0", cells), cursor, keyColumn);
    }
  }

  /** Returns the index of each column that is not ignored, under its name in a site's file. */
  private static Map<String, Integer> resolveColumns(Cursor cursor, InputFormat format) {
    Map<String, Integer> indexes = new LinkedHashMap<>();
    Header.mapNames(cursor.getHeader(), format)
        .forEach((index, name) -> {
          String column =
              Stream.concat(KEY_COLUMNS.stream(), PERSON_COLUMNS.stream())
                  .filter(known -> Header.normalizeName(known).equals(Header.normalizeName(name)))
                  .findFirst()
                  .orElse(name);
          checkArgument(
              indexes.put(column, index) == null,
              "%s has two columns %s",
              cursor.getSource().name(),
              column);
        });
    return indexes;
  }

  void loadPersons(Table persons, Notes notes) throws IOException {
    persons.readParts(
        List.of(PERSON_ID),
        Set.of(
            SOURCE_VALUE, "gender_concept_id", "year_of_birth", "month_of_birth", "day_of_birth"),
        cursor -> loadPersonPart(cursor, notes));
  }

  private void loadPersonPart(Cursor cursor, Notes notes) throws IOException {
    int idIndex = cursor.getColumn(PERSON_ID);
    int keyIndex =
        keyColumn.isEmpty() || keyColumn.equals(PERSON_ID)
            ? idIndex
            : cursor.getColumn(SOURCE_VALUE);
    int genderIndex = cursor.getColumn("gender_concept_id");
    int yearIndex = cursor.getColumn("year_of_birth");
    int monthIndex = cursor.findColumn("month_of_birth");
    int dayIndex = cursor.findColumn("day_of_birth");
    while (cursor.advanceRow()) {
      String personId = Ids.readKey(cursor, idIndex);
      String key = cursor.getCell(keyIndex).isEmpty() ? "" : Ids.readKey(cursor, keyIndex);
      String indexRow = keyColumn.isEmpty() ? "\0\0\0" : indexRows.findValue(key);
      if (indexRow == null) {
        notes.countRow("persons without a row in " + identitySource.name());
        putOnce(identities, personId, "", cursor, PERSON_ID);
        continue;
      }
      List<String> cells = new ArrayList<>(STORED_CELLS.splitToList(indexRow));
      String year = NumericText.removeZeroFraction(cursor.getCell(yearIndex));
      if (!hasPatientIds) {
        cells.set(0, key);
      }
      long gender = Ids.requireConceptId(cursor, genderIndex);
      cells.set(1, gender == 8507 ? "male" : gender == 8532 ? "female" : cells.get(1));
      if (NullMarkers.isNull(cells.get(2))) {
        cells.set(2, formatBirthDate(year, cursor.getCell(monthIndex), cursor.getCell(dayIndex)));
      }
      if (NullMarkers.isNull(cells.get(3))) {
        cells.set(3, year);
      }
      putOnce(identities, personId, RecordWriter.formatCells(cells), cursor, PERSON_ID);
    }
  }

  private static String formatBirthDate(String year, String month, String day) {
    String paddedMonth = Strings.padStart(NumericText.removeZeroFraction(month), 2, '0');
    String paddedDay = Strings.padStart(NumericText.removeZeroFraction(day), 2, '0');
    if (year.isEmpty() || paddedMonth.equals("00")) {
      return "";
    }
    return year + "-" + paddedMonth + (paddedDay.equals("00") ? "" : "-" + paddedDay);
  }

  private static void putOnce(
      LookupTable table, String key, String value, Cursor cursor, String column) {
    if (!requireNonNullElse(table.putValue(key, value), value).equals(value)) {
      throw cursor.createFailure("an earlier row has the same " + column + " and other values");
    }
  }

  @Override
  public void close() {
    indexRows.close();
    identities.close();
  }
}
