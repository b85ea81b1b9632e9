package org.ruvale.shuffler.mix;

import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Future;
import org.ruvale.protocol.node.TaskGroup;
import org.ruvale.protocol.wire.LinkerMix;
import org.ruvale.protocol.wire.LinkerPosition;
import org.ruvale.shuffler.linkers.LinkerClient;
import org.ruvale.shuffler.linkers.Shards;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends consecutive mixes to all linkers that are up to date. Several mixes are staged at once and
 * committed in order. A linker that fails drops out, as long as each shard keeps one copy.
 */
final class MixPipeline {
  private static final Logger LOGGER = LoggerFactory.getLogger(MixPipeline.class);
  private static final int MAX_IN_FLIGHT_MIX_COUNT = 4;

  private final LinkerClient linkers;
  private final TaskGroup tasks;

  /** For each mix in flight and each linker, the shards that have the mix once it is committed. */
  private final Queue<Map<String, Future<Long>>> inFlightCommits = new ArrayDeque<>();

  private final Map<String, Long> initialMasks;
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
    lastCommits = new HashMap<>();
    for (String linker : initialMasks.keySet()) {
      lastCommits.put(linker, tasks.startTask(() -> sendToLinker(linker, mix, previousCommits)));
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

  private long sendToLinker(String linker, LinkerMix mix, Map<String, Future<Long>> previousCommits)
      throws IOException, InterruptedException {
    Future<Long> previousCommit = previousCommits.get(linker);
    long mask =
        previousCommit != null && previousCommit.isDone()
            ? TaskGroup.awaitResult(previousCommit)
            : initialMasks.getOrDefault(linker, 0L);
    if (mask == 0) {
      return 0;
    }
    try {
      linkers.stageMix(linker, mix, mask);
      if (previousCommit != null && TaskGroup.awaitResult(previousCommit) == 0) {
        return 0;
      }
      return linkers.commitMix(linker, mix.getPosition());
    } catch (StatusRuntimeException e) {
      LOGGER.warn("{} missed mix {}: {}", linker, mix.getPosition().getMixCount(), e.getMessage());
      return 0;
    }
  }
}
