package org.ruvale.readers.omop;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.ruvale.readers.ClinicalCells;
import org.ruvale.readers.Conversion;
import org.ruvale.readers.LookupTable;
import org.ruvale.readers.Notes;
import org.ruvale.readers.RecordWriter;
import org.ruvale.readers.table.Cursor;
import org.ruvale.readers.table.DirectoryTables;
import org.ruvale.readers.table.FileTable;
import org.ruvale.readers.table.PostgresLocation;
import org.ruvale.readers.table.PostgresTables;
import org.ruvale.readers.table.Table;
import org.ruvale.readers.table.Tables;
import org.ruvale.site.input.InputFormat;
import org.ruvale.site.input.RowSource.Quoting;

/**
 * Converts all rows of an OMOP CDM. It keeps no state between runs: the site finds the changes.
 *
 * @param location a directory, or the URL of a PostgreSQL database
 * @param identities the patient index: a file, a table at {@code location}, or {@code none}
 * @param format its column names apply to the patient index
 * @param environment the variables of the process
 */
public record OmopReader(
    String location, String identities, InputFormat format, Map<String, String> environment) {
  private static final String NO_IDENTITIES = "none";

  /** Returns the location, without credentials. */
  @Override
  public String toString() {
    return PostgresLocation.removeCredentials(location);
  }

  /**
   * Writes the records into {@code scratchDirectory}.
   *
   * @throws IllegalArgumentException if a table is malformed
   */
  public Conversion convertRecords(Path scratchDirectory) throws IOException {
    var notes = new Notes();
    try (Tables tables = openTables(scratchDirectory);
        var persons = new Persons(scratchDirectory);
        var vocabulary = new Vocabulary(scratchDirectory);
        var principalDiagnoses = new LookupTable(scratchDirectory)) {
      Table personTable = tables.getTable("person");
      if (identities.equals(NO_IDENTITIES)) {
        notes.addStatement("without names, the records link to those of no other site");
      } else {
        persons.loadIndex(getIndex(tables, scratchDirectory), format);
      }
      persons.loadPersons(personTable, notes);
      Optional<Table> conceptTable = tables.findTable("concept");
      if (conceptTable.isPresent()) {
        vocabulary.loadConcepts(conceptTable.get());
      } else {
        notes.addStatement("without the table concept, records have no codes of standard concepts");
      }
      var context =
          new EventConverter.Context(
              new CodeMapper(vocabulary, notes),
              principalDiagnoses,
              ",".equals(format.decimalSeparator()),
              notes);
      try (var writer =
          new RecordWriter(
              scratchDirectory, persons.listIdentityColumns(), persons.getIdentitySource())) {
        List<String> prefixes = new ArrayList<>();
        for (EventTable event : EventTable.values()) {
          Optional<Table> table = tables.findTable(event.getName());
          if (table.isEmpty()) {
            notes.addStatement(
                "the table %s is absent; its stored records stay".formatted(event.getName()));
            continue;
          }
          prefixes.add(event.getRecordIdPrefix());
          try (var keys = new KeyCounter(scratchDirectory)) {
            table
                .get()
                .readParts(
                    List.of(event.getKeyColumn()),
                    EventConverter.listColumns(event),
                    cursor -> convertPart(event, cursor, context, persons, keys, writer));
          }
        }
        checkArgument(
            !prefixes.isEmpty(), "%s has no table of events, such as visit_occurrence", this);
        return writer.createConversion(prefixes, notes);
      }
    }
  }

  private Tables openTables(Path scratchDirectory) throws IOException {
    if (!PostgresLocation.isUrl(location)) {
      return new DirectoryTables(Path.of(location), format.charset(), scratchDirectory);
    }
    List<String> names =
        Stream.of(
                Stream.of("person", "concept"),
                Stream.of(EventTable.values()).map(EventTable::getName),
                Stream.of(identities)
                    .filter(_ -> !identities.equals(NO_IDENTITIES) && !isIndexFile()))
            .flatMap(group -> group)
            .toList();
    return PostgresTables.openSnapshot(new PostgresLocation(location, environment), names);
  }

  private boolean isIndexFile() {
    return Files.isRegularFile(Path.of(identities)) || identities.contains("/");
  }

  private Table getIndex(Tables tables, Path scratchDirectory) throws IOException {
    checkArgument(
        !PostgresLocation.isUrl(identities),
        "--identities takes a file, or a table in the database of --omop");
    if (isIndexFile()) {
      return new FileTable(
          List.of(Path.of(identities)), format.charset(), Quoting.STANDARD, scratchDirectory);
    }
    return tables
        .findTable(identities)
        .orElseThrow(() ->
            new IllegalArgumentException(
                "--identities %s is neither a file nor a table of %s".formatted(identities, this)));
  }

  private static void convertPart(
      EventTable table,
      Cursor cursor,
      EventConverter.Context context,
      Persons persons,
      KeyCounter keys,
      RecordWriter writer)
      throws IOException {
    int keyIndex = cursor.getColumn(table.getKeyColumn());
    int personIndex = cursor.getColumn("person_id");
    String prefix = table.getRecordIdPrefix();
    var converter = new EventConverter(table, cursor, context);
    writer.startSource(converter.describeSource());
    while (cursor.advanceRow()) {
      String key = Ids.readKey(cursor, keyIndex);
      String recordId = prefix + key;
      long occurrence = keys.countKey(key);
      if (occurrence > 1) {
        recordId += "#" + occurrence;
        context
            .notes()
            .countRow(
                "rows of %s that repeat a %s, and are records of their own"
                    .formatted(table.getName(), table.getKeyColumn()));
      }
      try {
        String personId = Ids.parseKey(cursor.getCell(personIndex), "person_id");
        // An extract of some persons often keeps all periods, which have no clinical content.
        if (table == EventTable.OBSERVATION_PERIOD && !persons.containsPerson(personId)) {
          context
              .notes()
              .countRow("observation periods that are left out, as person lacks their person_id");
          continue;
        }
        String identity = persons.getIdentity(personId);
        ClinicalCells cells = converter.convertRow(key);
        writer.writeRecord(cursor.getPosition(), recordId, identity, cells);
      } catch (IllegalArgumentException e) {
        writer.writeInvalidRow(cursor.getPosition(), recordId, String.valueOf(e.getMessage()));
      }
    }
  }
}
