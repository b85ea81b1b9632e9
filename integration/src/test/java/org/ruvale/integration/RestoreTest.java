package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.ruvale.integration.CommandResult.runProgram;
import static org.ruvale.integration.CommandResult.runSuccessfully;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.IngestOptions;
import org.ruvale.client.RefusalException;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.NodeState;
import org.ruvale.protocol.config.Role;
import org.ruvale.site.SiteDirectory;

/** The restore steps of docs/failures.md and docs/control.md, on real processes. */
class RestoreTest {
  private static final String SITE = "north";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.start(
            "restore",
            TestCluster.createOptions()
                .setSites(List.of(SITE))
                .enableStandbyShares(SITE)
                .setNodeCount(Role.AGGREGATOR, 1)
                .setNodeCount(Role.GATEWAY, 1)
                .setNodeCount(Role.CONTROL, 3));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void oldControlBackupIsRefusedAndThenLosesNoBatchAndReturnsNoBudget() throws Exception {
    GatewayClient researcher = cluster.createProject("study", new BigDecimal("2000"));
    ingestRecords("A", 0, 20);
    String storedResult = researcher.runQuery(createQuery("A", 1000)).parseBody().toString();
    Path backup = cluster.directory.resolve("raft-backup");
    NodeProcess member = cluster.local.getNode("control-1");
    cluster.local.stop(List.of(member));
    copyDirectory(getDataDirectory(member).resolve("raft"), backup);
    cluster.startNodes("control-1");
    // The second batch corrects 15 records of the first, so their order decides the count.
    ingestRecords("B", 20, 60);
    ingestRecords("A", 20, 35);
    assertThat(countPersons(researcher, "B", 1000)).isEqualTo(25);

    List<NodeProcess> members = cluster.local.getNodes(Role.CONTROL);
    cluster.local.stop(members);
    for (NodeProcess node : members) {
      deleteDirectory(getDataDirectory(node).resolve("raft"));
      copyDirectory(backup, getDataDirectory(node).resolve("raft"));
    }
    cluster.local.start(members, TIMEOUT, _ -> {});

    assertRefused(researcher, createQuery("B", 999), "control_history_lost");
    for (String name : List.of("north-1", "shuffler-1", "aggregator-a-1", "gateway-1")) {
      TestCluster.waitUntil(
          name + " reports the lost history",
          TIMEOUT,
          () ->
              NodeState.fetch(cluster.local.getNode(name)).state().equals("control_history_lost"));
    }

    runProjectCommand("exhaust", "study");
    resetOtherNodes();
    runSuccessfully("epoch", "wait", "--cluster", cluster.local.getDirectory());

    assertRefused(researcher, createQuery("B", 1), "budget_exceeded");
    assertThat(researcher.runQuery(createQuery("A", 1000)).parseBody().toString())
        .isEqualTo(storedResult);
    runProjectCommand("raise", "study", "--epsilon=3000", "--delta=0.002");
    assertThat(countPersons(researcher, "B", 1000)).isEqualTo(25);
  }

  @Test
  void siteWithTwoEmptyDisksServesNothingUntilItsSegmentsAreRestored() throws Exception {
    ingestRecords("C", 100, 130);
    List<NodeProcess> replicas = cluster.local.getNodes(Role.SITE);
    Path backup = cluster.directory.resolve("segment-backup");
    copyDirectory(getSegmentDirectory(replicas.getFirst()), backup);
    cluster.local.stop(replicas);
    for (NodeProcess replica : replicas) {
      deleteDirectory(getDataDirectory(replica));
      replica.start();
    }
    TestCluster.waitUntil(
        "the replica names the missing file",
        TIMEOUT,
        () ->
            String.valueOf(NodeState.fetch(replicas.getFirst()).details())
                .contains("No peer supplied an intact copy"));
    assertThat(NodeState.fetch(replicas.getFirst()).isReady()).isFalse();

    copyDirectory(backup, getSegmentDirectory(replicas.getFirst()));

    cluster.local.waitUntilReady(replicas, TIMEOUT, _ -> {});
    ingestRecords("C", 130, 140);
    assertThat(countPersons(cluster.createProject("restored-site"), "C", 1000)).isEqualTo(40);
  }

