package org.ruvale.control.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlAcquireLease;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlEmpty;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlLease;
import org.ruvale.wire.ControlLogEntry;
import org.ruvale.wire.ControlPublishEpoch;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlResponse;
import org.ruvale.wire.ControlWriteRegisters;

/** Applies requests to a {@link ControlState} as consecutive log entries, with a settable clock. */
final class StateTestDriver implements AutoCloseable {
  final ControlState state;
  long timeMillis = 1_000_000;
  long majorityLagMillis;
  long proposer = 1;
  long logIndex;
  String periodEpsilonCap = "";
  int formatVersion = ControlState.FORMAT_VERSION;

  List<String> describedNodes = List.of();
  Map<String, String> sitesByDescribedReplica = Map.of();

  StateTestDriver(Path directory) throws IOException {
    state = new ControlState(directory.resolve("working"), () -> {});
    state.loadCheckpoint(null, 0);
  }

  static ControlRequest.Builder createRequest() {
    return ControlRequest.newBuilder()
        .setRequestId(ByteString.copyFromUtf8(UUID.randomUUID().toString()));
  }

  static void assertRefused(ErrorCode code, Runnable operation) {
    assertThatThrownBy(operation::run)
        .isInstanceOfSatisfying(
            ControlException.class, refusal -> assertThat(refusal.getCode()).isEqualTo(code));
  }

  ControlResponse executeRequest(ControlRequest.Builder request) {
    return executeRequest("caller", request);
  }

  ControlResponse executeRequest(String caller, ControlRequest.Builder builder) {
    ControlRequest request = builder.build();
    ControlLogEntry entry =
        ControlLogEntry.newBuilder()
            .setFormatVersion(formatVersion)
            .setRequest(request)
            .setCallerName(caller)
            .setProposer(proposer)
            .setTimeMillis(timeMillis)
            .setMajorityTimeMillis(timeMillis - majorityLagMillis)
            .setPeriodEpsilonCap(periodEpsilonCap)
            .setPeriodMillis(Duration.ofDays(1).toMillis())
            .setEpochRetentionMillis(Duration.ofHours(1).toMillis())
            .setMaxRetainedEpochs(3)
            .setMaxPinDays(10)
            .addAllDescribedNodes(describedNodes)
            .putAllSitesByDescribedReplica(sitesByDescribedReplica)
            .build();
    ControlResponse response =
        Permissions.isCommand(request)
            ? state.applyEntry(entry, ++logIndex)
            : state.executeRead(request);
    if (response.hasError()) {
      throw new ControlException(response.getError());
    }
    return response;
  }

  ControlBatch commitBatch(String site, long sequence, String key) {
    ControlBatch.Builder batch =
        ControlBatch.newBuilder()
            .setSite(site)
            .setSequence(sequence)
            .setIdempotencyKey(key)
            .setDigest(ByteString.copyFromUtf8(key))
            .setRowCount(10);
    return executeRequest(createRequest().setCommitBatch(batch)).getBatches(0);
  }

  ControlLease acquireLease(String shuffler) {
    var acquire = ControlAcquireLease.newBuilder().setDurationMillis(2000);
    return executeRequest(shuffler, createRequest().setAcquireLease(acquire)).getLease();
  }

  ControlEpoch publishEpoch(ControlLease lease, long number, Map<String, Integer> batchCounts) {
    var epoch = ControlEpoch.newBuilder().setNumber(number).setLayout(ByteString.copyFromUtf8("x"));
    new TreeMap<>(batchCounts)
        .forEach((site, count) -> epoch.addWatermarksBuilder().setSite(site).setBatchCount(count));
    var publish = ControlPublishEpoch.newBuilder().setLeaseToken(lease.getToken()).setEpoch(epoch);
    return executeRequest(lease.getHolder(), createRequest().setPublishEpoch(publish)).getEpochs(0);
  }

  /** Publishes an epoch with all committed batches. */
  void publishNextEpoch() {
    publishEpoch(
        acquireLease("shuffler-1"),
        getNetwork().latestEpoch().getNumber() + 1,
        Maps.transformValues(getNetwork().heads(), head -> (int) head.getBatchCount()));
  }

  void publishEmptyEpoch() {
    publishEpoch(acquireLease("shuffler-1"), getNetwork().latestEpoch().getNumber() + 1, Map.of());
  }

  ControlRegister writeRegister(String key, long version, ByteString value) {
    var write = ControlWriteRegisters.newBuilder();
    write.addWritesBuilder().setKey(key).setVersion(version).setValue(value);
    return executeRequest(createRequest().setWriteRegisters(write)).getRegisters(0);
  }

  void expireEntries() {
    executeRequest(createRequest().setExpire(ControlEmpty.getDefaultInstance()));
  }

  NetworkState getNetwork() {
    return state.getView().network();
  }

  @Override
  public void close() {
    state.close();
  }
}
