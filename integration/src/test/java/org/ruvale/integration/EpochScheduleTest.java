package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.ruvale.integration.TestCluster.waitUntil;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.IngestOptions;
import org.ruvale.cluster.NetworkStatus;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.Role;
import org.ruvale.controlclient.EpochNumber;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.node.Failpoints;
import org.ruvale.shuffler.epoch.LinkageRegisters;
import org.ruvale.verification.NodeConnection;
import org.ruvale.verification.evaluation.LinkReader;
import org.ruvale.verification.oracle.EpochLinks;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlEpoch;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The policy of a real network, with a short interval. Each test leaves no batch unpublished. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("cluster")
@Tag("long")
class EpochScheduleTest {
  private static final Duration INTERVAL = Duration.ofSeconds(3);
  private static final Duration PAUSED_INTERVAL = Duration.ofDays(7);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final List<String> SITES = List.of("hospital", "clinic", "registry", "late");
  private static final String HEADER =
      "record_id,deleted,given_name,family_name,birth_date,record_type,start_date\n";

  private static TestCluster cluster;
  private static GatewayClient researcher;
  private static int nextRecordId;
  private static int liveRecordCount;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.start(
            "epoch-schedule",
            TestCluster.createOptions()
                .setSites(SITES)
                .setEpochInterval(PAUSED_INTERVAL)
                .setOrganizationCount(Role.SHUFFLER, 2)
                .setNodeCount(Role.AGGREGATOR, 1)
                .setNodeCount(Role.CONTROL, 3)
                .setNodeCount(Role.GATEWAY, 1)
                .setNetworkSetting(Role.SHUFFLER, "lease_seconds", 2));
    researcher = cluster.createProject("study");
    killNodes("shuffler-1", "shuffler-2");
    commitBatch("hospital", 20_000);
    commitBatch("clinic", 15_000);
    commitBatch("registry", 3000);
    startShufflersWithFailpoints();
    waitUntil(
        "three first loads wait for the fourth",
        TIMEOUT,
        () -> SITES.stream().limit(3).allMatch(cluster.admin.readSchedule()::hasDeferredBatches));
    for (String site : SITES.subList(0, 3)) {
      waitUntil(
          "the ciphertexts of a waiting first load",
          TIMEOUT,
          () ->
              listCiphertextFiles().stream()
                  .anyMatch(file -> file.getFileName().toString().contains(site)));
    }
    for (String site : SITES.subList(0, 3)) {
      setMixDelay(site, 0);
    }
    waitUntil(
        "three acknowledged loads",
        TIMEOUT,
        () -> cluster.admin.readSchedule().listAcknowledgedSites().size() == 3);
    for (String site : SITES.subList(0, 3)) {
      setMixDelay(site, null);
    }

    // A key rotation before the first epoch does not make an acknowledged batch need its site.
    killNodes("registry-1", "registry-2");
    cluster.createSiteClient("hospital").rotateLinkageKey();
    resumeEpochs();
    cluster.admin.waitUntilPublished(TIMEOUT);
    cluster.startNodes("registry-1", "registry-2");
    waitUntil("the rotation", TIMEOUT, () -> readLatestEpoch().getKeyVersion() == 2);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @AfterEach
  void checkThatEveryRecordIsLinkedOnce() throws Exception {
    long epoch = cluster.admin.waitUntilPublished(TIMEOUT);
    assertThat(LongStream.of(countLinkedRows(epoch)).sum()).isEqualTo(liveRecordCount);
    waitUntil(
        "two copies of each published file, and no other",
        TIMEOUT,
        EpochScheduleTest::hasExactArchive);
  }

  private static boolean hasExactArchive() throws IOException {
    Multiset<String> expected = HashMultiset.create();
    try (var shuffler = new NodeConnection(cluster.local, Role.SHUFFLER)) {
      for (String site : SITES) {
        for (ControlBatch batch : shuffler.getControl().listBatches(site, 0)) {
          for (long offset = 0; offset < batch.getRowCount(); offset += 16_384) {
            expected.add("ciphertexts.%s.%d".formatted(site, batch.getFirstRow() + offset), 2);
          }
        }
      }
    }
    return listCiphertextFiles().stream()
        .map(MoreFiles::getNameWithoutExtension)
        .collect(ImmutableMultiset.toImmutableMultiset())
        .equals(expected);
  }