  @Test
  void replicaWhoseBatchesDivergeFromControlWaitsForItsOperator() throws Exception {
    ingestRecords("D", 200, 201);
    ingestRecords("D", 201, 202);
    NodeProcess replica = cluster.local.getNode("north-1");
    Path orderFile = new SiteDirectory(getDataDirectory(replica)).getOrderFile();
    replica.kill();
    Files.write(orderFile, Files.readAllLines(orderFile).reversed());
    replica.start();
    TestCluster.waitUntil(
        "the replica reports the divergence",
        TIMEOUT,
        () -> String.valueOf(NodeState.fetch(replica).details()).contains("from sequence 0 on"));
    assertThat(NodeState.fetch(replica).isReady()).isFalse();

    Files.delete(orderFile);

    cluster.local.waitUntilReady(List.of(replica), TIMEOUT, _ -> {});
  }

  private static void resetOtherNodes() throws Exception {
    List<NodeProcess> nodes =
        cluster.local.getNodes().stream()
            .filter(node -> node.getDescriptor().role() != Role.CONTROL)
            .toList();
    cluster.local.stop(nodes);
    for (NodeProcess node : nodes) {
      switch (node.getDescriptor().role()) {
        case SITE, SHUFFLER -> Files.delete(getDataDirectory(node).resolve("control-position"));
        default -> deleteDirectory(getDataDirectory(node));
      }
    }
    cluster.local.start(cluster.local.getNodes(Role.SITE), TIMEOUT, _ -> {});
    cluster.local.start(nodes, TIMEOUT, _ -> {});
  }

  /** Ingests records without identifiers, so that each is one person. */
  private static void ingestRecords(String procedure, int firstId, int endId) throws Exception {
    String csv =
        IntStream.range(firstId, endId)
            .mapToObj(id -> "r" + id + "," + procedure + "\n")
            .collect(Collectors.joining("", "record_id,procedures\n", ""));
    cluster.createSiteClient(SITE).ingestBatch(BodyPublishers.ofString(csv), IngestOptions.DEFAULT);
  }

  private static String createQuery(String procedure, int epsilon) {
    return """
    variables: {found: {aggregate: exists, where: "has_code(procedures, '%s')"}}
    cohort: found
    measure: {type: count}
    epsilon: %d
    """
        .formatted(procedure, epsilon);
  }

  private static long countPersons(GatewayClient client, String procedure, int epsilon)
      throws Exception {
    return client
        .runQuery(createQuery(procedure, epsilon))
        .parseBody()
        .at("/cells/0/count")
        .asLong();
  }

  private static void assertRefused(GatewayClient client, String query, String expectedCode) {
    assertThatExceptionOfType(RefusalException.class)
        .isThrownBy(() -> client.runQuery(query))
        .satisfies(refusal -> assertThat(refusal.getCode()).isEqualTo(expectedCode));
  }

  private static void runProjectCommand(String... arguments) throws Exception {
    runSuccessfully(
        Stream.of(
                Stream.of("project"),
                Stream.of(arguments),
                Stream.of("--cluster=" + cluster.local.getDirectory()))
            .flatMap(words -> words)
            .toArray());
  }

  private static Path getDataDirectory(NodeProcess node) {
    return node.getDirectory().getDataDirectory();
  }

  private static Path getSegmentDirectory(NodeProcess replica) {
    return new SiteDirectory(getDataDirectory(replica)).getSegmentDirectory();
  }

  private static void copyDirectory(Path source, Path target) throws Exception {
    runProgram(new ProcessBuilder("cp", "-aT", source.toString(), target.toString()));
  }

  private static void deleteDirectory(Path directory) throws IOException {
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
