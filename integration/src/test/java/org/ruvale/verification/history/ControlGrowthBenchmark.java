package org.ruvale.verification.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.math.Quantiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.cluster.ClusterOptions;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.NodeState;
import org.ruvale.cluster.provision.NodeDirectory;
import org.ruvale.control.state.ControlState;
import org.ruvale.protocol.config.Role;
import org.ruvale.protocol.control.ControlClient;
import org.ruvale.protocol.control.ControlException;
import org.ruvale.protocol.control.Credentials;
import org.ruvale.protocol.rpc.RpcChannels;
import org.ruvale.protocol.security.TlsIdentity;
import org.ruvale.protocol.wire.ControlLogEntry;
import org.ruvale.protocol.wire.ControlRequest;
import org.ruvale.protocol.wire.ControlResponse;

/**
 * Measures five control members with {@code -Druvale.resultCount=N} stored results: the ledger's
 * latency, a restart, and an empty member's catch-up over 20 Mbit/s. Its name keeps it out of the
 * test suite; see docs/control.md.
 */
class ControlGrowthBenchmark {
  private static final long RESULT_COUNT = Long.getLong("ruvale.resultCount", 100_000);
  private static final long LINK_BITS_PER_SECOND = 20_000_000;
  private static final Duration TIMEOUT = Duration.ofHours(2);
  private static final Duration LOAD_DURATION = Duration.ofSeconds(30);
  private static final Duration QUERY_INTERVAL = Duration.ofMillis(200);

  @TempDir Path directory;
  private final Random random = new Random(1);

  /** Starts above the log of a cluster that has just started. */
  private long logIndex = 1000;

  @Test
  void measureControl() throws Exception {
    var options =
        new ClusterOptions().setSites(List.of("north")).setPeriodEpsilonCap(BigDecimal.ONE);
    Markers markers = new Markers(new PlantedRecords(1, List.of("north")), _ -> {});
    try (Testbed testbed =
        new Testbed(directory.resolve("cluster"), options, markers, Long.MAX_VALUE)) {
      LocalCluster cluster = testbed.getCluster();
      List<NodeProcess> members = cluster.getNodes(Role.CONTROL);
      Path checkpoint = createCheckpoint();
      startMembers(testbed, members);
      long term = NodeState.fetch(members.getFirst()).details().path("term").asLong();
      cluster.stop(members);
      for (NodeProcess member : members) {
        linkCheckpoint(checkpoint, member, term);
      }
      System.out.printf(
          "results: %d; snapshot: %d MB%n", RESULT_COUNT, countBytes(checkpoint) / 1_000_000);
      deleteDirectory(checkpoint);
      System.out.printf("start of all members: %s%n", startMembers(testbed, members));

      Path gateway = cluster.getNode("gateway-1").getDirectory().path();
      var identity =
          new TlsIdentity(
              gateway.resolve(NodeDirectory.CERTIFICATE_FILE),
              gateway.resolve(NodeDirectory.PRIVATE_KEY_FILE),
              cluster::getNetwork);
      try (RpcChannels channels = new RpcChannels(identity);
          ControlClient control = ControlClient.create(cluster::getNetwork, channels, null)) {
        LedgerLoad load = new LedgerLoad(control::executeRequest);
        for (String phase : List.of("warm-up", "steady state")) {
          Stopwatch watch = Stopwatch.createStarted();
          measureLatency(phase, load, () -> watch.elapsed().compareTo(LOAD_DURATION) > 0);
        }
        NodeProcess leader = NodeMonitor.findLeader(members).orElseThrow();
        NodeProcess follower = members.get(members.getFirst().equals(leader) ? 1 : 0);
        for (int run = 0; run < 3; run++) {
          follower.kill();
          System.out.printf("restart: %s%n", startMembers(testbed, List.of(follower)));
        }

        follower.kill();
        deleteDirectory(follower.getDirectory().getDataDirectory());
        testbed.getProxy().limitBandwidth(follower.getDescriptor(), LINK_BITS_PER_SECOND);
        FutureTask<Duration> catchUp =
            new FutureTask<>(() -> startMembers(testbed, List.of(follower)));
        Thread.startVirtualThread(catchUp);
        measureLatency("during the catch-up", load, catchUp::isDone);
        System.out.printf("catch-up: %s%n", catchUp.get());
        assertThat(NodeState.fetch(follower).details().path("applied_index").asLong())
            .isGreaterThan(logIndex);
      }
    }
  }

  private Path createCheckpoint() throws IOException {
    Path checkpoint = directory.resolve("checkpoint");
    try (ControlState state = new ControlState(directory.resolve("working"), () -> {})) {
      state.loadCheckpoint(null, 0);
      LedgerLoad load = new LedgerLoad(request -> applyCommand(state, request));
      load.createProjects();
      for (long count = 0; count < RESULT_COUNT; count++) {
        load.releaseQuery(random);
      }
      state.createCheckpoint(checkpoint, logIndex);
    }
    deleteDirectory(directory.resolve("working"));
    return checkpoint;
  }

  private ControlResponse applyCommand(ControlState state, ControlRequest.Builder request) {
    request.setRequestId(
        ByteString.copyFromUtf8(new UUID(random.nextLong(), random.nextLong()).toString()));
    ControlLogEntry entry =
        ControlLogEntry.newBuilder()
            .setFormatVersion(ControlState.FORMAT_VERSION)
            .setRequest(Credentials.hashSecrets(request.build()))
            .setCallerName("gateway-1")
            .setTimeMillis(System.currentTimeMillis())
            .build();
    ControlResponse response = state.applyEntry(entry, ++logIndex);
    if (response.hasError()) {
      throw new ControlException(response.getError());
    }
    return response;
  }

  private void linkCheckpoint(Path checkpoint, NodeProcess member, long term) throws IOException {
    Path group =
        MoreFiles.listFiles(member.getDirectory().getDataDirectory().resolve("raft")).stream()
            .filter(Files::isDirectory)
            .findFirst()
            .orElseThrow();
    Path snapshot = Files.createDirectories(group.resolve("sm/snapshot-" + term + "-" + logIndex));
    for (Path file : MoreFiles.listFiles(checkpoint)) {
      Files.createLink(snapshot.resolve(file.getFileName()), file);
    }
  }

  private void measureLatency(String phase, LedgerLoad load, BooleanSupplier isDone)
      throws InterruptedException {
    List<Double> millis = new ArrayList<>();
    while (!isDone.getAsBoolean()) {
      Stopwatch watch = Stopwatch.createStarted();
      load.releaseQuery(random);
      millis.add(watch.elapsed().toNanos() / 1e6);
      Thread.sleep(QUERY_INTERVAL.minus(watch.elapsed()));
    }
    System.out.printf(
        "%s: %d queries; ms for three commands, by percentile: %s%n",
        phase, millis.size(), Quantiles.percentiles().indexes(50, 99, 100).compute(millis));
  }

  private static Duration startMembers(Testbed testbed, List<NodeProcess> members)
      throws Exception {
    Stopwatch watch = Stopwatch.createStarted();
    for (NodeProcess member : members) {
      testbed.startNode(member);
    }
    testbed.getCluster().waitUntilReady(members, TIMEOUT, _ -> {});
    return watch.elapsed();
  }

  private static long countBytes(Path checkpoint) throws IOException {
    return MoreFiles.listFiles(checkpoint).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  private static void deleteDirectory(Path path) throws IOException {
    MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
