package org.ruvale.shuffler.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.cluster.ClusterOptions;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.config.NetworkConfig;
import org.ruvale.controlclient.BatchStates;
import org.ruvale.controlclient.EpochSchedule;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.controlclient.Restores;
import org.ruvale.controlclient.SitePolicies;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlRestore;
import org.ruvale.wire.ControlUpdate;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.ShufflerPlan;
import org.ruvale.wire.ShufflerRestoreFloor;
import org.ruvale.wire.ShufflerSiteStatus;
import org.ruvale.wire.SitePolicy;

class BacklogTest {
  private static NetworkConfig network;

  @BeforeAll
  static void createNetwork(@TempDir Path directory) throws Exception {
    var options =
        new ClusterOptions()
            .setSites(List.of("north", "south"))
            .setEpochInterval(Duration.ofDays(1));
    network = LocalCluster.initialize(directory, options).getNetwork();
  }

  @Test
  void onlyAddedRecordsThatNoPublishedBatchCanHaveReplacedAreCover() {
    // Batch 1 adds 100 records. The published batch 2 replaces 30, and batch 3 withdraws 20 and
    // corrects 10.
    List<ControlBatch> batches = new ArrayList<>();
    for (long replacingRowCount : List.of(0L, 0L, 30L, 60L)) {
      batches.add(
          ControlBatch.newBuilder()
              .setSequence(batches.size())
              .setFirstRow(100L * batches.size())
              .setRowCount(100)
              .setReplacingRowCount(replacingRowCount)
              .setWithdrawalCount(batches.size() == 3 ? 20 : 0)
              .build());
    }
    var published =
        createWatermark("south", 300).toBuilder().setBatchCount(3).setReplacingRowCount(30);
    published.addDeferredBuilder().setSequence(1).setFirstRow(100).setEndRow(200);
    var state =
        ControlUpdate.newBuilder()
            .addHeads(createWatermark("south", 400).toBuilder().setBatchCount(4))
            .setLatestEpoch(ControlEpoch.newBuilder().setNumber(1).addWatermarks(published));
    var backlog =
        new Backlog(
            new EpochSchedule(network, NetworkState.EMPTY.applyUpdate(state.build())),
            new UnpublishedBatches((_, first) -> batches.subList((int) first, batches.size())),
            0,
            0);

    assertThat(new PendingMix(backlog, List.of()).listCandidates("south"))
        .extracting(MixPolicy.Candidate::counts)
        .containsExactly(new MixCounts(100, 70, 0), new MixCounts(80, 70, 20));
  }

  @Test
  void restoreBeforeTheFirstEpochRelinksOneSiteAloneOnlyWithItsConsent() {
    ControlWatermark north = createWatermark("north", 100);
    assertThat(createBacklog(createRestoredState(north)).isBelowRestoreFloor()).isFalse();

    var policy = SitePolicy.newBuilder().setMixDelayMillis(0).build();
    var consent = createRegister(SitePolicies.getRegisterKey("north"), policy);
    assertThat(
            createBacklog(createRestoredState(north).addRegisters(consent)).isBelowRestoreFloor())
        .isTrue();
    assertThat(
            createBacklog(createRestoredState(north, createWatermark("south", 100)))
                .isBelowRestoreFloor())
        .isTrue();
  }

  @Test
  void firstEpochAfterARestoreHasTheRecoveredBatchesOfALoneSite() {
    ControlWatermark north = createWatermark("north", 100);
    var acknowledgement = createAcknowledgement("south", 1000, 0);
    assertThat(
            createBacklog(createRestoredState(north).addRegisters(acknowledgement))
                .isBelowRestoreFloor())
        .isTrue();

    var plan = ShufflerPlan.newBuilder().setEpochNumber(1).addWatermarks(north).build();
    var recordedPlan = createRegister(LinkageRegisters.PLAN_KEY, plan);
    assertThat(
            createBacklog(createRestoredState(north).addRegisters(recordedPlan))
                .isBelowRestoreFloor())
        .isTrue();
  }

