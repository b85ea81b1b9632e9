package org.ruvale.verification.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.math.Quantiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;
import org.ruvale.cluster.ClusterOptions;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.NodeState;
import org.ruvale.cluster.provision.NodeDirectory;
import org.ruvale.config.Role;
import org.ruvale.control.state.ControlState;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.Credentials;
import org.ruvale.rpc.RpcChannels;
import org.ruvale.security.TlsIdentity;
import org.ruvale.wire.ControlEmpty;
import org.ruvale.wire.ControlLogEntry;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlResponse;

/**
 * Measures five control members with {@code -Druvale.resultCount=N} stored results: the ledger's
 * latency, a restart, and an empty member's catch-up over 20 Mbit/s. Its name keeps it out of the
 * test suite; see docs/design/control.md.
 */
class ControlGrowthBenchmark {
  private static final long RESULT_COUNT = Long.getLong("ruvale.resultCount", 100_000);
  private static final int PART_COUNT = 6;
  private static final int MEASURED_QUERY_COUNT = 3000;
  private static final long LINK_BITS_PER_SECOND = 20_000_000;
  private static final Duration TIMEOUT = Duration.ofHours(2);
  private static final Duration LOAD_DURATION = Duration.ofSeconds(30);
  private static final Duration QUERY_INTERVAL = Duration.ofMillis(200);

  @TempDir Path directory;
  private final Random random = new Random(1);

  private final AtomicLong logIndex = new AtomicLong();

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
            .isGreaterThan(logIndex.get());
      }
    }
  }

  /** Fills several states in parallel, with different log indexes, and merges their keys. */
  private Path createCheckpoint() throws Exception {
    Path merged = directory.resolve("merged");
    List<Path> parts =
        IntStream.range(0, PART_COUNT)
            .boxed()
            .gather(Gatherers.mapConcurrent(PART_COUNT, this::createPart))
            .toList();
    mergeParts(parts, merged);
    logIndex.set(getEndIndex(PART_COUNT - 1));
    Path checkpoint = directory.resolve("checkpoint");
    try (ControlState full = new ControlState(directory.resolve("full"), () -> {});
        ControlState small = new ControlState(directory.resolve("small"), () -> {})) {
      full.loadCheckpoint(merged, logIndex.get());
      deleteDirectory(merged);
      small.loadCheckpoint(null, 0);
      createLoad(small, logIndex).createProjects();
      for (int run = 0; run < 4; run++) {
        System.out.printf(
            "CPU for each query: %s in a new state, %s in the full one; scan of open queries: %s%n",
            measureCpu(small), measureCpu(full), measureScan(full));
      }
      full.createCheckpoint(checkpoint, logIndex.get());
    }
    deleteDirectory(directory.resolve("full"));
    return checkpoint;
  }

  private Path createPart(int part) {
    Path working = directory.resolve("working-" + part);
    Path checkpoint = directory.resolve("part-" + part);
    try {
      try (ControlState state = new ControlState(working, () -> {})) {
        state.loadCheckpoint(null, 0);
        LedgerLoad load = createLoad(state, new AtomicLong(getEndIndex(part - 1)));
        load.createProjects();
        Random partRandom = new Random(100 + part);
        for (long count = 0; count < RESULT_COUNT / PART_COUNT; count++) {
          load.releaseQuery(partRandom);
        }
        state.createCheckpoint(checkpoint, getEndIndex(part));
      }
      deleteDirectory(working);
      return checkpoint;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long getEndIndex(int part) {
    return (part + 1) * (3 * RESULT_COUNT / PART_COUNT + 10_000);
  }

  private static void mergeParts(List<Path> parts, Path merged)
      throws IOException, RocksDBException {
    try (var filter = new BloomFilter(10);
        Options options =
            new Options()
                .setCreateIfMissing(true)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
                .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter))
                .setMaxSubcompactions(PART_COUNT)
                .setMaxBackgroundJobs(PART_COUNT);
        WriteOptions write = new WriteOptions().setDisableWAL(true);
        RocksDB target = RocksDB.open(options, merged.toString())) {
      for (Path part : parts) {
        try (RocksDB source = RocksDB.openReadOnly(part.toString());
            RocksIterator entries = source.newIterator()) {
          for (entries.seekToFirst(); entries.isValid(); entries.next()) {
            target.put(write, entries.key(), entries.value());
          }
        }
        deleteDirectory(part);
      }
      target.compactRange();
    }
  }

  private Duration measureCpu(ControlState state) {
    LedgerLoad load = createLoad(state, logIndex);
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int count = 0; count < MEASURED_QUERY_COUNT; count++) {
      load.releaseQuery(random);
    }
    return Duration.ofNanos(
        (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos)
            / MEASURED_QUERY_COUNT);
  }

  private static LedgerLoad createLoad(ControlState state, AtomicLong index) {
    return new LedgerLoad(request -> applyCommand(state, request, index.incrementAndGet()));
  }

  /** Returns the fastest of three scans, which the leader makes every second. */
  private static Duration measureScan(ControlState state) {
    return Stream.generate(
            () -> {
              Stopwatch watch = Stopwatch.createStarted();
              state.executeRead(
                  ControlRequest.newBuilder()
                      .setListOpenQueries(ControlEmpty.getDefaultInstance())
                      .build());
              return watch.elapsed();
            })
        .limit(3)
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  private static ControlResponse applyCommand(
      ControlState state, ControlRequest.Builder request, long index) {
    request.setRequestId(ByteString.copyFromUtf8(UUID.randomUUID().toString()));
    ControlLogEntry entry =
        ControlLogEntry.newBuilder()
            .setFormatVersion(ControlState.FORMAT_VERSION)
            .setRequest(Credentials.hashSecrets(request.build()))
            .setCallerName("gateway-1")
            .setTimeMillis(System.currentTimeMillis())
            .build();
    ControlResponse response = state.applyEntry(entry, index);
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
