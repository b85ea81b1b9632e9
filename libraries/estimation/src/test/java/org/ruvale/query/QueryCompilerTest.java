package org.ruvale.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.query.TestQueries.COMPILER;

import com.networknt.schema.InputFormat;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.ruvale.query.expression.RecordExpression;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.result.ResultBuilder;
import org.ruvale.query.schema.DataDictionary;

class QueryCompilerTest {
  private static final String COUNT = "measure: {type: count}\nepsilon: 1\n";

  static List<String> listQueries() throws IOException {
    var queries = new ArrayList<String>();
    try (Stream<Path> files = Files.list(Path.of("../../examples"))) {
      for (Path file : files.filter(x -> x.toString().endsWith(".yaml")).sorted().toList()) {
        queries.add(Files.readString(file));
      }
    }
    TestQueries.MEASURES.keySet().stream()
        .filter(name -> !name.contains("rare patterns"))
        .forEach(name -> queries.add(TestQueries.formatQuery(name, 1, 2)));
    return queries;
  }

  @ParameterizedTest
  @MethodSource("listQueries")
  void queryMatchesTheSchemaAndSurvivesItsWireForms(String text) {
    CompiledQuery query = COMPILER.compile(text);
    Schema schema =
        SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
            .getSchema(QueryCompiler.getJsonSchema());

    assertThat(schema.validate(query.canonicalText(), InputFormat.JSON)).isEmpty();
    assertThat(
            schema.validate(
                "{\"measure\": {\"type\": \"rate\"}, \"epsilon\": 1}", InputFormat.JSON))
        .isNotEmpty();
    checkWireForms(query);
  }

  @Test
  void refusesADeclaredColumnWithTheNameOfADerivedOne() {
    var columns = new ArrayList<>(DataDictionary.DEFAULT.columns());
    columns.add(DataDictionary.Column.ofNumber("age", "0", "120"));
    QueryCompiler compiler = TestQueries.createCompiler(new DataDictionary(columns), 10);
    String query = "variables: {a: {aggregate: exists, where: %s > 20}}\ncohort: a\n" + COUNT;

    assertThat(compiler.compile(query.formatted("bmi")).canonicalText()).contains("bmi");
    assertThatThrownBy(() -> compiler.compile(query.formatted("age")))
        .hasMessageContaining("two columns named age");
  }

  @Test
  void columnWithTwoDefinitionsRefusesOnlyTheQueriesThatNameIt() {
    String query = "variables: {a: {aggregate: exists, where: %s IS NULL}}\ncohort: a\n" + COUNT;
    for (String name : List.of("site", "start_date", "end_date", "principal_diagnosis")) {
      var columns = new ArrayList<>(DataDictionary.DEFAULT.columns());
      columns.add(DataDictionary.DEFAULT.findColumn("bmi").orElseThrow());
      columns.add(DataDictionary.Column.ofCategory(name, List.of("breast", "lung")));
      QueryCompiler compiler = TestQueries.createCompiler(new DataDictionary(columns), 10);

      assertThat(compiler.compile(query.formatted("bmi")).canonicalText())
          .isEqualTo(COMPILER.compile(query.formatted("bmi")).canonicalText());
      assertThatThrownBy(() -> compiler.compile(query.formatted(name)))
          .hasMessageContaining("two columns named " + name);
    }
  }

  @Test
  void spellingAndEpochDoNotChangeTheIdentity() {
    CompiledQuery first =
        COMPILER.compile(
            """
            variables:
              a: {aggregate: exists, where: "age>=18 and not (sex!='male')", exclude_index: false}
              b: {aggregate: count}
            cohort: a
            sites: [south, north]
            measure: {type: count}
            epsilon: 1.0
            epoch: 7
            """);
    CompiledQuery second =
        COMPILER.compile(
            """
            {\t"epsilon": 1, "measure": {"type": "COUNT"}, "sites": ["north", "south"], "cohort": " a ",
             "group_by": {}, "epoch": null, "title": "Adult men", "variables": {"b": {"aggregate": "count"},
             "a": {"where": "(age >= 18) AND NOT sex <> 'male'", "aggregate": "Exists"}}}
            """);

    assertThat(first.canonicalText()).isEqualTo(second.canonicalText());
    assertThat(first.plan()).isEqualTo(second.plan());
    assertThat(first.epoch()).hasValue(7);
    assertThat(second.epoch()).isEmpty();
  }

  @Test
  void epsilonSitesAndGroupOrderChangeTheDigest() {
    List<String> queries =
        List.of(
            TestQueries.formatQuery("count", 1, 1) + "group_by: {a: male, b: died}",
            TestQueries.formatQuery("count", 1, 1) + "group_by: {b: died, a: male}",
            TestQueries.formatQuery("count", 1, 1) + "group_by: {a: male, b: died}\nsites: [east]",
            TestQueries.formatQuery("count", 1.5, 1) + "group_by: {a: male, b: died}");

    assertThat(queries.stream().map(x -> COMPILER.compile(x).plan().digest()))
        .doesNotHaveDuplicates();
  }