  @Test
  void relinkTakesTheBatchesThatASkippedSiteHadAtItsReport() {
    // South has committed batch 1 again before its report, and uploaded batch 2 after it.
    var restore = ControlRestore.newBuilder().putLateBatchCounts("south", 2);
    ControlWatermark.Builder published = createWatermark("south", 100).toBuilder();
    Backlog backlog = createLateBacklog(restore, published);
    assertThat(backlog.isBelowRestoreFloor()).isTrue();
    assertThat(backlog.getRequired("south"))
        .isEqualTo(createWatermark("south", 200).toBuilder().setBatchCount(2).build());

    // An epoch has deferred both.
    published.setBatchCount(3).setRowCount(300);
    published.addDeferredBuilder().setSequence(1).setFirstRow(100).setEndRow(200);
    published.addDeferredBuilder().setSequence(2).setFirstRow(200).setEndRow(300);
    backlog = createLateBacklog(restore, published);
    assertThat(backlog.isBelowRestoreFloor()).isTrue();
    assertThat(backlog.getRequired("south").getDeferredList())
        .containsExactly(published.getDeferred(1));

    var awaitingNorth = restore.clone().putSitesByMissingReplica("north-1", "north");
    assertThat(createLateBacklog(awaitingNorth, published).isBelowRestoreFloor()).isFalse();
    assertThat(createLateBacklog(restore, published.removeDeferred(0)).isBelowRestoreFloor())
        .isFalse();
  }

