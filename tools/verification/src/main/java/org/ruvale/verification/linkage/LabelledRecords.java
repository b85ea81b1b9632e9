package org.ruvale.verification.linkage;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.ruvale.encoding.Identity;
import org.ruvale.synthetic.Identifiers;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.SyntheticRecord;

/**
 * Identities with their true persons, in chunks that can be read repeatedly and in parallel.
 *
 * @param chunks returns the rows of one chunk; records are numbered in chunk order
 */
public record LabelledRecords(List<String> sites, int chunkCount, IntFunction<List<Row>> chunks) {
  /** One record. */
  public record Row(int siteIndex, Identity identity, int personId) {}

  public static LabelledRecords generate(Population population, boolean withPatientIds) {
    return new LabelledRecords(
        population.sites(),
        population.getChunkCount(),
        chunk ->
            population.generateChunk(chunk).stream()
                .map(record -> convertRecord(record, withPatientIds))
                .toList());
  }

  /** Reads {@code truth.csv} and the {@code SITE.csv} files that it names. */
  public static LabelledRecords readDirectory(Path directory) throws IOException {
    var personIds = new HashMap<String, Integer>();
    var personsBySite = new TreeMap<String, Map<String, Integer>>();
    for (NamedCsvRecord label : readFile(directory.resolve("truth.csv"))) {
      personIds.putIfAbsent(label.getField("person_id"), personIds.size());
      personsBySite
          .computeIfAbsent(label.getField("site"), _ -> new HashMap<>())
          .put(label.getField("record_id"), personIds.get(label.getField("person_id")));
    }
    var chunks = new ArrayList<List<Row>>();
    for (Map.Entry<String, Map<String, Integer>> site : personsBySite.entrySet()) {
      var rows = new ArrayList<Row>();
      for (NamedCsvRecord record : readFile(directory.resolve(site.getKey() + ".csv"))) {
        Integer personId = site.getValue().get(record.getField("record_id"));
        if (personId == null) {
          throw new IOException(
              "%s.csv line %d has no row in truth.csv"
                  .formatted(site.getKey(), record.getStartingLineNumber()));
        }
        rows.add(new Row(chunks.size(), parseIdentity(record), personId));
      }
      chunks.add(rows);
    }
    return new LabelledRecords(List.copyOf(personsBySite.keySet()), chunks.size(), chunks::get);
  }

  public static Identity toIdentity(String recordId, String patientId, Identifiers identifiers) {
    return new Identity(
        recordId,
        patientId,
        identifiers.givenName(),
        identifiers.familyName(),
        identifiers.birthDate(),
        identifiers.sex(),
        identifiers.street(),
        identifiers.city(),
        identifiers.postalCode(),
        List.of());
  }

  private static Row convertRecord(SyntheticRecord record, boolean withPatientIds) {
    return new Row(
        record.siteIndex(),
        toIdentity(
            record.recordId(), withPatientIds ? record.patientId() : "", record.identifiers()),
        Math.toIntExact(record.truth().personId()));
  }

  private static List<NamedCsvRecord> readFile(Path file) throws IOException {
    try (CsvReader<NamedCsvRecord> reader = CsvReader.builder().ofNamedCsvRecord(file)) {
      return reader.stream().toList();
    }
  }

  private static Identity parseIdentity(NamedCsvRecord record) {
    return new Identity(
        record.getField("record_id"),
        record.findField("patient_id").orElse(""),
        record.findField("given_name").orElse(""),
        record.findField("family_name").orElse(""),
        record.findField("birth_date").orElse(""),
        record.findField("sex").orElse(""),
        record.findField("street").orElse(""),
        record.findField("city").orElse(""),
        record.findField("postal_code").orElse(""),
        List.of());
  }
}
