package org.ruvale.integration;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.integration.ScriptedAttempt.selectTasks;

import io.grpc.Status;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.admission.AdmittedPlans;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.QueryOptions;
import org.ruvale.client.RefusalException;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.provision.NodeDirectory;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.integration.ScriptedAttempt.Part;
import org.ruvale.node.Failpoints;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.QueryCompiler;
import org.ruvale.rpc.RpcChannels;
import org.ruvale.security.TlsIdentity;
import org.ruvale.wire.AggregatorCommittee;
import org.ruvale.wire.AggregatorEvaluateRequest;
import org.ruvale.wire.AggregatorEvent;
import org.ruvale.wire.AggregatorFailure.Kind;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.StandbyStoreRequest;
import org.ruvale.wire.StandbyStoreServiceGrpc;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The workers' guards, and the same answers from every triple, sharding and failure. */
@Tag("cluster")
class AggregatorTest {
  private static final String PROJECT = "workers";

  private static final AtomicInteger EXACT_QUERY_COUNT = new AtomicInteger();

  @TempDir private static Path failpointDirectory;
  private static TestCluster cluster;
  private static GatewayClient client;
  private static RpcChannels gatewayChannels;
  private static String readmission;
  private static JsonNode released;

  @BeforeAll
  static void startCluster() throws Exception {
    // Small batches give a small population many batches, and slices that use derivations.
    cluster =
        TestCluster.start(
            "aggregator",
            TestCluster.createOptions()
                .setNodeCount(Role.CONTROL, 3)
                .setNodeCount(Role.GATEWAY, 1)
                .setNetworkSetting(Role.AGGREGATOR, "batch_slot_count", 2048));
    for (NodeProcess worker : cluster.local.getNodes(Role.AGGREGATOR)) {
      restartWorker(worker, List.of());
    }
    cluster.local.start(cluster.local.getNodes(), Duration.ofMinutes(3), _ -> {});
    cluster.loadPopulation(20_000, 5);
    client = cluster.createProject(PROJECT);
    gatewayChannels = new RpcChannels(loadIdentity("gateway-1"));
    readmission = Files.readString(Path.of("../examples/readmission.yaml"));
    released = client.runQuery(readmission).parseBody();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    gatewayChannels.close();
    cluster.close();
  }

  @Test
  void opensAndReleasesNothingWithoutTheMatchingDebit() throws Exception {
    List<List<NodeDescriptor>> shards = List.of(getTriple(0, 0, 0));
    List<AggregatorEvaluateRequest.Builder> requests =
        List.of(
            createRequest().setQueryId("unknown"),
            createRequest().setQuery(readmission.replace("age >= 18", "age >= 19")),
            createRequest().setQuery(readmission.replace("epsilon: 1.0", "epsilon: 1000")),
            createRequest().setProject("other"));
    double plannedChunkCount = sumWorkerMetric("ruvale_aggregator_chunks_total");
    for (AggregatorEvaluateRequest.Builder request : requests) {
      try (ScriptedAttempt attempt = startAttempt(attachTicket(request))) {
        List<Part> leases = attempt.grantLeases(shards);
        assertThat(attempt.awaitLease(leases.getFirst()))
            .allMatch(event -> event.getFailure().getKind() == Kind.NOT_DEBITED);
        assertThat(attempt.runRelease(leases, Duration.ofSeconds(2)))
            .allMatch(AggregatorEvent::hasFailure);
      }
    }
    assertThat(sumWorkerMetric("ruvale_aggregator_chunks_total")).isEqualTo(plannedChunkCount);
  }