  @Test
  void loneBatchStaysCommittedAndDelaysNobodyUntilItsSiteConsents() throws Exception {
    long epoch = researcher.fetchLatestEpoch();
    Path file = Files.writeString(cluster.directory.resolve("batch.csv"), HEADER + createRows(150));
    CommandResult command = cluster.runCommand("ingest --json --site registry " + file);
    String remedy = "--site registry --mix-delay 0";
    assertThat(command.exitStatus()).isEqualTo(3);
    assertThat(command.errorOutput()).contains(remedy);
    JsonNode batch = JsonMapper.shared().readTree(command.output());
    assertThat(batch.path("status").asString()).isEqualTo("committed");
    assertThat(batch.has("epoch")).isFalse();
    assertThat(Instant.parse(batch.path("next_epoch_at").asString()))
        .isBefore(Instant.now().plus(INTERVAL));
    waitUntil(
        "the gauge", TIMEOUT, () -> fetchDetail(findLeaseHolder(), "deferred_sites").asInt(0) == 1);
    assertThat(cluster.runCommand("epoch wait --timeout 4").errorOutput())
        .contains(remedy)
        .containsPattern("other sites must have [1-9]\\d* more new records");
    assertThat(researcher.fetchLatestEpoch()).isEqualTo(epoch);

    // Neither another site's withdrawal nor a mix that is too small for the batch waits for it.
    assertThat(waitForEpoch("hospital", commitRows("hospital", createWithdrawals(200, 1))))
        .isEqualTo(epoch + 1);
    assertThat(waitForEpoch("clinic", ingestUsualBatches())).isEqualTo(epoch + 2);
    assertThat(fetchReceipt("registry", batch).path("deferred").asBoolean()).isTrue();
    assertThat(runNewQuery().at("/incomplete/sites").toString()).contains("registry");

    assertThat(cluster.runCommand("site policy " + remedy).exitStatus()).isZero();
    assertThat(waitForEpoch("registry", batch)).isEqualTo(epoch + 3);
    assertThat(cluster.runCommand("site policy --site registry --network-mix-delay").exitStatus())
        .isZero();
  }

  @Test
  void batchesAreAcknowledgedWhileAnEpochIsBuiltIfTheNextMixCoversThem() throws Exception {
    long epoch = researcher.fetchLatestEpoch();
    startShufflersWithFailpoints();
    Path blockingFile = Files.createFile(cluster.directory.resolve("shuffler.epoch-mixed"));
    JsonNode first;
    JsonNode lone;
    JsonNode second;
    try {
      first = ingestUsualBatches();
      try (var shuffler = new NodeConnection(cluster.local, Role.SHUFFLER)) {
        waitUntil(
            "the cut",
            TIMEOUT,
            () ->
                LinkageRegisters.parsePlan(shuffler.getControl().readState()).getEpochNumber()
                    == epoch + 1);
      }
      // The mix that is already cut is no cover.
      lone = commitBatch("registry", 15);
      waitUntilDeferred("registry", lone);
      second = ingestUsualBatches();
      assertThat(researcher.fetchLatestEpoch()).isEqualTo(epoch);
    } finally {
      Files.delete(blockingFile);
    }
    assertThat(waitForEpoch("clinic", first)).isEqualTo(epoch + 1);
    assertThat(waitForEpoch("clinic", second)).isEqualTo(epoch + 2);
    JsonNode third = ingestUsualBatches();
    assertThat(waitForEpoch("registry", lone)).isBetween(epoch + 2, waitForEpoch("clinic", third));
  }

  @Test
  void withdrawalsArePublishedWithoutAnyLinker() throws Exception {
    long epoch = researcher.fetchLatestEpoch();
    killNodes("linker-1", "linker-2", "linker-3");
    try {
      assertThat(waitForEpoch("hospital", commitRows("hospital", createWithdrawals(300, 5))))
          .isEqualTo(epoch + 1);
      assertThat(listLinkedRecordIds(epoch + 1)).contains("r305").doesNotContain("r300", "r304");
    } finally {
      cluster.startNodes("linker-1", "linker-2", "linker-3");
    }
    assertThat(waitForEpoch("clinic", ingestUsualBatches())).isEqualTo(epoch + 2);
  }

  @Test
  @ExpectedToFail(
      value = "An epoch has all acknowledged batches, and an addition needs the linkers",
      withExceptions = AssertionError.class)
  void withdrawalBesideAnAcknowledgedAdditionIsPublishedWithoutAnyLinker() throws Exception {
    killNodes("linker-1", "linker-2", "linker-3");
    try {
      ingestUsualBatches();
      JsonNode batch = commitRows("hospital", createWithdrawals(400, 1));
      waitUntilAcknowledged("hospital", batch);
      Thread.sleep(INTERVAL.multipliedBy(3));
      assertThat(fetchReceipt("hospital", batch).path("status").asString()).isEqualTo("published");
    } finally {
      cluster.startNodes("linker-1", "linker-2", "linker-3");
    }
  }

  @Test
  void coverThatIsWithdrawnBeforeTheCutStillReachesTheLinkers() throws Exception {
    long epoch = researcher.fetchLatestEpoch();
    long[] before = countLinkedRows(epoch);
    int serialCount = readSerialCount();
    pauseEpochs();
    int firstId = nextRecordId;
    commitBatch("hospital", 100);
    JsonNode covered = ingestBatch("clinic", 75);
    waitUntilAcknowledged("hospital", commitRows("hospital", createWithdrawals(firstId, 100)));
    resumeEpochs();

    assertThat(waitForEpoch("clinic", covered)).isEqualTo(epoch + 1);
    assertThat(countLinkedRows(epoch + 1)).containsExactly(before[0], before[1] + 75, before[2], 0);
    assertThat(readSerialCount()).isEqualTo(serialCount + 175);
  }

