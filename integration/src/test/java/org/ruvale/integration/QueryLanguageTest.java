package org.ruvale.integration;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.integration.CheckedCluster.EXACT_EPSILON;
import static org.ruvale.integration.CheckedCluster.countReleasedCells;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.RefusalException;
import org.ruvale.synthetic.Population;
import tools.jackson.databind.JsonNode;

/**
 * Compares generated queries with the oracle on edge-case records; the fourth site is empty. The
 * properties {@code ruvale.queries} and {@code ruvale.firstSeed} select a longer or another series.
 */
@Tag("cluster")
@Tag("long")
class QueryLanguageTest {
  private static final int QUERIES_PER_MEASURE = Integer.getInteger("ruvale.queries", 12);
  private static final long FIRST_SEED = Long.getLong("ruvale.firstSeed", 0);

  private static CheckedCluster checked;
  private static long epoch;

  @BeforeAll
  static void loadCluster() throws Exception {
    List<String> sites = Population.createSiteNames(4);
    checked =
        new CheckedCluster(
            "language",
            TestCluster.createOptions().setSites(sites).setDictionary(EdgeCaseData.DICTIONARY));
    List<Path> files = new EdgeCaseData(1).writeSites(checked.cluster.directory, 3, 4000);
    for (int site = 0; site < files.size(); site++) {
      epoch = checked.ingestFile(sites.get(site), files.get(site));
    }
  }

