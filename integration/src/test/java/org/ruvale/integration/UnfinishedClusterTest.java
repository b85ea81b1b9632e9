package org.ruvale.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.QueryOptions;
import org.ruvale.client.QueryResponse;
import org.ruvale.client.RefusalException;
import org.ruvale.config.ConfigFiles;
import org.ruvale.verification.evaluation.LinkReader;
import tools.jackson.databind.JsonNode;

/** Opens a cluster that release 0.2.0 left with unfinished work. See docs/reference/formats.md. */
@Tag("cluster")
class UnfinishedClusterTest {
  private static final Path ARCHIVE = Path.of("src/test/resources/unfinished-clusters/0.2.0.zip");
  private static final int ROW_COUNT = 3250;
  private static final String COUNT_QUERY =
      """
      variables: {coded: {aggregate: exists, where: "has_code(diagnoses, '%s')"}}
      cohort: coded
      measure: {type: count}
      epsilon: 1e14
      """;

  public record Expectations(
      long latestEpoch, String openQuery, String storedQuery, String storedResult) {}

  @Test
  void keepsDebitsAndDenialsAndPublishesTheWaitingBatches() throws Exception {
    try (TestCluster cluster =
            TestCluster.start(
                "unfinished", directory -> ClusterFixture.unpackCluster(ARCHIVE, directory));
        LinkReader links = new LinkReader(cluster.local)) {
      Expectations expected =
          ConfigFiles.read(
              cluster.local.getDirectory().resolve(ClusterFixture.EXPECTATIONS_FILE),
              Expectations.class);
      long epoch = expected.latestEpoch();
      GatewayClient study = GatewayClient.create(cluster.local.getProfile(), "study");
      GatewayClient denied = GatewayClient.create(cluster.local.getProfile(), "denied");

      assertThat(runQuery(study, expected.storedQuery(), epoch).body())
          .isEqualTo(expected.storedResult().getBytes(UTF_8));
      for (int submission = 0; submission < 2; submission++) {
        assertThatThrownBy(() -> runQuery(study, expected.openQuery(), epoch))
            .isInstanceOf(RefusalException.class)
            .hasMessageContaining("plan_changed");
      }
      assertThatThrownBy(() -> runQuery(study, COUNT_QUERY.formatted("I50"), epoch))
          .isInstanceOf(RefusalException.class)
          .hasMessageContaining("west");
      assertThat(study.fetchProject().get("epsilon_spent").decimalValue())
          .isEqualByComparingTo("2e15");
      String newQuery = expected.openQuery().replaceFirst("epsilon: \\S+", "epsilon: 1e14");
      assertCount(runQuery(study, newQuery, epoch), 200);
      assertThatThrownBy(
              () -> runQuery(denied, COUNT_QUERY.formatted("Z00") + "sites: [south]", epoch))
          .hasMessageContaining("site_declined");

      for (String site : List.of("north", "west")) {
        cluster.runCommand("site policy --json --mix-delay 0 --site " + site).parseOutput();
      }
      TestCluster.waitUntil(
          "an epoch has all rows",
          Duration.ofMinutes(3),
          () ->
              PublishedPersons.readPersons(links).keySet().stream().mapToInt(List::size).sum()
                  == ROW_COUNT);
      long completeEpoch = links.readLatestEpoch();
      assertCount(runQuery(study, COUNT_QUERY.formatted("I50"), completeEpoch), 2100);
      assertCount(runQuery(study, COUNT_QUERY.formatted("Z02"), completeEpoch), 50);
    }
  }

  /** Each record is another person, of whom linkage merges a few namesakes. */
  private static void assertCount(QueryResponse response, int recordCount) {
    JsonNode result = response.parseBody();
    assertThat(result.has("incomplete")).isFalse();
    assertThat(result.at("/cells/0/count").asInt()).isBetween(recordCount * 98 / 100, recordCount);
  }

  private static QueryResponse runQuery(GatewayClient client, String query, long epoch)
      throws Exception {
    return client.runQuery(query, QueryOptions.DEFAULT.withEpoch(epoch), _ -> {});
  }
}
