package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.NodeState;
import org.ruvale.cluster.provision.NetworkEditor;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.ControlException;
import org.ruvale.error.ErrorCode;
import org.ruvale.node.Failpoints;
import org.ruvale.rpc.RpcChannels;
import org.ruvale.security.PemFiles;
import org.ruvale.wire.ControlPeerPollRequest;
import org.ruvale.wire.ControlPeerServiceGrpc;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlServiceGrpc;
import org.ruvale.wire.ControlWatchRequest;
import tools.jackson.databind.JsonNode;

/** Control as five real processes, under role checks, failover and lost disks. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("cluster")
class ControlClusterTest {
  private static final String SITE = "hospital-01";
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final ByteString VALUE = ByteString.copyFromUtf8("value");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static ControlTestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new ControlTestCluster(directory.resolve("cluster"));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void eachOperationIsAllowedToExactlyItsRoles() {
    Map<String, ControlClient> callers = new HashMap<>();
    callers.put("admin", cluster.admin.getControl());
    Map.of(
            "site", SITE + "-1",
            "other-site", "hospital-02-1",
            "shuffler", "shuffler-1",
            "linker", "linker-1",
            "aggregator", "aggregator-a-1",
            "gateway", "gateway-1",
            "control", "control-1")
        .forEach((label, node) -> callers.put(label, cluster.connectAs(node)));
    String readers = "site other-site shuffler aggregator gateway admin";
    Map<String, String> expectedCallers = new HashMap<>();
    Map.of(
            readers,
            "get_position get_state get_epoch list_epochs",
            "site",
            "commit_batch find_batch write_registers get_register",
            "site shuffler aggregator",
            "list_batches",
            "shuffler",
            "acquire_lease publish_epoch",
            "admin",
            "create_project raise_budget exhaust_budget add_token revoke_tokens get_project pin_epoch",
            "gateway",
            "authenticate admit_query preview_query adopt_query debit_query refund_query store_result",
            "gateway admin",
            "cancel_query list_open_queries",
            "",
            "expire")
        .forEach(
            (roles, names) -> splitWords(names).forEach(name -> expectedCallers.put(name, roles)));
    expectedCallers.put("advance_restore", "admin");
    expectedCallers.put("report_witness", "admin");
    expectedCallers.put("get_last_index", "aggregator gateway admin");
    expectedCallers.put("recover_query", "aggregator gateway");
    expectedCallers.put("report_restore", "site other-site shuffler aggregator gateway");
    expectedCallers.put("report_reset", "site other-site shuffler aggregator gateway");
    expectedCallers.put("list_projects", "site other-site admin");
    expectedCallers.put("list_queries", "site other-site gateway admin");
    expectedCallers.put("get_query", "site other-site gateway aggregator admin");

    for (FieldDescriptor field :
        ControlRequest.getDescriptor().getOneofs().getFirst().getFields()) {
      assertThat(callers.keySet().stream().filter(label -> isAllowed(callers.get(label), field)))
          .as(field.getName())
          .containsExactlyInAnyOrderElementsOf(splitWords(expectedCallers.get(field.getName())));
    }
  }

  @Test
  void linkerCannotWatchAndSiteCannotPeerPoll() {
    NodeDescriptor member = cluster.local.getNetwork().getNode("control-1");
    var watch =
        ControlServiceGrpc.newBlockingStub(cluster.openChannels("linker-1").getChannel(member));
    assertThatThrownBy(() -> watch.watch(ControlWatchRequest.getDefaultInstance()).next())
        .hasMessageContaining("PERMISSION_DENIED");
    var peer =
        ControlPeerServiceGrpc.newBlockingStub(
            cluster.openChannels(SITE + "-1").getChannel(member));
    assertThatThrownBy(() -> peer.pollPeer(ControlPeerPollRequest.getDefaultInstance()))
        .hasMessageContaining("PERMISSION_DENIED");
  }

  @Test
  void commandsApplyOnceAndWatchesContinueWhileLeadersFail() throws Exception {
    ControlClient writer = cluster.connectAs(SITE + "-1");
    ControlClient watcher = cluster.connectAs(SITE + "-2");
    AtomicBoolean running = new AtomicBoolean(true);
    AtomicLong version = new AtomicLong();
    AtomicLong maxLatencyNanos = new AtomicLong();
    // A command that is applied twice fails its compare-and-set, and so this future.
    CompletableFuture<Void> writes =
        CompletableFuture.runAsync(() -> {
          while (running.get()) {
            long start = System.nanoTime();
            version.set(writer.writeRegister("sites/counter", version.get(), VALUE).getVersion());
            maxLatencyNanos.accumulateAndGet(System.nanoTime() - start, Math::max);
          }
        });
    try {
      for (int round = 0; round < Integer.getInteger("control.failover.rounds", 2); round++) {
        waitForWrites(watcher, version);
        NodeProcess leader = cluster.findLeader();
        boolean paused = round % 2 == 0;
        maxLatencyNanos.set(0);
        if (paused) {
          leader.pause();
        } else {
          leader.kill();
        }
        waitForWrites(watcher, version);
        long failureMillis = maxLatencyNanos.getAndSet(0) / 1_000_000;
        if (paused) {
          leader.resume();
        }
        cluster.startControl();
        waitForWrites(watcher, version);
        System.out.printf(
            "leader %s: slowest command %d ms, and %d ms while it rejoined%n",
            paused ? "paused" : "killed", failureMillis, maxLatencyNanos.get() / 1_000_000);
      }
    } finally {
      running.set(false);
    }
    writes.join();
    assertThat(watcher.readRegister("sites/counter").getVersion()).isEqualTo(version.get());
  }

  @Test
  void clientThatReachesOnlyFollowersWritesReadsAndWatches() throws Exception {
    try (ControlClient client = connectToFollowers()) {
      ControlRegister written = client.writeRegister("sites/forwarded", 0, VALUE);
      assertThat(client.readRegister("sites/forwarded")).isEqualTo(written);
      assertThatThrownBy(() -> client.readRegister("site/hospital-02/private"))
          .hasMessageContaining("may not");
      assertThat(client.awaitState(state -> state.index() >= written.getVersion(), TIMEOUT))
          .isPresent();

      cluster.connectAs(SITE + "-2").writeRegister("sites/watched", 0, VALUE);

      assertThat(
              client.awaitState(state -> state.findRegister("sites/watched").isPresent(), TIMEOUT))
          .isPresent();
    }
  }

  @Test
  void readIncludesAnEntryThatAFollowerAppliedBeforeTheLeader() throws Exception {
    for (NodeProcess member : cluster.local.getNodes(Role.CONTROL)) {
      member.kill();
      member.start(
          List.of(),
          List.of("-D" + Failpoints.DIRECTORY_PROPERTY + "=" + member.getDirectory().path()));
    }
    cluster.startControl();
    ControlClient writer = cluster.connectAs(SITE + "-2");
    ControlRegister first = writer.writeRegister("sites/early", 0, VALUE);

    try (ControlClient client = connectToFollowers()) {
      assertThat(client.awaitState(state -> state.index() >= first.getVersion(), TIMEOUT))
          .isPresent();
      Files.createFile(cluster.findLeader().getDirectory().path().resolve("control.applying"));
      var write = CompletableFuture.supplyAsync(() -> writer.writeRegister("sites/late", 0, VALUE));
      assertThat(client.awaitState(state -> state.findRegister("sites/late").isPresent(), TIMEOUT))
          .isPresent();

      assertThat(client.readRegister("sites/late")).isEqualTo(write.get());
    }
  }

  private static ControlClient connectToFollowers() throws InterruptedException {
    NetworkConfig network = cluster.local.getNetwork();
    String leader = cluster.findLeader().getDescriptor().name();
    RpcChannels channels = cluster.openChannels(SITE + "-1");
    List<String> followers =
        network.getNodes(Role.CONTROL).stream()
            .map(NodeDescriptor::name)
            .filter(name -> !name.equals(leader))
            .toList();
    return new ControlClient(
        () -> followers, name -> channels.getChannel(network.getNode(name)), null);
  }

  @Test
  void memberWithEmptyDiskSurvivesCrashDuringRecovery() throws Exception {
    ControlClient site = cluster.connectAs(SITE + "-1");
    ControlRegister written = site.writeRegister("sites/recovery", 0, VALUE);
    NodeProcess member = cluster.findLeader();
    member.kill();
    deleteDisk(member);
    member.start(List.of(), List.of("-D" + Failpoints.PROPERTY + "=control.peers-polled"));
    TestCluster.waitUntil("the member halts", TIMEOUT, () -> member.findProcess().isEmpty());
    cluster.startControl();

    for (NodeProcess node : cluster.local.getNodes(Role.CONTROL)) {
      node.kill();
    }
    List<NodeProcess> others = new ArrayList<>(cluster.local.getNodes(Role.CONTROL));
    others.remove(member.getDescriptor().name().equals("control-1") ? 1 : 0);
    cluster.local.start(others, Duration.ofMinutes(2), _ -> {});
    assertThat(site.readRegister("sites/recovery")).isEqualTo(written);
    cluster.startControl();
  }

  @Test
  void fullDisksRefuseWritesAndRecoverWithoutARestart() throws Exception {
    ControlClient site = cluster.connectAs(SITE + "-1");
    List<NodeProcess> members = cluster.local.getNodes(Role.CONTROL);
    ControlRegister written;
    try {
      limitFileSize(cluster.findLeader(), "0");
      written = site.writeRegister("sites/one-full-disk", 0, VALUE);
      for (NodeProcess member : members) {
        limitFileSize(member, "0");
      }
      assertThatThrownBy(() -> site.writeRegister("sites/all-full-disks", 0, VALUE))
          .isInstanceOfSatisfying(
              ControlException.class,
              refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.CONTROL_UNAVAILABLE));
    } finally {
      for (NodeProcess member : members) {
        limitFileSize(member, "unlimited");
      }
    }
    for (NodeProcess member : members) {
      TestCluster.waitUntil(
          "the member is ready", Duration.ofMinutes(1), () -> NodeState.fetch(member).isReady());
      assertThat(member.getDirectory().getDataDirectory())
          .isDirectoryNotContaining("glob:**/quarantine-*");
    }
    assertThat(site.readRegister("sites/one-full-disk")).isEqualTo(written);
    assertThat(site.writeRegister("sites/free-disks", 0, VALUE).getValue()).isEqualTo(VALUE);
  }

  @Test
  @Order(Order.DEFAULT + 1) // It erases the history that the other tests' clients know.
  void restartedClientRefusesNewHistory() throws Exception {
    Path positionFile = directory.resolve("position");
    try (ControlClient site = cluster.connectAs(SITE + "-1", positionFile)) {
      site.writeRegister("sites/history", 0, VALUE);
    }
    cluster.local.stop();
    for (NodeProcess node : cluster.local.getNodes(Role.CONTROL)) {
      deleteDisk(node);
    }
    cluster.startControl();
    ControlClient restarted = cluster.connectAs(SITE + "-1", positionFile);
    assertThatThrownBy(() -> restarted.writeRegister("sites/history", 0, VALUE))
        .isInstanceOfSatisfying(
            ControlException.class,
            refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.CONTROL_HISTORY_LOST));
    assertThat(cluster.connectAs(SITE + "-2").readRegister("sites/history").getVersion()).isZero();
  }

  @Test
  @Order(Order.DEFAULT + 2) // The member stays revoked.
  void revokedMemberReceivesNoFurtherEntryOnItsOpenLinks() throws Exception {
    NodeProcess revoked =
        NodeMonitor.findLeader(cluster.local.getNodes(Role.CONTROL)).orElseThrow();
    NetworkEditor editor = new NetworkEditor(cluster.local.getNetwork());
    editor.revokeCertificate(PemFiles.readCertificate(revoked.getDirectory().getCertificateFile()));
    ConfigFiles.write(cluster.local.getDirectory().resolve("network.yaml"), editor.build());

    // Its health fails as soon as it reads its own revocation, before the others have acted.
    TestCluster.waitUntil(
        "the revoked member loses its quorum",
        TIMEOUT,
        () -> {
          JsonNode details = NodeState.fetch(revoked).details();
          return details != null && details.path("leader").asString("").isEmpty();
        });
    assertThat(NodeState.fetch(revoked).isReady()).isFalse();
    List<NodeProcess> others =
        cluster.local.getNodes(Role.CONTROL).stream()
            .filter(node -> !node.getDescriptor().equals(revoked.getDescriptor()))
            .toList();
    cluster.local.waitUntilReady(others, Duration.ofMinutes(1), _ -> {});
    JsonNode lastEntry = NodeState.fetch(revoked).details().get("last_entry");
    ControlClient site = cluster.connectAs(SITE + "-2");
    long version = 0;
    for (int round = 0; round < 50; round++) {
      version = site.writeRegister("sites/revocation", version, VALUE).getVersion();
    }
    assertThat(NodeState.fetch(revoked).details().get("last_entry")).isEqualTo(lastEntry);
  }

  private static void waitForWrites(ControlClient watcher, AtomicLong version) {
    long expected = version.get() + 200;
    assertThat(watcher.awaitState(state -> state.index() >= expected, TIMEOUT)).isPresent();
  }

  /** With a limit of 0, each write of the process to a file fails, as on a full disk. */
  private static void limitFileSize(NodeProcess node, String limit) throws Exception {
    long pid = node.findProcess().orElseThrow().pid();
    CommandResult.runProgram(
        new ProcessBuilder("prlimit", "--pid=" + pid, "--fsize=" + limit + ":"));
  }

  private static void deleteDisk(NodeProcess node) throws IOException {
    MoreFiles.deleteRecursively(
        node.getDirectory().getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private static List<String> splitWords(String words) {
    return Splitter.on(' ').omitEmptyStrings().splitToList(words);
  }

  /** Sends the operation with default values, about {@link #SITE} where it names a site. */
  private static boolean isAllowed(ControlClient caller, FieldDescriptor operation) {
    ControlRequest.Builder request = ControlRequest.newBuilder();
    request.setField(operation, request.getField(operation));
    String key = "site/" + SITE + "/private";
    switch (request.getOperationCase()) {
      case COMMIT_BATCH -> request.getCommitBatchBuilder().setSite(SITE);
      case FIND_BATCH -> request.getFindBatchBuilder().setSite(SITE);
      case LIST_BATCHES -> request.getListBatchesBuilder().setSite(SITE);
      case WRITE_REGISTERS -> request.getWriteRegistersBuilder().addWritesBuilder().setKey(key);
      case GET_REGISTER -> request.setGetRegister(key);
      default -> {}
    }
    try {
      caller.executeRequest(request);
      return true;
    } catch (ControlException refusal) {
      assertThat(refusal.getCode())
          .isNotIn(ErrorCode.CONTROL_UNAVAILABLE, ErrorCode.CONTROL_HISTORY_LOST);
      return !refusal.hasCode(ErrorCode.FORBIDDEN);
    }
  }
}
