package org.ruvale.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.integration.CheckedCluster.EXACT_EPSILON;
import static org.ruvale.integration.ClusterFixture.STANDBY_SITE;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.QueryOptions;
import org.ruvale.client.QueryResponse;
import org.ruvale.cluster.ClusterOptions;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.Role;
import org.ruvale.integration.ClusterFixture.Expectations;
import org.ruvale.integration.ClusterFixture.ExpectedCount;
import org.ruvale.synthetic.Identifiers;

/**
 * Writes a {@link ClusterFixture} with this version. The identities have no errors, so the expected
 * counts follow from the ranges of person indexes, and do not come from the cluster.
 */
final class ClusterFixtureWriter {
  private static final String OTHER_SITE = "south";
  private static final String HEADER =
      "record_id,given_name,family_name,birth_date,street,city,postal_code,sex,diagnoses,deleted\n";
  private static final String STORED_QUERY = "measure: {type: count}\nepsilon: 0.5\n";
  private static final Duration EPOCH_RETENTION = Duration.ofDays(365_000);
  private static final List<Identifiers> IDENTITIES = EdgeCaseData.listIdentities(600);

  private ClusterFixtureWriter() {}

  static void writeFixture(Path archive) throws Exception {
    assertThat(archive).as("a fixture is never replaced").doesNotExist();
    try (TestCluster cluster = TestCluster.start("fixture-writer", createOptions())) {
      Expectations expectations = populateCluster(cluster);
      cluster.local.stop();
      // The first member replays its whole log, and the others load a snapshot.
      deleteSnapshots(cluster.local.getNodes(Role.CONTROL).getFirst());
      Path directory = cluster.local.getDirectory();
      ConfigFiles.write(directory.resolve(ClusterFixture.EXPECTATIONS_FILE), expectations);
      ClusterFixture.packCluster(directory, archive);
    }
  }

  private static void deleteSnapshots(NodeProcess member) throws IOException {
    List<Path> files =
        ClusterFixture.listFiles(member.getDirectory().getDataDirectory()).stream()
            .filter(file -> file.toString().contains("/sm/snapshot-"))
            .toList();
    assertThat(files).isNotEmpty();
    for (Path file : files) {
      Files.delete(file);
    }
  }

  private static ClusterOptions createOptions() {
    return TestCluster.createOptions()
        .setSites(List.of(STANDBY_SITE, OTHER_SITE))
        .setNodeCount(Role.CONTROL, 3)
        .setNodeCount(Role.GATEWAY, 1)
        .setNodeCount(Role.AGGREGATOR, 1)
        .setNetworkSetting(Role.CONTROL, "snapshot_entry_count", 10)
        // No epoch or file may expire, however late or slowly the fixture is opened.
        .setNetworkSetting(Role.CONTROL, "epoch_retention_seconds", EPOCH_RETENTION.toSeconds())
        .setNetworkSetting(Role.SHUFFLER, "file_grace_seconds", Integer.MAX_VALUE)
        .enableStandbyShares(STANDBY_SITE);
  }

  private static Expectations populateCluster(TestCluster cluster) throws Exception {
    ingestRows(cluster, STANDBY_SITE, formatRecords(0, 200, "I50"));
    long firstEpoch = ingestRows(cluster, OTHER_SITE, formatRecords(100, 300, "E11"));
    GatewayClient researcher =
        cluster.createProject(ClusterFixture.PROJECT, new BigDecimal("1e20"));
    QueryResponse stored =
        researcher.runQuery(STORED_QUERY, QueryOptions.DEFAULT.withEpoch(firstEpoch), _ -> {});
    String corrections = formatRecords(100, 120, "J12");
    String withdrawals =
        IntStream.range(290, 300)
            .mapToObj("record-%d,,,,,,,,,true\n"::formatted)
            .collect(Collectors.joining());
    long latestEpoch = ingestRows(cluster, OTHER_SITE, corrections + withdrawals);
    return new Expectations(
        latestEpoch,
        researcher.fetchProject().toString(),
        STORED_QUERY,
        firstEpoch,
        new String(stored.body(), UTF_8),
        List.of(
            createCount("north OR south", firstEpoch, 300),
            createCount("north AND south", firstEpoch, 100),
            createCount("north OR south", latestEpoch, 290),
            createCount("north AND south", latestEpoch, 80)),
        createCount("north AND NOT south", latestEpoch, 120),
        HEADER + formatRecords(240, 290, "I50"),
        List.of(
            createCount("north OR south", latestEpoch + 1, 290),
            createCount("north AND south", latestEpoch + 1, 130)));
  }

  private static ExpectedCount createCount(String cohort, long epoch, long count) {
    String query =
        """
        variables:
          north: {aggregate: exists, where: "has_code(diagnoses, 'I50')"}
          south: {aggregate: exists, where: "has_code(diagnoses, 'E11')"}
        cohort: %s
        measure: {type: count}
        epsilon: %s
        """
            .formatted(cohort, EXACT_EPSILON);
    return new ExpectedCount(query, epoch, count);
  }

  /** Returns one CSV row for each person from {@code startIndex} to before {@code endIndex}. */
  private static String formatRecords(int startIndex, int endIndex, String diagnosis) {
    StringBuilder rows = new StringBuilder();
    for (int index = startIndex; index < endIndex; index++) {
      Identifiers identity = IDENTITIES.get(index);
      rows.append(
          String.join(
              ",",
              "record-" + index,
              identity.givenName(),
              identity.familyName(),
              identity.birthDate(),
              identity.street(),
              identity.city(),
              identity.postalCode(),
              identity.sex(),
              diagnosis,
              "\n"));
    }
    return rows.toString();
  }

  private static long ingestRows(TestCluster cluster, String site, String rows) throws Exception {
    Path file = Files.writeString(cluster.directory.resolve("batch.csv"), HEADER + rows);
    return cluster.createSiteClient(site).ingestFile(file).path("epoch").asLong();
  }
}
