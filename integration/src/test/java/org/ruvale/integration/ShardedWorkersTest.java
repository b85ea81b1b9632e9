package org.ruvale.integration;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.QueryOptions;
import org.ruvale.client.RefusalException;
import org.ruvale.cluster.ClusterOptions;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.PortAllocator;
import org.ruvale.cluster.provision.Profiles;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.node.Failpoints;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.query.schema.DataDictionary.Column;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Three triples on three hosts, which evaluate each query in shards. Each node has its own copy of
 * the network description, as in a real network.
 */
@Tag("cluster")
class ShardedWorkersTest {
  private static final String SITE = "north";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** A gateway can leave a triple out for some seconds, so one query may not have all shards. */
  private static final int QUERIES_PER_STEP = 3;

  private static TestCluster cluster;
  private static GatewayClient client;
  private static long personCount;
  private static int descriptionVersion = 1;
  private static final AtomicInteger QUERY_COUNT = new AtomicInteger();

  @BeforeAll
  static void startCluster() throws Exception {
    List<Column> columns = new ArrayList<>(DataDictionary.DEFAULT.columns());
    columns.add(Column.ofCategory("smoking", List.of("never", "former", "current")));
    ClusterOptions options =
        TestCluster.createOptions()
            .setDictionary(new DataDictionary(columns, DataDictionary.DEFAULT.codeLists()))
            .setSites(List.of(SITE))
            .setNodeCount(Role.CONTROL, 3)
            .setNodeCount(Role.GATEWAY, 1)
            .setNodeCount(Role.AGGREGATOR, 3)
            .setHosts("aggregator", List.of("127.0.0.1", "127.0.0.2", "127.0.0.3"))
            .setNodeSetting("aggregator-a-1", "query_memory_percent", 1)
            .setNetworkSetting(Role.AGGREGATOR, "batch_slot_count", 2048);
    cluster =
        TestCluster.start(
            "sharded-workers", directory -> initializeWithOwnDescriptions(directory, options));
    cluster.loadPopulation(35_000, 7);
    client = cluster.createProject("study");
    personCount = countPersons();
    assertThat(personCount).isBetween(34_000L, 36_000L);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @AfterEach
  void restoreNodes() throws Exception {
    cluster.local.start();
    installDescription("aggregator-.*|gateway-.*", _ -> {});
  }

  /** Each pattern selects the nodes that have the description without a worker. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "aggregator-.-2",
        "aggregator-a-.",
        "aggregator-[bc]-.",
        "aggregator-.*",
        "gateway-.*"
      })
  void countsEachPersonOnceWhileTheRemovalOfAWorkerIsInstalled(String nodePattern)
      throws Exception {
    cluster.local.getNode("aggregator-a-1").kill();
    installDescription(nodePattern, nodes -> removeNode(nodes, "aggregator-a-1"));

    assertCounts();
  }

  /** Each pattern selects the nodes that do not know a running worker yet. */
  @ParameterizedTest
  @ValueSource(strings = {"aggregator-.-[12]", "aggregator-[bc]-.", "gateway-.*"})
  void countsEachPersonOnceWhileANewWorkerIsInstalled(String nodePattern) throws Exception {
    installDescription(nodePattern, nodes -> removeNode(nodes, "aggregator-a-3"));

    assertCounts();
  }

  /** The worker's description has closed ports for one role, so only those links fail. */
  @ParameterizedTest
  @EnumSource(names = {"SITE", "SHUFFLER", "CONTROL"})
  void answersWithoutAWorkerThatCannotReachOneRole(Role role) throws Exception {
    int firstPort = PortAllocator.allocateRange(3 * NodeDescriptor.PORT_COUNT);
    installDescription(
        "aggregator-a-1",
        nodes -> {
          int port = firstPort;
          for (JsonNode node : nodes) {
            if (node.path("role").asString().equalsIgnoreCase(role.name())) {
              node.asObject().put("port", port);
              port += NodeDescriptor.PORT_COUNT;
            }
          }
        });
    addPerson(role.ordinal());

    assertCounts();
  }

  @Test
  void queryThatFitsOnlyAllTriplesIsNotInvalidWhileTwoAreLost() throws Exception {
    // A query may then replicate 2% of 256 MiB on this worker.
    NodeProcess smallWorker = cluster.local.getNode("aggregator-a-1");
    smallWorker.kill();
    smallWorker.start(List.of("env", "_JAVA_OPTIONS=-Xms256m -Xmx256m"), List.of());
    cluster.local.start();
    cluster.local.getNode("aggregator-a-2").kill();
    cluster.local.getNode("aggregator-a-3").kill();
    // That is 46% of the query's shares. The worker's shard has 26% to 41%, by the layout's digest.
    String query = createWideQuery(20);
    QueryOptions options = QueryOptions.DEFAULT.withTimeout(Duration.ofSeconds(10));
    try {
      assertThatThrownBy(() -> client.runQuery(query, options, _ -> {}))
          .isInstanceOfSatisfying(
              RefusalException.class,
              refusal -> {
                assertThat(refusal.getMessage()).contains("MB on each available worker");
                assertThat(refusal.getCode()).isEqualTo("aggregator_unavailable");
                assertThat(refusal.isRetryable()).isTrue();
              });

      cluster.local.start();
      assertThat(runCountQuery(query)).isEqualTo(personCount);
    } finally {
      smallWorker.kill();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void burstIsAnsweredWhileAWorkerIsKilledOrPaused(boolean isPaused) throws Exception {
    NodeProcess worker = cluster.local.getNode("aggregator-b-2");

    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Long>> counts = new ArrayList<>();
      for (int index = 0; index < 12; index++) {
        counts.add(executor.submit(ShardedWorkersTest::countPersons));
      }
      TestCluster.waitUntil(
          "a query is answered", TIMEOUT, () -> counts.stream().anyMatch(Future::isDone));
      if (isPaused) {
        worker.pause();
      } else {
        worker.kill();
      }
      for (Future<Long> count : counts) {
        assertThat(count.get()).isEqualTo(personCount);
      }
    } finally {
      if (isPaused) {
        worker.resume();
      }
    }
  }

  /** The worker sends heartbeats during its delay, so only a hedge can take its tasks away. */
  @Test
  void lateLeaseIsHedgedAndCountsOnce() throws Exception {
    NodeProcess worker = cluster.local.getNode("aggregator-b-2");
    worker.kill();
    worker.start(List.of(), List.of("-D" + Failpoints.PROPERTY + "=aggregator.delayed-lease"));
    try {
      cluster.local.start();
      double hedgeCount = countHedges();
      TestCluster.waitUntil(
          "a lease is hedged",
          TIMEOUT,
          () -> {
            assertThat(countPersons()).isEqualTo(personCount);
            return countHedges() > hedgeCount + 2;
          });
    } finally {
      worker.kill();
    }
  }

  private static double countHedges() throws Exception {
    return NodeMonitor.fetchMetrics(cluster.local.getNode("gateway-1").getDescriptor())
        .lines()
        .filter(line -> line.startsWith("ruvale_gateway_leases_total") && line.contains("hedge"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  /** The levels' order determines how a site encodes them, and how a gateway labels the groups. */
  @ParameterizedTest
  @ValueSource(strings = {"gateway-.*", "gateway-.*|aggregator-.*"})
  void releasesNothingWhileNodesDefineAColumnDifferently(String nodePattern) throws Exception {
    List<NodeProcess> nodes =
        cluster.local.getNodes().stream()
            .filter(node -> node.getDescriptor().name().matches(nodePattern))
            .toList();
    String original = Files.readString(getDescriptionFile(nodes.getFirst()));
    ObjectNode edited = ConfigFiles.parseTree(original).asObject();
    ArrayNode levels =
        edited
            .requiredAt("/dictionary/columns")
            .valueStream()
            .toList()
            .getLast()
            .withArray("levels");
    levels.add(levels.remove(0));
    String query =
        """
        variables: {level: {aggregate: first, value: smoking}}
        group_by: {smoking: level}
        measure: {type: count}
        epsilon: 1
        """;
    try {
      restartNodes(nodes, ConfigFiles.formatYaml(edited));
      QueryOptions options = QueryOptions.DEFAULT.withTimeout(Duration.ofSeconds(5));
      assertThatThrownBy(() -> client.runQuery(query, options, _ -> {}))
          .hasMessageContaining("defines smoking otherwise");
    } finally {
      restartNodes(nodes, original);
    }
  }

  private static void restartNodes(List<NodeProcess> nodes, String description) throws Exception {
    for (NodeProcess node : nodes) {
      node.kill();
      Files.writeString(getDescriptionFile(node), description);
    }
    cluster.local.start();
  }

  private static void assertCounts() throws Exception {
    for (int index = 0; index < QUERIES_PER_STEP; index++) {
      assertThat(countPersons()).isEqualTo(personCount);
    }
  }

  /** Each call reads a column that no worker has cached. */
  private static long countPersons() throws Exception {
    return runCountQuery(
        """
        variables:
          highest: {aggregate: max, value: "LEAST(COALESCE(systolic_bp, 0), %d)"}
        cohort: highest IS NULL OR highest <> 1
        measure: {type: count}
        epsilon: 1e15
        """
            .formatted(100 + QUERY_COUNT.getAndIncrement()));
  }

  /** Returns a count of all persons that reads {@code columnCount} columns of costs. */
  private static String createWideQuery(int columnCount) {
    return IntStream.range(0, columnCount)
            .mapToObj(index ->
                "  v%d: {aggregate: max, value: \"LEAST(GREATEST(COALESCE(cost, 0), 1), %d)\"}\n"
                    .formatted(index, 999_000 + index))
            .collect(joining("", "variables:\n", ""))
        + IntStream.range(0, columnCount)
            .mapToObj("COALESCE(v%d, 0)"::formatted)
            .collect(joining(" + ", "cohort: ", " <> 7\n"))
        + "measure: {type: count}\nepsilon: 1e15\n";
  }

  private static long runCountQuery(String query) throws Exception {
    return client
        .runQuery(query, QueryOptions.DEFAULT.withTimeout(TIMEOUT), _ -> {})
        .parseBody()
        .requiredAt("/cells/0/count")
        .asLong();
  }

  /** Publishes an epoch, whose layout the workers must fetch from the shufflers. */
  private static void addPerson(int index) throws Exception {
    Path file =
        Files.writeString(
            cluster.directory.resolve("person.csv"),
            "record_id,given_name,family_name,birth_date,sex\nadded-%d,%s,Quenneville,19%d1-02-03,female\n"
                .formatted(
                    index,
                    List.of("Oda", "Brisa", "Ylva", "Tamsin", "Ines", "Zuri").get(index),
                    3 + index));
    cluster.createSiteClient(SITE).ingestFile(file);
    personCount++;
  }

  private static void removeNode(ArrayNode nodes, String name) {
    nodes.removeIf(node -> node.path("name").asString().equals(name));
  }

  /** Gives the running nodes that match {@code nodePattern} the original description, edited. */
  private static void installDescription(String nodePattern, Consumer<ArrayNode> editNodes)
      throws Exception {
    Path original = cluster.local.getDirectory().resolve(Profiles.NETWORK_FILE);
    ObjectNode description = ConfigFiles.parseTree(Files.readString(original)).asObject();
    editNodes.accept(description.withArrayProperty("nodes"));
    description.put("version", ++descriptionVersion);
    List<NodeProcess> nodes =
        cluster.local.getNodes().stream()
            .filter(node -> node.getDescriptor().name().matches(nodePattern))
            .filter(node -> node.findProcess().isPresent())
            .toList();
    nodes.forEach(node -> ConfigFiles.write(getDescriptionFile(node), description));
    for (NodeProcess node : nodes) {
      String message = "loaded version " + descriptionVersion + " ";
      TestCluster.waitUntil(
          node.getDescriptor().name() + " has " + message,
          TIMEOUT,
          () -> Files.readString(node.getLogFile()).contains(message));
    }
  }

  private static LocalCluster initializeWithOwnDescriptions(Path directory, ClusterOptions options)
      throws IOException {
    LocalCluster local = LocalCluster.initialize(directory, options);
    for (NodeProcess node : local.getNodes()) {
      Files.copy(directory.resolve(Profiles.NETWORK_FILE), getDescriptionFile(node));
      Path configFile = node.getDirectory().getConfigFile();
      ObjectNode config = ConfigFiles.parseTree(Files.readString(configFile)).asObject();
      ConfigFiles.write(configFile, config.put("network", getDescriptionFile(node).toString()));
    }
    return local;
  }

  private static Path getDescriptionFile(NodeProcess node) {
    return node.getDirectory().path().resolve("own-network.yaml");
  }
}
