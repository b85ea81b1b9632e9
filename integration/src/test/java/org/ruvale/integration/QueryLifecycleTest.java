package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.ruvale.integration.TestCluster.waitUntil;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestMethodOrder;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.HttpsClients;
import org.ruvale.client.QueryOptions;
import org.ruvale.client.RefusalException;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.provision.Profiles;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.Role;
import org.ruvale.controlclient.EpochNumber;
import org.ruvale.controlclient.QueryId;
import org.ruvale.node.Failpoints;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlQueryState;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A query is debited once and reaches a final state, while the network around it changes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("cluster")
class QueryLifecycleTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String LATE_SITE = "late";
  private static final String BY_SITE =
      """
      variables: {site: {aggregate: first, value: site}}
      group_by: {site: site}
      measure: {type: count}
      epsilon: 1
      """;

  private static TestCluster cluster;
  private static ObjectNode networkWithLateSite;
  private static int batchCount;
  private String project;
  private GatewayClient researcher;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start("lifecycle", QueryLifecycleTest::provisionWithoutLateSite);
    cluster.loadPopulation(1000, 1);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void createProject(TestInfo test) throws Exception {
    project = test.getTestMethod().orElseThrow().getName();
    researcher = cluster.createProject(project, BigDecimal.TEN);
  }

  @Test
  @Order(0)
  void raisedBudgetScalesDeltaUnlessItIsGiven() throws Exception {
    project = "raised";
    cluster.admin.createProject(project, BigDecimal.TEN, new BigDecimal("1e-6"));
    researcher = GatewayClient.create(cluster.local.getProfile(), project);
    runCommand("raise", "--epsilon 20 --delta 0.0001");
    assertThat(researcher.fetchProject().path("delta_total").asDouble()).isEqualTo(0.0001);
    runCommand("raise", "--epsilon 60");
    assertThat(researcher.fetchProject().path("delta_total").asDouble()).isEqualTo(0.0003);
  }

  @Test
  @Order(1)
  void newSiteChangesNeitherAStoredResultNorADebitedQuery() throws Exception {
    byte[] stored = researcher.runQuery(BY_SITE).body();
    String debited = BY_SITE.replace("epsilon: 1", "epsilon: 2");
    crashGatewayAfterDebit(debited);

    editNetwork(network ->
        List.of("sites", "organizations", "nodes", "order_checksum")
            .forEach(field -> network.set(field, networkWithLateSite.get(field))));
    cluster.startNodes("gateway-1");

    assertThat(researcher.runQuery(BY_SITE).body()).isEqualTo(stored);
    assertThat(researcher.runQuery(debited).parseBody().path("cells")).isNotEmpty();
    assertSpent("3");
  }

  @Test
  @Order(2)
  void resultNamesOnlySitesThatContributed() throws Exception {
    assertThat(researcher.fetchDocument("/v1/schema").path("sites")).hasSize(3);
    assertThat(researcher.runQuery(BY_SITE).parseBody().path("sites"))
        .map(JsonNode::asString)
        .containsExactly("north", "south");
    assertThat(researcher.runQuery(BY_SITE).parseBody().at("/incomplete/sites"))
        .map(JsonNode::asString)
        .containsExactly(LATE_SITE);

    JsonNode problem = assertRefusal(BY_SITE + "sites: [north, late]", "site_without_data");

    assertThat(problem.path("site").asString()).isEqualTo(LATE_SITE);
    assertSpent("1");
  }

  @Test
  @Order(3)
  void stricterLimitsKeepStoredResultsAndEndADebitedQuery() throws Exception {
    String large = BY_SITE.replace("epsilon: 1", "epsilon: 4");
    byte[] stored = researcher.runQuery(large).body();
    ControlQuery debited = crashGatewayAfterDebit(BY_SITE);

    editNetwork(network ->
        network.withObjectProperty("privacy").put("min_cell_size", 20).put("max_query_epsilon", 3));
    cluster.startNodes("gateway-1");

    waitForState(debited, ControlQueryState.CONTROL_QUERY_ENDED);
    assertThat(researcher.runQuery(large).body()).isEqualTo(stored);
    assertThat(assertRefusal(BY_SITE, "plan_changed").path("debited").asBoolean()).isTrue();
    assertThat(researcher.fetchHistory().at("/queries/0/status").asString()).isEqualTo("failed");

    editNetwork(network -> network.withObjectProperty("privacy").put("min_cell_size", 10));
    waitUntil(
        "the gateway has the earlier limit",
        TIMEOUT,
        () -> researcher.fetchDocument("/v1/schema").path("min_cell_size").asInt() == 10);

    assertThat(researcher.runQuery(BY_SITE).parseBody().path("query_id").asString())
        .isEqualTo(debited.getId());
    assertSpent("5");
  }

  @Test
  @Order(4)
  void cancelledQueryStaysDebitedAndIsFreeToSendAgain() throws Exception {
    ControlQuery debited = crashGatewayAfterDebit(BY_SITE);

    JsonNode entry = runCommand("cancel", debited.getId());
    cluster.startNodes("gateway-1");

    assertThat(entry.path("status").asString()).isEqualTo("cancelled");
    assertThat(researcher.fetchDocument("/v1/status").path("running_queries").asInt()).isZero();
    assertSpent("1");
    assertThat(researcher.runQuery(BY_SITE).parseBody().path("cells")).isNotEmpty();
    assertSpent("1");
  }

  @Test
  @Order(5)
  void pinnedEpochOutlivesTheRetentionWindow() throws Exception {
    long pinned = researcher.fetchLatestEpoch();
    runCommand("pin", "--epoch " + pinned + " --days 30");
    publishEpoch();
    long latest = publishEpoch();
    waitUntil(
        "the epoch between them expires",
        TIMEOUT,
        () ->
            cluster
                .admin
                .getControl()
                .readState()
                .retainedEpochs()
                .equals(List.of(new EpochNumber(pinned), new EpochNumber(latest))));
    restartNodes(Role.AGGREGATOR);

    assertThat(researcher.runQuery(BY_SITE).parseBody().path("epoch").asLong()).isEqualTo(pinned);
    assertThat(researcher.fetchDocument("/v1/epochs").findValues("epoch"))
        .map(JsonNode::asLong)
        .containsExactly(pinned, latest);
    assertThat(
            cluster
                .runCommand("project pin " + project + " --days 91 --epoch " + latest)
                .errorOutput())
        .contains("1 to 90");

    runCommand("unpin", "");

    assertRefusal(BY_SITE + "cohort: TRUE\nepoch: " + pinned, "epoch_expired");
  }

  @Test
  @Order(6)
  void debitedQueryEndsAndReleasesItsEpochWhenTheLayoutIsLost() throws Exception {
    ControlQuery debited = crashGatewayAfterDebit(BY_SITE);
    publishEpoch();
    List<NodeProcess> shufflers = cluster.local.getNodes(Role.SHUFFLER);
    cluster.local.stop(shufflers);
    cluster.local.stop(cluster.local.getNodes(Role.AGGREGATOR));
    for (NodeProcess shuffler : shufflers) {
      MoreFiles.deleteDirectoryContents(
          shuffler.getDirectory().getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    for (NodeProcess worker : cluster.local.getNodes(Role.AGGREGATOR)) {
      MoreFiles.deleteDirectoryContents(
          worker.getDirectory().getDataDirectory().resolve("layouts"),
          RecursiveDeleteOption.ALLOW_INSECURE);
    }

    cluster.local.start();

    waitForState(debited, ControlQueryState.CONTROL_QUERY_ENDED);
    waitUntil(
        "the epoch is no longer pinned",
        TIMEOUT,
        () ->
            !cluster
                .admin
                .getControl()
                .readState()
                .retainedEpochs()
                .contains(EpochNumber.fromQuery(debited)));
    assertThat(assertRefusal(BY_SITE, "epoch_expired").path("debited").asBoolean()).isTrue();
    assertSpent("1");
    researcher.runQuery(
        BY_SITE, QueryOptions.DEFAULT.withEpoch(researcher.fetchLatestEpoch()), _ -> {});
    assertSpent("2");
  }

  private static LocalCluster provisionWithoutLateSite(Path directory) throws IOException {
    LocalCluster complete =
        LocalCluster.initialize(
            directory,
            TestCluster.createOptions()
                .setSites(List.of("north", "south", LATE_SITE))
                .setNodeCount(Role.CONTROL, 3)
                .setNodeCount(Role.GATEWAY, 1)
                .setNodeCount(Role.AGGREGATOR, 1)
                .setNetworkSetting(Role.CONTROL, "max_retained_epochs", 1));
    Path file = directory.resolve(Profiles.NETWORK_FILE);
    networkWithLateSite = ConfigFiles.parseTree(Files.readString(file)).asObject();
    ObjectNode network = networkWithLateSite.deepCopy();
    for (String field : List.of("sites", "organizations", "nodes")) {
      ((ArrayNode) network.get(field))
          .removeIf(element -> element.toString().contains('"' + LATE_SITE + '"'));
    }
    network.put(
        "order_checksum",
        NetworkConfig.computeOrderChecksum(
            List.of("north", "south"), complete.getNetwork().aggregatorOperators(), Map.of()));
    ConfigFiles.write(file, network);
    return LocalCluster.open(directory);
  }

  private static void editNetwork(Consumer<ObjectNode> edit) throws IOException {
    Path file = cluster.local.getDirectory().resolve(Profiles.NETWORK_FILE);
    ObjectNode network = ConfigFiles.parseTree(Files.readString(file)).asObject();
    edit.accept(network);
    ConfigFiles.write(file, network.put("version", network.path("version").asLong() + 1));
  }

  /** Returns the debited query, and leaves the only gateway stopped. */
  private ControlQuery crashGatewayAfterDebit(String query) throws Exception {
    NodeProcess gateway = cluster.local.getNode("gateway-1");
    gateway.kill();
    gateway.start(List.of(), List.of("-D" + Failpoints.PROPERTY + "=gateway.debited"));
    cluster.startNodes("gateway-1");
    HttpRequest submission =
        HttpRequest.newBuilder(
                gateway
                    .getDescriptor()
                    .getHttpsUri()
                    .resolve("/v1/projects/" + project + "/queries"))
            .header(
                "Authorization", "Bearer " + cluster.local.getProfile().readProjectToken(project))
            .header("Content-Type", "application/yaml")
            .POST(HttpRequest.BodyPublishers.ofString(query))
            .build();
    var _ =
        HttpsClients.create(cluster.local.getProfile())
            .sendAsync(submission, HttpResponse.BodyHandlers.discarding());
    waitUntil("the failpoint", TIMEOUT, () -> gateway.findProcess().isEmpty());
    ControlQuery entry = cluster.admin.getProjects().listQueries(project, 0, 1).getQueries(0);
    assertThat(entry.getState()).isEqualTo(ControlQueryState.CONTROL_QUERY_DEBITED);
    return entry;
  }

  private static long publishEpoch() throws Exception {
    Path file =
        Files.writeString(
            cluster.directory.resolve("batch.csv"),
            "record_id,given_name,family_name,birth_date\nextra-%d,Ada,Quill,195%1$d-02-03\n"
                .formatted(batchCount++));
    return cluster.createSiteClient("north").ingestFile(file).path("epoch").asLong();
  }

  private static void restartNodes(Role role) throws Exception {
    cluster.local.stop(cluster.local.getNodes(role));
    cluster.local.start();
  }

  private static void waitForState(ControlQuery query, ControlQueryState state) throws Exception {
    waitUntil(
        "the query is " + state,
        TIMEOUT,
        () -> cluster.admin.getControl().getQuery(QueryId.fromQuery(query)).getState() == state);
  }

  private JsonNode runCommand(String subcommand, String arguments) throws Exception {
    return cluster
        .runCommand("project %s %s --json %s".formatted(subcommand, project, arguments))
        .parseOutput();
  }

  private JsonNode assertRefusal(String query, String expectedCode) {
    return assertThatExceptionOfType(RefusalException.class)
        .isThrownBy(() -> researcher.runQuery(query))
        .satisfies(refusal -> assertThat(refusal.getCode()).isEqualTo(expectedCode))
        .actual()
        .getProblem();
  }

  private void assertSpent(String epsilon) throws Exception {
    assertThat(researcher.fetchProject().path("epsilon_spent").asDecimal())
        .isEqualByComparingTo(epsilon);
  }
}
