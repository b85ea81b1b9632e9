package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.integration.TestCluster.waitUntil;

import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.ruvale.client.IngestOptions;
import org.ruvale.client.SiteClient;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.protocol.config.Role;
import tools.jackson.databind.JsonNode;

/** Two sites in a network whose mix delay is 24 hours. Each test leaves no batch unpublished. */
class MixDelayTest {
  private static final Duration DELAY = Duration.ofHours(24);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String HEADER = "record_id,deleted\n";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.start(
            "mix-delay",
            TestCluster.createOptions()
                .setSites(List.of("hospital", "registry"))
                .setMixDelay(DELAY)
                .setNodeCount(Role.AGGREGATOR, 1)
                .setNodeCount(Role.CONTROL, 3)
                .setNodeCount(Role.GATEWAY, 1));
    JsonNode batch = commitBatch("hospital", formatRows(0, 200, false));
    commitBatch("registry", formatRows(0, 200, false));
    assertThat(waitForEpoch("hospital", batch)).isOne();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void batchWaitsForAddedRecordsOfAnotherSiteAndSaysSo() throws Exception {
    Instant start = Instant.now();
    String rows = formatRows(1000, 1050, false);
    JsonNode batch = commitBatch("registry", rows);
    String deadline = batch.path("mix_deadline").asString();
    assertThat(Instant.parse(deadline))
        .isBetween(start.plus(DELAY), Instant.now().plus(DELAY).plusSeconds(1));
    // Corrections, withdrawals, and one new record in many rows.
    JsonNode changes =
        commitBatch(
            "hospital",
            formatRows(0, 60, false)
                + formatRows(60, 120, true)
                + formatRows(1000, 1001, false).repeat(60));

    assertThat(cluster.runCommand("site policy --site hospital --mix-delay 0").exitStatus())
        .isZero();
    waitForEpoch("hospital", changes);

    Path file = Files.writeString(cluster.directory.resolve("batch.csv"), HEADER + rows);
    CommandResult ingest = cluster.runCommand("ingest --site registry --timeout 2 " + file);
    assertThat(ingest.exitStatus()).isOne();
    assertThat(ingest.errorOutput()).contains("durable", deadline, "safe to stop waiting");
    assertThat(cluster.runCommand("epoch wait --timeout 1").errorOutput())
        .contains("registry: ", "durable", deadline);
    JsonNode health =
        NodeMonitor.fetchHealth(cluster.local.getNode("registry-1").getDescriptor()).orElseThrow();
    assertThat(health.findPath("unpublished_batch_count").asInt()).isOne();
    assertThat(health.findPath("mix_deadline").asString()).isEqualTo(deadline);
    assertThat(health.findPath("overdue_seconds").asInt(-1)).isZero();

    JsonNode cover = commitBatch("hospital", formatRows(2000, 2050, false));
    assertThat(waitForEpoch("registry", batch)).isEqualTo(waitForEpoch("hospital", cover));
  }

  @Test
  void siteSetsItsOwnDelayAndReturnsToTheNetworks() throws Exception {
    JsonNode batch = commitBatch("registry", formatRows(3000, 3050, false));
    assertThat(batch.has("cover_period_end")).isFalse();
    assertThat(updatePolicy("--deny study").path("mix_delay_seconds").isNull()).isTrue();
    assertThat(updatePolicy("--mix-delay 0").path("mix_delay_seconds").asInt(-1)).isZero();
    waitForEpoch("registry", batch);
    assertThat(cluster.runCommand("site policy --site registry --mix-delay -1").errorOutput())
        .contains("mix_delay_seconds is -1");

    JsonNode policy = updatePolicy("--network-mix-delay");
    assertThat(policy.path("mix_delay_seconds").isNull()).isTrue();
    assertThat(policy.path("network_mix_delay_seconds").asLong()).isEqualTo(DELAY.toSeconds());
  }

  @Test
  void delayRunsFromTheCommitWhileShufflersAreDown() throws Exception {
    JsonNode batch = commitBatch("registry", formatRows(4000, 4050, false));
    for (NodeProcess shuffler : cluster.local.getNodes(Role.SHUFFLER)) {
      shuffler.kill();
    }
    updatePolicy("--mix-delay 3");
    try {
      var replica = cluster.local.getNode("registry-1").getDescriptor();
      waitUntil(
          "an overdue batch",
          TIMEOUT,
          () ->
              NodeMonitor.fetchHealth(replica).orElseThrow().findPath("overdue_seconds").asInt()
                  > 0);
      cluster.startNodes("shuffler-1", "shuffler-2");
      waitForEpoch("registry", batch);
    } finally {
      updatePolicy("--network-mix-delay");
    }
  }

  private static String formatRows(int firstId, int endId, boolean deleted) {
    return IntStream.range(firstId, endId)
        .mapToObj(id -> "r" + id + "," + deleted + "\n")
        .collect(Collectors.joining());
  }

  private static JsonNode commitBatch(String site, String rows) throws Exception {
    return cluster
        .createSiteClient(site)
        .ingestBatch(
            BodyPublishers.ofString(HEADER + rows),
            new IngestOptions(null, false, false, TIMEOUT, List.of()));
  }

  private static long waitForEpoch(String site, JsonNode batch) throws Exception {
    SiteClient client = cluster.createSiteClient(site);
    JsonNode receipt = client.waitUntilAcknowledged(batch, Instant.now().plus(TIMEOUT));
    assertThat(receipt.has("mix_deadline")).isFalse();
    return receipt.path("epoch").asLong();
  }

  private static JsonNode updatePolicy(String options) throws Exception {
    return cluster.runCommand("site policy --json --site registry " + options).parseOutput();
  }
}