  @Test
  void outputAndNoiseDependOnNeitherTripleNorShardsNorCaches() {
    long[] expected = computeOutput(List.of(getTriple(0, 0, 0)));
    assertThat(Arrays.stream(expected).max().orElseThrow()).isBetween(10L, 20_000L);
    for (int round = 0; round < 3; round++) {
      assertThat(computeOutput(List.of(getTriple(0, 0, 0)))).isEqualTo(expected);
      assertThat(computeOutput(List.of(getTriple(1, 1, 1)))).isEqualTo(expected);
      assertThat(computeOutput(List.of(getTriple(0, 0, 0), getTriple(1, 1, 1))))
          .isEqualTo(expected);
    }
    assertThat(computeOutput(List.of(getTriple(0, 1, 0)))).isEqualTo(expected);
    assertThat(computeOutput(List.of(getTriple(1, 0, 0), getTriple(0, 1, 1)))).isEqualTo(expected);
    List<List<NodeDescriptor>> shards = List.of(getTriple(0, 0, 0), getTriple(1, 1, 1));
    for (int smallIndex = 0; smallIndex < shards.size(); smallIndex++) {
      try (ScriptedAttempt attempt = startAttempt(createRequest().build())) {
        BitSet fewTasks = selectTasks(4 << (2 * smallIndex), 0);
        BitSet otherTasks = selectTasks(1, 0);
        otherTasks.andNot(fewTasks);
        List<Part> winners =
            List.of(
                attempt.grantLease(shards.get(smallIndex), fewTasks, shards),
                attempt.grantLease(shards.get(1 - smallIndex), otherTasks, shards));
        assertThat(attempt.computeOutput(winners)).isEqualTo(expected);
      }
    }
  }

  /** Each of two triples evaluates both halves of the tasks. */
  @Test
  void anyAttemptOfATaskMayWinButNeverTwoOrNone() {
    List<List<NodeDescriptor>> triples = List.of(getTriple(0, 0, 0), getTriple(1, 1, 1));
    long[] expected = computeOutput(triples.subList(0, 1));
    try (ScriptedAttempt attempt = startAttempt(createRequest().build())) {
      List<Part> first = attempt.grantLeases(triples);
      List<Part> second = attempt.grantLeases(triples.reversed());
      Part bothHalves =
          new Part(
              triples.getFirst(),
              List.of(
                  first.getFirst().leaseIds().getFirst(), second.getLast().leaseIds().getFirst()));

      for (List<Part> winners : List.of(first, second, List.of(bothHalves))) {
        assertThat(attempt.computeOutput(winners)).isEqualTo(expected);
      }
      assertFailures(attempt.runRelease(List.of(bothHalves, first.getLast())), "twice");
      assertFailures(attempt.runRelease(List.of(first.getFirst())), "No lease counts");
      // A failed release loses no sum.
      assertThat(attempt.computeOutput(first.reversed())).isEqualTo(expected);
    }
  }

