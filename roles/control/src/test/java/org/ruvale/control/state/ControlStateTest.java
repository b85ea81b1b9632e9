package org.ruvale.control.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.control.state.StateTestDriver.assertRefused;
import static org.ruvale.control.state.StateTestDriver.createRequest;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.config.Role;
import org.ruvale.controlclient.ControlDigests;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.error.ErrorCode;
import org.ruvale.security.Principal;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlDeferredRows;
import org.ruvale.wire.ControlEmpty;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlLease;
import org.ruvale.wire.ControlPosition;
import org.ruvale.wire.ControlPublishEpoch;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.ControlWriteRegisters;
import org.ruvale.wire.ShufflerSiteStatus;

class ControlStateTest {
  private static final ByteString VALUE = ByteString.copyFromUtf8("value");

  @TempDir Path directory;
  private StateTestDriver driver;

  @BeforeEach
  void openState() throws IOException {
    driver = new StateTestDriver(directory);
  }

  @AfterEach
  void closeState() {
    driver.close();
  }

  @Test
  void batchesAreChainedDeduplicatedAndOrdered() {
    ControlBatch first = driver.commitBatch("a", 0, "one");
    assertThat(driver.commitBatch("a", 1, "one")).isEqualTo(first);
    assertRefused(ErrorCode.CONFLICT, () -> driver.commitBatch("a", 0, "two"));
    ControlBatch second = driver.commitBatch("a", 1, "two");
    assertThat(second.getFirstRow()).isEqualTo(10);
    assertThat(second.getChainedDigest())
        .isEqualTo(ControlDigests.chainBatch(first.getChainedDigest(), second.getDigest(), 10));
    assertThat(driver.getNetwork().getHead("a").getRowCount()).isEqualTo(20);
  }

  @Test
  void epochContainsEveryBatchOfItsPredecessorAndNoUncommittedOne() {
    driver.commitBatch("a", 0, "one");
    driver.timeMillis += 5;
    ControlBatch second = driver.commitBatch("a", 1, "two");
    ControlLease lease = driver.acquireLease("shuffler-1");
    ControlEpoch first = driver.publishEpoch(lease, 1, Map.of("a", 1, "b", 0));
    assertThat(driver.getNetwork().getHead("a").getUnpublishedSinceMillis())
        .isEqualTo(second.getCommittedAtMillis());
    for (Map<String, Integer> invalid : List.of(Map.of("a", 0), Map.of("b", 0), Map.of("a", 3))) {
      assertRefused(ErrorCode.INVALID_REQUEST, () -> driver.publishEpoch(lease, 2, invalid));
    }
    assertRefused(ErrorCode.CONFLICT, () -> driver.publishEpoch(lease, 1, Map.of("a", 2)));
    assertThat(driver.publishEpoch(lease, 2, Map.of("a", 2, "b", 0)).getContentDigest())
        .isNotEqualTo(first.getContentDigest());
    assertThat(driver.commitBatch("a", 0, "one").getEpoch()).isEqualTo(1);
    assertThat(driver.commitBatch("a", 0, "two").getEpoch()).isEqualTo(2);
  }

  @Test
  void epochContainsEveryAcknowledgedBatchAndOnlyItsSiteSeesTheAcknowledgement() {
    driver.commitBatch("a", 0, "one");
    driver.commitBatch("b", 0, "one");
    ControlLease lease = driver.acquireLease("shuffler-1");
    var write = ControlWriteRegisters.newBuilder().setLeaseToken(lease.getToken());
    ByteString status =
        ShufflerSiteStatus.newBuilder().setLegacyBatchCount(1).build().toByteString();
    write.addWritesBuilder().setKey("linkage/site/a").setValue(status);
    write.addWritesBuilder().setKey("linkage/site/b").setValue(status);
    driver.executeRequest("shuffler-1", createRequest().setWriteRegisters(write));

    for (Map<String, Integer> partial : List.of(Map.of("a", 1), Map.of("a", 0, "b", 1))) {
      assertRefused(ErrorCode.CONFLICT, () -> driver.publishEpoch(lease, 1, partial));
    }
    assertThat(driver.publishEpoch(lease, 1, Map.of("a", 1, "b", 1)).getNumber()).isOne();
    assertThat(readVisibleState(Role.SITE).listRegisters("linkage/"))
        .extracting(ControlRegister::getKey)
        .containsExactly("linkage/site/a");
    assertThat(readVisibleState(Role.AGGREGATOR).listRegisters("linkage/")).isEmpty();
  }