  @Test
  void loneWithdrawalsArePublishedOnScheduleAndReachTheLinkersOnlyWithAMix() throws Exception {
    long epoch = researcher.fetchLatestEpoch();
    long[] before = countLinkedRows(epoch);
    int earlierCount = fetchUndisclosedCount(epoch);
    JsonNode batch = commitRows("clinic", createWithdrawals(20_000, 2500));
    assertThat(waitForEpoch("clinic", batch)).isEqualTo(epoch + 1);
    assertThat(countLinkedRows(epoch + 1))
        .containsExactly(before[0], before[1] - 2500, before[2], 0);
    int undisclosedCount = fetchUndisclosedCount(epoch + 1);
    assertThat(undisclosedCount).isEqualTo(earlierCount + 2500);

    // The hospital's 100 records cover about 165 of the clinic, and the clinic's 75 about 220.
    assertThat(waitForEpoch("clinic", ingestUsualBatches())).isEqualTo(epoch + 2);
    assertThat(undisclosedCount - fetchUndisclosedCount(epoch + 2))
        .isBetween(70, 120 + Math.min(earlierCount, 150));

    // They are no cover for another site's corrections.
    JsonNode corrections =
        commitRows(
            "hospital",
            IntStream.range(0, 20)
                .mapToObj(id -> "r" + id + ",false,,,,inpatient,2025-03-01\n")
                .collect(Collectors.joining()));
    assertThat(waitForEpoch("clinic", commitRows("clinic", createWithdrawals(22_500, 100))))
        .isEqualTo(epoch + 3);
    waitUntilDeferred("hospital", corrections);

    setMixDelay("clinic", 0);
    pauseEpochs();
    JsonNode consented = ingestBatch("clinic", 200);
    waitUntilAcknowledged("hospital", corrections);
    resumeEpochs();
    assertThat(fetchUndisclosedCount(waitForEpoch("clinic", consented))).isZero();
    setMixDelay("clinic", null);
  }

  @Test
  void withdrawalOvertakesABatchThatMayStillBeDeferred() throws Exception {
    killNodes("shuffler-1", "shuffler-2");
    try {
      String withdrawal = createWithdrawals(100, 1);
      String rows = createRows(100);
      commitRows("hospital", rows + withdrawal);
      commitBatch("clinic", 75);
      JsonNode repeated = commitRows("hospital", withdrawal);
      assertThat(repeated.findPath("withdrawn").asInt()).isEqualTo(1);
      assertThat(commitRows("hospital", withdrawal).get("batch_id"))
          .isNotNull()
          .isEqualTo(repeated.get("batch_id"));

      // This table stores only a withdrawal, but requires the batch of its unchanged rows.
      String secondWithdrawal = createWithdrawals(101, 1);
      commitRows("hospital", rows + secondWithdrawal);
      assertThat(commitRows("hospital", secondWithdrawal).findPath("withdrawn").asInt())
          .isEqualTo(1);
    } finally {
      cluster.startNodes("shuffler-1", "shuffler-2");
    }
  }

  @Test
  void acknowledgedBatchIsPublishedWithoutItsSiteAndItsShuffler() throws Exception {
    long epoch = researcher.fetchLatestEpoch();
    pauseEpochs();
    JsonNode batch = commitBatch("hospital", 100);
    JsonNode otherBatch = ingestBatch("clinic", 75);
    String holder = findLeaseHolder();
    killNodes("hospital-1", "hospital-2", holder);
    try {
      resumeEpochs();
      assertThat(waitForEpoch("clinic", otherBatch)).isEqualTo(epoch + 1);
      assertThat(cluster.admin.getControl().readState().countUnpublishedBatches("hospital"))
          .isZero();
    } finally {
      cluster.startNodes("hospital-1", "hospital-2", holder);
    }
    assertThat(waitForEpoch("hospital", batch)).isEqualTo(epoch + 1);
  }

  @Test
  void resultSaysWhenItsEpochWasCutAndWhenEachSiteContributed() throws Exception {
    Thread.sleep(Duration.ofSeconds(1));
    Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    commitBatch("hospital", 100);
    commitBatch("clinic", 75);
    cluster.admin.waitUntilPublished(TIMEOUT);
    JsonNode freshness = runNewQuery().path("freshness");
    Instant cutAt = Instant.parse(freshness.path("cut_at").asString());
    assertThat(cutAt).isBetween(start, Instant.now());
    assertThat(Instant.parse(freshness.at("/last_batch_at/clinic").asString()))
        .isBetween(start, cutAt);
    assertThat(Instant.parse(freshness.at("/last_batch_at/registry").asString())).isBefore(start);
  }

  @Test
  void successorFinishesAnEpochWhoseSitesHaveFailed() throws Exception {
    long epoch = researcher.fetchLatestEpoch();
    pauseEpochs();
    ingestUsualBatches();
    ingestBatch("registry", 15);
    killNodes("shuffler-1", "shuffler-2");
    resumeEpochs();
    NodeProcess shuffler = cluster.local.getNode("shuffler-1");
    shuffler.start(List.of(), List.of("-D" + Failpoints.PROPERTY + "=shuffler.mixes-sent"));
    waitUntil("the failpoint", TIMEOUT, () -> shuffler.findProcess().isEmpty());
    killNodes("registry-1", "registry-2");
    JsonNode batch = commitBatch("clinic", 75);
    try {
      cluster.startNodes("shuffler-1");
      commitBatch("hospital", 100);
      // The linkers have seen the recorded plan, so the later batches are not added to it.
      assertThat(waitForEpoch("clinic", batch)).isEqualTo(epoch + 2);
      assertThat(
              NetworkState.getWatermark(
                      cluster.admin.getControl().getEpoch(new EpochNumber(epoch + 1)), "registry")
                  .getBatchCount())
          .isEqualTo(cluster.admin.getControl().readState().getHead("registry").getBatchCount());
    } finally {
      cluster.startNodes("registry-1", "registry-2", "shuffler-2");
    }
  }