  @Test
  void networkCodeListIsPartOfTheIdentity() {
    String text =
        "variables: {a: {aggregate: exists, where: 'has_code(diagnoses, heart)'}}\ncohort: a\n"
            + COUNT;
    var dictionary =
        new DataDictionary(
            DataDictionary.DEFAULT.columns(), Map.of("heart", List.of("i50.9", "I20-I25")));

    CompiledQuery query = TestQueries.createCompiler(dictionary, 10).compile(text);

    assertThat(query.canonicalText()).contains("\"code_lists\":{\"heart\":[\"I20-I25\",\"I509\"]}");
    assertThat(COMPILER.compile(query.canonicalText()).plan()).isEqualTo(query.plan());
  }

  @Test
  void readmissionSharesEightBitsBesideTheDates() throws IOException {
    CompiledQuery query =
        COMPILER.compile(Files.readString(Path.of("../../examples/readmission.yaml")));
    Plan plan = query.plan();

    assertThat(plan.columns().stream().map(RecordExpression::getWidth))
        .containsExactlyInAnyOrder(16, 16, 2, 2, 1, 1, 1, 1);
    assertThat(plan.tabulation().getGroupCount()).isEqualTo(12);
    assertThat(new String(ResultBuilder.buildDryRun(query), UTF_8))
        .contains("\"smallest_likely_cell\":34", "\"standard_deviation\":1.39")
        .contains("\"epsilon\":0.025,\"delta\":1E-10");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "agee > 1 | character 1: unknown column agee; did you mean 'age'?",
        "birth_date > '2000-01-01' | is an identifier",
        "age > | character 6: expected a value but found the end",
        "age / 2 > 1 | division is not supported",
        "age == 1 | write equality as a single =",
        "sex = 'Male' | did you mean 'male'?",
        "sex = 'male | no closing quote",
        "site = 'nort' | did you mean 'north'?",
        "age | expected a Boolean value but found a number",
        "age > 1 AND sex > 2 | character 17: expected a text value but found a number",
        "start_date > '2025-02-30' | not a valid date",
        "start_date + 0.5 > end_date | whole number of days",
        "diagnoses = 'I50' | write has_code(diagnoses",
        "has_code(age, 'I50') | not a codes column",
        "has_code(diagnoses, 'J18-J12') | character 21: the code range starts at J18",
        "has_code(diagnoses, I50) | a code needs quotes",
        "cost * cost * cost * cost > 1 | can be too large",
        "record_type = inpatient | in single quotes, as in 'inpatient'",
        "start_date >= 2025-01-01 | write a date in single quotes",
        "hba1c > '6.5' | write a number without quotes",
        "18 <= age < 65 | join two comparisons with AND",
        "end_date > start_date + INTERVAL '30' DAY | character 25: add days as a number",
        "yaer(start_date) = 2025 | did you mean 'year'?",
      })
  void invalidExpressionNamesPositionAndFix(String where, String expectedMessage) {
    assertThatThrownBy(() -> COMPILER.compile(COUNT + "index:\n  select: first\n  where: " + where))
        .isInstanceOf(InvalidQueryException.class)
        .hasMessageStartingWith("index.where (line 5), character")
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "cohrt: a | cohrt (line 3): unknown field; did you mean 'cohort'?",
        "epsilon: 2 | appears twice",
        "cohort: age > 1 | must first be declared under variables",
        "sites: [west] | sites[0] (line 3): unknown site west",
        "sites: [] | expected a list",
        "epoch: 1.5 | expected an integer",
        "epoch: 1e999999999 | at most 30 digits",
        "index: {select: all} | the field 'limit' is required, as in limit: 3",
        "group_by: [sex] | as in group_by: {sex: sex}",
        "variables: {old: age > 65} | as in variables: {age: {aggregate",
        "index: {select: any} | expected one of first, last, all",
        "variables: {a: {aggregate: index, value: age}} | needs an index record",
        "variables: {a: {aggregate: sum, value: start_date}} | expected a number",
        "variables: {end: {aggregate: count}} | not an SQL keyword",
        "variables: {a: &x {aggregate: count}, b: *x} | aliases are not supported",
        "group_by: {a: 1 + 1} | do not follow from the query",
        "group_by: {a: {value: 1, bins: [2, 1]}} | bins must ascend",
        "cohort: | cohort (line 3): the field is empty; remove it, or give it a value",
        "sites: | the field is empty",
        "group_by: | the field is empty",
        "index: {select: first, where: } | index.where (line 3): the field is empty",
        "variables: {a: {aggregate: exists, where: null}} | the field is empty",
        "attrition: {a: } | expected a single value",
        "attrition: {} | expected 1 to 32 entries",
        "measures: {a: {type: count}} | measure or measures, not both",
        "cohort: [ | not valid YAML or JSON",
      })
  void invalidDocumentNamesPositionAndFix(String field, String expectedMessage) {
    assertThatThrownBy(() -> COMPILER.compile(COUNT + field))
        .isInstanceOf(InvalidQueryException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"survival, 'bins: [0, 365]'", "incidence, max: 365"})
  void timeThatIsNullWithoutTheEventIsRefused(String type, String field) {
    String query =
        """
        index: {select: first}
        variables:
          start: {aggregate: index, value: start_date}
          death: {aggregate: first, value: start_date, where: record_type = 'death'}
        measure: {type: %s, time: death - start, event: death IS NOT NULL, %s}
        epsilon: 1
        """
            .formatted(type, field);
    assertThatThrownBy(() -> COMPILER.compile(query))
        .hasMessageContainingAll("measure.time", "COALESCE");
  }

  @Test
  void noBreakSpaceIsWhiteSpace() {
    String text = COUNT + "index: {select: first, where: age > 1 AND age < 9}";

    assertThat(COMPILER.compile(text.replace(" AND ", "\u00a0AND\u202f")).plan())
        .isEqualTo(COMPILER.compile(text).plan());
  }

  @Test
  void regressionOmitsLevelsThatTheCohortRulesOut() {
    CompiledQuery query =
        COMPILER.compile(
            """
            index: {select: first, where: "record_type NOT IN ('inpatient', 'registry') AND cost < 1e5"}
            variables:
              type: {aggregate: index, value: record_type}
              sex: {aggregate: last, value: sex}
              visits: {aggregate: count}
            cohort: sex <> 'other' AND (type <> 'death' OR visits > 1)
            measure: {type: linear_regression, outcome: visits > 2, covariates: {type: type, sex: sex}}
            epsilon: 1
            """);

    assertThat(new String(ResultBuilder.buildDryRun(query), UTF_8))
        .contains("[\"intercept\",\"type=outpatient\",\"type=death\",\"sex=male\"]");
    checkWireForms(query);
  }

  @Test
  void oversizedQueriesAreRefused() {
    String variable = "variables: {n: {aggregate: count}}\n" + COUNT;
    Map<String, String> expectedMessages =
        Map.of(
            "cohort: " + "(".repeat(4000) + "TRUE" + ")".repeat(4000),
            "nested deeper",
            "cohort: " + "NOT ".repeat(4000) + "TRUE",
            "nested deeper",
            "cohort: n" + " + n".repeat(4000) + " > 1",
            "nested deeper",
            "cohort: TRUE" + " OR TRUE".repeat(20_000),
            "tokens",
            "cohort: " + "CASE ".repeat(40) + "n" + " WHEN 1 THEN 2 WHEN 3 THEN 4 END".repeat(40),
            "tokens",
            "cohort: " + "[".repeat(100) + "]".repeat(100),
            "nested deeper",
            "#" + " ".repeat(300_000),
            "longer than",
            formatBins(4096),
            "more than 4096 groups");

    expectedMessages.forEach((field, message) ->
        assertThatThrownBy(() -> COMPILER.compile(variable + field))
            .isInstanceOf(InvalidQueryException.class)
            .hasMessageContaining(message));
    assertThat(COMPILER.compile(variable + formatBins(4095)).plan().tabulation().getGroupCount())
        .isEqualTo(4096);
  }

  @Test
  void mutatedQueriesCompileOrAreInvalid() throws IOException {
    List<String> queries = listQueries();
    List<String> words = List.of(String.join(" ", queries).split("(?<=\\W)|(?=\\W)", -1));
    var random = new Random(1);
    int validCount = 0;
    for (int run = 0; run < 10_000; run++) {
      String[] tokens = queries.get(run % queries.size()).split("(?<=\\W)|(?=\\W)", -1);
      tokens[random.nextInt(tokens.length)] =
          run % 5 == 0
              ? List.of("NULL", "0", "-1", "1e18", "TRUE", "''", "{}").get(random.nextInt(7))
              : words.get(random.nextInt(words.size()));
      CompiledQuery query;
      try {
        query = COMPILER.compile(String.join("", tokens));
      } catch (InvalidQueryException e) {
        assertThat(e.getPosition()).isNotEmpty();
        continue;
      }
      checkWireForms(query);
      validCount++;
    }
    assertThat(validCount).isBetween(500, 5000);
  }

  @ParameterizedTest
  @CsvSource({
    "v2;present age",
    "v1",
    "v1;value family_name 0 1",
    "v1;value age 0 120",
    "v1;not #0",
    "v1;value age 0 90;not #0",
    "v1;shared_column 0",
    "v1;present age;present sex"
  })
  void siteRefusesRecordExpressionThatIsNotCanonical(String text) {
    assertThatThrownBy(() -> RecordExpression.parse(text, DataDictionary.DEFAULT))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private static void checkWireForms(CompiledQuery query) {
    CompiledQuery recompiled = COMPILER.compile(query.canonicalText());
    assertThat(recompiled.canonicalText()).isEqualTo(query.canonicalText());
    assertThat(recompiled.plan().digest()).isEqualTo(query.plan().digest());
    for (RecordExpression column : query.plan().columns()) {
      assertThat(RecordExpression.parse(column.text(), DataDictionary.DEFAULT)).isEqualTo(column);
    }
  }

  private static String formatBins(int count) {
    return IntStream.rangeClosed(0, count)
        .mapToObj(Integer::toString)
        .collect(Collectors.joining(", ", "group_by: {n: {value: n, bins: [", "]}}"));
  }
}