  @Test
  void batchThatIsAcknowledgedAfterACutIsDueInTheFollowingEpoch() {
    driver.commitBatch("a", 0, "before");
    driver.commitBatch("a", 1, "after");
    ControlLease lease = driver.acquireLease("shuffler-1");
    var status = ShufflerSiteStatus.newBuilder();
    status.addAcknowledgementsBuilder().setEndSequence(1).setDueEpoch(1);
    status.addAcknowledgementsBuilder().setFirstSequence(1).setEndSequence(2).setDueEpoch(2);
    var write = ControlWriteRegisters.newBuilder().setLeaseToken(lease.getToken());
    write.addWritesBuilder().setKey("linkage/site/a").setValue(status.build().toByteString());
    driver.executeRequest("shuffler-1", createRequest().setWriteRegisters(write));

    assertRefused(ErrorCode.CONFLICT, () -> driver.publishEpoch(lease, 1, Map.of("a", 0)));
    driver.publishEpoch(lease, 1, Map.of("a", 1));
    assertRefused(ErrorCode.CONFLICT, () -> driver.publishEpoch(lease, 2, Map.of("a", 1)));
    assertThat(driver.publishEpoch(lease, 2, Map.of("a", 2)).getNumber()).isEqualTo(2);
  }

  @Test
  void epochLacksOnlyUnpublishedRowsOfADeferredBatch() {
    driver.commitBatch("a", 0, "deferred");
    driver.commitBatch("a", 1, "acknowledged");
    ControlLease lease = driver.acquireLease("shuffler-1");
    var write = ControlWriteRegisters.newBuilder().setLeaseToken(lease.getToken());
    var status = ShufflerSiteStatus.newBuilder().setLegacyBatchCount(2).addDeferredSequences(0);
    write.addWritesBuilder().setKey("linkage/site/a").setValue(status.build().toByteString());
    driver.executeRequest("shuffler-1", createRequest().setWriteRegisters(write));

    assertRefused(ErrorCode.CONFLICT, () -> publishWithoutRows(lease, 1, 15));
    publishWithoutRows(lease, 1, 4);
    assertThat(driver.commitBatch("a", 0, "deferred").getEpoch()).isZero();
    assertThat(driver.commitBatch("a", 1, "acknowledged").getEpoch()).isOne();
    assertThat(driver.getNetwork().countUnpublishedBatches("a")).isOne();
    assertThat(driver.getNetwork().getHead("a").getUnpublishedSinceMillis())
        .isPositive()
        .isEqualTo(driver.commitBatch("a", 0, "deferred").getCommittedAtMillis());
    assertThat(readVisibleState(Role.GATEWAY).latestEpoch().getWatermarks(0).getDeferredList())
        .containsExactly(ControlDeferredRows.getDefaultInstance());

    assertRefused(ErrorCode.INVALID_REQUEST, () -> publishWithoutRows(lease, 2, 3));
    assertRefused(ErrorCode.INVALID_REQUEST, () -> publishWithoutRows(lease, 2, 15));
    driver.publishEpoch(lease, 2, Map.of("a", 2));
    assertThat(driver.commitBatch("a", 0, "deferred").getEpoch()).isEqualTo(2);
    assertThat(driver.getNetwork().getHead("a").getUnpublishedSinceMillis()).isZero();
    assertThat(driver.commitBatch("a", 1, "acknowledged").getEpoch()).isOne();
  }

  /**
   * Publishes two batches of 10 rows, without the rows from {@code firstRow} to its batch's end.
   */
  private void publishWithoutRows(ControlLease lease, long number, int firstRow) {
    var publish = ControlPublishEpoch.newBuilder().setLeaseToken(lease.getToken());
    long sequence = firstRow / 10;
    publish
        .getEpochBuilder()
        .setNumber(number)
        .addWatermarksBuilder()
        .setSite("a")
        .setBatchCount(2)
        .addDeferredBuilder()
        .setSequence(sequence)
        .setFirstRow(firstRow)
        .setEndRow(10 * (sequence + 1));
    driver.executeRequest(lease.getHolder(), createRequest().setPublishEpoch(publish));
  }

  @Test
  void previousLeaseHolderIsFenced() {
    ControlLease first = driver.acquireLease("shuffler-1");
    assertThat(driver.acquireLease("shuffler-2").getHolder()).isEqualTo("shuffler-1");
    driver.timeMillis += 2000;
    assertThat(driver.acquireLease("shuffler-2").getToken()).isGreaterThan(first.getToken());
    assertRefused(ErrorCode.FENCED, () -> driver.publishEpoch(first, 1, Map.of()));
    assertRefused(ErrorCode.FENCED, () -> driver.writeRegister("linkage/mix", 0, VALUE));
    driver.timeMillis -= Duration.ofHours(1).toMillis();
    assertThat(driver.acquireLease("shuffler-1").getHolder()).isEqualTo("shuffler-1");
  }

