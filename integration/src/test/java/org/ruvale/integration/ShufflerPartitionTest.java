package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.integration.PublishedPersons.readPersons;
import static org.ruvale.integration.TestCluster.SITES;
import static org.ruvale.integration.TestCluster.waitUntil;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.Role;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.layout.LayoutReader;
import org.ruvale.node.Failpoints;
import org.ruvale.shuffler.epoch.LinkageRegisters;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.PopulationWriter;
import org.ruvale.verification.NodeConnection;
import org.ruvale.verification.evaluation.LinkReader;
import org.ruvale.wire.LayoutManifest;

/**
 * Four shufflers divide the files and the work, and the persons do not depend on their failures.
 */
@Tag("cluster")
class ShufflerPartitionTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Enough records for four mixes. */
  private static final Population POPULATION = new Population(100_000, 1, SITES);

  private static final List<String> SHUFFLERS =
      List.of("shuffler-1", "shuffler-2", "shuffler-3", "shuffler-4");

  private static TestCluster cluster;
  private static LinkReader links;
  private static int batchNumber;

  /** Loads the population while the shuffler of the first mix crashes before sending it. */
  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.start(
            "partitions",
            TestCluster.createOptions()
                .setExpectedPeople(1_000_000)
                .setNodeCount(Role.AGGREGATOR, 1)
                .setNodeCount(Role.GATEWAY, 1)
                .setNodeCount(Role.SHUFFLER, SHUFFLERS.size())
                .setNetworkSetting(Role.SHUFFLER, "linker_grace_seconds", 2));
    links = new LinkReader(cluster.local);
    crashDuring(
        "mix-prepared", () -> cluster.loadPopulation(POPULATION.personCount(), POPULATION.seed()));
    for (int day = 0; day < 3; day++) {
      ingestDailyBatch();
    }
  }

  @AfterAll
  static void stopCluster() throws Exception {
    try {
      // The persons equal those of a relink, during which the shuffler with the first run crashes.
      var persons = readPersons(links);
      long epoch = links.readLatestEpoch();
      crashDuring(
          "mix-prepared",
          () -> {
            wipeNodes("linker-1", "linker-2", "linker-3");
            waitUntil("a relink", TIMEOUT, () -> links.readLatestEpoch() > epoch);
            return null;
          });
      assertThat(readPersons(links).equals(persons)).as("equal persons and ids").isTrue();
    } finally {
      links.close();
      cluster.close();
    }
  }

  @Test
  void onlyTheFilesOfALostOrAddedShufflerMove() throws Exception {
    var persons = readPersons(links);
    SetMultimap<String, String> before = waitForTwoCopies(SHUFFLERS);
    String lost = before.values().iterator().next();
    cluster.local.getNode(lost).kill();

    SetMultimap<String, String> after =
        waitForTwoCopies(SHUFFLERS.stream().filter(name -> !name.equals(lost)).toList());

    assertThat(Sets.difference(before.entries(), after.entries()))
        .extracting(Map.Entry::getValue)
        .containsOnly(lost);
    assertThat(readPersons(links).equals(persons)).as("equal persons and ids").isTrue();
    wipeNodes(lost);
    assertThat(waitForTwoCopies(SHUFFLERS)).isEqualTo(before);
  }

  @Test
  void epochsNeedNoRelinkAfterAPauseOrCrashOfAnyShuffler() throws Exception {
    long modelVersion = readState().latestEpoch().getModelVersion();
    for (NodeProcess paused :
        List.of(findFirstPeer(), cluster.local.getNode(readState().lease().getHolder()))) {
      waitForTwoCopies(SHUFFLERS);
      paused.pause();
      try {
        ingestDailyBatch();
      } finally {
        paused.resume();
      }
    }
    for (String step : List.of("mix-prepared", "mix-sent", "layout-stored")) {
      waitForTwoCopies(SHUFFLERS);
      crashDuring(step, ShufflerPartitionTest::ingestDailyBatch);
    }

    assertThat(readState().latestEpoch().getModelVersion()).isEqualTo(modelVersion);
  }

  private static void crashDuring(String step, Callable<?> work) throws Exception {
    NodeProcess peer = findFirstPeer();
    peer.kill();
    peer.start(List.of(), List.of("-D" + Failpoints.PROPERTY + "=shuffler." + step));
    cluster.local.waitUntilReady(List.of(peer), TIMEOUT, _ -> {});
    waitUntil(
        "all shufflers live",
        TIMEOUT,
        () -> getDetail(readState().lease().getHolder(), "live_shufflers") == SHUFFLERS.size());
    work.call();
    assertThat(peer.findProcess()).as("the process after %s", step).isEmpty();
    cluster.startNodes(peer.getDescriptor().name());
  }

  /** Returns the shuffler that gets the first task of each kind. */
  private static NodeProcess findFirstPeer() throws Exception {
    waitUntil("a lease holder", TIMEOUT, () -> !readState().lease().getHolder().isEmpty());
    return cluster.local.getNode(
        SHUFFLERS.get(readState().lease().getHolder().equals(SHUFFLERS.getFirst()) ? 1 : 0));
  }

  /** Returns the shufflers that have each file of the latest epoch, once those are exactly two. */
  private static SetMultimap<String, String> waitForTwoCopies(List<String> shufflers)
      throws Exception {
    NetworkState state;
    try (var connection = new NodeConnection(cluster.local, Role.SHUFFLER)) {
      state = connection.getControl().readState();
    }
    LayoutManifest manifest = LayoutReader.parseManifest(state.latestEpoch());
    List<ByteString> digests = new ArrayList<>(manifest.getSegmentDigestsList());
    digests.addAll(manifest.getTombstoneDigestsList());
    LinkageRegisters.parseState(state)
        .getGeneration()
        .getLedgerFilesList()
        .forEach(file -> digests.add(file.getDigest()));
    List<String> fileNames = digests.stream().map(ShufflerFiles::getFileName).toList();
    SetMultimap<String, String> copies = HashMultimap.create();
    waitUntil(
        "two copies of each file",
        TIMEOUT,
        () -> {
          copies.clear();
          for (String shuffler : shufflers) {
            if (getDetail(shuffler, "checked_epoch") != state.latestEpoch().getNumber()
                || getDetail(shuffler, "missing_files") != 0) {
              return false;
            }
            Path directory =
                cluster
                    .local
                    .getNode(shuffler)
                    .getDirectory()
                    .getDataDirectory()
                    .resolve(ShufflerFiles.DIRECTORY_NAME);
            fileNames.stream()
                .filter(name -> Files.exists(directory.resolve(name)))
                .forEach(name -> copies.put(name, shuffler));
          }
          return fileNames.stream().allMatch(name -> copies.get(name).size() == 2);
        });
    return copies;
  }

  private static PopulationWriter ingestDailyBatch() throws Exception {
    batchNumber++;
    var files = new PopulationWriter(cluster.directory.resolve("day-" + batchNumber), false, false);
    files.writeDailyBatch(POPULATION, batchNumber, 500);
    cluster.ingestFiles(files);
    return files;
  }

  private static void wipeNodes(String... names) throws Exception {
    for (String name : names) {
      cluster.local.getNode(name).kill();
      MoreFiles.deleteRecursively(cluster.local.getNode(name).getDirectory().getDataDirectory());
    }
    cluster.startNodes(names);
  }

  private static NetworkState readState() {
    return cluster.admin.getControl().readState();
  }

  /** Returns a number of a node's status details, or -1. */
  private static long getDetail(String node, String name) throws InterruptedException {
    return NodeMonitor.fetchHealth(cluster.local.getNode(node).getDescriptor())
        .map(health -> health.findPath(name).asLong(-1))
        .orElse(-1L);
  }
}
