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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.IngestOptions;
import org.ruvale.client.QueryResponse;
import org.ruvale.client.RefusalException;
import org.ruvale.cluster.AdminClient;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.NodeState;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.Role;
import org.ruvale.controlclient.StandbySites;
import org.ruvale.site.SiteDirectory;
import tools.jackson.databind.JsonNode;

/** The restore steps of docs/guides/restore.md, on real processes. */
@Tag("cluster")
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
  void restoreRecoversDebitsResultsBatchesIdempotencyKeysAndDenials() throws Exception {
    GatewayClient researcher = cluster.createProject("study", new BigDecimal("3000"));
    GatewayClient denied = cluster.createProject("denied");
    GatewayClient revoked = cluster.createProject("revoked");
    GatewayClient exhausted = cluster.createProject("exhausted");
    ingestRecords("A", 0, 20);
    byte[] earlyResult = researcher.runQuery(createQuery("A", 1000)).body();
    Path backup = cluster.directory.resolve("raft-backup");
    NodeProcess member = cluster.local.getNode("control-1");
    cluster.local.stop(List.of(member));
    copyDirectory(getDataDirectory(member).resolve("raft"), backup);
    cluster.startNodes("control-1");

    // The later batches correct and withdraw records of the first, so their order decides the
    // count.
    String batchId = ingestRecords("B", 20, 60).path("batch_id").asString();
    ingestRecords("A", 20, 35);
    ingestRecords("B", 59, 60);
    ingestText("record_id,deleted\nr59,true\n", "withdrawal");
    QueryResponse lateResult = researcher.runQuery(createQuery("B", 1000));
    long lostEpoch = lateResult.parseBody().path("epoch").asLong();
    cluster.createProject("later", new BigDecimal("5")).runQuery(createQuery("B", 2));
    runCommand("project revoke revoked --member token-1");
    runCommand("project exhaust exhausted");
    // As if another administrator had given these commands, only the nodes' journals have them.
    deleteDirectory(cluster.local.getProfile().directory().resolve("restrictions"));
    runCommand("site policy --site north --deny denied");
    TestCluster.waitUntil(
        "a replica stores the policy",
        TIMEOUT,
        () ->
            Files.exists(getDataDirectory(cluster.local.getNode("north-1")).resolve("policy.v1")));

    List<NodeProcess> members = cluster.local.getNodes(Role.CONTROL);
    List<NodeProcess> others =
        cluster.local.getNodes().stream()
            .filter(node -> node.getDescriptor().role() != Role.CONTROL)
            .toList();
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
    cluster.local.stop(others);
    Object[] reset =
        Stream.concat(
                Stream.of("restore", "reset"),
                others.stream().map(node -> node.getDirectory().path()))
            .toArray();
    assertThat(CommandResult.runCommand(reset).errorOutput())
        .contains("'ruvale restore begin' first");

    runCommand("restore begin");
    runSuccessfully(reset);
    // One worker has lost its disk too.
    deleteDirectory(getDataDirectory(cluster.local.getNode("aggregator-a-1")));
    cluster.local.start(others, TIMEOUT, _ -> {});
    JsonNode progress = runCommand("restore finish --json").parseOutput();

    assertThat(progress.path("complete_operators"))
        .map(JsonNode::asString)
        .containsExactly("aggregator-b", "aggregator-c");
    assertThat(progress.path("recovered_debits").asInt()).isEqualTo(2);
    assertThat(researcher.runQuery(createQuery("A", 1000)).body()).isEqualTo(earlyResult);
    assertThat(researcher.runQuery(createQuery("B", 1000)).body()).isEqualTo(lateResult.body());
    assertThat(researcher.fetchProject().path("epsilon_spent").asInt()).isEqualTo(2000);
    assertThat(researcher.fetchHistory().path("queries"))
        .hasSizeGreaterThanOrEqualTo(2)
        .allMatch(entry -> entry.at("/query/measure/type").asString().equals("count"));
    assertRefused(researcher, createQuery("B", 1001), "budget_exceeded");
    assertRefused(denied, createQuery("B", 1), "site_declined");
    assertRefused(revoked, createQuery("B", 1), "unauthenticated");
    assertRefused(exhausted, createQuery("B", 1), "budget_exceeded");
    assertThat(runCommand("project list --json").parseOutput().path("projects"))
        .map(project -> project.path("name").asString() + " " + project.path("epsilon_spent"))
        .contains("later 2");
    assertThat(ingestRecords("B", 59, 60).path("replayed").asBoolean()).isTrue();
    JsonNode retry = ingestRecords("B", 20, 60);
    assertThat(retry.path("batch_id").asString()).isEqualTo(batchId);
    assertThat(retry.path("replayed").asBoolean()).isTrue();
    JsonNode result = researcher.runQuery(createQuery("B", 999)).parseBody();
    assertThat(result.at("/cells/0/count").asInt()).isEqualTo(24);
    assertThat(result.path("epoch").asLong()).isGreaterThan(lostEpoch);
    // No earlier epoch has followed the restore, without the recovered batches.
    try (AdminClient admin = new AdminClient(cluster.local.getProfile())) {
      assertThat(admin.getControl().listEpochs())
          .filteredOn(epoch -> epoch.getNumber() > lostEpoch)
          .hasSize(1);
    }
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

  @Test
  void newReplicaWithDefaultSettingsKeepsTheStandbyShares() throws Exception {
    NodeProcess replica = cluster.local.getNode("north-2");
    Path configFile = replica.getDirectory().getConfigFile();
    String config = Files.readString(configFile);
    cluster.local.stop(List.of(replica));
    try {
      deleteDirectory(getDataDirectory(replica));
      ConfigFiles.write(configFile, ConfigFiles.parseTree(config).asObject().without("settings"));
      cluster.startNodes("north-2");
      assertThat(StandbySites.findState(cluster.admin.getControl().readState(), SITE)).isPresent();
      TestCluster.waitUntil(
          "the replica asks for the setting",
          TIMEOUT,
          () -> String.valueOf(NodeState.fetch(replica).details()).contains("Set standby_shares"));
      assertThat(ingestRecords("E", 300, 301).path("status").asString()).isEqualTo("published");
    } finally {
      cluster.local.stop(List.of(replica));
      Files.writeString(configFile, config);
      cluster.startNodes("north-2");
    }
  }

  /** Ingests records without identifiers, so that each is one person. */
  private static JsonNode ingestRecords(String procedure, int firstId, int endId) throws Exception {
    String csv =
        IntStream.range(firstId, endId)
            .mapToObj(id -> "r" + id + "," + procedure + "\n")
            .collect(Collectors.joining("", "record_id,procedures\n", ""));
    return ingestText(csv, procedure + firstId);
  }

  private static JsonNode ingestText(String csv, String idempotencyKey) throws Exception {
    return cluster
        .createSiteClient(SITE)
        .ingestBatch(
            BodyPublishers.ofString(csv),
            new IngestOptions(idempotencyKey, false, true, TIMEOUT, List.of()));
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

  private static CommandResult runCommand(String arguments) throws Exception {
    CommandResult result = cluster.runCommand(arguments);
    assertThat(result.exitStatus()).as(result.errorOutput()).isZero();
    return result;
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
