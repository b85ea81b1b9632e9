package org.ruvale.shuffler.mix;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.ruvale.protocol.node.TaskGroup;
import org.ruvale.protocol.wire.LinkerMix;
import org.ruvale.protocol.wire.LinkerPosition;
import org.ruvale.shuffler.linkers.LinkerClient;
import org.ruvale.shuffler.linkers.Shards;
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
  private static final int MAX_IN_FLIGHT_MIX_COUNT = 8;

  private final LinkerClient linkers;
  private final TaskGroup tasks;

  /** For each mix in flight and each linker, the shards that have the mix once it is committed. */
  private final Queue<Map<String, Future<Long>>> inFlightCommits = new ArrayDeque<>();

  private final Map<String, Long> initialMasks;
  private final Set<String> failedLinkers = ConcurrentHashMap.newKeySet();
  private Map<String, Future<Long>> lastCommits = Map.of();

  MixPipeline(LinkerClient linkers, LinkerPosition position, TaskGroup tasks)
      throws IOException, InterruptedException {
    this.linkers = linkers;
    this.tasks = tasks;
    initialMasks =
        position.getMixCount() == 0
            ? Shards.assignShards(linkers.listLiveLinkers())
            : linkers.locateShards(position);
    Shards.requireAllShards(initialMasks.values());
  }

  void sendMix(LinkerMix mix) throws IOException, InterruptedException {
    if (inFlightCommits.size() == MAX_IN_FLIGHT_MIX_COUNT) {
      awaitOldestMix();
    }
    Map<String, Future<Long>> previousCommits = lastCommits;
    Map<String, Future<Boolean>> stagings = startStagings(mix, listCurrentMasks());
    lastCommits = new HashMap<>();
    for (String linker : stagings.keySet()) {
      Future<Long> previousCommit = previousCommits.get(linker);
      lastCommits.put(
          linker,
          tasks.startTask(() -> commitMix(linker, mix.getPosition(), stagings, previousCommit)));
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

  /** Returns for each linker of {@code masks} whether it has staged the mix. */
  private Map<String, Future<Boolean>> startStagings(LinkerMix mix, Map<String, Long> masks) {
    String source = List.copyOf(masks.keySet()).get(mix.getPosition().getMixCount() % masks.size());
    LinkerMix reference =
        LinkerMix.newBuilder()
            .setPreviousPosition(mix.getPreviousPosition())
            .setPosition(mix.getPosition())
            .setSource(source)
            .build();
    Future<Boolean> decryption =
        tasks.startTask(() -> stageMix(source, mix, masks.getOrDefault(source, 0L)));
    Map<String, Future<Boolean>> stagings = new HashMap<>();
    // If the source fails, each other linker decrypts the mix itself.
    masks.forEach((linker, mask) ->
        stagings.put(
            linker,
            linker.equals(source)
                ? decryption
                : tasks.startTask(() ->
                    (TaskGroup.awaitResult(decryption) && stageMix(linker, reference, mask))
                        || stageMix(linker, mix, mask))));
    return stagings;
  }

  private boolean stageMix(String linker, LinkerMix mix, long mask) {
    try {
      linkers.stageMix(linker, mix, mask);
      return true;
    } catch (StatusRuntimeException e) {
      logFailure(linker, mix.getPosition(), e);
      return false;
    }
  }

  /** Waits for all stagings, because the source's commit frees the frames that the others read. */
  private long commitMix(
      String linker,
      LinkerPosition position,
      Map<String, Future<Boolean>> stagings,
      @Nullable Future<Long> previousCommit)
      throws IOException, InterruptedException {
    TaskGroup.awaitResults(List.copyOf(stagings.values()));
    long mask = 0;
    try {
      if (TaskGroup.awaitResult(requireNonNull(stagings.get(linker)))
          && (previousCommit == null || TaskGroup.awaitResult(previousCommit) != 0)) {
        mask = linkers.commitMix(linker, position);
      }
    } catch (StatusRuntimeException e) {
      logFailure(linker, position, e);
    }
    if (mask == 0) {
      failedLinkers.add(linker);
    }
    return mask;
  }

  private static void logFailure(String linker, LinkerPosition position, StatusRuntimeException e) {
    LOGGER.warn("{} failed on mix {}: {}", linker, position.getMixCount(), e.getMessage());
  }
}
