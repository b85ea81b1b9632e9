package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.PopulationWriter;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Runs the examples and the manual's queries against the SQL oracle, and their fits against R. */
@Tag("cluster")
@Tag("long")
class StudiesTest {
  private static final Path EXAMPLES = Path.of("../examples");
  private static final Pattern YAML_BLOCK = Pattern.compile("```yaml\n(.*?)```", Pattern.DOTALL);

  private static CheckedCluster checked;
  private static long epoch;
  private static JsonNode pooledFits;

  @BeforeAll
  static void loadPopulationAndFitInR() throws Exception {
    checked = new CheckedCluster("studies", TestCluster.createOptions());
    Path directory = checked.cluster.directory;
    var files = new PopulationWriter(directory.resolve("data"), false, false);
    files.writePopulation(new Population(100_000, 1, TestCluster.SITES));
    Path links = directory.resolve("links.csv");
    Path fits = directory.resolve("fits.json");
    var command =
        new ArrayList<>(
            List.of("Rscript", "src/test/r/pooled_fits.R", fits.toString(), links.toString()));
    for (String site : TestCluster.SITES) {
      epoch = checked.ingestFile(site, files.getSiteFile(site));
      command.add(files.getSiteFile(site).toString());
    }
    Files.writeString(
        links,
        CommandResult.runSuccessfully(
                "evaluate",
                "export-links",
                "--cluster",
                directory.resolve("cluster"),
                "--epoch",
                epoch)
            .output());
    CommandResult.runProgram(new ProcessBuilder(command));
    pooledFits = JsonMapper.shared().readTree(fits);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    checked.close();
  }

  static List<String> listQueries() throws IOException {
    var queries = new ArrayList<String>();
    try (Stream<Path> files = Files.list(EXAMPLES)) {
      for (Path file : files.filter(x -> x.toString().endsWith(".yaml")).sorted().toList()) {
        queries.add(Files.readString(file));
      }
    }
    YAML_BLOCK
        .matcher(Files.readString(Path.of("../docs/reference/queries.md")))
        .results()
        .map(block -> block.group(1))
        .filter(block -> block.contains("\nepsilon:"))
        .forEach(queries::add);
    return queries;
  }

  @ParameterizedTest(name = "query {index}")
  @MethodSource("listQueries")
  void queryReleasesCellsThatEqualTheOracle(String query) throws Exception {
    JsonNode result = checked.checkQuery(query, epoch);

    assertThat(CheckedCluster.countReleasedCells(result)).as(query).isPositive();
    assertThat(CheckedCluster.listCells(result).stream().filter(cell -> cell.has("warning")))
        .as(query)
        .isEmpty();
    assertThat(CheckedCluster.countReleasedCells(runExactly(query))).isPositive();
  }

  static List<String> listConstructQueries() throws IOException {
    return List.of(
        Files.readString(Path.of("src/test/resources/study-queries.yaml")).split("---\n"));
  }

  @ParameterizedTest(name = "query {index}")
  @MethodSource("listConstructQueries")
  void queryOfEachConstructIsAcceptedAndEqualsTheOracle(String query) throws Exception {
    JsonNode result = checked.checkQuery(query + "epsilon: 1e15", epoch);

    assertThat(CheckedCluster.countReleasedCells(result)).as(query).isPositive();
  }

  @Test
  void linearFitEqualsLm() throws Exception {
    String query =
        listQueries().stream()
            .filter(x -> x.contains("linear_regression"))
            .findFirst()
            .orElseThrow();

    checkFit(runExactly(query).at("/cells/0"), pooledFits.get("linear"));
  }

  @Test
  void logisticFitEqualsGlm() throws Exception {
    String query = Files.readString(EXAMPLES.resolve("risk-model.yaml"));

    checkFit(runExactly(query).at("/cells/0"), pooledFits.get("logistic"));
  }

  @Test
  void adjustedHazardRatioCoversTheTrueEffectAndTheCrudeOneDoesNot() throws Exception {
    String query = Files.readString(EXAMPLES.resolve("studies/treatment-effect.yaml"));

    JsonNode adjusted = runExactly(query).at("/cells/0/confidence_intervals/0");
    JsonNode crude =
        runExactly(query.replaceAll("\n    (regional|distant):.*", ""))
            .at("/cells/0/confidence_intervals/0");

    assertThat(Math.log(0.7))
        .isBetween(adjusted.get(0).doubleValue(), adjusted.get(1).doubleValue());
    assertThat(crude.get(0).doubleValue()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"cohort", "rates", "model"})
  void readmissionPaperReleasesEveryCell(String part) throws Exception {
    String query = Files.readString(EXAMPLES.resolve("studies/readmission-" + part + ".yaml"));

    checked.checkQuery(query, epoch);
    assertThat(CheckedCluster.listCells(runExactly(query)))
        .isNotEmpty()
        .noneMatch(cell -> cell.get("suppressed").asBoolean() || cell.has("warning"));
  }

