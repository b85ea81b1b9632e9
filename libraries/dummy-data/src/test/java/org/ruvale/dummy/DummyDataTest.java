package org.ruvale.dummy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.QueryCompiler;
import org.ruvale.query.QuerySettings;
import org.ruvale.query.result.ResultTable;
import org.ruvale.query.schema.DataDictionary;
import tools.jackson.databind.json.JsonMapper;

class DummyDataTest {
  private static final int PERSON_COUNT = 3000;
  private static final QuerySettings SETTINGS =
      new QuerySettings(
          DataDictionary.DEFAULT,
          DummyData.DEFAULT_SITES,
          DummyData.MAX_EPSILON,
          new BigDecimal("1e-9"),
          10);

  @Test
  void exactCodeMatchesOnlyAWholeCodeInItsOwnCase() {
    assertThat(countPersons("has_exact_code(medications, 'A10BA02')"))
        .isPositive()
        .isEqualTo(countPersons("has_code(medications, 'a10ba02')"));
    assertThat(countPersons("has_exact_code(medications, 'A10BA', 'a10ba02')")).isZero();
  }

  @Test
  void everyRecordEndsOnOrAfterItsStart() {
    assertThat(countPersons("end_date >= start_date")).isPositive().isEqualTo(countPersons("TRUE"));
  }

  @Test
  void examplesOfRisksAndWeightsFillTheColumnsOfTheirTables() throws IOException {
    List<String> examples =
        Pattern.compile("(?s)```yaml\n(.*?)```")
            .matcher(Files.readString(Path.of("../../docs/reference/comparisons.md")))
            .results()
            .map(block -> block.group(1).replace("epsilon: 1.0", "epsilon: 1e15"))
            .toList();

    assertThat(examples).hasSize(4);
    for (String example : examples) {
      CompiledQuery query = new QueryCompiler(SETTINGS).compile(example);
      ResultTable table =
          ResultTable.flattenResult(
              DummyData.runQuery(query, SETTINGS, 100_000),
              JsonMapper.shared().readTree(query.canonicalText()));
      assertThat(table.columns())
          .as(example + table.formatCsv())
          .filteredOn(column -> table.rows().stream().noneMatch(row -> row.has(column)))
          .isSubsetOf("missing", "note", "warning");
    }
  }

  @Test
  void monthlyRatesOfTheManualHaveObservedAdults() throws IOException {
    String manual = Files.readString(Path.of("../../docs/reference/queries.md"));
    int start = manual.indexOf("periods: {every: month");
    String query = manual.substring(start, manual.indexOf("budget_share", start)) + "epsilon: 1e15";

    var cells =
        DummyData.runQuery(new QueryCompiler(SETTINGS).compile(query), SETTINGS, 5_000)
            .get("cells");

    assertThat(cells.findValues("count"))
        .hasSize(36)
        .allMatch(count -> count.asInt() > 3_000 && count.asInt() < 4_500);
    assertThat(cells.findValues("rate"))
        .allMatch(rate -> rate.asDouble() > 0.005 && rate.asDouble() < 0.04);
  }

  @Test
  void labelThatIsAnEventTypeKeepsTheStandardPopulation() {
    assertThat(countPersons("record_type = 'death' AND COALESCE(sex, 'drug') <> 'drug'"))
        .isEqualTo(countPersons("record_type = 'death' AND sex IS NOT NULL"));
  }

  /** A suppressed count is 0. */
  private static long countPersons(String condition) {
    String query =
        "index: {select: first, where: \"%s\"}\nmeasure: {type: count}\nepsilon: 1e15"
            .formatted(condition);
    return DummyData.runQuery(new QueryCompiler(SETTINGS).compile(query), SETTINGS, PERSON_COUNT)
        .at("/cells/0/count")
        .asLong(0);
  }
}
