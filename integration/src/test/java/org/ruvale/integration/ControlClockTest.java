package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.grpc.Status;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.cluster.AdminClient;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.config.Role;
import org.ruvale.control.TestControlNodes;
import org.ruvale.controlclient.Budget;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.ControlDigests;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.Credentials;
import org.ruvale.controlclient.QueryId;
import org.ruvale.error.ErrorCode;
import org.ruvale.gateway.GatewayNode;
import org.ruvale.node.Node;
import org.ruvale.node.NodeContext;
import org.ruvale.node.RoleServer;
import org.ruvale.node.TestNodeContexts;
import org.ruvale.wire.ControlAdmitQuery;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlRequest;

/** Five control members in this process, each with its own system clock. */
@Tag("cluster")
class ControlClockTest {
  private static final int MEMBER_COUNT = 5;
  private static final String SITE = "hospital-01";
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Covers one reading of the clocks and one expiry, which each have an interval of 1 s. */
  private static final Duration EXPIRY_DELAY = Duration.ofSeconds(3);

  private final AtomicIntegerArray clockOffsetDays = new AtomicIntegerArray(MEMBER_COUNT);
  private final List<Node> nodes = new ArrayList<>();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private LocalCluster cluster;
  private volatile boolean refusesPeerReadings;

  @BeforeEach
  void initializeCluster(@TempDir Path directory) throws Exception {
    cluster =
        LocalCluster.initialize(
            directory,
            TestCluster.createOptions()
                .setNodeCount(Role.CONTROL, MEMBER_COUNT)
                .setPeriodEpsilonCap(BigDecimal.ONE));
  }

