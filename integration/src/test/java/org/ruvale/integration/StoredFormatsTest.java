package org.ruvale.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.integration.ClusterFixture.STANDBY_SITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.QueryOptions;
import org.ruvale.client.QueryResponse;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.Role;
import org.ruvale.integration.ClusterFixture.Expectations;
import org.ruvale.integration.ClusterFixture.ExpectedCount;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Opens the cluster that each release has stored. With {@code -Druvale.newFixture=VERSION} it first
 * writes this version's. See docs/reference/formats.md.
 */
@Tag("cluster")
class StoredFormatsTest {
  private static final Path FIXTURE_DIRECTORY = Path.of("src/test/resources/stored-clusters");

  /** A journal also updates the modification time of its {@code origin}. */
  private static final Pattern DAILY_LOG =
      Pattern.compile("(ledger|audit)/\\d{4}-.*|ledger/origin");

  /** Log messages of a node that discards or repairs stored data. */
  private static final Pattern REPAIR_MESSAGE =
      Pattern.compile("(?i)corrupt|unreadable|Repairing|name counts");

  private final List<Path> storedFiles = new ArrayList<>();

  /** The initial contents of the daily logs, to which nodes append on the fixture's own day. */
  private final Map<Path, byte[]> storedLogs = new HashMap<>();

  static List<Path> listFixtures() throws Exception {
    String version = System.getProperty("ruvale.newFixture");
    if (version != null) {
      ClusterFixtureWriter.writeFixture(FIXTURE_DIRECTORY.resolve(version + ".zip"));
    }
    return ClusterFixture.listFiles(FIXTURE_DIRECTORY);
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void opensStoredCluster(Path archive) throws Exception {
    try (TestCluster cluster =
        TestCluster.start("stored-formats", directory -> unpackCluster(archive, directory))) {
      LocalCluster local = cluster.local;
      Expectations expected = readExpectations(local);
      GatewayClient researcher = GatewayClient.create(local.getProfile(), ClusterFixture.PROJECT);

      assertThat(researcher.fetchLatestEpoch()).isEqualTo(expected.latestEpoch());
      assertThat(runQuery(researcher, expected.storedQuery(), expected.storedEpoch()).body())
          .isEqualTo(expected.storedResult().getBytes(UTF_8));
      assertThat(researcher.fetchProject().properties())
          .containsAll(JsonMapper.shared().readTree(expected.project()).properties());
      assertCounts(researcher, expected.counts());

      local.stop(
          local.getNetwork().getNodes(Role.SITE, STANDBY_SITE).stream()
              .map(node -> local.getNode(node.name()))
              .toList());
      assertCounts(researcher, List.of(expected.standbyCount()));
      local.start();
      assertThat(storedFiles)
          .isNotEmpty()
          .allSatisfy(file ->
              assertThat(Files.getLastModifiedTime(file))
                  .as("modification time of %s", file)
                  .isEqualTo(ClusterFixture.UNPACKED_TIME));
      for (Map.Entry<Path, byte[]> log : storedLogs.entrySet()) {
        assertThat(Files.readAllBytes(log.getKey()))
            .as("%s", log.getKey())
            .startsWith(log.getValue());
      }

      // The upgrade step of a new encoding version.
      cluster.createSiteClient(STANDBY_SITE).rotateLinkageKey();
      long epoch = ingestNextBatch(cluster, expected);
      assertCounts(
          researcher,
          expected.countsAfterNextBatch().stream()
              .map(count -> new ExpectedCount(count.query(), epoch, count.count()))
              .toList());
      for (NodeProcess node : local.getNodes()) {
        assertThat(Files.readAllLines(node.getLogFile()))
            .as("log of %s", node.getDescriptor().name())
            .filteredOn(REPAIR_MESSAGE.asPredicate())
            .isEmpty();
      }
    }
  }

  private static Expectations readExpectations(LocalCluster cluster) throws IOException {
    return ConfigFiles.read(
        cluster.getDirectory().resolve(ClusterFixture.EXPECTATIONS_FILE), Expectations.class);
  }

  /** Returns the epoch that acknowledged the batch. */
  private static long ingestNextBatch(TestCluster cluster, Expectations expected) throws Exception {
    Path batch = Files.writeString(cluster.directory.resolve("batch.csv"), expected.nextBatch());
    return cluster.createSiteClient(STANDBY_SITE).ingestFile(batch).path("epoch").asLong();
  }

  /** Also lists the {@link #storedFiles} that nothing but a new batch may change. */
  private LocalCluster unpackCluster(Path archive, Path directory) throws IOException {
    LocalCluster cluster = ClusterFixture.unpackCluster(archive, directory);
    for (NodeProcess node : cluster.getNodes()) {
      // Linkers discard the encodings of an earlier version.
      if (node.getDescriptor().role() != Role.CONTROL
          && node.getDescriptor().role() != Role.LINKER) {
        Path dataDirectory = node.getDirectory().getDataDirectory();
        // The top level has only the lock, the control log position and the batch order.
        for (Path file : ClusterFixture.listFiles(dataDirectory)) {
          if (DAILY_LOG.matcher(dataDirectory.relativize(file).toString()).matches()) {
            storedLogs.put(file, Files.readAllBytes(file));
          } else if (!dataDirectory.equals(file.getParent())) {
            storedFiles.add(file);
          }
        }
      }
    }
    return cluster;
  }

  private static void assertCounts(GatewayClient researcher, List<ExpectedCount> counts)
      throws Exception {
    for (ExpectedCount expected : counts) {
      JsonNode result = runQuery(researcher, expected.query(), expected.epoch()).parseBody();
      assertThat(result.at("/cells/0/count").asLong())
          .as("%s", expected)
          .isEqualTo(expected.count());
    }
  }

  private static QueryResponse runQuery(GatewayClient researcher, String query, long epoch)
      throws Exception {
    return researcher.runQuery(query, QueryOptions.DEFAULT.withEpoch(epoch), _ -> {});
  }
}
