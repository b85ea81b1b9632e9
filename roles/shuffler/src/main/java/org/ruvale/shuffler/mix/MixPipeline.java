package org.ruvale.shuffler.mix;

import com.google.common.collect.Maps;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.ruvale.node.TaskGroup;
import org.ruvale.shuffler.linkers.LinkerClient;
import org.ruvale.shuffler.linkers.Shards;
import org.ruvale.wire.LinkerMix;
import org.ruvale.wire.LinkerPosition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends consecutive mixes to all linkers that are up to date. The linkers take turns to receive and
 * decrypt a mix, and the others read only their shards' frames from that one. Several mixes are
 * staged at once and committed in order. A linker that fails drops out, as long as each shard keeps
 * one copy.
 */
final class MixPipeline {
  private static final Logger LOGGER = LoggerFactory.getLogger(MixPipeline.class);
  private static final int MIN_IN_FLIGHT_MIX_COUNT = 8;
  private static final int IN_FLIGHT_MIXES_PER_LINKER = 2;

  /** Sends the ciphertexts of one mix. */
  interface Sender {
    /** Returns why {@code linker} did not stage the mix, or nothing if it did. */
    Optional<String> stageMix(String linker, long shardMask)
        throws IOException, InterruptedException;
  }

  private final LinkerClient linkers;
  private final TaskGroup tasks;

  /** For each mix in flight and each linker, the shards that have the mix once it is committed. */
  private final Queue<Map<String, Future<Long>>> inFlightCommits = new ArrayDeque<>();

  /** Empty until the first mix, since an epoch of withdrawals alone needs no linker. */
  private Map<String, Long> initialMasks = Map.of();

  private final Set<String> failedLinkers = ConcurrentHashMap.newKeySet();
  private Map<String, Future<Long>> lastCommits = Map.of();

  MixPipeline(LinkerClient linkers, TaskGroup tasks) {
    this.linkers = linkers;
    this.tasks = tasks;
  }

  void sendMix(LinkerMix header, Sender sender) throws IOException, InterruptedException {
    if (initialMasks.isEmpty()) {
      LinkerPosition position = header.getPreviousPosition();
      initialMasks =
          position.getMixCount() == 0
              ? Shards.assignShards(linkers.listLiveLinkers())
              : linkers.locateShards(position);
    }
    if (inFlightCommits.size()
        == Math.max(MIN_IN_FLIGHT_MIX_COUNT, IN_FLIGHT_MIXES_PER_LINKER * initialMasks.size())) {
      awaitOldestMix();
    }
    Map<String, Future<Long>> previousCommits = lastCommits;
    Map<String, Long> masks = listCurrentMasks();
    Future<Set<String>> staging = tasks.startTask(() -> stageMix(header, sender, masks));
    lastCommits = new HashMap<>();
    for (String linker : masks.keySet()) {
      Future<Long> previousCommit = previousCommits.get(linker);
      lastCommits.put(
          linker,
          tasks.startTask(() -> commitMix(linker, header.getPosition(), staging, previousCommit)));
    }
    inFlightCommits.add(lastCommits);
  }

  void awaitCompletion() throws IOException, InterruptedException {
    while (!inFlightCommits.isEmpty()) {
      awaitOldestMix();
    }
  }

  private void awaitOldestMix() throws IOException, InterruptedException {
    Map<String, Long> masks = new HashMap<>();
    for (Map.Entry<String, Future<Long>> commit : inFlightCommits.remove().entrySet()) {
      masks.put(commit.getKey(), TaskGroup.awaitResult(commit.getValue()));
    }
    Shards.requireAllShards(masks.values());
  }

  private Map<String, Long> listCurrentMasks() throws IOException {
    Map<String, Long> masks = new TreeMap<>(Maps.filterValues(initialMasks, mask -> mask != 0));
    masks.keySet().removeAll(failedLinkers);
    Shards.requireAllShards(masks.values());
    return masks;
  }

  /**
   * Returns the linkers that have staged the mix. If a source fails, the next linker replaces it.
   */
  private Set<String> stageMix(LinkerMix header, Sender sender, Map<String, Long> masks)
      throws IOException, InterruptedException {
    Set<String> stagedLinkers = new HashSet<>();
    List<String> pendingLinkers = new ArrayList<>(masks.keySet());
    while (!pendingLinkers.isEmpty()) {
      String source =
          pendingLinkers.remove(header.getPosition().getMixCount() % pendingLinkers.size());
      Optional<String> failure = sender.stageMix(source, masks.getOrDefault(source, 0L));
      if (failure.isPresent()) {
        logFailure(source, header.getPosition(), failure.get());
        continue;
      }
      stagedLinkers.add(source);
      LinkerMix reference =
          LinkerMix.newBuilder()
              .setPreviousPosition(header.getPreviousPosition())
              .setPosition(header.getPosition())
              .setSource(source)
              .build();
      Map<String, Future<Boolean>> fetches =
          Maps.toMap(
              pendingLinkers,
              linker ->
                  tasks.startTask(
                      () -> stageFrames(linker, reference, masks.getOrDefault(linker, 0L))));
      for (Map.Entry<String, Future<Boolean>> fetch : fetches.entrySet()) {
        if (TaskGroup.awaitResult(fetch.getValue())) {
          stagedLinkers.add(fetch.getKey());
        }
      }
      pendingLinkers.removeAll(stagedLinkers);
    }
    return stagedLinkers;
  }

  private boolean stageFrames(String linker, LinkerMix reference, long mask) {
    try {
      linkers.stageMix(linker, reference, mask);
      return true;
    } catch (StatusRuntimeException e) {
      logFailure(linker, reference.getPosition(), e.getMessage());
      return false;
    }
  }

  /** Waits for all stagings, because the source's commit frees the frames that the others read. */
  private long commitMix(
      String linker,
      LinkerPosition position,
      Future<Set<String>> staging,
      @Nullable Future<Long> previousCommit)
      throws IOException, InterruptedException {
    boolean isStaged = TaskGroup.awaitResult(staging).contains(linker);
    long mask = 0;
    try {
      if (isStaged && (previousCommit == null || TaskGroup.awaitResult(previousCommit) != 0)) {
        mask = linkers.commitMix(linker, position);
      }
    } catch (StatusRuntimeException e) {
      logFailure(linker, position, e.getMessage());
    }
    if (mask == 0) {
      failedLinkers.add(linker);
    }
    return mask;
  }

  private static void logFailure(String linker, LinkerPosition position, @Nullable String cause) {
    LOGGER.warn("{} failed on mix {}: {}", linker, position.getMixCount(), cause);
  }
}