  @Test
  void epochWithLostCiphertextsWaitsForTheirSiteWhileAcknowledgementsGoOn() throws Exception {
    long epoch = researcher.fetchLatestEpoch();
    pauseEpochs();
    ingestUsualBatches();
    JsonNode batch = ingestBatch("registry", 15);
    killNodes("registry-1", "registry-2", "shuffler-1", "shuffler-2");
    for (Path file : listCiphertextFiles()) {
      Files.delete(file);
    }
    resumeEpochs();
    cluster.startNodes("shuffler-1", "shuffler-2");
    JsonNode laterBatch;
    try {
      waitUntil(
          "the gauge",
          TIMEOUT,
          () -> fetchDetail(findLeaseHolder(), "ciphertexts_unavailable").asInt(0) == 1);
      laterBatch = ingestUsualBatches();
      assertThat(researcher.fetchLatestEpoch()).isEqualTo(epoch);
    } finally {
      cluster.startNodes("registry-1", "registry-2");
    }
    assertThat(waitForEpoch("registry", batch)).isEqualTo(epoch + 1);
    assertThat(waitForEpoch("clinic", laterBatch)).isEqualTo(epoch + 2);
  }

  @Test
  void relinkNeedsNoUnreachableSite() throws Exception {
    // After the key rotation of the set-up, the shufflers pull their archive again.
    waitUntil("the archive", TIMEOUT, EpochScheduleTest::hasExactArchive);
    long epoch = researcher.fetchLatestEpoch();
    long[] before = countLinkedRows(epoch);
    pauseEpochs();
    JsonNode batch = ingestUsualBatches();
    ingestBatch("registry", 15);
    killNodes(
        "registry-1", "registry-2", "hospital-1", "hospital-2", "linker-1", "linker-2", "linker-3");
    for (NodeProcess linker : cluster.local.getNodes(Role.LINKER)) {
      MoreFiles.deleteRecursively(linker.getDirectory().getDataDirectory());
    }
    try {
      cluster.startNodes("linker-1", "linker-2", "linker-3");
      assertThat(waitForEpoch("clinic", batch)).isEqualTo(epoch + 1);
      assertThat(countLinkedRows(epoch + 1))
          .containsExactly(before[0] + 100, before[1] + 75, before[2] + 15, before[3]);
      cluster.startNodes("hospital-1", "hospital-2");
      resumeEpochs();
      assertThat(waitForEpoch("clinic", ingestUsualBatches())).isEqualTo(epoch + 2);
    } finally {
      cluster.startNodes("registry-1", "registry-2", "hospital-1", "hospital-2");
    }
  }

  @Test
  void batchesAreAcknowledgedWhileARelinkWaitsForASite() throws Exception {
    long epoch = researcher.fetchLatestEpoch();
    killNodes("registry-1", "registry-2", "linker-1", "linker-2", "linker-3");
    for (Path file : listCiphertextFiles()) {
      if (file.getFileName().toString().contains("registry")) {
        Files.delete(file);
      }
    }
    for (NodeProcess linker : cluster.local.getNodes(Role.LINKER)) {
      MoreFiles.deleteRecursively(linker.getDirectory().getDataDirectory());
    }
    JsonNode batch;
    try {
      cluster.startNodes("linker-1", "linker-2", "linker-3");
      waitUntil(
          "the loss",
          TIMEOUT,
          () -> fetchDetail(findLeaseHolder(), "relink_required").asInt(0) == 1);
      batch = ingestUsualBatches();
    } finally {
      cluster.startNodes("registry-1", "registry-2");
    }
    assertThat(waitForEpoch("clinic", batch)).isEqualTo(epoch + 1);
  }

  @Test
  void relinkPublishesTheOtherSitesWhileASiteIsExcluded() throws Exception {
    long epoch = researcher.fetchLatestEpoch();
    long[] before = countLinkedRows(epoch);
    pauseEpochs();
    JsonNode batch = ingestUsualBatches();
    JsonNode waiting = ingestBatch("registry", 15);
    killNodes("registry-1", "registry-2", "linker-1", "linker-2", "linker-3");
    for (NodeProcess linker : cluster.local.getNodes(Role.LINKER)) {
      MoreFiles.deleteRecursively(linker.getDirectory().getDataDirectory());
    }
    try {
      setNetworkField("/settings/shuffler", "excluded_sites", List.of("registry"));
      cluster.startNodes("linker-1", "linker-2", "linker-3");
      assertThat(waitForEpoch("clinic", batch)).isEqualTo(epoch + 1);
      assertThat(countLinkedRows(epoch + 1)).containsExactly(before[0] + 100, before[1] + 75, 0, 0);

      // Scheduled epochs follow, and a query over all sites names the excluded one.
      resumeEpochs();
      assertThat(waitForEpoch("clinic", ingestUsualBatches())).isEqualTo(epoch + 2);
      JsonNode result = runNewQuery();
      assertThat(result.path("sites")).hasToString("[\"hospital\",\"clinic\"]");
      assertThat(result.at("/incomplete/warning").asString())
          .isEqualTo("this epoch has no records of registry, late");
      // Each record is a person of its own.
      assertThat(result.findPath("count").asDouble())
          .as(result.toString())
          .isCloseTo((double) (before[0] + before[1] + 350), within(100.0));
      String query = "{sites: [clinic, registry], measure: {type: count}, epsilon: 1}";
      assertThatThrownBy(() -> researcher.runQuery(query))
          .hasMessageContainingAll("site_without_data", "excluded");
    } finally {
      cluster.startNodes("registry-1", "registry-2");
      setNetworkField("/settings/shuffler", "excluded_sites", List.of());
    }

    assertThat(waitForEpoch("registry", waiting)).isEqualTo(epoch + 3);
    assertThat(countLinkedRows(epoch + 3))
        .containsExactly(before[0] + 200, before[1] + 150, before[2] + 15, 0);
    assertThat(runNewQuery().at("/incomplete/sites")).hasToString("[\"late\"]");
  }

