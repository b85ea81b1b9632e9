package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.integration.PublishedPersons.readPersons;
import static org.ruvale.integration.TestCluster.SITES;
import static org.ruvale.integration.TestCluster.waitUntil;

import com.google.common.io.MoreFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.Role;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.node.Failpoints;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.linkers.Shards;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.PopulationWriter;
import org.ruvale.verification.NodeConnection;
import org.ruvale.verification.evaluation.LinkReader;
import org.ruvale.wire.LayoutManifest;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Epochs go on, and stay right, while shufflers, linkers and sites fail. */
@Tag("cluster")
class EpochFailoverTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Enough records to make the encodings of a small network obsolete. */
  private static final Population POPULATION = new Population(70_000, 1, SITES);

  private static TestCluster cluster;
  private static LinkReader links;
  private static int batchNumber;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.start(
            "epochs",
            TestCluster.createOptions()
                .setExpectedPeople(1_000_000)
                .setOrganizationCount(Role.SHUFFLER, 2)
                .setNodeCount(Role.AGGREGATOR, 1)
                .setNodeCount(Role.GATEWAY, 1)
                .setNetworkSetting(Role.SHUFFLER, "lease_seconds", 2)
                .setNetworkSetting(Role.SHUFFLER, "linker_grace_seconds", 2));
    links = new LinkReader(cluster.local);
    ingestDailyBatch();
    cluster.loadPopulation(POPULATION.personCount(), POPULATION.seed());
  }

  @AfterAll
  static void stopCluster() throws Exception {
    try {
      // Whatever the tests did, the persons equal those of a relink after the loss of all state.
      var persons = readPersons(links).keySet();
      long epoch = links.readLatestEpoch();
      wipeNodes("shuffler-1", "shuffler-2", "linker-1", "linker-2", "linker-3");
      waitUntil("a relink", TIMEOUT, () -> links.readLatestEpoch() > epoch);
      assertThat(readPersons(links).keySet().equals(persons)).as("equal persons").isTrue();
      ingestDailyBatch();
    } finally {
      links.close();
      cluster.close();
    }
  }

  @Test
  void successorsFinishAnEpochAfterACrashAtEachStep() throws Exception {
    long epoch = links.readLatestEpoch();
    List<NodeProcess> shufflers = cluster.local.getNodes(Role.SHUFFLER);
    for (NodeProcess shuffler : shufflers) {
      shuffler.kill();
    }
    Future<JsonNode> upload = startUpload(SITES.getFirst(), 500);
    List<String> steps =
        List.of(
            "plan-recorded",
            "mixes-sent",
            "linked",
            "layout-stored",
            "layout-replicated",
            "epoch-published");
    for (int index = 0; index < steps.size(); index++) {
      NodeProcess shuffler = shufflers.get(index % 2);
      String failpoint = "shuffler." + steps.get(index);
      shuffler.start(List.of(), List.of("-D" + Failpoints.PROPERTY + "=" + failpoint));
      waitUntil(failpoint, TIMEOUT, () -> hasCrashed(shuffler, failpoint));
    }
    assertThat(upload.get().path("epoch").asLong()).isEqualTo(epoch + 1);
    cluster.startNodes("shuffler-1", "shuffler-2");
    ingestDailyBatch();
    waitUntilRepaired();
  }

  @Test
  void pausedLeaseHolderIsReplacedAndCatchesUp() throws Exception {
    NodeProcess holder = findLeaseHolder();
    holder.pause();
    try {
      ingestDailyBatch();
    } finally {
      holder.resume();
    }
    ingestDailyBatch();
    NodeProcess successor = findLeaseHolder();
    assertThat(successor.getDescriptor()).isNotEqualTo(holder.getDescriptor());
    var persons = readPersons(links);
    waitUntilRepaired();
    wipeNodes(successor.getDescriptor().name());
    waitUntilRepaired();
    assertThat(readPersons(links).equals(persons)).as("equal persons and ids").isTrue();
    ingestDailyBatch();
  }

  @Test
  void shardsOfAPausedOrEmptyLinkerAreRestored() throws Exception {
    NodeProcess linker = cluster.local.getNode("linker-1");
    linker.pause();
    try {
      ingestDailyBatch();
      waitUntil(
          "all shards on both other linkers",
          TIMEOUT,
          () -> getDetail("linker-2", "shard_count") + getDetail("linker-3", "shard_count") == 128);
    } finally {
      linker.resume();
    }
    ingestDailyBatch();
    waitUntilRepaired();
    long modelVersion = getDetail(findLeaseHolder().getDescriptor().name(), "model_version");
    wipeNodes("linker-2");
    ingestDailyBatch();
    waitUntilRepaired();
    assertThat(getDetail(findLeaseHolder().getDescriptor().name(), "model_version"))
        .as("no relink")
        .isEqualTo(modelVersion);
  }

  @Test
  void epochsSurviveALinkerCrashAtEachStep() throws Exception {
    NodeProcess linker = getNode("linker-3");
    for (String step : List.of("mix-staged", "mix-committed", "linking", "shard-copied")) {
      String failpoint = "linker." + step;
      linker.kill();
      if (step.equals("shard-copied")) {
        ingestDailyBatch();
      }
      linker.start(List.of(), List.of("-D" + Failpoints.PROPERTY + "=" + failpoint));
      waitUntil(
          failpoint,
          TIMEOUT,
          () -> {
            // Enough rows for a chunk on each linker.
            startUpload(SITES.getFirst(), 4000).get();
            return hasCrashed(linker, failpoint);
          });
    }
    cluster.startNodes("linker-3");
    waitUntilRepaired();
  }

  @Test
  void corruptFilesAreFetchedFromTheOtherShuffler() throws Exception {
    var persons = readPersons(links);
    waitUntilRepaired();
    NodeProcess holder = findLeaseHolder();
    holder.kill();
    try (Stream<Path> paths = Files.walk(holder.getDirectory().getDataDirectory())) {
      for (Path path : paths.filter(p -> p.getFileName().toString().length() == 64).toList()) {
        byte[] content = Files.readAllBytes(path);
        content[content.length / 2] ^= 1;
        Files.write(path, content);
      }
    }
    cluster.startNodes(holder.getDescriptor().name());
    waitUntilRepaired();
    wipeNodes(holder.getDescriptor().name().equals("shuffler-1") ? "shuffler-2" : "shuffler-1");
    waitUntilRepaired();
    assertThat(readPersons(links).equals(persons)).as("equal persons and ids").isTrue();
  }

  @Test
  void layoutWithAWrongRowIsReplacedBeforeItIsPublished() throws Exception {
    Path armedFile = cluster.directory.resolve("shuffler.row-id");
    for (NodeProcess shuffler : cluster.local.getNodes(Role.SHUFFLER)) {
      shuffler.kill();
      shuffler.start(
          List.of(), List.of("-D" + Failpoints.DIRECTORY_PROPERTY + "=" + cluster.directory));
    }
    waitUntilRepaired();
    long epoch = links.readLatestEpoch();
    List<Long> rowsBefore = listPublishedRows();
    StringBuilder csv = new StringBuilder("record_id,given_name,family_name,birth_date\n");
    for (int index = 0; index < 20; index++) {
      csv.append("wrong-row-%d,Odile,Vantongeren,19%d-03-04\n".formatted(index, 30 + 3 * index));
    }
    Path file = Files.writeString(cluster.directory.resolve("additions.csv"), csv);
    Files.createFile(armedFile);

    cluster.createSiteClient(SITES.getFirst()).ingestFile(file);

    assertThat(armedFile).doesNotExist();
    Set<Long> rows = new HashSet<>(listPublishedRows());
    assertThat(rows.size()).isEqualTo(rowsBefore.size() + 20);
    assertThat(rows.containsAll(rowsBefore)).as("all earlier rows").isTrue();
    assertThat(links.readLatestEpoch()).isGreaterThan(epoch);
    waitUntilRepaired();
  }

  private static List<Long> listPublishedRows() throws Exception {
    return readPersons(links).keySet().stream().flatMap(List::stream).toList();
  }

  @Test
  void leaseHolderAndLinkerThatCannotWriteAreBypassed() throws Exception {
    List<NodeProcess> nodes = List.of(findLeaseHolder(), getNode("linker-2"));
    limitFileSize(nodes, "1");
    try {
      ingestDailyBatch();
    } finally {
      limitFileSize(nodes, "unlimited");
    }
    ingestDailyBatch();
    waitUntilRepaired();
  }

  @Test
  void unreachableSiteWithPendingRowsBlocksNobody() throws Exception {
    String site = SITES.getLast();
    List<NodeProcess> shufflers = cluster.local.getNodes(Role.SHUFFLER);
    List<NodeProcess> replicas = List.of(getNode(site + "-1"), getNode(site + "-2"));
    for (NodeProcess shuffler : shufflers) {
      shuffler.pause();
    }
    Future<JsonNode> upload = startUpload(site, 500);
    waitUntil("the commit", TIMEOUT, () -> readState().countUnpublishedBatches(site) == 1);
    for (NodeProcess replica : replicas) {
      replica.pause();
    }
    for (NodeProcess shuffler : shufflers) {
      shuffler.resume();
    }
    try {
      startUpload(SITES.getFirst(), 500).get();
      assertThat(readState().countUnpublishedBatches(site)).isEqualTo(1);
    } finally {
      for (NodeProcess replica : replicas) {
        replica.resume();
      }
    }
    assertThat(upload.get().path("status").asString()).isEqualTo("published");
  }

  @Test
  void pauseOfTwoLinkersStartsNoRelink() throws Exception {
    waitUntilRepaired();
    long modelVersion = readState().latestEpoch().getModelVersion();
    List<NodeProcess> linkers = List.of(getNode("linker-1"), getNode("linker-2"));
    for (NodeProcess linker : linkers) {
      linker.pause();
    }
    Thread.sleep(Duration.ofSeconds(15));
    for (NodeProcess linker : linkers) {
      linker.resume();
    }
    assertNoRelinkSince(modelVersion);
  }

  @Test
  void linkersThatAreReplacedOnceReadyLoseNoShard() throws Exception {
    waitUntilRepaired();
    long modelVersion = readState().latestEpoch().getModelVersion();
    for (var assignment :
        Shards.assignShards(List.of("linker-1", "linker-2", "linker-3")).entrySet()) {
      wipeNodes(assignment.getKey());
      assertThat(getDetail(assignment.getKey(), "shard_count"))
          .isGreaterThanOrEqualTo(Long.bitCount(assignment.getValue()));
    }
    assertNoRelinkSince(modelVersion);
  }

  @Test
  void leaseHolderNoticesLostFilesAndLoadsThemWhenTheyReturn() throws Exception {
    waitUntilRepaired();
    long modelVersion = readState().latestEpoch().getModelVersion();
    String holder = readState().lease().getHolder();
    // Without this site, no relink can replace the files.
    List<String> replicas = List.of(SITES.getLast() + "-1", SITES.getLast() + "-2");
    for (String replica : replicas) {
      getNode(replica).kill();
    }
    try {
      Map<Path, byte[]> contents = new HashMap<>();
      for (NodeProcess shuffler : cluster.local.getNodes(Role.SHUFFLER)) {
        try (Stream<Path> paths = Files.walk(shuffler.getDirectory().getDataDirectory())) {
          for (Path path : paths.filter(p -> p.getFileName().toString().length() == 64).toList()) {
            contents.put(path, Files.readAllBytes(path));
          }
        }
      }
      waitUntil(
          "the loss",
          TIMEOUT,
          () -> {
            for (Path path : contents.keySet()) {
              Files.deleteIfExists(path);
            }
            return getDetail(holder, "relink_required") == 1;
          });
      for (Map.Entry<Path, byte[]> file : contents.entrySet()) {
        Files.move(
            Files.write(cluster.directory.resolve("returned"), file.getValue()),
            file.getKey(),
            StandardCopyOption.ATOMIC_MOVE);
      }
      assertThat(
              startUpload(SITES.getFirst(), 500).get(2, TimeUnit.MINUTES).path("status").asString())
          .isEqualTo("published");
    } finally {
      cluster.startNodes(replicas.toArray(String[]::new));
    }
    assertNoRelinkSince(modelVersion);
  }

  @Test
  void epochOfTheOnlyLiveShufflerHasTwoCopies() throws Exception {
    waitUntilRepaired();
    long epoch = links.readLatestEpoch();
    NodeProcess holder = findLeaseHolder();
    String holderName = holder.getDescriptor().name();
    String peer = holderName.equals("shuffler-1") ? "shuffler-2" : "shuffler-1";
    List<NodeProcess> workers = cluster.local.getNodes(Role.AGGREGATOR);
    getNode(peer).kill();
    cluster.local.stop(workers);
    try {
      Future<JsonNode> upload = startUpload(SITES.getFirst(), 500);
      waitUntil("the wait", TIMEOUT, () -> getDetail(holderName, "single_copy_files") > 0);
      assertThat(links.readLatestEpoch()).isEqualTo(epoch);

      cluster.local.start(List.of(workers.getFirst()), TIMEOUT, _ -> {});
      assertThat(upload.get(2, TimeUnit.MINUTES).path("epoch").asLong()).isEqualTo(epoch + 1);
      LayoutManifest manifest;
      try (var shuffler = new NodeConnection(cluster.local, Role.SHUFFLER)) {
        manifest =
            LayoutManifest.parseFrom(shuffler.getControl().readState().latestEpoch().getLayout());
      }
      wipeNodes(holderName);
      Path files = holder.getDirectory().getDataDirectory().resolve(ShufflerFiles.DIRECTORY_NAME);
      waitUntil(
          "the layout is back from the worker",
          TIMEOUT,
          () ->
              Stream.of(manifest.getSegmentDigestsList(), manifest.getTombstoneDigestsList())
                  .flatMap(List::stream)
                  .allMatch(
                      digest -> Files.exists(files.resolve(ShufflerFiles.getFileName(digest)))));
    } finally {
      cluster.startNodes(peer);
      cluster.local.start(workers, TIMEOUT, _ -> {});
    }
    // The epoch's ledger of serials had one copy.
    waitUntil("the relink", TIMEOUT, () -> links.readLatestEpoch() > epoch + 1);
  }

  @Test
  void leaseHolderThatCannotReachASiteHandsOver() throws Exception {
    // The first shuffler's own description has the ports of the site's replicas swapped, so each
    // presents the other's certificate.
    ObjectNode network = readYaml(cluster.local.getDirectory().resolve("network.yaml"));
    List<JsonNode> replicas =
        network
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("organization").asString().equals(SITES.getFirst()))
            .toList();
    JsonNode port = replicas.getFirst().required("port");
    replicas.getFirst().asObject().set("port", replicas.getLast().required("port"));
    replicas.getLast().asObject().set("port", port);
    Path networkFile = cluster.local.getDirectory().resolve("partitioned.yaml");
    ConfigFiles.write(networkFile, network);
    Path configFile = getNode("shuffler-1").getDirectory().getConfigFile();
    ObjectNode config = readYaml(configFile);
    getNode("shuffler-1").kill();
    getNode("shuffler-2").kill();
    ConfigFiles.write(configFile, config.deepCopy().put("network", networkFile.toString()));
    try {
      cluster.startNodes("shuffler-1");
      waitUntil("the lease", TIMEOUT, () -> getDetail("shuffler-1", "relink_required") == 0);
      cluster.startNodes("shuffler-2");
      assertThat(
              startUpload(SITES.getFirst(), 500).get(2, TimeUnit.MINUTES).path("status").asString())
          .isEqualTo("published");
    } finally {
      getNode("shuffler-1").kill();
      ConfigFiles.write(configFile, config);
      cluster.startNodes("shuffler-1", "shuffler-2");
    }
    waitUntilRepaired();
  }

  @Test
  void misspelledSettingIsRefusedByTheCheckAndByRunningNodes() throws Exception {
    Path file = cluster.local.getDirectory().resolve("network.yaml");
    ObjectNode valid = readYaml(file);
    ObjectNode invalid = valid.deepCopy().put("version", valid.path("version").asLong() + 1);
    invalid.withObject("/settings/shuffler").put("model_revison", 1);
    ConfigFiles.write(file, invalid);
    try {
      CommandResult check = CommandResult.runCommand("network", "check", file);
      assertThat(check.exitStatus()).isOne();
      assertThat(check.errorOutput()).contains("settings.shuffler", "model_revison");
      for (NodeProcess shuffler : cluster.local.getNodes(Role.SHUFFLER)) {
        waitUntil(
            "the refusal",
            TIMEOUT,
            () ->
                Files.readString(shuffler.getLogFile()).contains("description: settings.shuffler"));
      }
    } finally {
      ConfigFiles.write(file, valid);
    }
    ingestDailyBatch();
  }

  private static ObjectNode readYaml(Path file) throws Exception {
    return ConfigFiles.parseTree(Files.readString(file)).asObject();
  }

  private static void assertNoRelinkSince(long modelVersion) throws Exception {
    ingestDailyBatch();
    waitUntilRepaired();
    assertThat(getDetail(readState().lease().getHolder(), "relinking")).isNotEqualTo(1);
    assertThat(readState().latestEpoch().getModelVersion()).isEqualTo(modelVersion);
  }

  @Test
  void keyRotationKeepsNearlyAllPersonsAndTheirIds() throws Exception {
    cluster.createSiteClient(SITES.getFirst()).rotateLinkageKey();
    var before = readPersons(links);
    ingestDailyBatch();
    waitUntil(
        "key version 2",
        TIMEOUT,
        () -> getDetail(findLeaseHolder().getDescriptor().name(), "key_version") == 2);
    waitUntilRepaired();
    var after = readPersons(links);
    assertThat(after.entrySet().stream().filter(before.entrySet()::contains).count())
        .isGreaterThan((long) (0.98 * before.size()));
  }

  private static boolean hasCrashed(NodeProcess node, String failpoint) throws Exception {
    return node.findProcess().isEmpty()
        && Files.readString(node.getLogFile()).contains("failpoint " + failpoint);
  }

  /** A limit of one byte makes each write fail, as on a full disk. */
  private static void limitFileSize(List<NodeProcess> nodes, String byteCount) throws Exception {
    for (NodeProcess node : nodes) {
      String pid = Long.toString(node.findProcess().orElseThrow().pid());
      var command = new ProcessBuilder("prlimit", "--pid", pid, "--fsize=" + byteCount + ":");
      assertThat(command.start().waitFor()).as("exit status of prlimit").isZero();
    }
  }

  private static PopulationWriter writeDailyBatch(int rowCount) throws Exception {
    batchNumber++;
    var files = new PopulationWriter(cluster.directory.resolve("day-" + batchNumber), false, false);
    files.writeDailyBatch(POPULATION, batchNumber, rowCount);
    return files;
  }

  private static void ingestDailyBatch() throws Exception {
    cluster.ingestFiles(writeDailyBatch(500));
  }

  private static Future<JsonNode> startUpload(String site, int rowCount) throws Exception {
    var file = writeDailyBatch(rowCount).getSiteFile(site);
    var upload = new FutureTask<>(() -> cluster.createSiteClient(site).ingestFile(file));
    Thread.startVirtualThread(upload);
    return upload;
  }

  private static void wipeNodes(String... names) throws Exception {
    for (String name : names) {
      getNode(name).kill();
      MoreFiles.deleteRecursively(getNode(name).getDirectory().getDataDirectory());
    }
    cluster.startNodes(names);
  }

  private static void waitUntilRepaired() throws Exception {
    waitUntil(
        "two copies of each shard and file, and no more",
        TIMEOUT,
        () ->
            getDetail(findLeaseHolder().getDescriptor().name(), "under_replicated_shards") == 0
                && hasAllFiles("shuffler-1")
                && hasAllFiles("shuffler-2")
                && haveAssignedShards());
  }

  private static boolean haveAssignedShards() throws InterruptedException {
    var masks = Shards.assignShards(List.of("linker-1", "linker-2", "linker-3"));
    for (Map.Entry<String, Long> mask : masks.entrySet()) {
      if (getDetail(mask.getKey(), "shard_count") != Long.bitCount(mask.getValue())) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasAllFiles(String shuffler) throws Exception {
    return getDetail(shuffler, "checked_epoch") == links.readLatestEpoch()
        && getDetail(shuffler, "missing_files") == 0;
  }

  private static NodeProcess findLeaseHolder() {
    return getNode(readState().lease().getHolder());
  }

  private static NetworkState readState() {
    return cluster.admin.getControl().readState();
  }

  private static NodeProcess getNode(String name) {
    return cluster.local.getNode(name);
  }

  /** Returns a number of a node's status details, or -1. */
  private static long getDetail(String node, String name) throws InterruptedException {
    return NodeMonitor.fetchHealth(getNode(node).getDescriptor())
        .map(health -> health.findPath(name).asLong(-1))
        .orElse(-1L);
  }
}
