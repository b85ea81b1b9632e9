package org.ruvale.shuffler.linkers;

import com.google.common.collect.Maps;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.ruvale.node.TaskGroup;
import org.ruvale.shuffler.runtime.HealthMonitor;
import org.ruvale.wire.LinkerCompactRequest;
import org.ruvale.wire.LinkerMix;
import org.ruvale.wire.LinkerPosition;
import org.ruvale.wire.LinkerServiceGrpc;
import org.ruvale.wire.LinkerServiceGrpc.LinkerServiceBlockingStub;
import org.ruvale.wire.LinkerShards;
import org.ruvale.wire.LinkerShardsRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lease holder's client of all linkers. Thread-safe.
 *
 * @param workerFraction the part of each linker's workers that a job may use
 */
public record LinkerClient(
    Supplier<List<String>> linkerNames,
    HealthMonitor health,
    long leaseToken,
    double workerFraction) {
  private static final Logger LOGGER = LoggerFactory.getLogger(LinkerClient.class);

  /** For a linker that answers pings but makes no progress. */
  public static final Duration CALL_TIMEOUT = Duration.ofMinutes(5);

  public LinkerClient(Supplier<List<String>> linkerNames, HealthMonitor health, long leaseToken) {
    this(linkerNames, health, leaseToken, 1);
  }

  public LinkerClient withWorkerFraction(double fraction) {
    return new LinkerClient(linkerNames, health, leaseToken, fraction);
  }

  /** Returns the number of chunks to run at once on the linker that sent {@code response}. */
  int countWorkers(LinkerShards response) {
    return (int) Math.ceil(workerFraction * response.getWorkerCount());
  }

  public List<String> listLiveLinkers() {
    return health.filterLiveNodes(linkerNames.get());
  }

  public <T> T callLinker(String linker, Function<LinkerServiceBlockingStub, T> call) {
    return callLinker(linker, Set.of(linker), call);
  }

  /** Calls a linker, and fails as soon as one of {@code requiredLinkers} is down. */
  public <T> T callLinker(
      String linker, Set<String> requiredLinkers, Function<LinkerServiceBlockingStub, T> call) {
    return health.callWhileLive(
        requiredLinkers,
        () ->
            call.apply(
                LinkerServiceGrpc.newBlockingStub(health.getChannel(linker))
                    .withDeadlineAfter(CALL_TIMEOUT)));
  }

  /** Calls all live linkers in parallel, and returns the responses of those that succeeded. */
  <T> Map<String, T> callLiveLinkers(Function<LinkerServiceBlockingStub, T> call)
      throws IOException, InterruptedException {
    try (TaskGroup tasks = new TaskGroup()) {
      Map<String, Future<Optional<T>>> calls = new TreeMap<>();
      for (String linker : listLiveLinkers()) {
        calls.put(linker, tasks.startTask(() -> tryCall(linker, call)));
      }
      Map<String, T> responses = new TreeMap<>();
      for (Map.Entry<String, Future<Optional<T>>> entry : calls.entrySet()) {
        TaskGroup.awaitResult(entry.getValue())
            .ifPresent(response -> responses.put(entry.getKey(), response));
      }
      return responses;
    }
  }

  /** Returns, for each linker that answers, its shards that have {@code position}. */
  public Map<String, Long> locateShards(LinkerPosition position)
      throws IOException, InterruptedException {
    return getShardMasks(callLiveLinkers(stub -> stub.getShards(createRequest(position))));
  }

  static Map<String, Long> getShardMasks(Map<String, LinkerShards> responses) {
    return new TreeMap<>(Maps.transformValues(responses, LinkerShards::getShardMask));
  }

  /**
   * Has the live linkers erase the records that a published view has removed, from each shard with
   * its share of {@code minRecordCount}. A linker that fails does so after a later epoch.
   */
  public void compactShards(long viewId, int minRecordCount)
      throws IOException, InterruptedException {
    var request =
        LinkerCompactRequest.newBuilder()
            .setLeaseToken(leaseToken)
            .setViewId(viewId)
            .setMinRecordCount(Math.ceilDiv(minRecordCount, Shards.SHARD_COUNT))
            .build();
    var _ = callLiveLinkers(stub -> stub.compactShards(request));
  }

  /** Has every linker erase all records that {@code view} has removed; false if one could not. */
  public boolean eraseRemovedRecords(View view) throws IOException, InterruptedException {
    var request =
        LinkerCompactRequest.newBuilder()
            .setLeaseToken(leaseToken)
            .setViewId(view.message().getViewId())
            .setMinRecordCount(1)
            .setRequiresAllShards(true)
            .build();
    return callLiveLinkers(
            stub -> {
              var _ = view.openOnLinker(stub, leaseToken);
              return stub.compactShards(request);
            })
        .keySet()
        .containsAll(linkerNames.get());
  }

  /** Has {@code linker} read its frames from the source of {@code mix}. */
  public void stageMix(String linker, LinkerMix mix, long shardMask) {
    LinkerMix message = mix.toBuilder().setLeaseToken(leaseToken).setShardMask(shardMask).build();
    callLinker(linker, Set.of(linker, mix.getSource()), stub -> stub.stageMix(message));
  }

  /** Commits a staged mix, and returns the linker's shards that have it. */
  public long commitMix(String linker, LinkerPosition position) {
    return callLinker(linker, stub -> stub.commitMix(createRequest(position))).getShardMask();
  }

  private <T> Optional<T> tryCall(String linker, Function<LinkerServiceBlockingStub, T> call) {
    try {
      return Optional.of(callLinker(linker, call));
    } catch (StatusRuntimeException e) {
      LOGGER.warn("Call to {} failed: {}", linker, e.getMessage());
      return Optional.empty();
    }
  }

  private LinkerShardsRequest createRequest(LinkerPosition position) {
    return LinkerShardsRequest.newBuilder().setLeaseToken(leaseToken).setPosition(position).build();
  }
}