  /** It runs last, because the other nodes accept no further description without a restart. */
  @Test
  @Order(Integer.MAX_VALUE)
  void relinkAfterAnEncoderChangeTakesTheAcknowledgedBatches() throws Exception {
    pauseEpochs();
    JsonNode waiting = ingestUsualBatches();
    List<NodeProcess> replicas = cluster.local.getNodes(Role.SITE);
    cluster.local.stop(replicas);
    setNetworkField("/linkage", "expected_people", 1_234_567);
    cluster.local.start(replicas, TIMEOUT, _ -> {});
    int keyVersion =
        cluster.createSiteClient("clinic").rotateLinkageKey().path("key_version").asInt();

    assertThat(waitForEpoch("clinic", waiting)).isEqualTo(readLatestEpoch().getNumber());
    assertThat(readLatestEpoch().getKeyVersion()).isEqualTo(keyVersion);
  }

  @Test
  @Order(Integer.MAX_VALUE - 2)
  void noMixGivesASiteMoreThanItsShare() throws Exception {
    long epoch = readLatestEpoch().getNumber();
    pauseEpochs();
    JsonNode equalBatch = commitBatch("registry", 100);
    commitBatch("hospital", 100);
    ingestBatch("clinic", 100);
    waitUntilDeferred("registry", equalBatch);
    JsonNode largeBatch = commitBatch("registry", 2001);
    commitBatch("hospital", 2000);
    ingestBatch("clinic", 1500);
    waitUntilAcknowledged("registry", equalBatch);
    waitUntilDeferred("registry", largeBatch);
    resumeEpochs();
    assertThat(waitForEpoch("registry", equalBatch)).isEqualTo(epoch + 1);

    // Large batches of the other sites cover the deferred one, without any consent.
    pauseEpochs();
    commitBatch("hospital", 12_000);
    ingestBatch("clinic", 9000);
    waitUntilAcknowledged("registry", largeBatch);
    resumeEpochs();
    assertThat(waitForEpoch("registry", largeBatch)).isEqualTo(epoch + 2);
    // The shares of the first loads, and of all other traffic of the two large sites.
    double[] usualShares = {100.0 / 175, 75.0 / 175, 3.0 / 38, 0};
    for (long number = epoch + 1; number <= epoch + 2; number++) {
      long[] previous = countLinkedRows(number - 1);
      long[] current = countLinkedRows(number);
      double mixSize = LongStream.of(current).sum() - LongStream.of(previous).sum();
      for (int site = 0; site < SITES.size(); site++) {
        double share = (current[site] - previous[site]) / mixSize;
        assertThat(share / (1 - share))
            .isBetween(0.0, 2.5 * usualShares[site] / (1 - usualShares[site]));
      }
    }
  }

