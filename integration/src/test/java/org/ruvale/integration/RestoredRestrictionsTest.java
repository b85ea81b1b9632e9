package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.integration.CommandResult.runProgram;
import static org.ruvale.integration.CommandResult.runSuccessfully;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.QueryOptions;
import org.ruvale.cluster.AdminClient;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.RestoreProcedure;
import org.ruvale.config.Role;
import org.ruvale.controlclient.WitnessFile;
import tools.jackson.databind.JsonNode;

/** A restore of control after changes of which no worker or gateway has a copy. */
@Tag("cluster")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RestoredRestrictionsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String QUERY = "measure: {type: count}\nepsilon: 1";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.start(
            "restored-restrictions",
            TestCluster.createOptions()
                .setSites(List.of("north"))
                .setNodeCount(Role.AGGREGATOR, 1)
                .setNodeCount(Role.GATEWAY, 1)
                .setNodeCount(Role.CONTROL, 3));
    cluster.loadPopulation(200, 1);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void restoreRepeatsCommandsThatWereGivenWhileOnlyControlRan() throws Exception {
    for (String project : List.of("revoked", "exhausted", "raised", "raised-again")) {
      cluster.admin.createProject(project, BigDecimal.TEN, new BigDecimal("1e-6"));
    }
    cluster.admin.getProjects().createToken("revoked", "ada");
    NodeProcess member = cluster.local.getNode("control-1");
    Path backup = cluster.directory.resolve("raft-backup");
    cluster.local.stop(List.of(member));
    copyDirectory(getRaftDirectory(member), backup);
    cluster.startNodes("control-1");
    cluster.admin.createProject("later", BigDecimal.TEN, new BigDecimal("1e-6"));
    runCommand("project exhaust raised");
    runCommand("project raise raised --epsilon 12");
    GatewayClient.create(cluster.local.getProfile(), "raised").runQuery(QUERY);
    List<NodeProcess> members = cluster.local.getNodes(Role.CONTROL);
    List<NodeProcess> others =
        cluster.local.getNodes().stream()
            .filter(node -> node.getDescriptor().role() != Role.CONTROL)
            .toList();
    cluster.local.stop(others);

    runCommand("project revoke revoked --member ada");
    runCommand("project exhaust exhausted");
    runCommand("project exhaust later");
    runCommand("project exhaust raised-again");
    cluster.local.stop(members);
    for (NodeProcess node : members) {
      copyDirectory(backup, getRaftDirectory(node));
    }
    cluster.local.start(members, TIMEOUT, _ -> {});
    runCommand("restore begin");
    runCommand("project raise raised-again --epsilon 12");
    runSuccessfully(
        Stream.concat(
                Stream.of("restore", "reset"),
                others.stream().map(node -> node.getDirectory().path()))
            .toArray());
    cluster.local.start(
        others.stream().filter(node -> !node.getDescriptor().name().equals("north-2")).toList(),
        TIMEOUT,
        _ -> {});
    runCommand("restore finish --without north-2");

    GatewayClient researcher = GatewayClient.create(cluster.local.getProfile(), "revoked");
    assertThatThrownBy(() -> researcher.runQuery(QUERY))
        .hasMessageContaining("without a replica of north");
    cluster.startNodes("north-2");
    TestCluster.waitUntil(
        "north-2 has reported",
        TIMEOUT,
        () ->
            !researcher
                .runQuery(QUERY, new QueryOptions(null, true, TIMEOUT), _ -> {})
                .parseBody()
                .has("refusal"));

    assertThat(runCommand("project members revoked --json").parseOutput().path("tokens"))
        .map(token -> token.path("member").asString() + " " + token.path("revoked"))
        .containsExactly("admin false", "ada true");
    assertThat(fetchRemainingEpsilon("exhausted")).isZero();
    assertThat(fetchRemainingEpsilon("later")).isZero();
    assertThat(fetchRemainingEpsilon("raised-again")).isEqualTo(2);
    assertThat(fetchRemainingEpsilon("raised")).isEqualTo(1);
    assertThat(fetchRemainingEpsilon("revoked")).isEqualTo(10);
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void rollbackOfAllDisksHaltsTheNetworkUntilARestoreExhaustsTheBudgets() throws Exception {
    GatewayClient researcher = createProject("rolled-back");
    List<NodeProcess> nodes = cluster.local.getNodes();
    cluster.local.stop(nodes);
    for (NodeProcess node : nodes) {
      copyDirectory(node.getDirectory().getDataDirectory(), getCopyDirectory(node));
    }
    cluster.local.start(nodes, TIMEOUT, _ -> {});
    researcher.runQuery(QUERY);

    runCommand("project list");

    // The members' witnesses are outside their data directories.
    rollBackDataDirectories(nodes);
    cluster.local.start(nodes, TIMEOUT, _ -> {});
    assertHalted(researcher, "control-");

    // Snapshots of whole machines take those back too, but not the administrator's profile.
    rollBackDataDirectories(nodes);
    for (NodeProcess member : cluster.local.getNodes(Role.CONTROL)) {
      Files.delete(member.getDirectory().path().resolve(WitnessFile.DEFAULT_NAME));
    }
    cluster.local.start(nodes, TIMEOUT, _ -> {});
    runCommand("project list");
    assertHalted(researcher, "admin");

    List<NodeProcess> others =
        nodes.stream().filter(node -> node.getDescriptor().role() != Role.CONTROL).toList();
    cluster.local.stop(others);
    runCommand("restore begin");
    for (NodeProcess node : others) {
      RestoreProcedure.resetNode(node.getDirectory());
    }
    cluster.local.start(others, TIMEOUT, _ -> {});
    assertThat(cluster.runCommand("restore finish").errorOutput())
        .contains("debits may be missing");
    runCommand("restore finish --exhaust-budgets");
    assertThat(fetchRemainingEpsilon("rolled-back")).isZero();
    createProject("restored").runQuery(QUERY);
  }

  /** Uses a new client, since the cluster's own refuses a restored control. */
  private static GatewayClient createProject(String project) throws Exception {
    try (AdminClient admin = new AdminClient(cluster.local.getProfile())) {
      admin.createProject(project, BigDecimal.TEN, new BigDecimal("1e-6"));
    }
    return GatewayClient.create(cluster.local.getProfile(), project);
  }

  private static void rollBackDataDirectories(List<NodeProcess> nodes) throws Exception {
    cluster.local.stop(nodes);
    for (NodeProcess node : nodes) {
      copyDirectory(getCopyDirectory(node), node.getDirectory().getDataDirectory());
    }
  }

  private static void assertHalted(GatewayClient researcher, String witness) throws Exception {
    var options = new QueryOptions(null, false, Duration.ofSeconds(3));
    assertThatThrownBy(() -> researcher.runQuery(QUERY, options, _ -> {}))
        .hasMessageContaining("Control is halted: " + witness);
    assertThat(NodeMonitor.fetchHealth(cluster.local.getNetwork().getNode("control-1")).toString())
        .contains("control_halted");
  }

  private static int fetchRemainingEpsilon(String project) throws Exception {
    JsonNode budget = runCommand("project show " + project + " --json").parseOutput();
    return budget.required("epsilon_remaining").asInt();
  }

  private static CommandResult runCommand(String arguments) throws Exception {
    CommandResult result = cluster.runCommand(arguments);
    assertThat(result.exitStatus()).as(result.errorOutput()).isZero();
    return result;
  }

  private static Path getRaftDirectory(NodeProcess member) {
    return member.getDirectory().getDataDirectory().resolve("raft");
  }

  private static Path getCopyDirectory(NodeProcess node) {
    return node.getDirectory().path().resolve("data-copy");
  }

  /** Replaces {@code target}. */
  private static void copyDirectory(Path source, Path target) throws Exception {
    if (target.toFile().exists()) {
      MoreFiles.deleteRecursively(target, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    runProgram(new ProcessBuilder("cp", "-aT", source.toString(), target.toString()));
  }
}
