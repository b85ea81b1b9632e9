package org.ruvale.dummy;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Multimaps;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.QuerySettings;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.ExpressionProgram;
import org.ruvale.query.expression.RecordExpression;
import org.ruvale.query.result.ResultBuilder;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.query.simulation.PlaintextRecord;
import org.ruvale.query.simulation.PlaintextRelease;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.PopulationProfile;
import org.ruvale.synthetic.SyntheticRecord;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Runs a query on generated, perfectly linked records, with the noise and thresholds of a network.
 */
public final class DummyData {
  public static final int DEFAULT_PERSON_COUNT = 100_000;
  public static final List<String> DEFAULT_SITES = Population.DEFAULT_SITES;

  /** A large epsilon lets a small population imitate the relative noise of a large one. */
  public static final BigDecimal MAX_EPSILON = new BigDecimal("1e15");

  private static final long SEED = 1;
  private static final List<String> HEADER =
      List.of(SyntheticRecord.CSV_HEADER.strip().split(",", -1));

  private DummyData() {}

  /**
   * Returns the result, which is the same in each run.
   *
   * @throws java.util.concurrent.CancellationException if the thread is interrupted
   */
  public static ObjectNode runQuery(CompiledQuery query, QuerySettings settings, long personCount) {
    var population = new Population(personCount, SEED, settings.sites(), chooseProfile(query));
    DataDictionary dictionary = settings.dictionary().withEventTypes();
    var columns =
        new ExpressionProgram(
            query.plan().columns().stream().map(RecordExpression::expression).toList());
    Iterable<List<long[]>> persons =
        FluentIterable.from(IntStream.range(0, population.getChunkCount()).boxed().toList())
            .transformAndConcat(index ->
                Multimaps.index(population.generateChunk(index), x -> x.truth().personId())
                    .asMap()
                    .values())
            .transform(records ->
                records.stream()
                    .filter(x ->
                        !x.deleted()
                            && query.plan().sites().contains(settings.sites().get(x.siteIndex())))
                    .sorted(Comparator.comparingInt(SyntheticRecord::siteIndex))
                    .map(x -> columns.evaluateRoots(encodeRecord(x, dictionary)::readInput))
                    .toList());
    long[] output =
        PlaintextRelease.releasePersons(query.plan(), persons, new SplittableRandom(SEED));
    return JsonMapper.shared()
        .readTree(ResultBuilder.buildResult(query, "dummy-data", 0, output))
        .asObject()
        .put("dummy_data", true);
  }

  /** The standard population has no record of an event type. */
  private static PopulationProfile chooseProfile(CompiledQuery query) {
    // Such a text can also be a label, in a plan whose record_type lacks the event types.
    Expression eventType =
        ColumnEncoding.createValueInput(
            DataDictionary.DEFAULT
                .withEventTypes()
                .findColumn(DataDictionary.RECORD_TYPE)
                .orElseThrow());
    List<Expression> columns =
        query.plan().columns().stream().map(RecordExpression::expression).toList();
    return Expression.listInputs(columns).contains(eventType)
            && DataDictionary.EVENT_TYPES.stream()
                .anyMatch(type -> query.canonicalText().contains("'" + type + "'"))
        ? PopulationProfile.STUDIES
        : PopulationProfile.STANDARD;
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
            Stream.of(cells[index].split("\\|", -1))
                .map(column.getCodeSystem()::convertCode)
                .toList());
      } else {
        values.put(column.name(), ColumnEncoding.encodeValue(column, cells[index]));
      }
    }
    List<String> diagnoses = codes.get("diagnoses");
    if (diagnoses != null) {
      codes.put(ColumnEncoding.PRINCIPAL_DIAGNOSIS.name(), diagnoses.subList(0, 1));
    }
    values.put(ColumnEncoding.SITE.name(), (long) record.siteIndex());
    LocalDate birthDate = LocalDate.parse(record.truth().identifiers().birthDate());
    ColumnEncoding.computeAge(birthDate, record.encounter().startDate())
        .ifPresent(age -> {
          values.put(ColumnEncoding.AGE.name(), (long) age);
          values.put(
              ColumnEncoding.BIRTH_MONTH.name(), ColumnEncoding.computeBirthMonth(birthDate));
        });
    return new PlaintextRecord(values, codes);
  }
}