  @AfterAll
  static void stopCluster() throws Exception {
    checked.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void generatedQueriesEqualTheOracle(int measureIndex) {
    SoftAssertions softly = new SoftAssertions();
    int[] informativeCount = {0};
    for (int index = 0; index < QUERIES_PER_MEASURE; index++) {
      long seed = 8 * (FIRST_SEED + index) + measureIndex;
      String query = new RandomQueries(seed).createQuery(index % 6 == 5 ? "5" : EXACT_EPSILON);
      softly
          .assertThatCode(() -> informativeCount[0] += checkGeneratedQuery(query) ? 1 : 0)
          .as("seed %d:%n%s", seed, query)
          .doesNotThrowAnyException();
    }
    softly.assertAll();
    System.out.printf(
        "measure %d: %d of %d queries released a cell%n",
        measureIndex, informativeCount[0], QUERIES_PER_MEASURE);
    assertThat(informativeCount[0])
        .as("queries with a released cell")
        .isGreaterThanOrEqualTo(QUERIES_PER_MEASURE / 6);
  }

  /** The queries have episodes, variables that name each other and periods, or all of those. */
  @ParameterizedTest
  @CsvSource({"true, false", "false, true", "true, true"})
  void generatedQueriesOfEpisodesAndPeriodsEqualTheOracle(
      boolean usesEpisodes, boolean composesVariables) {
    SoftAssertions softly = new SoftAssertions();
    int[] informativeCount = {0};
    for (long seed = FIRST_SEED; seed < FIRST_SEED + 2L * QUERIES_PER_MEASURE; seed++) {
      String query =
          new RandomQueries(seed, usesEpisodes, composesVariables)
              .createQuery(composesVariables && seed % 5 == 4 ? "20" : EXACT_EPSILON);
      softly
          .assertThatCode(() -> informativeCount[0] += checkGeneratedQuery(query) ? 1 : 0)
          .as("seed %d:%n%s", seed, query)
          .doesNotThrowAnyException();
    }
    softly.assertAll();
    assertThat(informativeCount[0]).isGreaterThanOrEqualTo(QUERIES_PER_MEASURE / 2);
  }

  @Test
  void generatedQueriesOfRisksAndWeightsEqualTheOracle() throws Exception {
    JsonNode models = checked.checkQuery(RandomStudyQueries.MODEL_QUERY, epoch);
    assertThat(models.findValues("coefficients")).as(models.toString()).allMatch(JsonNode::isArray);
    SoftAssertions softly = new SoftAssertions();
    Set<Long> estimatedMeasures = new TreeSet<>();
    for (long seed = FIRST_SEED; seed < FIRST_SEED + 2L * QUERIES_PER_MEASURE; seed++) {
      long measureIndex = seed % RandomStudyQueries.MEASURE_COUNT;
      String query =
          new RandomStudyQueries(seed).createQuery(seed % 7 == 6 ? "20" : EXACT_EPSILON, models);
      softly
          .assertThatCode(() -> {
            JsonNode result = checked.checkQuery(query, epoch);
            if (Stream.of("confidence_interval", "confidence_intervals")
                .flatMap(x -> result.findValues(x).stream())
                .anyMatch(JsonNode::isArray)) {
              estimatedMeasures.add(measureIndex);
            }
          })
          .as("seed %d:%n%s", seed, query)
          .doesNotThrowAnyException();
    }
    softly.assertAll();
    assertThat(estimatedMeasures).hasSize(RandomStudyQueries.MEASURE_COUNT);
  }

  @Test
  void predictionNeedsAReleasedModelOfItsProjectAndIsRepeatedForFree() throws Exception {
    JsonNode models = checked.checkQuery(RandomStudyQueries.MODEL_QUERY, epoch);
    String query = new RandomStudyQueries(2).createQuery("1", models);
    GatewayClient outsider = checked.cluster.createProject("outsider", BigDecimal.TEN);

    JsonNode result = checked.checkQuery(query, epoch);

    assertThat(result.at("/cells/0/mean").isNumber()).isTrue();
    // The gateway ignores a submitted model, so this is the same query.
    assertThat(checked.runQuery(query.replace("surgery: 0", "surgery: 5"), epoch))
        .isEqualTo(result);
    assertThatThrownBy(() -> outsider.runQuery(query))
        .hasMessageContaining("this project has no released query");
    assertThatThrownBy(() -> checked.runQuery(query.replace("predict: '", "predict: '0"), epoch))
        .hasMessageContaining("this project has no released query");
    assertThat(outsider.fetchHistory().path("queries")).isEmpty();
  }

  @Test
  void personWithAThousandRecordsIsNotTruncated() throws Exception {
    String query =
        """
        variables: {n: {aggregate: count}}
        measure: {type: mean, value: 'CASE WHEN n > 500 THEN n ELSE 500 END', min: 0, max: 2000}
        epsilon: 1e15
        """;
    JsonNode cell = checked.checkQuery(query, epoch).path("cells").path(0);
    assertThat(Math.round((cell.path("mean").asDouble() - 500) * cell.path("count").asLong()) + 500)
        .isEqualTo(1000);
    // With one person above min, the mean would be that person's value.
    assertThat(
            checked
                .checkQuery(query.replace("ELSE 500", "ELSE 0"), epoch)
                .at("/cells/0/suppressed")
                .asBoolean())
        .isTrue();
  }

  /**
   * A mean is thresholded on its distance from each bound, so it needs larger groups than a count:
   * 20 persons in the middle of its range.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{type: count} | max | 1 | 50",
        "{type: mean, value: cost + 500000, min: 0, max: 1000000} | max | 1 | 1",
        "{type: mean, value: cost, min: 0, max: 1000000} | first | 100 | 50"
      })
  void largestGroupCountEqualsTheOracle(
      String measure, String aggregate, int recordCountStep, int releasedCountFloor)
      throws Exception {
    JsonNode result = checkLargestGroupCount(measure, aggregate, recordCountStep);
    assertThat(result.path("cells").size()).isEqualTo(4096);
    assertThat(countReleasedCells(result)).isGreaterThan(releasedCountFloor);
  }

  @ExpectedToFail(
      value = "A mean in the middle of its range needs over 20 persons",
      withExceptions = AssertionError.class)
  @Test
  void meansOfGroupsOfTenPersonsAreReleased() throws Exception {
    String measure = "{type: mean, value: cost + 500000, min: 0, max: 1000000}";
    assertThat(countReleasedCells(checkLargestGroupCount(measure, "max", 1))).isGreaterThan(50);
  }

  private JsonNode checkLargestGroupCount(String measure, String aggregate, int recordCountStep)
      throws Exception {
    String query =
        """
        variables:
          pressure: {aggregate: %s, value: systolic_bp}
          n: {aggregate: count}
          cost: {aggregate: %s, value: cost}
        group_by:
          pressure: {value: pressure, bins: %s}
          n: {value: n, bins: %s}
        measure: %s
        epsilon: 1e15
        """
            .formatted(
                aggregate, aggregate, formatEdges(49, 4), formatEdges(1, recordCountStep), measure);
    return checked.checkQuery(query, epoch);
  }

  @Test
  void emptySiteIsRefusedByName() {
    String query = "measure: {type: count}\nsites: [hospital-04]\nepsilon: 1e15";
    assertThatThrownBy(() -> checked.checkQuery(query, epoch))
        .hasMessageContainingAll("site_without_data", "hospital-04");
  }

  /**
   * Returns whether a cell was released. Generated products may exceed the documented width, and a
   * generated time may be null without its event.
   */
  private static boolean checkGeneratedQuery(String query) throws Exception {
    try {
      return countReleasedCells(checked.checkQuery(query, epoch)) > 0;
    } catch (RefusalException refusal) {
      assertThat(refusal)
          .hasMessageStartingWith("invalid_query")
          .hasMessageFindingMatch("the value can be too large|the time is null without the event");
      return false;
    }
  }

  /** Returns the edges of 63 bins, which with the null group give 64 levels. */
  private static String formatEdges(int first, int width) {
    return IntStream.range(0, 64)
        .mapToObj(index -> Integer.toString(first + index * width))
        .collect(joining(", ", "[", "]"));
  }
}
