package org.ruvale.readers;

import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.ruvale.readers.Origins.Origin;

/**
 * A converted file as a site applies it: a later row replaces one with its id.
 *
 * @param records the nonempty cells by {@code record_id}. An invalid row has only {@code error}
 */
public record ConvertedRecords(
    Map<String, Map<String, String>> records, List<String> notes, List<String> prefixes) {
  public static ConvertedRecords readConversion(Conversion conversion) throws IOException {
    Map<String, Map<String, String>> records = new LinkedHashMap<>();
    try (CsvReader<NamedCsvRecord> rows =
        CsvReader.builder().detectBomHeader(true).ofNamedCsvRecord(conversion.file())) {
      for (NamedCsvRecord row : rows) {
        Map<String, String> cells = new LinkedHashMap<>(row.getFieldsAsMap());
        cells.values().removeIf(String::isEmpty);
        String recordId = cells.remove("record_id");
        if ("invalid".equals(cells.get("record_type"))) {
          long line = row.getStartingLineNumber();
          Origin origin = conversion.origins().findOrigins(new TreeSet<>(Set.of(line))).get(line);
          cells =
              Map.of(
                  "error",
                  origin.source().formatPosition(origin.position()) + ": " + origin.error());
        }
        records.put(recordId, cells);
      }
    }
    return new ConvertedRecords(records, conversion.notes(), conversion.recordIdPrefixes());
  }

  /** Returns the cells of {@code columns}, separated by semicolons. */
  public String formatCells(String recordId, String... columns) {
    assertThat(records).containsKey(recordId);
    return String.join(
        ";",
        List.of(columns).stream()
            .map(column -> records.get(recordId).getOrDefault(column, ""))
            .toList());
  }
}