  /** It runs late, because it changes the sites' shares. */
  @Test
  @Order(Integer.MAX_VALUE - 1)
  void backfillAndLateFirstLoadArePublishedOnlyWholeAndDelayNothing() throws Exception {
    Path file = Files.writeString(cluster.directory.resolve("load.csv"), HEADER + createRows(5000));
    CommandResult command = cluster.runCommand("ingest --json --site late " + file);
    assertThat(command.exitStatus()).isEqualTo(3);
    assertThat(command.errorOutput()).contains("--site late --mix-delay 0");
    JsonNode firstLoad = JsonMapper.shared().readTree(command.output());
    int firstId = nextRecordId;
    String firstRows = createRows(200);
    String secondRows = createRows(1001);
    JsonNode backfill =
        commitRows(
            "registry", firstRows + secondRows + createRows(2799) + createWithdrawals(35_000, 40));
    waitUntil(
        "a deferred batch", TIMEOUT, () -> fetchReceipt("registry", backfill).has("deferred"));
    for (String site : List.of("registry", "late")) {
      JsonNode status = researcher.fetchDocument("/v1/status").at("/sites/" + SITES.indexOf(site));
      assertThat(status.path("deferred").asBoolean()).isTrue();
    }
    long epoch = readLatestEpoch().getNumber();
    Thread.sleep(INTERVAL.multipliedBy(2));
    assertThat(readLatestEpoch().getNumber()).isEqualTo(epoch);

    // A file waits for the backfill if it repeats many of its rows, or has none of its own.
    String repeatedRow = firstRows.lines().toList().getLast() + "\n";
    int dependentId = nextRecordId;
    JsonNode dependent = commitRows("registry", secondRows + createRows(10));

    // A later batch overtakes the backfill, and withdraws, corrects and repeats rows of it.
    long[] before = countLinkedRows(epoch);
    String corrections =
        IntStream.range(firstId + 50, firstId + 100)
            .mapToObj(id -> "r" + id + ",false,,,,inpatient,2025-03-01\n")
            .collect(Collectors.joining());
    JsonNode later =
        commitRows(
            "registry",
            createWithdrawals(firstId, 50)
                + corrections
                + firstRows.lines().toList().get(100)
                + "\nr35039,true,,,,,\n");
    JsonNode unchanged = commitRows("registry", repeatedRow);
    assertThat(publishUsualBatches(later))
        .isEqualTo(epoch + 1)
        .isEqualTo(waitForEpoch("registry", later));
    assertThat(countLinkedRows(epoch + 1))
        .containsExactly(before[0] + 2000, before[1] + 1500, before[2] + 50, 0);
    for (JsonNode batch : List.of(backfill, dependent, unchanged)) {
      JsonNode receipt = fetchReceipt("registry", batch);
      assertThat(receipt.path("status").asString()).isEqualTo("committed");
      assertThat(receipt.path("deferred").asBoolean()).isTrue();
    }
    assertThat(listLinkedRecordIds(epoch + 1))
        .contains("r35000", "r" + (firstId + 99), "r" + (firstId + 100))
        .doesNotContain("r" + dependentId, "r35039");
    JsonNode result = runNewQuery();
    assertThat(result.path("sites")).hasToString("[\"hospital\",\"clinic\",\"registry\"]");
    assertThat(result.at("/incomplete/sites")).hasToString("[\"registry\",\"late\"]");
    String warning = "no records of late; this epoch lacks a deferred batch of registry";
    assertThat(result.at("/incomplete/warning").asString()).contains(warning);
    assertThat(
            researcher
                .fetchResultRows(result.path("query_id").asString())
                .at("/rows/0/warning")
                .asString())
        .contains(warning);

    // No epoch needs a site with deferred rows, or the previous lease holder.
    String holder = findLeaseHolder();
    killNodes("late-1", "late-2", holder);
    assertThat(countLinkedRows(publishUsualBatches())[3]).isZero();
    cluster.startNodes("late-1", "late-2", holder);

    // A key rotation publishes no deferred row.
    int keyVersion =
        cluster.createSiteClient("hospital").rotateLinkageKey().path("key_version").asInt();
    waitUntil("the rotation", TIMEOUT, () -> readLatestEpoch().getKeyVersion() == keyVersion);
    assertThat(countLinkedRows(epoch + 3)).isEqualTo(countLinkedRows(epoch + 2));

    // The backfill's withdrawals count once they are sent in a file of their own.
    JsonNode repeated = commitRows("registry", "r35000,true,,,,,\n");
    assertThat(waitForEpoch("registry", repeated)).isEqualTo(epoch + 4);
    assertThat(listLinkedRecordIds(epoch + 4)).contains("r35001").doesNotContain("r35000");

    // A wrong row of a site with a deferred batch is repaired before its publication.
    startShufflersWithFailpoints();
    // The failpoint changes a row of the largest new person.
    List<String> ids = List.of("same-1", "same-2", "same-3");
    liveRecordCount += ids.size();
    String row = ",false,Odile,Vantongeren,1961-03-04,outpatient,2025-03-01\n";
    JsonNode onePerson = commitRows("registry", String.join(row, ids) + row);
    Path armedFile = Files.createFile(cluster.directory.resolve("shuffler.row-id"));
    assertThat(listLinkedRecordIds(publishUsualBatches(onePerson))).containsAll(ids);
    assertThat(armedFile).doesNotExist();

    // It is not published either while that site is down.
    List<String> laterIds = List.of("same-4", "same-5", "same-6", "same-7");
    liveRecordCount += laterIds.size();
    String laterRow = ",false,Ambrose,Quillfeather,1948-11-23,outpatient,2025-03-01\n";
    JsonNode laterPerson = commitRows("registry", String.join(laterRow, laterIds) + laterRow);
    pauseEpochs();
    ingestUsualBatches();
    waitUntilAcknowledged("registry", laterPerson);
    long checkedEpoch = readLatestEpoch().getNumber();
    killNodes("registry-1", "registry-2");
    try {
      Files.createFile(armedFile);
      resumeEpochs();
      waitUntil(
          "the check of the layout",
          TIMEOUT,
          () ->
              readLatestEpoch().getNumber() > checkedEpoch
                  || fetchDetail(findLeaseHolder(), "relink_required").asInt(0) == 1);
      assertThat(readLatestEpoch().getNumber()).isEqualTo(checkedEpoch);
    } finally {
      cluster.startNodes("registry-1", "registry-2");
    }
    assertThat(listLinkedRecordIds(waitForEpoch("registry", laterPerson))).containsAll(laterIds);

    // A site's own choice publishes its batches alone.
    assertThat(cluster.runCommand("site policy --site late --mix-delay 0").exitStatus()).isZero();
    assertThat(countLinkedRows(waitForEpoch("late", firstLoad))[3]).isEqualTo(5000);
    setMixDelay("registry", 0);
    long lastEpoch = waitForEpoch("registry", backfill);
    assertThat(waitForEpoch("registry", dependent)).isEqualTo(lastEpoch);
    assertThat(waitForEpoch("registry", unchanged)).isEqualTo(lastEpoch);
    assertThat(listLinkedRecordIds(lastEpoch))
        .doesNotHaveDuplicates()
        .contains("r" + dependentId)
        .doesNotContain("r" + firstId, "r35000");
    assertThat(runNewQuery().has("incomplete")).isFalse();
  }