  /** One model's steps sum over the units, and the other's over a table of 1,024 patterns. */
  @ParameterizedTest
  @ValueSource(strings = {"visits", "GREATEST(LEAST(visits, 4), 1)"})
  void fitsRepeatTheirNoiseOnAnyShards(String visits) throws Exception {
    String query =
        """
        variables:
          age: {aggregate: max, value: age}
          male: {aggregate: exists, where: sex = 'male'}
          visits: {aggregate: count}
          admitted: {aggregate: exists, where: record_type = 'inpatient'}
        cohort: age BETWEEN 0 AND 90
        measures:
          units:
            type: poisson_regression
            time: age
            event: admitted
            max: 90
            covariates: {male: male, visits: {value: '%s', min: 1, max: 4}}
          table:
            type: logistic_regression
            outcome: admitted
            covariates:
              male: male
              age: {value: age, bins: [0, 20, 40, 60, 91]}
              a: visits > 1
              b: visits > 2
              c: visits > 3
              d: age > 10
              e: age > 30
              f: age > 50
              g: age > 70
        epsilon: 2
        """
            .formatted(visits);
    JsonNode result = client.runQuery(query).parseBody();
    Function<List<List<NodeDescriptor>>, long[]> rerun =
        shards ->
            computeOutput(
                createRequest()
                    .setQuery(query)
                    .setQueryId(result.get("query_id").asString())
                    .setEpoch(result.get("epoch").asLong()),
                shards);

    long[] expected = rerun.apply(List.of(getTriple(0, 0, 0)));

    assertThat(rerun.apply(List.of(getTriple(1, 0, 0), getTriple(0, 1, 1)))).isEqualTo(expected);
    // One triple has the units of two leases.
    assertThat(rerun.apply(List.of(getTriple(0, 1, 1), getTriple(0, 1, 1)))).isEqualTo(expected);
    for (JsonNode cells : result.get("measures")) {
      if (visits.equals("visits") && cells.equals(result.at("/measures/units"))) {
        // Many persons have over 4 visits, so the plain bounds bias this fit.
        assertThat(cells.requiredAt("/0/coefficients/2").isNull()).isTrue();
        assertThat(cells.requiredAt("/0/warning").asString()).contains("'visits' above max");
        continue;
      }
      double coefficient = cells.requiredAt("/0/coefficients/1").doubleValue();
      assertThat(Arrays.stream(expected).mapToDouble(Double::longBitsToDouble))
          .anyMatch(value -> Math.abs(value / coefficient - 1) < 1e-8);
    }
  }

  /**
   * The second triple has 1% of its smallest heap, 2.7 MB, for units. Its leader would have 43 MB.
   */
  @Test
  void fitsWhoseUnitsExceedAFollowersMemoryHaveTheSameOutput() throws Exception {
    String query =
        """
        index: {select: all, limit: 8, where: cost IS NOT NULL}
        variables:
          cost: {aggregate: index, value: cost}
          admitted: {aggregate: index, value: record_type = 'inpatient'}
        epsilon: 100
        measure:
          type: logistic_regression
          outcome: admitted
          covariates:
        """
            + IntStream.range(0, 6)
                .mapToObj(index ->
                    "    cost%d: {value: cost, min: %d, max: %d}\n"
                        .formatted(index, 300 * index, 300 * index + 1_000))
                .collect(joining());
    JsonNode result = client.runQuery(query).parseBody();
    Function<List<List<NodeDescriptor>>, long[]> rerun =
        shards ->
            computeOutput(
                createRequest().setQuery(query).setQueryId(result.get("query_id").asString()),
                shards);
    List<NodeDescriptor> smallTriple = getTriple(1, 1, 1);
    long[] expected = rerun.apply(List.of(smallTriple));
    assertThat(sumWorkerMetric("ruvale_aggregator_recomputed_batches_total")).isZero();
    Path configFile = getWorker(0, 1).getDirectory().getConfigFile();
    String original = Files.readString(configFile);
    try {
      ObjectNode config = ConfigFiles.parseTree(original).asObject();
      config.withObjectProperty("settings").put("query_memory_percent", 1);
      ConfigFiles.write(configFile, config);
      restartWorker(getWorker(0, 1), List.of("env", "_JAVA_OPTIONS=-Xms256m -Xmx4g"));
      restartWorker(getWorker(2, 1), List.of("env", "_JAVA_OPTIONS=-Xms256m -Xmx256m"));
      cluster.local.start();

      assertThat(rerun.apply(List.of(smallTriple))).isEqualTo(expected);
      assertThat(sumWorkerMetric("ruvale_aggregator_recomputed_batches_total")).isPositive();
      assertThat(rerun.apply(List.of(getTriple(0, 0, 0), smallTriple))).isEqualTo(expected);
      assertThat(rerun.apply(List.of(smallTriple, smallTriple))).isEqualTo(expected);
    } finally {
      Files.writeString(configFile, original);
      restartWorker(getWorker(0, 1), List.of());
      restartWorker(getWorker(2, 1), List.of());
      cluster.local.start();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "expanded-chunk",
        "cached-share",
        "output-share",
        "chunk-id",
        "permuted-plane",
        "totals"
      })
  void aCorruptShareCausesARerunAndNeverANumber(String failpoint) throws Exception {
    // Each failpoint has a wide column of its own, which no cache holds yet.
    String query =
        """
        variables:
          highest: {aggregate: max, value: "LEAST(systolic_bp, %d)"}
        cohort: highest > 140
        measure: {type: count}
        epsilon: 1.0
        """
            .formatted(100 + failpoint.charAt(0) + failpoint.length());
    Path armedFile = Files.createFile(failpointDirectory.resolve("aggregator." + failpoint));
    double failureCount = countFailedAttempts();

    JsonNode cells = runExactQuery(query);

    assertThat(armedFile).doesNotExist();
    assertThat(countFailedAttempts()).isGreaterThan(failureCount);
    for (int run = 0; run < 3; run++) {
      assertThat(runExactQuery(query)).isEqualTo(cells);
    }
  }

