package org.ruvale.shuffler;

import com.google.common.primitives.Longs;
import io.grpc.Channel;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.inprocess.InProcessChannelBuilder;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.ruvale.layout.LayoutReader;
import org.ruvale.linker.InProcessLinker;
import org.ruvale.shuffler.epoch.EpochBuilder;
import org.ruvale.shuffler.epoch.EpochBuilder.Draft;
import org.ruvale.shuffler.epoch.LinkageStatus;
import org.ruvale.shuffler.epoch.ModelSelector;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.layout.LayoutEditor;
import org.ruvale.shuffler.layout.MergePolicy;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.ledger.LedgerFiles;
import org.ruvale.shuffler.linkers.LinkerClient;
import org.ruvale.shuffler.linkers.ShardRepairer;
import org.ruvale.shuffler.linkers.Shards;
import org.ruvale.shuffler.mix.Mixer;
import org.ruvale.shuffler.mix.RowRange;
import org.ruvale.shuffler.runtime.HealthMonitor;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.LayoutManifest;

/**
 * A shuffler's mixer, jobs and layout editor with real linkers and two more shufflers, in one
 * process without control.
 */
final class TestLinkage implements AutoCloseable {
  /** Small enough that tests have several segments, and both kinds of merge. */
  private static final MergePolicy SMALL_SEGMENTS = new MergePolicy(600, 0);

  static final List<String> SHUFFLERS = List.of("shuffler-1", "shuffler-2", "shuffler-3");

  /** The first holds the lease. */
  final List<InProcessShuffler> shufflers = new ArrayList<>();

  final EpochBuilder builder;
  final LinkerClient linkerClient;
  final List<String> linkerNames;
  final Map<String, InProcessLinker> linkers = new HashMap<>();
  Generation generation = Generation.createEmpty(1, 1);
  LayoutManifest manifest = LayoutManifest.getDefaultInstance();

  private final Path directory;
  private final TestSites sites;
  private final Map<String, ManagedChannel> channels = new ConcurrentHashMap<>();
  private final HealthMonitor health = new HealthMonitor(this::getChannel);
  private final HealthMonitor healthWithoutLinkers =
      new HealthMonitor(name -> getChannel(SHUFFLERS.contains(name) ? name : "absent"));
  private final ShufflerFiles files;
  private final MergePolicy mergePolicy;
  private LayoutEditor editor;
  private long viewId;

  TestLinkage(Path directory, TestSites sites, int linkerCount, int maxMixRows) throws Exception {
    this(directory, sites, linkerCount, maxMixRows, SMALL_SEGMENTS);
  }

  TestLinkage(
      Path directory, TestSites sites, int linkerCount, int maxMixRows, MergePolicy mergePolicy)
      throws Exception {
    this.mergePolicy = mergePolicy;
    this.directory = directory;
    this.sites = sites;
    linkerNames = IntStream.rangeClosed(1, linkerCount).mapToObj(i -> "linker-" + i).toList();
    for (String name : linkerNames) {
      startLinker(name);
    }
    linkerClient = new LinkerClient(() -> linkerNames, health, 1);
    LinkageStatus status = new LinkageStatus(new SimpleMeterRegistry());
    for (String name : SHUFFLERS) {
      shufflers.add(new InProcessShuffler(name, SHUFFLERS, directory.resolve(name), health, sites));
    }
    waitUntil(() -> health.filterLiveNodes(SHUFFLERS).equals(SHUFFLERS));
    files = shufflers.getFirst().files;
    builder =
        new EpochBuilder(
            new Mixer(sites, linkerClient, files.getPool(), maxMixRows, () -> {}),
            linkerClient,
            new ModelSelector(linkerClient),
            status);
    editor = new LayoutEditor(files, mergePolicy, 1);
  }

  Path getShardDirectory(String linker) {
    return directory.resolve(linker).resolve("shards");
  }

  void startLinker(String name) throws Exception {
    startLinker(name, this::getChannel);
  }

  private void startLinker(String name, Function<String, Channel> peers) throws Exception {
    linkers.put(name, new InProcessLinker(name, directory.resolve(name), peers));
    waitUntil(() -> {
      getChannel(name);
      channels.get(name).resetConnectBackoff();
      return channels.get(name).getState(true) == ConnectivityState.READY && health.isLive(name);
    });
  }

