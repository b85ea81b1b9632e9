package org.ruvale.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.integration.CheckedCluster.EXACT_EPSILON;
import static org.ruvale.integration.CheckedCluster.countReleasedCells;
import static org.ruvale.integration.TestCluster.waitUntil;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.QueryOptions;
import org.ruvale.client.RefusalException;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.NodeState;
import org.ruvale.cluster.provision.NetworkEditor;
import org.ruvale.cluster.provision.NodeDirectory;
import org.ruvale.cluster.provision.Profiles;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.Role;
import org.ruvale.controlclient.StandbySites;
import org.ruvale.rpc.RpcChannels;
import org.ruvale.security.TlsIdentity;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.sharing.StandbyLayout;
import org.ruvale.wire.StandbyChunkRequest;
import org.ruvale.wire.StandbyChunkServiceGrpc;
import org.ruvale.wire.StandbyShare;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Outages of sites, replicas, operators and shufflers, in a network of four operators with three
 * workers each. The first site keeps standby shares from the start and has two chunks of rows; the
 * second opts in and out. {@code ruvale.queries} selects a longer series.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("cluster")
class StandbySharesTest {
  private static final int QUERY_COUNT = Integer.getInteger("ruvale.queries", 24);
  private static final int OPERATOR_COUNT = 4;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String STANDBY_SITE = "hospital-01";
  private static final String OTHER_SITE = "hospital-02";

  private static CheckedCluster checked;
  private static LocalCluster local;
  private static long firstEpoch;
  private static int uniqueNumber;

  @BeforeAll
  static void loadCluster() throws Exception {
    checked =
        new CheckedCluster(
            "standby",
            TestCluster.createOptions()
                .setSites(List.of(STANDBY_SITE, OTHER_SITE))
                .setNodeCount(Role.CONTROL, 3)
                .setNodeCount(Role.GATEWAY, 1)
                .setNodeCount(Role.SITE, 3)
                .setNodeCount(Role.AGGREGATOR, 3)
                .setAggregatorOperatorCount(OPERATOR_COUNT)
                .setDictionary(EdgeCaseData.DICTIONARY)
                .enableStandbyShares(STANDBY_SITE));
    local = checked.cluster.local;
    checked.ingestFile(OTHER_SITE, writeRecords(1, 1000));
    firstEpoch = checked.ingestFile(STANDBY_SITE, writeRecords(2, 24_000));
    checked.ingestFile(STANDBY_SITE, writeRecords(3, 100));
    assertThat(readDurableRowCount(STANDBY_SITE)).isGreaterThan(ColumnSharing.CHUNK_ROWS);
  }

  @AfterEach
  void startAllNodes() throws Exception {
    local.start();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    checked.close();
  }

  @Test
  void generatedQueriesGiveTheSameBytesAsTheLiveSiteAfterARestartWithoutShufflers()
      throws Exception {
    GatewayClient offlineProject = checked.cluster.createProject("offline");
    GatewayClient onlineProject = checked.cluster.createProject("online");
    killNodes(listNodes(STANDBY_SITE));
    Map<String, String> offlineResults = new LinkedHashMap<>();
    for (int seed = 0; seed < QUERY_COUNT; seed++) {
      String query = new RandomQueries(seed).createQuery(seed % 3 == 0 ? "5" : EXACT_EPSILON);
      offlineResults.put(query, runAtFirstEpoch(offlineProject, query));
    }
    assertThat(offlineResults.values())
        .filteredOn(result -> result.contains("\"suppressed\":false"))
        .hasSizeGreaterThan(QUERY_COUNT / 4);

    // The restart drops the cached results of the standby shares, and the layouts in memory.
    for (NodeProcess worker : local.getNodes(Role.AGGREGATOR)) {
      waitUntil(
          "the layouts are stored",
          TIMEOUT,
          () -> readDetail(worker, "missing_layout_files").asInt(-1) == 0);
    }
    killNodes(local.getNodes(Role.SHUFFLER));
    killNodes(local.getNodes(Role.AGGREGATOR));
    MoreFiles.deleteRecursively(
        listWorkers(1).getFirst().getDirectory().getDataDirectory().resolve("layouts"),
        RecursiveDeleteOption.ALLOW_INSECURE);
    local.start(listNodes(STANDBY_SITE), TIMEOUT, _ -> {});
    local.start(local.getNodes(Role.AGGREGATOR), TIMEOUT, _ -> {});
    for (var entry : offlineResults.entrySet()) {
      assertThat(runAtFirstEpoch(onlineProject, entry.getKey()))
          .as(entry.getKey())
          .isEqualTo(entry.getValue());
    }
  }