  @Test
  void intervalOfZeroPublishesTheAcknowledgedBatchesAndThenTheDeferredOnes() throws Exception {
    pauseEpochs();
    JsonNode acknowledged = ingestUsualBatches();
    JsonNode deferred = commitBatch("registry", 100);
    waitUntilDeferred("registry", deferred);
    setNetworkField("/privacy", "epoch_interval_seconds", 0);
    try {
      assertThat(waitForEpoch("clinic", acknowledged))
          .isLessThan(waitForEpoch("registry", deferred));
    } finally {
      resumeEpochs();
      waitUntil(
          "one version of the description",
          TIMEOUT,
          () -> {
            Long version =
                NetworkConfig.read(cluster.local.getDirectory().resolve("network.yaml")).version();
            return NetworkStatus.fetch(cluster.admin).nodes().stream()
                .allMatch(node -> version.equals(node.networkVersion()));
          });
    }
  }

  @Test
  void refitRunsOnceAndFollowsTheEpochOfTheAcknowledgedBatches() throws Exception {
    long epoch = researcher.fetchLatestEpoch();
    pauseEpochs();
    JsonNode batch = ingestUsualBatches();
    setNetworkField("/settings/shuffler", "model_revision", 1);
    String holder = findLeaseHolder();
    waitUntil("the refit", TIMEOUT, () -> fetchDetail(holder, "relinking").asInt(0) == 1);
    Thread.sleep(INTERVAL.multipliedBy(2));
    resumeEpochs();
    assertThat(waitForEpoch("clinic", batch)).isEqualTo(epoch + 1);
    waitUntil("the refit's epoch", TIMEOUT, () -> researcher.fetchLatestEpoch() == epoch + 2);
    assertThat(Files.readString(cluster.local.getNode(holder).getLogFile()))
        .containsOnlyOnce("Refitting the model");
  }

  /** Release 0.1.0 leaves this state too: a recorded plan whose ciphertexts are not stored. */
  @Test
  void planAndBatchesFromBeforeTheScheduleArePublished() throws Exception {
    long epoch = researcher.fetchLatestEpoch();
    killNodes("shuffler-1", "shuffler-2");
    setNetworkField("/privacy", "epoch_interval_seconds", 0);
    JsonNode plannedBatch = commitBatch("registry", 100);
    NodeProcess shuffler = cluster.local.getNode("shuffler-1");
    shuffler.start(List.of(), List.of("-D" + Failpoints.PROPERTY + "=shuffler.mixes-sent"));
    waitUntil("the failpoint", TIMEOUT, () -> shuffler.findProcess().isEmpty());
    JsonNode waitingBatch = commitBatch("hospital", 100);
    commitBatch("clinic", 75);
    setNetworkField("/privacy", "epoch_interval_seconds", INTERVAL.toSeconds());
    cluster.startNodes("shuffler-1", "shuffler-2");
    assertThat(waitForEpoch("registry", plannedBatch)).isEqualTo(epoch + 1);
    assertThat(waitForEpoch("hospital", waitingBatch)).isEqualTo(epoch + 2);
  }

  /** Returns the epoch of a large batch of each large site, with {@code registryBatches}. */
  private static long publishUsualBatches(JsonNode... registryBatches) throws Exception {
    pauseEpochs();
    commitBatch("clinic", 1500);
    JsonNode batch = ingestBatch("hospital", 2000);
    for (JsonNode registryBatch : registryBatches) {
      waitUntilAcknowledged("registry", registryBatch);
    }
    resumeEpochs();
    return waitForEpoch("hospital", batch);
  }

  /** Acknowledges a batch of each large site, which cover each other. Returns the clinic's. */
  private static JsonNode ingestUsualBatches() throws Exception {
    commitBatch("hospital", 100);
    return ingestBatch("clinic", 75);
  }

  /** Sets an interval under which acknowledged batches stay unpublished. */
  private static void pauseEpochs() throws Exception {
    setNetworkField("/privacy", "epoch_interval_seconds", PAUSED_INTERVAL.toSeconds());
    Long version =
        NetworkConfig.read(cluster.local.getDirectory().resolve("network.yaml")).version();
    waitUntil(
        "the shufflers' description",
        TIMEOUT,
        () ->
            NetworkStatus.fetch(cluster.admin).nodes().stream()
                .filter(node ->
                    node.name().startsWith("shuffler")
                        && cluster.local.getNode(node.name()).findProcess().isPresent())
                .allMatch(node -> version.equals(node.networkVersion())));
  }

  private static void resumeEpochs() throws IOException {
    setNetworkField("/privacy", "epoch_interval_seconds", INTERVAL.toSeconds());
  }

  private static void setMixDelay(String site, @Nullable Integer seconds) throws Exception {
    cluster.createSiteClient(site).updatePolicy(policy -> policy.put("mix_delay_seconds", seconds));
  }

  private static void startShufflersWithFailpoints() throws Exception {
    for (NodeProcess shuffler : cluster.local.getNodes(Role.SHUFFLER)) {
      shuffler.kill();
      shuffler.start(
          List.of(), List.of("-D" + Failpoints.DIRECTORY_PROPERTY + "=" + cluster.directory));
    }
  }