  /** Restarts the second shuffler, which gets the first mix, without a link to any linker. */
  void disconnectShufflerFromLinkers() throws Exception {
    String name = SHUFFLERS.get(1);
    shufflers.get(1).close();
    shufflers.set(
        1,
        new InProcessShuffler(
            name, SHUFFLERS, directory.resolve(name), healthWithoutLinkers, sites));
  }

  /** Restarts a linker that the shufflers reach, and that reaches no other linker. */
  void disconnectLinkerFromPeers(String name) throws Exception {
    stopLinker(name);
    startLinker(name, _ -> getChannel("absent"));
  }

  void stopLinker(String name) throws Exception {
    linkers.remove(name).close();
  }

  /** Repairs until each shard has its assigned copies on the running linkers, and no others. */
  void repairShards() throws Exception {
    Map<String, Long> expectedMasks = Shards.assignShards(List.copyOf(linkers.keySet()));
    try (ShardRepairer repairer = new ShardRepairer(linkerClient, Duration.ofNanos(1))) {
      waitUntil(
          () -> repairer.repairShards(generation.getPosition(), Set.of()).equals(expectedMasks));
    }
  }

  Draft linkNewRows() throws Exception {
    return linkNewRows(Map.of());
  }

  Draft linkNewRows(Map<Integer, Long> maxDisclosedCounts) throws Exception {
    return builder.linkMixedRows(
        generation,
        viewId,
        builder
            .mixer()
            .mixRows(sites.getRange(generation), Mixer.createNonce())
            .discloseWithdrawals(maxDisclosedCounts));
  }

  void publishDraft(Draft draft) throws Exception {
    generation = draft.generation();
    manifest = editor.applyClusters(draft.clusters(), draft.removedSerials(), generation, false);
    viewId = draft.viewId();
  }

  /** Erases the removed records from all shards of the linkers that have the published view. */
  void compactShards() throws Exception {
    linkerClient.compactShards(viewId, 1);
  }

  /** Replaces the state in memory with what a successor would load from the files. */
  void reloadState() throws Exception {
    editor.close();
    editor = new LayoutEditor(files, mergePolicy, editor.getNextPersonId());
    editor.loadLayout(getEpoch());
    generation =
        new Generation(
            generation.state(),
            new LedgerFiles(files.getPool(), generation.state().getLedgerFilesList()).readLedger());
    viewId = 0;
  }

  /** Returns the row id of each serial of {@code mixed}. */
  long[] readRowIds(Generation mixed) throws Exception {
    return new LedgerFiles(files.getPool(), mixed.state().getLedgerFilesList())
        .readRowIds(mixed.getPosition().getSerialCount(), serial -> serial);
  }

  Callable<Draft> prepareRelink(int keyVersion) throws Exception {
    RowRange range =
        new RowRange(
            generation.createSuccessor(
                EpochBuilder.createGenerationId(), keyVersion, generation.countRows()),
            generation.state().getRowCountsList(),
            generation.countRows());
    return () -> builder.relinkRows(range);
  }

  Draft catchUp(Draft result) throws Exception {
    return builder.catchUp(
        result,
        generation,
        generation.state().getRowCountsList().stream()
            .map(rowCount -> ControlWatermark.newBuilder().setRowCount(rowCount).build())
            .toList());
  }

  /** Returns each published person's id by its rows, as an aggregator reads them. */
  Map<List<Long>, Long> readPersons() throws IOException {
    Map<List<Long>, Long> persons = new HashMap<>();
    new LayoutReader(files)
        .readLayout(getEpoch())
        .forEachPerson((personId, rowIds) -> {
          if (persons.put(Longs.asList(rowIds), personId) != null) {
            throw new AssertionError("A person is live twice: " + personId);
          }
        });
    return persons;
  }

  @Override
  public void close() throws Exception {
    health.close();
    healthWithoutLinkers.close();
    shufflers.forEach(InProcessShuffler::close);
    channels.values().forEach(ManagedChannel::shutdownNow);
    for (InProcessLinker linker : linkers.values()) {
      linker.close();
    }
    editor.close();
  }

  private ControlEpoch getEpoch() {
    return ControlEpoch.newBuilder().setLayout(manifest.toByteString()).build();
  }

  Channel getChannel(String name) {
    return channels.computeIfAbsent(
        name, _ -> InProcessChannelBuilder.forName(directory.resolve(name).toString()).build());
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(60).toNanos();
    while (!condition.call()) {
      if (System.nanoTime() > deadlineNanos) {
        throw new AssertionError("The condition was false for 60 s");
      }
      Thread.sleep(20);
    }
  }
}