  /** The oracle checks the true differences, and that no other count is withheld. */
  @ParameterizedTest
  @ValueSource(strings = {"1", CheckedCluster.EXACT_EPSILON})
  void studyWithholdsCountsThatDifferByFewPersons(String epsilon) throws Exception {
    String study =
        """
        index: {select: first}
        variables:
          age: {aggregate: index, value: age}
          male: {aggregate: exists, where: sex = 'male'}
          admitted: {aggregate: exists, where: record_type = 'inpatient'}
          bmi: {aggregate: max, value: bmi}
          rare: {aggregate: exists, where: "age = 30 AND start_date BETWEEN '2024-03-01' AND '2024-03-04'"}
        attrition: {adult: age >= 18}
        epsilon: %s
        measures:
          admitted: {type: rate, event: admitted}
          male: {type: rate, event: male}
          bmi: {type: mean, value: bmi, min: 10, max: 80}
        """
            .formatted(epsilon);
    String query =
        study
            + """
              wider: {type: rate, event: admitted OR rare}
              imputed: {type: mean, value: CASE WHEN rare THEN 25 ELSE bmi END, min: 10, max: 80}
            """;

    JsonNode result = checked.checkQuery(query, epoch);

    JsonNode measures = result.get("measures");
    assertThat(measures.findValues("rate"))
        .extracting(JsonNode::isNumber)
        .containsExactly(true, true, false);
    assertThat(measures.at("/wider/0/warning").asString()).contains("a count of 'admitted'");
    assertThat(measures.at("/imputed/0/warning").asString()).startsWith("count, missing: null");
    assertThat(measures.at("/imputed/0/mean").isNumber()).isTrue();
    assertThat(measures.at("/male/0/count")).isEqualTo(result.at("/attrition/0/count"));

    ObjectNode wider = measures.at("/wider/0").asObject().put("events", 1);
    measures.at("/male/0").asObject().set("warning", wider.get("warning"));
    assertThat(checked.oracle.findMismatches(query, result.toString()))
        .anyMatch(x -> x.matches(".*wider.* is released, but differs from .* by \\d persons"))
        .anyMatch(x -> x.matches(".*male.* withholds a count that is far from .*"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", CheckedCluster.EXACT_EPSILON})
  void studyWithholdsTheLastOfThreeCountsThatGiveFewPersons(String epsilon) throws Exception {
    String query =
        """
        index: {select: first}
        variables:
          age: {aggregate: index, value: age}
          rare: {aggregate: exists, where: "age BETWEEN 70 AND 71 AND start_date BETWEEN '2024-03-01' AND '2024-03-04'"}
        measures:
          young: {type: rate, event: age < 30}
          middle: {type: rate, event: age BETWEEN 30 AND 49}
          both: {type: rate, event: age < 50%s}
        epsilon: %s
        """;

    JsonNode provable = checked.checkQuery(query.formatted("", epsilon), epoch);
    JsonNode close = checked.checkQuery(query.formatted(" OR (rare AND age = 70)", epsilon), epoch);

    assertThat(provable.findValues("rate")).hasSize(3).allMatch(JsonNode::isNumber);
    assertThat(close.findValues("rate"))
        .extracting(JsonNode::isNumber)
        .containsExactly(true, true, false);
  }

  @Test
  void dummyDataRecoversTheTrueEffectWithoutAProject() throws Exception {
    String output =
        CommandResult.runSuccessfully(
                "query",
                "--dummy-data",
                "--people",
                1_000_000,
                "--json",
                EXAMPLES.resolve("studies/treatment-effect.yaml"))
            .output();

    JsonNode interval = JsonMapper.shared().readTree(output).at("/cells/0/confidence_intervals/0");
    assertThat(Math.log(0.7))
        .isBetween(interval.get(0).doubleValue(), interval.get(1).doubleValue());
  }

  @Test
  void survivalCurvesAgreeWithSurvfitOnExactTimes() throws Exception {
    JsonNode result =
        runExactly(
            Files.readString(EXAMPLES.resolve("registry-survival.yaml"))
                + "group_by: {elderly: age >= 70}");

    for (int group = 0; group < 2; group++) {
      JsonNode intervals = result.get("cells").get(group).get("intervals");
      JsonNode expected = pooledFits.get("survival").get(group);
      for (String field : List.of("at_risk", "events", "censored")) {
        checkNumbers(intervals.findValues(field), expected.get(field));
      }
      for (int index = 0; index < intervals.size(); index++) {
        JsonNode interval = intervals.get(index);
        double width =
            expected.get("upper").get(index).asDouble()
                - expected.get("lower").get(index).asDouble();
        assertThat(interval.get("survival").asDouble())
            .isCloseTo(expected.get("survival").get(index).asDouble(), within(0.1 * width));
        assertThat(
                interval.at("/confidence_interval/1").asDouble()
                    - interval.at("/confidence_interval/0").asDouble())
            .isBetween(0.95 * width, 1.5 * width);
      }
    }
  }

  private static JsonNode runExactly(String query) throws Exception {
    return checked.checkQuery(query.replaceAll("\nepsilon: \\S+", "\nepsilon: 1e15"), epoch);
  }

  private static void checkFit(JsonNode cell, JsonNode expected) {
    assertThat(cell.get("count").asLong()).isEqualTo(expected.get("count").asLong());
    for (String field : List.of("coefficients", "standard_errors")) {
      checkNumbers(cell.get(field).valueStream().toList(), expected.get(field));
    }
  }

  private static void checkNumbers(List<JsonNode> actual, JsonNode expected) {
    assertThat(actual).isNotEmpty().hasSize(expected.size());
    for (int i = 0; i < actual.size(); i++) {
      assertThat(actual.get(i).asDouble())
          .as("%s against %s", actual, expected)
          .isCloseTo(expected.get(i).asDouble(), withinPercentage(1e-4));
    }
  }
}
