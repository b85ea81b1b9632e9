package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.integration.TestCluster.waitUntil;

import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.ruvale.client.IngestOptions;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.protocol.config.Role;
import org.ruvale.protocol.node.Failpoints;
import tools.jackson.databind.JsonNode;

/** The default policy with a cover period of 2 s. Each test leaves no batch unpublished. */
class CoverPeriodTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final List<String> SITES = List.of("hospital", "clinic", "registry");

  private static TestCluster cluster;
  private static int nextRecordId;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.start(
            "cover-period",
            TestCluster.createOptions()
                .setSites(SITES)
                .setCoverPeriod(Duration.ofSeconds(2))
                .setNodeCount(Role.AGGREGATOR, 1)
                .setNodeCount(Role.CONTROL, 3)
                .setNodeCount(Role.GATEWAY, 1)
                .setNetworkSetting(Role.SHUFFLER, "lease_seconds", 2)
                .setNetworkSetting(Role.SHUFFLER, "abandoned_sites", List.of("none")));
    // Within so short a cover period, two sites would leave before the third has committed.
    for (String site : SITES) {
      updatePolicy(site, "--mix-delay 0");
      waitForEpoch(site, commitBatch(site, 1000));
      updatePolicy(site, "--network-mix-delay");
    }
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void loneBatchWaitsBeyondItsCoverPeriodAndSaysSo() throws Exception {
    JsonNode batch = commitBatch("registry", 50);
    String periodEnd = batch.path("cover_period_end").asString();
    assertThat(batch.has("mix_deadline")).isFalse();
    assertThat(batch.path("detail").asString())
        .contains(periodEnd, "never published alone", "--site registry --mix-delay 0");
    waitUntilOverdue("registry");
    assertThat(fetchHealth("registry-1").findPath("cover_period_end").asString())
        .isEqualTo(periodEnd);
    CommandResult wait = cluster.runCommand("epoch wait --timeout 1");
    assertThat(wait.exitStatus()).isOne();
    assertThat(wait.errorOutput()).contains("registry: ", "never published alone");

    // The cover suffices for the old batch, but not for a large one behind it.
    JsonNode largeBatch = commitBatch("registry", 400);
    commitBatch("hospital", 20);
    JsonNode cover = commitBatch("clinic", 20);
    assertThat(waitForEpoch("registry", batch)).isEqualTo(waitForEpoch("clinic", cover));
    waitUntilOverdue("registry");

    updatePolicy("registry", "--mix-delay 0");
    waitForEpoch("registry", largeBatch);
    updatePolicy("registry", "--network-mix-delay");
  }

  @Test
  void planThatLinkersSawWaitsForItsSiteUntilThatIsAbandoned() throws Exception {
    for (NodeProcess node : cluster.local.getNodes(Role.SHUFFLER)) {
      node.kill();
    }
    JsonNode batch = commitBatch("hospital", 50);
    commitBatch("registry", 50);
    NodeProcess shuffler = cluster.local.getNode("shuffler-1");
    shuffler.start(List.of(), List.of("-D" + Failpoints.PROPERTY + "=shuffler.mixes-sent"));
    waitUntil("the failpoint", TIMEOUT, () -> shuffler.findProcess().isEmpty());
    cluster.local.getNode("registry-1").kill();
    cluster.local.getNode("registry-2").kill();
    commitBatch("clinic", 50);
    cluster.startNodes("shuffler-1");

    waitUntilOverdue("hospital");
    waitUntil(
        "a blocking site",
        TIMEOUT,
        () ->
            fetchHealth("shuffler-1")
                .findPath("blocking_sites")
                .toString()
                .equals("[\"registry\"]"));
    assertThat(shuffler.getLogFile()).content().contains("settings.shuffler.abandoned_sites");
    assertThat(cluster.runCommand("epoch wait --timeout 5").exitStatus()).isOne();
    assertThat(fetchHealth("hospital-1").findPath("unpublished_batch_count").asInt()).isPositive();

    Path networkFile = cluster.local.getDirectory().resolve("network.yaml");
    String description =
        Files.readString(networkFile)
            .replace("- \"none\"", "- \"registry\"")
            .replaceFirst("(?m)^version: 1$", "version: 2");
    Path newFile = Files.writeString(networkFile.resolveSibling("network.yaml.new"), description);
    Files.move(newFile, networkFile, StandardCopyOption.ATOMIC_MOVE);
    waitForEpoch("hospital", batch);

    cluster.startNodes("registry-1", "registry-2", "shuffler-2");
    commitBatch("hospital", 50);
    cluster.admin.waitUntilPublished(TIMEOUT);
  }

  private static void updatePolicy(String site, String options) throws Exception {
    assertThat(cluster.runCommand("site policy --site " + site + " " + options).exitStatus())
        .isZero();
  }

  private static void waitUntilOverdue(String site) throws Exception {
    waitUntil(
        "a batch that is 5 s overdue",
        TIMEOUT,
        () -> fetchHealth(site + "-1").findPath("overdue_seconds").asInt() >= 5);
  }

  private static JsonNode fetchHealth(String node) throws InterruptedException {
    return NodeMonitor.fetchHealth(cluster.local.getNode(node).getDescriptor()).orElseThrow();
  }

  private static JsonNode commitBatch(String site, int rowCount) throws Exception {
    String rows =
        IntStream.range(nextRecordId, nextRecordId + rowCount)
            .mapToObj(id -> "r" + id + ",false\n")
            .collect(Collectors.joining("", "record_id,deleted\n", ""));
    nextRecordId += rowCount;
    return cluster
        .createSiteClient(site)
        .ingestBatch(
            BodyPublishers.ofString(rows),
            new IngestOptions(null, false, false, TIMEOUT, List.of()));
  }

  private static long waitForEpoch(String site, JsonNode batch) throws Exception {
    JsonNode receipt =
        cluster.createSiteClient(site).waitUntilAcknowledged(batch, Instant.now().plus(TIMEOUT));
    assertThat(receipt.has("cover_period_end")).isFalse();
    return receipt.path("epoch").asLong();
  }
}