  @Test
  void workersThatDeriveDifferentPlansReleaseNothing() {
    List<NodeDescriptor> triple = getTriple(0, 0, 0);
    AggregatorEvaluateRequest request = createRequest().build();
    AggregatorEvaluateRequest otherPlan =
        request.toBuilder().setQuery(readmission.replace("age >= 18", "age >= 19")).build();

    try (var attempt =
        new ScriptedAttempt(
            gatewayChannels, x -> x.equals(triple.getLast()) ? otherPlan : request)) {
      List<Part> leases = attempt.grantLeases(List.of(triple));
      assertFailures(attempt.awaitLease(leases.getFirst()), "The workers derive different plans");
      assertFailures(attempt.runRelease(leases), "The workers derive different plans");
    }
  }

  /** The text stands for one that only the gateway's description allows, as after a new site. */
  @Test
  void aWorkerThatCannotCompileAnAdmittedQueryDoesNotEndIt() {
    List<NodeDescriptor> triple = getTriple(0, 0, 0);
    AggregatorEvaluateRequest request =
        createRequest().setQuery(readmission + "\nsites: [new-site]\n").build();

    try (ScriptedAttempt attempt = startAttempt(request)) {
      for (AggregatorEvent event :
          attempt.awaitLease(attempt.grantLeases(List.of(triple)).getFirst())) {
        assertThat(event.getFailure().getMessage()).contains("rejects the query", "new-site");
        assertThat(event.getFailure().getKind()).isEqualTo(Kind.TRANSIENT);
        assertThat(event.getFailure().getWorker())
            .isIn(triple.stream().map(NodeDescriptor::name).toList());
      }
    }
  }

  @Test
  void rowsAndSumsOfATripleWithAnotherQueryAreNotUsed() {
    List<NodeDescriptor> first = getTriple(0, 0, 0);
    List<NodeDescriptor> second = getTriple(1, 1, 1);
    AggregatorEvaluateRequest request = createRequest().build();
    // Another plan or epoch would fail at the debit check. The start changes only the digest.
    AggregatorEvaluateRequest other = request.toBuilder().setStartMillis(2).build();
    try (var attempt =
        new ScriptedAttempt(gatewayChannels, x -> first.contains(x) ? request : other)) {
      List<Part> leases =
          List.of(
              attempt.grantLease(first, selectTasks(2, 0), List.of(first)),
              attempt.grantLease(second, selectTasks(2, 1), List.of(second)));
      assertFailures(attempt.runRelease(leases), "Two triples derive different plans");
    }
    AggregatorEvaluateRequest uncached =
        attachTicket(createRequest().setQuery(createCountQuery("K35")));
    try (var attempt =
        new ScriptedAttempt(
            gatewayChannels,
            x -> uncached.toBuilder().setStartMillis(first.contains(x) ? 1 : 2).build())) {
      Part lease = attempt.grantLease(first, selectTasks(1, 0), List.of(second));
      assertFailures(attempt.awaitLease(lease), "Two triples derive different plans");
    }
  }

