package org.ruvale.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.QueryOptions;
import org.ruvale.client.QueryResponse;
import org.ruvale.client.RefusalException;
import org.ruvale.config.ConfigFiles;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Opens a cluster that release 0.3.0 left with a deferred batch, a postponed batch and an open paid
 * fit. Its files have one record for each person in these ranges of person indexes, with the given
 * diagnosis. North has standby shares.
 *
 * <pre>
 * state      site   added or corrected                  withdrawn
 * epoch 1    north  [0, 400) I50
 *            south  [200, 600) E11
 *            west   [600, 900) Z00
 * deferred   west   [500, 600) and [1000, 3000) J12     [600, 620)
 * epoch 2    north  [3000, 3040) I50
 *            south  [3040, 3080) E11
 *            west   [3080, 3110) Z00                    [1000, 1010)
 * postponed  north  [0, 20) and [550, 600) K35          [20, 30)
 * </pre>
 */
@Tag("cluster")
class UnfinishedRelease030Test {
  private static final Path ARCHIVE = Path.of("src/test/resources/unfinished-clusters/0.3.0.zip");

  /**
   * What release 0.3.0 answered.
   *
   * @param openQuery the fit, whose gateway halted after it had reconstructed the noisy sums
   * @param openResult its result in a copy of the cluster that release 0.3.0 opened
   */
  public record Expectations(
      long latestEpoch,
      String storedQuery,
      String storedResult,
      String openQuery,
      String openResult) {}

  private static TestCluster cluster;
  private static Expectations expected;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.start(
            "unfinished-0.3.0", directory -> ClusterFixture.unpackCluster(ARCHIVE, directory));
    expected =
        ConfigFiles.read(
            cluster.local.getDirectory().resolve(ClusterFixture.EXPECTATIONS_FILE),
            Expectations.class);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void storedResultKeepsItsBytesAndIsFree() throws Exception {
    JsonNode spent = fetchSpentEpsilon("study");
    assertThat(runQuery("study", expected.storedQuery(), expected.latestEpoch()).body())
        .isEqualTo(expected.storedResult().getBytes(UTF_8));
    assertThat(fetchSpentEpsilon("study")).isEqualTo(spent);
  }

  /** Its noise has been drawn and opened, so a result with other noise would be a second draw. */
  @Test
  void openFitIsReleasedWithItsNoiseOrEndsWithoutASecondDebit() throws Exception {
    String outcome = fetchFitOutcome();
    assertThat(outcome).isIn(extractCells(expected.openResult()), "plan_changed");
    assertThat(fetchFitOutcome()).isEqualTo(outcome);
    assertThat(fetchSpentEpsilon("fit").decimalValue()).isEqualByComparingTo("20");
  }

  @Test
  void storedEpochKeepsItsRecordsAndTheWaitingBatchesArePublished() throws Exception {
    Map<String, Integer> storedCounts =
        Map.of("TRUE", 1010, "i50", 440, "i50 AND e11", 200, "z00 OR j12 OR k35", 330);
    assertCountsFromStandbyShares(storedCounts, expected.latestEpoch());

    for (String site : List.of("north", "west")) {
      cluster.runCommand("site policy --json --mix-delay 0 --site " + site).parseOutput();
    }
    long epoch = cluster.admin.waitUntilPublished(Duration.ofMinutes(3));
    assertCounts(
        Map.of("TRUE", 2970, "z00", 310, "j12", 2090, "j12 AND e11", 100, "i50", 410), epoch);
    assertCountsFromStandbyShares(Map.of("k35", 70, "k35 AND j12 AND e11", 50), epoch);
    assertCounts(Map.of("i50 OR j12 OR k35", 440), expected.latestEpoch());
  }

  /** Returns the fit's cells, or the code of its refusal. */
  private static String fetchFitOutcome() throws Exception {
    try {
      QueryResponse response = runQuery("fit", expected.openQuery(), expected.latestEpoch());
      return extractCells(new String(response.body(), UTF_8));
    } catch (RefusalException refusal) {
      assertThat(refusal.getProblem().path("debited").asBoolean()).isTrue();
      return refusal.getCode();
    }
  }

  private static String extractCells(String result) {
    return JsonMapper.shared().readTree(result).required("cells").toString();
  }

  private static void assertCountsFromStandbyShares(Map<String, Integer> counts, long epoch)
      throws Exception {
    cluster.local.stop(List.of(cluster.local.getNode("north-1"), cluster.local.getNode("north-2")));
    assertCounts(counts, epoch);
    cluster.local.start();
  }

  private static void assertCounts(Map<String, Integer> countsByCohort, long epoch)
      throws Exception {
    Map<String, Integer> actualCounts = new LinkedHashMap<>();
    for (String cohort : countsByCohort.keySet()) {
      JsonNode result = runQuery("study", createCountQuery(cohort), epoch).parseBody();
      assertThat(result.has("incomplete")).isEqualTo(epoch == expected.latestEpoch());
      actualCounts.put(cohort, result.at("/cells/0/count").asInt());
    }
    assertThat(actualCounts).isEqualTo(countsByCohort);
  }

  private static String createCountQuery(String cohort) {
    return """
    variables:
      i50: {aggregate: exists, where: "has_code(diagnoses, 'I50')"}
      e11: {aggregate: exists, where: "has_code(diagnoses, 'E11')"}
      z00: {aggregate: exists, where: "has_code(diagnoses, 'Z00')"}
      j12: {aggregate: exists, where: "has_code(diagnoses, 'J12')"}
      k35: {aggregate: exists, where: "has_code(diagnoses, 'K35')"}
    cohort: %s
    measure: {type: count}
    epsilon: 1e14
    """
        .formatted(cohort);
  }

  private static JsonNode fetchSpentEpsilon(String project) throws Exception {
    return GatewayClient.create(cluster.local.getProfile(), project)
        .fetchProject()
        .get("epsilon_spent");
  }

  private static QueryResponse runQuery(String project, String query, long epoch) throws Exception {
    return GatewayClient.create(cluster.local.getProfile(), project)
        .runQuery(query, QueryOptions.DEFAULT.withEpoch(epoch), _ -> {});
  }
}