  @AfterEach
  void stopNodes() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
    for (Node node : nodes.reversed()) {
      node.close();
    }
  }

  @Test
  void expiresAnEpochOnlyByTheClocksOfAMajorityOfAllMembers() throws Exception {
    startMembers();
    ControlClient shuffler = publishEpochs();
    nodes.removeLast().close();
    nodes.removeLast().close();

    // In at least one iteration the leader has a wrong clock.
    for (int correctIndex : List.of(0, 1)) {
      setClockOffsetDays(index -> index == correctIndex ? 0 : 2);
      assertThat(shuffler.listEpochs()).hasSize(2);
      Thread.sleep(EXPIRY_DELAY);
      assertThat(shuffler.listEpochs()).hasSize(2);
      setClockOffsetDays(_ -> 0);
      Thread.sleep(EXPIRY_DELAY);
    }

    setClockOffsetDays(_ -> 2);
    TestCluster.waitUntil("epoch 1 has expired", TIMEOUT, () -> shuffler.listEpochs().size() == 1);
  }

  @Test
  void minorityOfClocksAheadEndsNoGrantPeriodAndNoMixDelay() throws Exception {
    startMembers();
    AdminClient admin = new AdminClient(cluster.getProfile());
    resources.add(admin);
    Budget budget = new Budget(BigDecimal.ONE, new BigDecimal("1e-6"));
    admin.getProjects().createProject("first", budget);

    setClockOffsetDays(index -> index < 2 ? 4000 : 0);
    nodes.removeLast().close();
    // Each member's first reading has two correct clocks and two that are ahead, or a subset.
    for (int index = 0; index < nodes.size(); index++) {
      nodes.remove(0).close();
      startMember(index);
      waitUntilMembersAreReady();
    }

    assertThatThrownBy(() -> admin.getProjects().createProject("second", budget))
        .isInstanceOfSatisfying(
            ControlException.class,
            refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.GRANT_CAP_EXCEEDED));
    ControlClient shuffler = connectAs("shuffler-1");
    shuffler.acquireLease(Duration.ofSeconds(1));
    assertThat(shuffler.getMajorityTimeMillis())
        .isCloseTo(System.currentTimeMillis(), within(TIMEOUT.toMillis()));
  }

  @Test
  void leaderDatesNoBatchBeforeItHasReadAMajorityOfTheClocks() throws Exception {
    refusesPeerReadings = true;
    startMembers();
    ControlClient site = connectAs(SITE + "-1");
    site.readState();

    var publication = CompletableFuture.supplyAsync(this::publishEpochs);
    Thread.sleep(EXPIRY_DELAY);
    assertThat(site.listBatches(SITE, 0)).isEmpty();

    refusesPeerReadings = false;
    assertThat(publication.join().listEpochs()).hasSize(2);
  }

  @Test
  void gatewayResumesItsQueryWhileItsClockIsBehindControl() throws Exception {
    setClockOffsetDays(_ -> 1);
    startMembers();
    ControlClient shuffler = publishEpochs();
    AdminClient admin = new AdminClient(cluster.getProfile());
    resources.add(admin);
    Budget budget = new Budget(BigDecimal.ONE, new BigDecimal("1e-6"));
    admin.getProjects().createProject("study", budget);
    String token = admin.getProjects().createToken("study", "ada");
    var admit =
        ControlAdmitQuery.newBuilder()
            .setCredential(Credentials.fromToken("study", token))
            .setSitesNamed(true)
            .setTimeoutMillis(Duration.ofHours(1).toMillis());
    admit
        .getQueryBuilder()
        .setPlanDigest(ControlDigests.hashQueryText("plan"))
        .setText("measure: {type: count}\nepsilon: 1\n")
        .setEpoch(shuffler.listEpochs().getLast().getNumber())
        .addSites(SITE)
        .setCost(budget.toMessage());
    ControlClient gateway = connectAs("gateway-1");
    ControlQuery query =
        gateway.executeRequest(ControlRequest.newBuilder().setAdmitQuery(admit)).getQueries(0);
    assertThat(query.hasRefusal()).as(query.getRefusal().getMessage()).isFalse();

    startNode("gateway-1", context -> new GatewayNode(context, new ScriptedExecutor()));

    TestCluster.waitUntil(
        "gateway-1 has adopted the query",
        TIMEOUT,
        () -> gateway.getQuery(QueryId.fromQuery(query)).getAdoptionCount() > 0);
  }

  private void setClockOffsetDays(IntUnaryOperator getOffsetDays) {
    for (int index = 0; index < MEMBER_COUNT; index++) {
      clockOffsetDays.set(index, getOffsetDays.applyAsInt(index));
    }
  }

  private void startMembers() throws Exception {
    for (int index = 0; index < MEMBER_COUNT; index++) {
      startMember(index);
    }
    waitUntilMembersAreReady();
  }

  private void startMember(int index) throws IOException {
    InstantSource clock = createClock(index);
    startNode("control-" + (index + 1), context -> TestControlNodes.createMember(context, clock));
  }

  private void waitUntilMembersAreReady() throws Exception {
    TestCluster.waitUntil(
        "all members are ready", TIMEOUT, () -> nodes.stream().allMatch(Node::isReady));
  }

  private InstantSource createClock(int index) {
    return () -> {
      if (refusesPeerReadings
          && StackWalker.getInstance()
              .walk(
                  frames -> frames.anyMatch(frame -> frame.getMethodName().equals("readClock")))) {
        throw Status.UNAVAILABLE.asRuntimeException();
      }
      return Instant.now().plus(Duration.ofDays(clockOffsetDays.get(index)));
    };
  }

  private void startNode(String name, Function<NodeContext, RoleServer> createRole)
      throws IOException {
    nodes.add(new Node(cluster.getNode(name).getDirectory().getConfigFile(), createRole, _ -> {}));
  }

  /** Publishes epochs 1 and 2, and returns the client of the lease holder. */
  private ControlClient publishEpochs() {
    var batch =
        ControlBatch.newBuilder()
            .setSite(SITE)
            .setIdempotencyKey("first")
            .setDigest(ControlDigests.hashQueryText("batch"))
            .setRowCount(1);
    connectAs(SITE + "-1").commitBatch(batch.build());
    ControlClient shuffler = connectAs("shuffler-1");
    long leaseToken = shuffler.acquireLease(Duration.ofSeconds(1)).getToken();
    for (int number = 1; number <= 2; number++) {
      ControlEpoch.Builder epoch = ControlEpoch.newBuilder().setNumber(number);
      epoch.addWatermarksBuilder().setSite(SITE).setBatchCount(1);
      shuffler.publishEpoch(leaseToken, epoch.build(), List.of());
    }
    return shuffler;
  }

  private ControlClient connectAs(String name) {
    NodeContext context =
        TestNodeContexts.readContext(cluster.getNode(name).getDirectory().getConfigFile());
    ControlClient client = ControlClient.create(cluster::getNetwork, context.channels(), null);
    resources.add(context.channels());
    resources.add(client);
    return client;
  }
}