  @Test
  void answersWhileTheSiteIsPaused() throws Exception {
    for (NodeProcess replica : listNodes(STANDBY_SITE)) {
      replica.pause();
    }
    try {
      for (int i = 0; i < 4; i++) {
        checkNewQuery();
      }
    } finally {
      for (NodeProcess replica : listNodes(STANDBY_SITE)) {
        replica.resume();
      }
    }
  }

  @Test
  void sharesSurviveOldEmptyAndCorruptDisksWhileTheSiteIsDown() throws Exception {
    List<NodeProcess> first = listWorkers(0);
    List<NodeProcess> second = listWorkers(1);
    second.getFirst().kill();
    checked.ingestFile(STANDBY_SITE, writeRecords(4, 20));
    killNodes(listNodes(STANDBY_SITE));
    local.start(second, TIMEOUT, _ -> {});
    // The only triple that is left stands in for the homes of the other chunks.
    killNodes(second.subList(1, second.size()));
    killNodes(listWorkers(3));
    checkNewQuery();

    killNodes(first);
    for (NodeProcess worker : first) {
      MoreFiles.deleteRecursively(
          getStandbyDirectory(worker), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    local.start(first, TIMEOUT, _ -> {});
    checkNewQuery();

    // Zeros of the right length, under running workers.
    for (NodeProcess worker : first) {
      for (Path file : listFiles(worker, STANDBY_SITE)) {
        Files.write(file, new byte[(int) Files.size(file)], StandardOpenOption.WRITE);
      }
    }
    checkNewQuery();
  }

  @Test
  @Order(2)
  void eachChunkHasTwoHomesInEachOperatorAlsoAfterATripleLeavesAndReturns() throws Exception {
    assertThat(hasTwoCopiesOfEachChunk()).isTrue();
    killNodes(listNodes(STANDBY_SITE));
    List<NodeProcess> triple =
        IntStream.range(0, OPERATOR_COUNT)
            .mapToObj(x -> listHomesOfFirstChunk(x).getFirst())
            .toList();
    List<String> names = triple.stream().map(x -> x.getDescriptor().name()).toList();
    killNodes(triple);
    Path file = local.getDirectory().resolve(Profiles.NETWORK_FILE);
    ObjectNode network = ConfigFiles.parseTree(Files.readString(file)).asObject();
    long version = network.path("version").asLong();
    ObjectNode smaller = network.deepCopy().put("version", version + 1);
    smaller.withArrayProperty("nodes").removeIf(x -> names.contains(x.path("name").asString()));

    ConfigFiles.write(file, smaller);
    local = LocalCluster.open(local.getDirectory());
    waitUntil("the chunks have moved", TIMEOUT, StandbySharesTest::hasTwoCopiesOfEachChunk);

    ConfigFiles.write(file, network.put("version", version + 2));
    local = LocalCluster.open(local.getDirectory());
    local.start(triple, TIMEOUT, _ -> {});
    waitUntil("the third copies are deleted", TIMEOUT, StandbySharesTest::hasTwoCopiesOfEachChunk);
  }

  @Test
  void eachChunkIsEvaluatedOnceInAnAttempt() throws Exception {
    killNodes(listNodes(STANDBY_SITE));
    checkNewQuery();
    double chunkCount = countEvaluatedChunks();
    double failureCount = countFailedAttempts();

    checkNewQuery();

    // Three parties count each of the two chunks.
    double attemptCount = 1 + countFailedAttempts() - failureCount;
    assertThat(countEvaluatedChunks() - chunkCount).isBetween(3.0 * 2, 3 * 2 * attemptCount);
  }

  @Test
  void batchNeedsThreeOperatorsAndEveryCommitteeEvaluatesIt() throws Exception {
    killNodes(listWorkers(2));
    checked.ingestFile(STANDBY_SITE, writeRecords(7, 20));
    killNodes(listNodes(STANDBY_SITE));
    checkNewQuery();
    local.start(listWorkers(2), TIMEOUT, _ -> {});

    for (int absentOperator : List.of(0, 1, 3)) {
      for (NodeProcess worker : listWorkers(absentOperator)) {
        worker.pause();
      }
      try {
        checkNewQuery();
      } finally {
        for (NodeProcess worker : listWorkers(absentOperator)) {
          worker.resume();
        }
      }
    }
  }

  @Test
  void anyTwoOfThreeReplicasTakeBatchesAlsoWhileOneIsReplaced() throws Exception {
    List<NodeProcess> replicas = listNodes(OTHER_SITE);
    replicas.get(0).kill();
    MoreFiles.deleteDirectoryContents(
        replicas.get(0).getDirectory().getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    changeRecords(0, 40, false);
    changeRecords(0, 5, true);

    // The empty replica has the second copy, from before it is ready.
    replicas.get(1).kill();
    replicas.get(0).start();
    changeRecords(40, 50, false);
    local.start(replicas.subList(0, 1), TIMEOUT, _ -> {});
    long epoch = changeRecords(5, 10, true);
    replicas.get(2).kill();

    JsonNode result = checked.checkQuery(createCountQuery("has_code(diagnoses, 'U99.9')"), epoch);
    assertThat(result.at("/cells/0/count").asLong()).isEqualTo(40);
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void sharesServeAfterAnOperatorIsRetiredAndAreThenReplaced() throws Exception {
    killNodes(listNodes(STANDBY_SITE));
    killNodes(listWorkers(1));
    String previousLayoutId = readLayout().getId();
    var editor = new NetworkEditor(local.getNetwork());
    editor.retireOperator(local.getNetwork().aggregatorOperators().get(1));
    ConfigFiles.write(local.getDirectory().resolve(Profiles.NETWORK_FILE), editor.build());
    local = LocalCluster.open(local.getDirectory());
    checkNewQuery();

    local.start();
    waitUntil(
        "the site has shared its rows again",
        TIMEOUT,
        () -> readLayout().getShareCount() == 3 && readDurableRowCount(STANDBY_SITE) > 0);
    killNodes(listNodes(STANDBY_SITE));
    for (NodeProcess worker : local.getNodes(Role.AGGREGATOR)) {
      waitUntil(
          "the previous shares are deleted",
          TIMEOUT,
          () -> listFiles(worker, STANDBY_SITE + "." + previousLayoutId).isEmpty());
    }
    checkNewQuery();
  }

  @Test
  void epochExcludesABatchUntilThreeOperatorsHaveStoredIt() throws Exception {
    long publishedRowCount = readDurableRowCount(STANDBY_SITE);
    killNodes(listWorkers(2));
    killNodes(listWorkers(3));
    Path file = writeRecords(5, 20);
    var upload = new FutureTask<>(() -> checked.ingestFile(STANDBY_SITE, file));
    Thread.startVirtualThread(upload);
    var control = checked.cluster.admin.getControl();
    waitUntil(
        "the batch is committed",
        TIMEOUT,
        () -> control.readState().countUnpublishedBatches(STANDBY_SITE) == 1);

    checked.ingestFile(OTHER_SITE, writeRecords(6, 20));
    assertThat(control.readState().countUnpublishedBatches(STANDBY_SITE)).isOne();

    local.start(listWorkers(3), TIMEOUT, _ -> {});
    upload.get();
    assertThat(readDurableRowCount(STANDBY_SITE)).isGreaterThan(publishedRowCount);
  }

  @Test
  void rejectsCodesThatDoNotFitAndMatchesTheLastSlot() throws Exception {
    var site = checked.cluster.createSiteClient(STANDBY_SITE);
    assertThatThrownBy(() -> site.ingestFile(writeCodes("diagnoses", "A00|".repeat(24) + "B20")))
        .isInstanceOfSatisfying(
            RefusalException.class,
            refusal -> assertThat(refusal.getProblem().toString()).contains("standby_code_slots"));
    assertThatThrownBy(() -> site.ingestFile(writeCodes("procedures", "12345678")))
        .isInstanceOfSatisfying(
            RefusalException.class,
            refusal -> assertThat(refusal.getProblem().toString()).contains("standby_code_length"));
    long epoch =
        checked.ingestFile(STANDBY_SITE, writeCodes("diagnoses", "A00|".repeat(23) + "S72.001A"));
    killNodes(listNodes(STANDBY_SITE));

    JsonNode result =
        checked.checkQuery(createCountQuery("has_code(diagnoses, 'S72.001A')"), epoch);

    assertThat(result.at("/cells/0/count").asLong()).isEqualTo(20);
  }

  @Test
  void appliesTheProjectPolicyWhileTheSiteIsDown() throws Exception {
    GatewayClient denied = checked.cluster.createProject("denied");
    checked
        .cluster
        .createSiteClient(STANDBY_SITE)
        .replacePolicy(ConfigFiles.parseTree("denied_projects: [denied]"));
    killNodes(listNodes(STANDBY_SITE));

    checkNewQuery();
    assertRefused(denied, "site_declined");
  }

  @Test
  void siteOptsInLaterAndItsSharesAreDeletedWhenItOptsOut() throws Exception {
    restartOtherSite(Map.of("standby_shares", true, "standby_always", true));
    long rowCount =
        checked.cluster.admin.getControl().readState().getHead(OTHER_SITE).getRowCount();
    waitUntil(
        "the old rows are durable", TIMEOUT, () -> readDurableRowCount(OTHER_SITE) == rowCount);
    checkNewQuery();
    killNodes(listNodes(OTHER_SITE));
    checkNewQuery();

    restartOtherSite(Map.of());
    for (NodeProcess worker : local.getNodes(Role.AGGREGATOR)) {
      waitUntil("the shares are deleted", TIMEOUT, () -> listFiles(worker, OTHER_SITE).isEmpty());
    }
    killNodes(listNodes(STANDBY_SITE));
    checkNewQuery();
    killNodes(listNodes(OTHER_SITE));
    assertRefused(checked.cluster.createProject("opted-out"), "site_unavailable");
  }

  @Test
  @Order(1)
  void noNodeSendsAnOperatorTheShareThatItLacks() {
    var request =
        StandbyChunkRequest.newBuilder()
            .setSite(STANDBY_SITE)
            .setLayoutId(readLayout().getId())
            .setRowCount(ColumnSharing.CHUNK_ROWS)
            .build();
    try (var channels = new RpcChannels(loadIdentity(listWorkers(0).getFirst().getDirectory()))) {
      Function<NodeProcess, List<Integer>> readShareIndexes =
          node ->
              StandbyChunkServiceGrpc.newBlockingStub(channels.getChannel(node.getDescriptor()))
                  .readChunk(request)
                  .getSharesList()
                  .stream()
                  .map(StandbyShare::getShareIndex)
                  .toList();

      assertThat(readShareIndexes.apply(listNodes(STANDBY_SITE).getFirst()))
          .containsExactly(0, 2, 3);
      var expectedByOperator =
          List.of(List.of(0, 2, 3), List.of(0, 3), List.of(0, 2), List.of(2, 3));
      for (int operator = 0; operator < expectedByOperator.size(); operator++) {
        assertThat(listHomesOfFirstChunk(operator).stream().map(readShareIndexes))
            .containsExactly(expectedByOperator.get(operator), expectedByOperator.get(operator));
      }
      assertThatThrownBy(() -> readShareIndexes.apply(listNodes(OTHER_SITE).getFirst()))
          .isInstanceOf(StatusRuntimeException.class);
    }
  }

  private static List<NodeProcess> listHomesOfFirstChunk(int operatorIndex) {
    String name =
        "%s.%s.0.%d".formatted(STANDBY_SITE, readLayout().getId(), ColumnSharing.CHUNK_ROWS);
    return listWorkers(operatorIndex).stream()
        .filter(worker -> Files.exists(getStandbyDirectory(worker).resolve(name)))
        .toList();
  }

  /** Adds or withdraws records of the other site, and returns the epoch. */
  private static long changeRecords(int firstRow, int endRow, boolean deleted) throws Exception {
    StringBuilder text = new StringBuilder("record_id,diagnoses,deleted\n");
    IntStream.range(firstRow, endRow)
        .forEach(row -> text.append("replicas-%d,U99.9,%s\n".formatted(row, deleted)));
    Path file = Files.createTempFile(checked.cluster.directory, "replicas-", ".csv");
    return checked.ingestFile(OTHER_SITE, Files.writeString(file, text));
  }

  private static StandbyLayout readLayout() {
    return new StandbyLayout(
        StandbySites.findState(checked.cluster.admin.getControl().readState(), STANDBY_SITE)
            .orElseThrow(),
        local.getNetwork().aggregatorOperators());
  }

  private static JsonNode readDetail(NodeProcess node, String name) throws InterruptedException {
    return ConfigFiles.convertToTree(requireNonNull(NodeState.fetch(node).details())).path(name);
  }

  private static boolean hasTwoCopiesOfEachChunk() throws InterruptedException {
    for (int operator = 0; operator < OPERATOR_COUNT; operator++) {
      long rowCount = 0;
      for (NodeProcess worker : listWorkers(operator)) {
        rowCount += readDetail(worker, "standby_rows").path(STANDBY_SITE).asLong(0);
      }
      if (rowCount != 2 * readDurableRowCount(STANDBY_SITE)) {
        return false;
      }
    }
    return true;
  }

  private static double countFailedAttempts() throws Exception {
    return checked.cluster.sumMetric(Role.GATEWAY, "ruvale_gateway_failed_attempts");
  }

  private static double countEvaluatedChunks() throws Exception {
    return checked.cluster.sumMetric(Role.AGGREGATOR, "ruvale_aggregator_standby_evaluated_chunks");
  }

  /** Returns the body without the query's id, which depends on the project, or the refusal. */
  private static String runAtFirstEpoch(GatewayClient project, String query) throws Exception {
    try {
      var response = project.runQuery(query, QueryOptions.DEFAULT.withEpoch(firstEpoch), _ -> {});
      return new String(response.body(), UTF_8)
          .replace(response.parseBody().path("query_id").asString(), "");
    } catch (RefusalException refusal) {
      assertThat(refusal.getCode()).isEqualTo("invalid_query");
      return refusal.getCode();
    }
  }

  private static void checkNewQuery() throws Exception {
    JsonNode result = checked.checkQuery(createNewQuery(), checked.links.readLatestEpoch());
    assertThat(countReleasedCells(result)).isOne();
  }

  private static void assertRefused(GatewayClient project, String code) {
    var options = QueryOptions.DEFAULT.withTimeout(Duration.ofSeconds(5));
    assertThatThrownBy(() -> project.runQuery(createNewQuery(), options, _ -> {}))
        .isInstanceOfSatisfying(
            RefusalException.class, refusal -> assertThat(refusal.getCode()).isEqualTo(code));
  }

  /** Returns a query whose column is uncached, though its code match may be cached. */
  private static String createNewQuery() {
    return createCountQuery(
        "has_code(diagnoses, 'I50', 'J12-J18') AND cost > " + 1000 * ++uniqueNumber);
  }

  private static String createCountQuery(String condition) {
    return """
    variables: {found: {aggregate: exists, where: "%s"}}
    cohort: found
    measure: {type: count}
    epsilon: %s
    """
        .formatted(condition, EXACT_EPSILON);
  }

  private static Path writeRecords(long seed, int personCount) throws IOException {
    return new EdgeCaseData(seed).writeSites(checked.cluster.directory, 1, personCount).getFirst();
  }

  private static Path writeCodes(String column, String codes) throws IOException {
    StringBuilder text = new StringBuilder("record_id," + column + "\n");
    IntStream.range(0, 20).forEach(row -> text.append("codes-%d,%s\n".formatted(row, codes)));
    return Files.writeString(
        Files.createTempFile(checked.cluster.directory, "codes-", ".csv"), text);
  }

  private static void restartOtherSite(Map<String, Object> settings) throws Exception {
    killNodes(listNodes(OTHER_SITE));
    for (NodeProcess replica : listNodes(OTHER_SITE)) {
      Path file = replica.getDirectory().getConfigFile();
      var config = (ObjectNode) ConfigFiles.parseTree(Files.readString(file));
      ConfigFiles.write(file, config.set("settings", ConfigFiles.convertToTree(settings)));
    }
    local.start();
  }

  private static TlsIdentity loadIdentity(NodeDirectory directory) {
    return new TlsIdentity(
        directory.getCertificateFile(),
        directory.path().resolve(NodeDirectory.PRIVATE_KEY_FILE),
        local::getNetwork);
  }

  private static long readDurableRowCount(String site) {
    return StandbySites.findState(checked.cluster.admin.getControl().readState(), site)
        .map(state -> state.getDurable().getRowCount())
        .orElse(0L);
  }

  private static List<NodeProcess> listWorkers(int operatorIndex) {
    return listNodes(local.getNetwork().aggregatorOperators().get(operatorIndex));
  }

  private static List<NodeProcess> listNodes(String organization) {
    return local.getNodes().stream()
        .filter(node -> node.getDescriptor().organization().equals(organization))
        .toList();
  }

  private static void killNodes(List<NodeProcess> nodes) throws InterruptedException {
    for (NodeProcess node : nodes) {
      node.kill();
    }
  }

  private static Path getStandbyDirectory(NodeProcess worker) {
    return worker.getDirectory().getDataDirectory().resolve("standby");
  }

  private static List<Path> listFiles(NodeProcess worker, String site) throws IOException {
    try (Stream<Path> files = Files.list(getStandbyDirectory(worker))) {
      return files.filter(file -> file.getFileName().toString().startsWith(site + ".")).toList();
    }
  }
}