  @Test
  void outputDoesNotDependOnTheRowOwners() throws Exception {
    List<NodeDescriptor> first = getTriple(0, 0, 0);
    List<NodeDescriptor> second = getTriple(1, 1, 1);
    long[] expected = computeOutput(List.of(first));
    double forwardedBytes = sumWorkerMetric("ruvale_aggregator_forwarded_bytes_total");

    // A mixed triple has no cached shares.
    for (var owners : List.of(List.of(first), List.of(second), List.of(first, second))) {
      for (List<NodeDescriptor> triple : List.of(getTriple(0, 0, 1), getTriple(1, 0, 0))) {
        try (ScriptedAttempt attempt = startAttempt(createRequest().build())) {
          Part lease = attempt.grantLease(triple, selectTasks(1, 0), owners);
          assertThat(attempt.computeOutput(List.of(lease))).isEqualTo(expected);
        }
      }
    }
    assertThat(sumWorkerMetric("ruvale_aggregator_forwarded_bytes_total"))
        .isGreaterThan(forwardedBytes);
  }

  @Test
  void aFaultOfARowOwnerFailsTheLease() throws Exception {
    AggregatorEvaluateRequest uncached =
        attachTicket(createRequest().setQuery(createCountQuery("K80")));
    Path armedFile = Files.createFile(failpointDirectory.resolve("aggregator.staged-rows"));
    try (ScriptedAttempt attempt = startAttempt(uncached)) {
      // The selection checks the rows before the missing debit can fail the lease.
      Part lease =
          attempt.grantLease(getTriple(0, 0, 0), selectTasks(1, 0), List.of(getTriple(1, 1, 1)));
      assertFailures(attempt.awaitLease(lease), "CorruptShareException");
    }
    assertThat(armedFile).doesNotExist();
  }

  @Test
  void refusesTripleOrRowOwnerWithTwoWorkersOfOneOperator() {
    List<NodeDescriptor> triple =
        List.of(
            getWorker(0, 0).getDescriptor(),
            getWorker(0, 1).getDescriptor(),
            getWorker(2, 0).getDescriptor());
    try (ScriptedAttempt attempt = startAttempt(createRequest().build())) {
      assertInvalid(() -> attempt.awaitLease(attempt.grantLeases(List.of(triple)).getFirst()));
    }
    try (ScriptedAttempt attempt = startAttempt(createRequest().build())) {
      Part lease = attempt.grantLease(getTriple(0, 0, 0), selectTasks(1, 0), List.of(triple));
      assertInvalid(() -> attempt.awaitLease(lease));
    }
  }

  @Test
  void everyRpcIsRefusedToAllButItsCallers() {
    for (NodeDescriptor caller : cluster.local.getNetwork().nodes()) {
      try (RpcChannels channels = new RpcChannels(loadIdentity(caller.name()))) {
        RpcRules.assertOtherMethodsAreRefused(cluster.local.getNetwork(), caller, channels);
      }
    }
  }

  /** A site waits for a pending worker, and goes on without one that fails. */
  @Test
  void aWorkerWithoutTheSitesStandbyRegisterFailsInsteadOfPending() {
    var request = StandbyStoreRequest.newBuilder().setLayoutId("unread").setWatermark(1).build();
    try (RpcChannels channels =
        new RpcChannels(loadIdentity(TestCluster.SITES.getFirst() + "-1"))) {
      var stub =
          StandbyStoreServiceGrpc.newBlockingStub(
                  channels.getChannel(getWorker(1, 0).getDescriptor()))
              .withWaitForReady()
              .withDeadlineAfter(Duration.ofMinutes(1));

      assertThatThrownBy(() -> stub.storeRows(request))
          .hasMessage("UNAVAILABLE: The worker has not read standby layout unread");
    }
  }