  @Test
  void registerWritesAreAtomicAndRetriesReturnTheFirstResponse() {
    var write = ControlWriteRegisters.newBuilder();
    write.addWritesBuilder().setKey("sites/one").setValue(VALUE);
    ControlRequest.Builder request = createRequest().setWriteRegisters(write.build());
    ControlRegister written = driver.executeRequest(request).getRegisters(0);
    assertThat(driver.executeRequest(request).getRegisters(0)).isEqualTo(written);

    write.addWritesBuilder(0).setKey("sites/two").setValue(VALUE);
    assertRefused(
        ErrorCode.CONFLICT, () -> driver.executeRequest(createRequest().setWriteRegisters(write)));
    assertThat(driver.getNetwork().registers().keySet()).containsExactly("sites/one");
    driver.writeRegister("sites/one", written.getVersion(), ByteString.EMPTY);
    assertThat(driver.getNetwork().registers()).isEmpty();
  }

  @Test
  void restoredHistoryIsRefusedEvenAfterItExceedsTheKnownIndex() throws IOException {
    driver.commitBatch("a", 0, "one");
    driver.publishEmptyEpoch();
    ControlState.View saved = driver.state.getView();
    long savedIndex = driver.logIndex;
    driver.state.createCheckpoint(directory.resolve("checkpoint"), savedIndex);
    driver.commitBatch("a", 1, "lost");
    ControlPosition known = driver.state.getView().position();

    driver.state.loadCheckpoint(directory.resolve("checkpoint"), savedIndex);
    assertThat(driver.state.getView()).isEqualTo(saved);
    driver.logIndex = savedIndex;
    driver.proposer++;
    driver.commitBatch("a", 1, "other");
    driver.commitBatch("a", 2, "another");
    ControlRequest.Builder read = createRequest().setGetPosition(ControlEmpty.getDefaultInstance());
    driver.executeRequest(read.setKnownPosition(saved.position()));
    assertRefused(
        ErrorCode.CONTROL_HISTORY_LOST, () -> driver.executeRequest(read.setKnownPosition(known)));
  }

  @Test
  void onlyAggregatorsReadAndWriteTheWrappedNoiseKeys() {
    String key = "aggregators/noise-keys";
    var write =
        ControlWriteRegisters.newBuilder().addWrites(ControlRegister.newBuilder().setKey(key));
    driver.writeRegister(key, 0, VALUE);
    for (Role role : Role.values()) {
      Principal caller = new Principal("node", role, "aggregators");
      assertThat(
              List.of(
                  Permissions.isAllowed(caller, createRequest().setWriteRegisters(write).build()),
                  Permissions.isAllowed(caller, createRequest().setGetRegister(key).build()),
                  readVisibleState(role).findRegister(key).isPresent()))
          .as(role.getLabel())
          .containsOnly(role == Role.AGGREGATOR);
    }
  }

  @Test
  void eachRoleSeesOnlyItsPartOfTheState() {
    driver.commitBatch("a", 0, "one");
    driver.commitBatch("b", 0, "one");
    driver.publishEpoch(driver.acquireLease("shuffler-1"), 1, Map.of("a", 1, "b", 1));
    for (String key : List.of("site/a/x", "site/b/x", "site/b/public/x", "sites/keys")) {
      driver.writeRegister(key, 0, VALUE);
    }

    NetworkState site = readVisibleState(Role.SITE);
    assertThat(site.heads().keySet()).containsExactly("a");
    assertThat(site.latestEpoch().getWatermarksList())
        .extracting(ControlWatermark::getSite)
        .containsExactly("a");
    assertThat(site.latestEpoch().getLayout().isEmpty()).isTrue();
    assertThat(site.registers().keySet()).containsExactly("site/a/x", "sites/keys");

    NetworkState gateway = readVisibleState(Role.GATEWAY);
    assertThat(gateway.getHead("a").getRowCount()).isZero();
    assertThat(gateway.latestEpoch().getWatermarks(0).getRowCount()).isZero();
    assertThat(gateway.latestEpoch().getLayout().isEmpty()).isTrue();
    assertThat(gateway.registers()).isEmpty();

    NetworkState aggregator = readVisibleState(Role.AGGREGATOR);
    assertThat(aggregator.latestEpoch()).isEqualTo(driver.getNetwork().latestEpoch());
    assertThat(aggregator.registers().keySet()).containsExactly("site/b/public/x");
  }

  private NetworkState readVisibleState(Role role) {
    Visibility visibility = new Visibility(new Principal("node", role, "a"));
    return NetworkState.EMPTY.applyUpdate(visibility.describeState(driver.state.getView(), 0));
  }
}
