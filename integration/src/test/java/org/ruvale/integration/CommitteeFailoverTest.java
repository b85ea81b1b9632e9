package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.ruvale.client.GatewayClient;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.Role;
import org.ruvale.node.Failpoints;
import tools.jackson.databind.JsonNode;

/** A network of four operators loses each in turn. Every project computes the query anew. */
@Tag("cluster")
class CommitteeFailoverTest {
  private static final String QUERY =
      """
      index: {select: first, where: "start_date >= '2018-01-01'"}
      variables:
        cost: {aggregate: index, value: cost}
        sex: {aggregate: index, value: sex}
      group_by: {sex: sex}
      measure: {type: mean, value: cost, min: 0, max: 20000}
      epsilon: 1
      """;

  private static TestCluster cluster;
  private static JsonNode expectedCells;
  private static int projectCount;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.start(
            "committees",
            TestCluster.createOptions()
                .setSites(List.of("north", "south"))
                .setAggregatorOperatorCount(4)
                .setNodeCount(Role.AGGREGATOR, 1)
                .setNodeCount(Role.CONTROL, 3));
    cluster.loadPopulation(5_000, 41);
    cluster.admin.waitUntilPublished(Duration.ofMinutes(3));
    expectedCells = runQuery(createProject());
    assertThat(expectedCells.findValues("mean")).anyMatch(JsonNode::isNumber);
    TestCluster.waitUntil(
        "the three spare committees have cached the reused columns",
        Duration.ofMinutes(1),
        () -> {
          assertThat(runQuery(createProject())).isEqualTo(expectedCells);
          return cluster.sumMetric(Role.GATEWAY, "ruvale_gateway_spare_fills") >= 3;
        });
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  /** The operator that has returned is the spare, so each pause hits a member. */
  @Test
  void answersWithTheSameNoiseWhileEachOperatorIsSilent() throws Exception {
    for (NodeProcess worker : cluster.local.getNodes(Role.AGGREGATOR)) {
      GatewayClient project = createProject();
      worker.pause();
      try {
        assertThat(runQuery(project)).isEqualTo(expectedCells);
      } finally {
        worker.resume();
      }
    }
  }

  @Test
  void finishesAPaidQueryWithOneDebitAfterAnOperatorHalts() throws Exception {
    Path failpoints = Files.createDirectory(cluster.directory.resolve("failpoints"));
    List<NodeProcess> workers = cluster.local.getNodes(Role.AGGREGATOR);
    cluster.local.stop(workers);
    for (NodeProcess worker : workers) {
      worker.start(List.of(), List.of("-D" + Failpoints.DIRECTORY_PROPERTY + "=" + failpoints));
    }
    cluster.local.waitUntilReady(workers, Duration.ofMinutes(3), _ -> {});
    Files.createFile(failpoints.resolve("aggregator.evaluated"));
    GatewayClient project = createProject();
    try {
      assertThat(runQuery(project)).isEqualTo(expectedCells);
      assertThat(workers).filteredOn(worker -> worker.findProcess().isEmpty()).hasSize(1);
      assertThat(project.fetchProject().path("epsilon_spent").asDouble()).isOne();
    } finally {
      cluster.local.start(workers, Duration.ofMinutes(3), _ -> {});
    }
  }

  /** Its worker reports as healthy, so only the query's failures show the fault. */
  @Test
  void leavesOutAnOperatorThatFailsEverySession() throws Exception {
    String operator = fetchCommittee().get(1);
    NodeProcess worker = cluster.local.getNode(operator + "-1");
    worker.kill();
    worker.start(List.of(), List.of("-D" + Failpoints.PROPERTY + "=aggregator.expanded-chunk"));
    cluster.local.waitUntilReady(List.of(worker), Duration.ofMinutes(3), _ -> {});
    try {
      assertThat(runQuery(createProject())).isEqualTo(expectedCells);
      TestCluster.waitUntil(
          "both gateways have switched",
          Duration.ofMinutes(1),
          () -> {
            assertThat(runQuery(createProject())).isEqualTo(expectedCells);
            return !fetchCommittee().contains(operator);
          });
    } finally {
      worker.kill();
      cluster.startNodes(worker.getDescriptor().name());
    }
  }

  /** Returns the members of either gateway's committee. */
  private static List<String> fetchCommittee() throws Exception {
    Set<String> operators = new LinkedHashSet<>();
    for (NodeProcess gateway : cluster.local.getNodes(Role.GATEWAY)) {
      NodeMonitor.fetchHealth(gateway.getDescriptor())
          .orElseThrow()
          .findPath("committee")
          .forEach(operator -> operators.add(operator.asString()));
    }
    return List.copyOf(operators);
  }

  private static GatewayClient createProject() throws Exception {
    return cluster.createProject("study-" + projectCount++);
  }

  private static JsonNode runQuery(GatewayClient project) throws Exception {
    return project.runQuery(QUERY).parseBody().required("cells");
  }
}