  @Test
  void returningSiteIsRelinkedOnlyForBatchesAcknowledgedBeforeItsExclusion() {
    var epoch =
        ControlEpoch.newBuilder()
            .setNumber(1)
            .setCutAtMillis(2000)
            .addWatermarks(createWatermark("north", 100))
            .addWatermarks(ControlWatermark.newBuilder().setSite("south").setExcluded(true));
    var state = ControlUpdate.newBuilder().setLatestEpoch(epoch);
    assertThat(createBacklog(state).changesExcludedRows()).isFalse();

    // Another shuffler has acknowledged the batch, with a clock that can be behind or ahead.
    state.addRegistersBuilder();
    for (long timeMillis : List.of(1000L, 3000L)) {
      state.setRegisters(0, createAcknowledgement("south", timeMillis, 0));
      assertThat(createBacklog(state).changesExcludedRows()).isTrue();
      state.setRegisters(0, createAcknowledgement("south", timeMillis, 1));
      assertThat(createBacklog(state).changesExcludedRows()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-400, 0, 400})
  void mixDelayEndsByControlsTime(long clockErrorDays) {
    long committedMillis = Duration.ofDays(1000).toMillis();
    long delayMillis = Duration.ofDays(7).toMillis();
    var policy = SitePolicy.newBuilder().setMixDelayMillis(delayMillis).build();
    var state =
        ControlUpdate.newBuilder()
            .addHeads(createWatermark("north", 100))
            .addRegisters(createRegister(SitePolicies.getRegisterKey("north"), policy));
    var batch = ControlBatch.newBuilder().setCommittedAtMillis(committedMillis).build();

    for (long ageMillis : List.of(delayMillis - 1, delayMillis)) {
      var backlog =
          new Backlog(
              new EpochSchedule(network, NetworkState.EMPTY.applyUpdate(state.build())),
              new UnpublishedBatches((_, _) -> List.of(batch)),
              committedMillis + ageMillis + Duration.ofDays(clockErrorDays).toMillis(),
              committedMillis + ageMillis);
      assertThat(backlog.hasConsented("north")).isEqualTo(ageMillis == delayMillis);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "100, 0, false, true",
    "100, 10, false, true",
    "100, 150, false, false",
    "1000, 100, false, true",
    "1000, 100, true, false"
  })
  void archiveIsNotReplayedIfWithdrawalsRemoveAnotherSitesCover(
      long firstAddedCount, long withdrawalCount, boolean isFirstBatchCut, boolean expected)
      throws Exception {
    // After the published batch 0, each site adds records twice, and south then withdraws some.
    Map<String, List<ControlBatch>> batches =
        Map.of(
            "north", createBatches(List.of(10_000L, 100L, 100L), 0),
            "south", createBatches(List.of(10_000L, firstAddedCount, 100L), withdrawalCount));
    var state = ControlUpdate.newBuilder();
    var plan = ShufflerPlan.newBuilder().setEpochNumber(2);
    for (String site : network.sites()) {
      List<ControlBatch> log = batches.get(site);
      state.getLatestEpochBuilder().setNumber(1).addWatermarks(createWatermark(site, log.get(0)));
      state.addHeads(createWatermark(site, log.getLast()));
      plan.addWatermarks(createWatermark(site, log.get(1)));
      var status = ShufflerSiteStatus.newBuilder();
      status.addAcknowledgementsBuilder().setFirstSequence(1).setEndSequence(2).setDueEpoch(2);
      status
          .addAcknowledgementsBuilder()
          .setFirstSequence(2)
          .setEndSequence(log.size())
          .setDueEpoch(isFirstBatchCut ? 3 : 2);
      state.addRegisters(createRegister(BatchStates.REGISTER_PREFIX + site, status.build()));
    }
    if (isFirstBatchCut) {
      state.addRegisters(createRegister(LinkageRegisters.PLAN_KEY, plan.build()));
    }
    var backlog =
        new Backlog(
            new EpochSchedule(network, NetworkState.EMPTY.applyUpdate(state.build())),
            new UnpublishedBatches(
                (site, first) -> batches.get(site).stream().skip(first).toList()),
            0,
            0);

    assertThat(BackgroundLinkage.canReplayArchive(backlog)).isEqualTo(expected);
  }

  /** Returns batches that add records, and one of withdrawals if {@code withdrawalCount > 0}. */
  private static List<ControlBatch> createBatches(List<Long> addedCounts, long withdrawalCount) {
    List<ControlBatch> batches = new ArrayList<>();
    var next = ControlBatch.newBuilder();
    for (long addedCount : addedCounts) {
      batches.add(next.setRowCount(addedCount).build());
      next.setSequence(batches.size()).setFirstRow(next.getFirstRow() + addedCount);
    }
    if (withdrawalCount > 0) {
      next.setRowCount(withdrawalCount).setWithdrawalCount(withdrawalCount);
      batches.add(next.setReplacingRowCount(withdrawalCount).build());
    }
    return batches;
  }

  private static ControlRegister createAcknowledgement(
      String site, long timeMillis, long latestEpoch) {
    var status =
        ShufflerSiteStatus.newBuilder()
            .setLegacyBatchCount(1)
            .setLegacyAcknowledgedAtMillis(timeMillis)
            .setLegacyLatestEpoch(latestEpoch);
    return createRegister(BatchStates.REGISTER_PREFIX + site, status.build());
  }

  private static ControlUpdate.Builder createRestoredState(ControlWatermark... heads) {
    var floor = ShufflerRestoreFloor.newBuilder().addAllWatermarks(List.of(heads)).build();
    return ControlUpdate.newBuilder()
        .addAllHeads(List.of(heads))
        .addRegisters(createRegister(LinkageRegisters.RESTORE_FLOOR_KEY, floor));
  }

  /** South has three batches of 100 rows. */
  private static Backlog createLateBacklog(
      ControlRestore.Builder restore, ControlWatermark.Builder published) {
    var state =
        ControlUpdate.newBuilder()
            .addHeads(createWatermark("south", 300).toBuilder().setBatchCount(3))
            .setLatestEpoch(ControlEpoch.newBuilder().setNumber(1).addWatermarks(published))
            .addRegisters(createRegister(Restores.REGISTER_KEY, restore.build()));
    return new Backlog(
        new EpochSchedule(network, NetworkState.EMPTY.applyUpdate(state.build())),
        new UnpublishedBatches((_, firstSequence) ->
            LongStream.range(firstSequence, 3)
                .mapToObj(sequence ->
                    ControlBatch.newBuilder()
                        .setSequence(sequence)
                        .setFirstRow(100 * sequence)
                        .setRowCount(100)
                        .build())
                .toList()),
        0,
        0);
  }

  private static Backlog createBacklog(ControlUpdate.Builder state) {
    return new Backlog(
        new EpochSchedule(network, NetworkState.EMPTY.applyUpdate(state.build())),
        new UnpublishedBatches((_, _) -> List.of(ControlBatch.getDefaultInstance())),
        Duration.ofDays(1).toMillis(),
        Duration.ofDays(1).toMillis());
  }

  private static ControlWatermark createWatermark(String site, long rowCount) {
    return ControlWatermark.newBuilder()
        .setSite(site)
        .setBatchCount(1)
        .setRowCount(rowCount)
        .build();
  }

  private static ControlWatermark createWatermark(String site, ControlBatch lastBatch) {
    return createWatermark(site, lastBatch.getFirstRow() + lastBatch.getRowCount()).toBuilder()
        .setBatchCount(lastBatch.getSequence() + 1)
        .setReplacingRowCount(lastBatch.getReplacingRowCount())
        .build();
  }

  private static ControlRegister createRegister(String key, Message value) {
    return ControlRegister.newBuilder().setKey(key).setValue(value.toByteString()).build();
  }
}
