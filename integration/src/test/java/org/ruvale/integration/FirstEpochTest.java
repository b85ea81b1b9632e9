package org.ruvale.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.ruvale.client.IngestOptions;
import org.ruvale.config.Role;
import org.ruvale.node.TaskGroup;
import org.ruvale.verification.NodeConnection;
import org.ruvale.wire.SiteServiceGrpc;
import org.ruvale.wire.SiteUploadRequest;
import tools.jackson.databind.JsonNode;

@Tag("cluster")
class FirstEpochTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String FILE = "record_id,record_type,start_date\nr1,outpatient,2025-03-01\n";

  @Test
  void waitsForAFirstLoadInProgressButNotForAnIdleSite() throws Exception {
    var options =
        TestCluster.createOptions()
            .setSites(List.of("fast", "slow", "idle"))
            .setNodeCount(Role.AGGREGATOR, 1)
            .setNodeCount(Role.CONTROL, 3)
            .setNodeCount(Role.GATEWAY, 1);
    try (TestCluster cluster = TestCluster.start("first-epoch", options);
        var shuffler = new NodeConnection(cluster.local, Role.SHUFFLER);
        var input = new PipedInputStream();
        TaskGroup tasks = new TaskGroup()) {
      // A site refuses uploads until its first start has ended, and a pipe cannot be sent again.
      for (String replica : List.of("slow-1", "slow-2")) {
        Path marker =
            cluster
                .local
                .getNode(replica)
                .getDirectory()
                .path()
                .resolve("data/segments/site-initialized");
        TestCluster.waitUntil("the first start of " + replica, TIMEOUT, () -> Files.exists(marker));
      }
      commitFile(
          cluster, "slow", BodyPublishers.ofString(FILE.lines().findFirst().orElseThrow() + "\n"));
      Future<JsonNode> slowUpload;
      try (var output = new PipedOutputStream(input)) {
        output.write(FILE.getBytes(UTF_8));
        slowUpload =
            tasks.startTask(
                () -> commitFile(cluster, "slow", BodyPublishers.ofInputStream(() -> input)));
        // Blank lines fill the client's buffers, so that it sends the request.
        output.write("\n".repeat(1 << 16).getBytes(UTF_8));
        TestCluster.waitUntil("the slow upload", TIMEOUT, () -> hasUpload(cluster, shuffler));
        commitFile(cluster, "fast", BodyPublishers.ofString(FILE));
        Thread.sleep(Duration.ofSeconds(5));
        assertThat(cluster.admin.getControl().readState().latestEpoch().getNumber()).isZero();
      }
      assertThat(TaskGroup.awaitResult(slowUpload).path("added").asInt()).isOne();
      assertThat(cluster.admin.waitUntilPublished(TIMEOUT)).isOne();
    }
  }

  private static boolean hasUpload(TestCluster cluster, NodeConnection shuffler) {
    return cluster.local.getNetwork().getNodes(Role.SITE, "slow").stream()
        .map(shuffler.getChannels()::getChannel)
        .anyMatch(channel ->
            SiteServiceGrpc.newBlockingStub(channel)
                    .countUploads(SiteUploadRequest.getDefaultInstance())
                    .getUploadCount()
                > 0);
  }

  private static JsonNode commitFile(TestCluster cluster, String site, BodyPublisher body)
      throws Exception {
    return cluster
        .createSiteClient(site)
        .ingestBatch(body, new IngestOptions(null, false, false, TIMEOUT, List.of()));
  }
}