  private static int readSerialCount() throws IOException {
    try (var shuffler = new NodeConnection(cluster.local, Role.SHUFFLER)) {
      return LinkageRegisters.parseState(shuffler.getControl().readState())
          .getGeneration()
          .getPosition()
          .getSerialCount();
    }
  }

  /** A repeated query would return its stored result, so each epoch gets another epsilon. */
  private static JsonNode runNewQuery() throws Exception {
    String query =
        "{variables: {seen: {aggregate: exists}}, cohort: seen, measure: {type: count}, epsilon: %d}"
            .formatted(readLatestEpoch().getNumber());
    return researcher.runQuery(query).parseBody();
  }

  private static ControlEpoch readLatestEpoch() {
    return cluster.admin.getControl().readState().latestEpoch();
  }

  private static long[] countLinkedRows(long epoch) throws IOException {
    try (LinkReader links = new LinkReader(cluster.local)) {
      return Arrays.stream(links.readLinks(epoch).personIds())
          .mapToLong(ids -> LongStream.of(ids).filter(id -> id != EpochLinks.NO_PERSON).count())
          .toArray();
    }
  }

  private static List<String> listLinkedRecordIds(long epoch) throws IOException {
    try (LinkReader links = new LinkReader(cluster.local)) {
      List<String> recordIds = new ArrayList<>();
      links.exportLinks(epoch, (_, recordId, _) -> recordIds.add(recordId));
      return recordIds;
    }
  }

  private static void setNetworkField(String parentPointer, String name, Object value)
      throws IOException {
    Path file = cluster.local.getDirectory().resolve("network.yaml");
    var network = (ObjectNode) ConfigFiles.parseTree(Files.readString(file));
    network.withObject(parentPointer).set(name, JsonMapper.shared().valueToTree(value));
    ConfigFiles.write(file, network.put("version", network.path("version").asLong() + 1));
  }

  private static void waitUntilDeferred(String site, JsonNode batch) throws Exception {
    waitUntil(
        "a deferred batch of " + site, TIMEOUT, () -> fetchReceipt(site, batch).has("deferred"));
  }

  private static JsonNode waitUntilAcknowledged(String site, JsonNode batch) throws Exception {
    return cluster.createSiteClient(site).waitUntilAcknowledged(batch, Instant.now().plus(TIMEOUT));
  }

  private static int fetchUndisclosedCount(long epoch) throws Exception {
    waitUntil(
        "the gauges", TIMEOUT, () -> fetchDetail(findLeaseHolder(), "epoch").asLong(0) == epoch);
    return fetchDetail(findLeaseHolder(), "undisclosed_withdrawals").asInt();
  }

  private static String findLeaseHolder() {
    return cluster.admin.getControl().readState().lease().getHolder();
  }

  private static JsonNode fetchDetail(String node, String name) throws InterruptedException {
    return NodeMonitor.fetchHealth(cluster.local.getNode(node).getDescriptor())
        .orElseThrow()
        .findPath(name);
  }

  private static List<Path> listCiphertextFiles() throws IOException {
    List<Path> files = new ArrayList<>();
    for (NodeProcess shuffler : cluster.local.getNodes(Role.SHUFFLER)) {
      try (var paths =
          Files.newDirectoryStream(
              shuffler.getDirectory().getDataDirectory().resolve("files"), "ciphertexts.*")) {
        paths.forEach(files::add);
      }
    }
    return files;
  }

  private static void killNodes(String... names) throws Exception {
    for (String name : names) {
      cluster.local.getNode(name).kill();
    }
  }

  private static String createRows(int rowCount) {
    StringBuilder rows = new StringBuilder();
    Random random = new Random(nextRecordId);
    for (int index = 0; index < rowCount; index++) {
      rows.append(
          "r%d,false,%s,%s,%s,outpatient,2025-03-01\n"
              .formatted(
                  nextRecordId++,
                  createName(random),
                  createName(random),
                  LocalDate.of(1940, 1, 2).plusDays(random.nextInt(20_000))));
    }
    liveRecordCount += rowCount;
    return rows.toString();
  }

  private static String createWithdrawals(int firstId, int count) {
    liveRecordCount -= count;
    return IntStream.range(firstId, firstId + count)
        .mapToObj(id -> "r" + id + ",true,,,,,\n")
        .collect(Collectors.joining());
  }

  private static String createName(Random random) {
    return random.ints(8, 'a', 'z' + 1).mapToObj(Character::toString).collect(Collectors.joining());
  }

  private static JsonNode commitBatch(String site, int rowCount) throws Exception {
    return commitRows(site, createRows(rowCount));
  }

  private static JsonNode commitRows(String site, String rows) throws Exception {
    return cluster
        .createSiteClient(site)
        .ingestBatch(
            BodyPublishers.ofString(HEADER + rows),
            new IngestOptions(null, false, false, TIMEOUT, List.of()));
  }

  private static JsonNode ingestBatch(String site, int rowCount) throws Exception {
    return waitUntilAcknowledged(site, commitBatch(site, rowCount));
  }

  private static JsonNode fetchReceipt(String site, JsonNode batch) throws Exception {
    return cluster.createSiteClient(site).fetchReceipt(batch);
  }

  private static long waitForEpoch(String site, JsonNode batch) throws Exception {
    waitUntil(
        "a published batch of " + site,
        TIMEOUT,
        () -> fetchReceipt(site, batch).path("status").asString().equals("published"));
    return fetchReceipt(site, batch).path("epoch").asLong();
  }
}
