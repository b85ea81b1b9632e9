package org.ruvale.cli;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.QuerySettings;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.result.ResultBuilder;
import org.ruvale.query.schema.CodeRange;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.query.simulation.PlaintextRecord;
import org.ruvale.query.simulation.PlaintextRelease;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.SyntheticRecord;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs a query on generated, perfectly linked records, with the noise and thresholds of a network.
 */
final class DummyData {
  private static final long SEED = 1;
  private static final List<String> HEADER =
      List.of(SyntheticRecord.CSV_HEADER.strip().split(",", -1));

  private DummyData() {}

  static JsonNode runQuery(CompiledQuery query, QuerySettings settings, long personCount) {
    Map<Long, List<long[]>> recordsByPerson = new TreeMap<>();
    var population = new Population(personCount, SEED, settings.sites());
    for (int chunkIndex = 0; chunkIndex < population.getChunkCount(); chunkIndex++) {
      population.generateChunk(chunkIndex).stream()
          .filter(x ->
              !x.deleted() && query.plan().sites().contains(settings.sites().get(x.siteIndex())))
          .sorted(Comparator.comparingInt(SyntheticRecord::siteIndex))
          .forEach(x ->
              recordsByPerson
                  .computeIfAbsent(x.truth().personId(), _ -> new ArrayList<>())
                  .add(encodeRecord(x, settings.dictionary()).evaluateColumns(query.plan())));
    }
    long[] output =
        PlaintextRelease.releasePersons(
            query.plan(), recordsByPerson.values(), new SplittableRandom(SEED));
    return JsonMapper.shared()
        .readTree(ResultBuilder.buildResult(query, "dummy-data", 0, output))
        .asObject()
        .put("dummy_data", true);
  }

  private static PlaintextRecord encodeRecord(SyntheticRecord record, DataDictionary dictionary) {
    Map<String, Long> values = new HashMap<>();
    Map<String, List<String>> codes = new HashMap<>();
    String[] cells = record.formatCsvLine().strip().split(",", -1);
    for (DataDictionary.Column column : dictionary.columns()) {
      int index = HEADER.indexOf(column.name());
      if (index < 0 || cells[index].isEmpty()) {
        continue;
      }
      if (column.kind() == DataDictionary.Kind.CODES) {
        codes.put(
            column.name(),
            Stream.of(cells[index].split("\\|", -1)).map(CodeRange::normalizeCode).toList());
      } else {
        values.put(column.name(), ColumnEncoding.encodeValue(column, cells[index]));
      }
    }
    List<String> diagnoses = codes.get("diagnoses");
    if (diagnoses != null) {
      codes.put(ColumnEncoding.PRINCIPAL_DIAGNOSIS.name(), diagnoses.subList(0, 1));
    }
    values.put(ColumnEncoding.SITE.name(), (long) record.siteIndex());
    ColumnEncoding.computeAge(
            LocalDate.parse(record.truth().identifiers().birthDate()),
            record.encounter().startDate())
        .ifPresent(age -> values.put(ColumnEncoding.AGE.name(), (long) age));
    return new PlaintextRecord(values, codes);
  }
}