  @Test
  void closesPartyLinksOfOtherRoles() throws IOException {
    NodeDescriptor worker = getWorker(1, 0).getDescriptor();
    var sockets = loadIdentity("gateway-1").getSslContext().getSocketFactory();
    try (Socket socket = sockets.createSocket(worker.host(), worker.dataPort())) {
      socket.setSoTimeout(20_000);
      assertThat(socket.getInputStream().readAllBytes()).as("not even the version").isEmpty();
    }
  }

  @Test
  void answersBurstWhileWorkerIsPausedOrKilled() throws Exception {
    JsonNode expected = runExactQuery(readmission);
    NodeProcess paused = getWorker(1, 0);
    NodeProcess killed = getWorker(0, 1);
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<JsonNode>> answers = new ArrayList<>();
      for (int i = 0; i < 16; i++) {
        answers.add(executor.submit(() -> runExactQuery(readmission)));
      }
      answers.getFirst().get();
      paused.pause();
      killed.kill();
      answers.add(executor.submit(() -> runExactQuery(readmission)));
      for (Future<JsonNode> answer : answers) {
        assertThat(answer.get()).isEqualTo(expected);
      }
    } finally {
      paused.resume();
      cluster.startNodes(killed.getDescriptor().name());
    }
  }

  @Test
  void hedgesAroundPausedReplicaAndNamesDeadSite() throws Exception {
    String site = TestCluster.SITES.getLast();
    List<NodeProcess> replicas =
        List.of(cluster.local.getNode(site + "-1"), cluster.local.getNode(site + "-2"));
    List<List<NodeDescriptor>> shards = List.of(getTriple(0, 0, 0));
    long[] expected = computeOutput(shards);
    try {
      replicas.getFirst().pause();
      for (String code : List.of("E11", "I10", "J18", "I50")) {
        assertThat(runExactQuery(createCountQuery(code)).get(0).path("count").asLong())
            .isPositive();
      }
      replicas.getLast().pause();
      assertThat(computeOutput(shards)).as("from cached columns").isEqualTo(expected);
      JsonNode spent = client.fetchProject().get("epsilon_spent");
      var options = QueryOptions.DEFAULT.withTimeout(Duration.ofSeconds(5));
      assertThatThrownBy(() -> client.runQuery(createCountQuery("N18"), options, _ -> {}))
          .isInstanceOfSatisfying(
              RefusalException.class,
              refusal -> {
                assertThat(refusal.getCode()).isEqualTo("site_unavailable");
                assertThat(refusal.getProblem().toString()).contains(site);
              });
      assertThat(client.fetchProject().get("epsilon_spent")).isEqualTo(spent);
      String otherSites = createCountQuery("I") + "sites: [" + TestCluster.SITES.getFirst() + "]\n";
      assertThat(runExactQuery(otherSites).get(0).path("count").asLong()).isPositive();
    } finally {
      for (NodeProcess replica : replicas) {
        replica.resume();
      }
    }
  }

  private static void restartWorker(NodeProcess worker, List<String> commandPrefix)
      throws Exception {
    worker.kill();
    worker.start(
        commandPrefix, List.of("-D" + Failpoints.DIRECTORY_PROPERTY + "=" + failpointDirectory));
  }

  private static String createCountQuery(String code) {
    return """
    variables:
      diagnosed: {aggregate: exists, where: "has_code(diagnoses, '%s')"}
    cohort: diagnosed
    measure: {type: count}
    epsilon: 1.0
    """
        .formatted(code);
  }

  /** Returns the counts without noise. Each call has its own epsilon, so that it is a new query. */
  private static JsonNode runExactQuery(String query) throws Exception {
    long epsilon = TestCluster.EXACT_EPSILON.longValue() - EXACT_QUERY_COUNT.incrementAndGet();
    JsonNode cells =
        client
            .runQuery(query.replace("epsilon: 1.0", "epsilon: " + epsilon))
            .parseBody()
            .get("cells");
    cells.forEach(cell -> cell.asObject().remove("confidence_interval"));
    return cells;
  }

  private static AggregatorEvaluateRequest.Builder createRequest() {
    return AggregatorEvaluateRequest.newBuilder()
        .setProject(PROJECT)
        .setQueryId(released.get("query_id").asString())
        .setQuery(readmission)
        .setCommittee(
            AggregatorCommittee.newBuilder()
                .addAllOperators(cluster.local.getNetwork().aggregatorOperators()))
        .setEpoch(released.get("epoch").asLong());
  }

  private static ScriptedAttempt startAttempt(AggregatorEvaluateRequest request) {
    return new ScriptedAttempt(gatewayChannels, _ -> request);
  }

  private static void assertFailures(List<AggregatorEvent> events, String expectedCause) {
    assertThat(events)
        .allMatch(AggregatorEvent::hasFailure)
        .anyMatch(event -> event.getFailure().getMessage().contains(expectedCause));
  }

  private static double countFailedAttempts() throws Exception {
    return cluster.sumMetric(Role.GATEWAY, "ruvale_gateway_failed_attempts_total");
  }

  private static double sumWorkerMetric(String name) throws Exception {
    return cluster.sumMetric(Role.AGGREGATOR, name);
  }

  /** Adds the ticket of an admitted query, so that the sites serve the request. */
  private static AggregatorEvaluateRequest attachTicket(AggregatorEvaluateRequest.Builder request) {
    NetworkConfig network = cluster.local.getNetwork();
    CompiledQuery compiled =
        new QueryCompiler(AdmittedPlans.getQuerySettings(network)).compile(request.getQuery());
    ControlQuery query =
        ControlQuery.newBuilder()
            .setId(request.getQueryId())
            .setProject(request.getProject())
            .build();
    return request.setTicket(TestTickets.issueTicket(cluster, query, compiled)).build();
  }

  /** Runs the released readmission query again, which its debit allows. */
  private static long[] computeOutput(List<List<NodeDescriptor>> shards) {
    return computeOutput(createRequest(), shards);
  }

  private static long[] computeOutput(
      AggregatorEvaluateRequest.Builder request, List<List<NodeDescriptor>> shards) {
    try (ScriptedAttempt attempt = startAttempt(request.build())) {
      Map<List<NodeDescriptor>, Part> winners = new LinkedHashMap<>();
      for (Part part : attempt.grantLeases(shards)) {
        winners.merge(
            part.triple(),
            part,
            (x, y) ->
                new Part(
                    x.triple(),
                    Stream.concat(x.leaseIds().stream(), y.leaseIds().stream()).toList()));
      }
      return attempt.computeOutput(List.copyOf(winners.values()));
    }
  }

  private static void assertInvalid(ThrowingCallable step) {
    assertThatThrownBy(step)
        .satisfies(error ->
            assertThat(Status.fromThrowable(error).getCode())
                .isEqualTo(Status.Code.INVALID_ARGUMENT));
  }

  private static List<NodeDescriptor> getTriple(int first, int second, int third) {
    return List.of(
        getWorker(0, first).getDescriptor(),
        getWorker(1, second).getDescriptor(),
        getWorker(2, third).getDescriptor());
  }

  private static NodeProcess getWorker(int partyIndex, int workerIndex) {
    var network = cluster.local.getNetwork();
    String operator = network.aggregatorOperators().get(partyIndex);
    return cluster.local.getNode(
        network.getNodes(Role.AGGREGATOR, operator).get(workerIndex).name());
  }

  private static TlsIdentity loadIdentity(String name) {
    NodeDirectory node = cluster.local.getNode(name).getDirectory();
    return new TlsIdentity(
        node.getCertificateFile(),
        node.path().resolve(NodeDirectory.PRIVATE_KEY_FILE),
        cluster.local::getNetwork);
  }
}
