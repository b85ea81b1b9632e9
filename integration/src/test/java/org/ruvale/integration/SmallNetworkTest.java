package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.integration.CommandResult.runSuccessfully;
import static org.ruvale.integration.TestCluster.SITES;
import static org.ruvale.integration.TestCluster.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.Role;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.PopulationWriter;
import tools.jackson.databind.JsonNode;

/** A small network gives up its coarse blocks before its linkers could see households in them. */
@Tag("cluster")
class SmallNetworkTest {
  private static final Population POPULATION = new Population(8000, 5, SITES);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @ParameterizedTest(name = "first site offline meanwhile: {0}")
  @ValueSource(booleans = {false, true})
  void narrowsItsBlocksOnceSitesReportHouseholds(boolean isFirstSiteOffline) throws Exception {
    var options =
        TestCluster.createOptions().setNodeCount(Role.AGGREGATOR, 1).setNodeCount(Role.GATEWAY, 1);
    try (TestCluster cluster = TestCluster.start("small-network", options)) {
      var files = new PopulationWriter(cluster.directory.resolve("data"), false, false);
      files.writePopulation(POPULATION);
      List<String> lines = Files.readAllLines(files.getSiteFile(SITES.getFirst()));
      int familyColumn = List.of(lines.getFirst().split(",", -1)).indexOf("family_name");
      Set<String> familyNames = new HashSet<>();
      Map<Boolean, List<String>> rowsByFirstOfName =
          lines.stream()
              .skip(1)
              .collect(
                  Collectors.partitioningBy(row ->
                      familyNames.size() < 500
                          && familyNames.add(row.split(",", -1)[familyColumn])));
      ingestRows(cluster, lines.getFirst(), rowsByFirstOfName.get(true));
      waitForBlocks(cluster, 0, 0);

      List<NodeProcess> replicas =
          cluster.local.getNodes(Role.SITE).stream()
              .filter(node -> node.getDescriptor().organization().equals(SITES.getFirst()))
              .filter(_ -> isFirstSiteOffline)
              .toList();
      for (NodeProcess replica : replicas) {
        replica.kill();
      }
      for (String site : SITES.subList(1, SITES.size())) {
        cluster.createSiteClient(site).ingestFile(files.getSiteFile(site));
      }
      waitForBlocks(cluster, 1, isFirstSiteOffline ? 1 : 0);
      cluster.local.start(replicas, TIMEOUT, _ -> {});
      waitForBlocks(cluster, 1, 0);
      ingestRows(cluster, lines.getFirst(), rowsByFirstOfName.get(false));

      String clusterOption = "--cluster=" + cluster.directory.resolve("cluster");
      JsonNode linkage =
          runSuccessfully(
                  "evaluate",
                  "linkage",
                  clusterOption,
                  "--json",
                  "--truth",
                  cluster.directory.resolve("data/truth.csv"))
              .parseOutput();
      assertThat(linkage.findPath("f1").asDouble()).isGreaterThan(0.995);
      // Without the sites' count of relatives, the model merges twins, and the error is -1.3%.
      assertThat(linkage.findPath("person_count_error").asDouble()).isBetween(-0.005, 0.005);
      JsonNode privacy =
          runSuccessfully(
                  "evaluate",
                  "privacy",
                  clusterOption,
                  "--json",
                  "--people=8000",
                  "--seed=5",
                  "--overlap=1",
                  "--no-control",
                  "--no-unlisted-name")
              .parseOutput();
      assertThat(privacy.findPath("mean_degree").asDouble()).isBetween(0.01, 0.1);
      assertThat(privacy.findPath("graph_matching_overlap_100").path("identities").asDouble(100))
          .isLessThan(0.3);
    }
  }

  private static void ingestRows(TestCluster cluster, String header, List<String> rows)
      throws Exception {
    Path file = Files.createTempFile(cluster.directory, "rows", ".csv");
    Files.write(file, Stream.concat(Stream.of(header), rows.stream()).toList());
    cluster.createSiteClient(SITES.getFirst()).ingestFile(file);
  }

  private static void waitForBlocks(TestCluster cluster, int narrow, int stale) throws Exception {
    waitUntil(
        "narrow_blocks " + narrow + " and stale_blocks " + stale,
        TIMEOUT,
        () -> {
          for (NodeProcess shuffler : cluster.local.getNodes(Role.SHUFFLER)) {
            JsonNode health = NodeMonitor.fetchHealth(shuffler.getDescriptor()).orElseThrow();
            if (health.findPath("narrow_blocks").asInt(-1) == narrow
                && health.findPath("stale_blocks").asInt(-1) == stale) {
              return true;
            }
          }
          return false;
        });
  }
}
