package org.ruvale.shuffler.linkers;

import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.ruvale.node.TaskGroup;
import org.ruvale.wire.LinkerCopyRequest;
import org.ruvale.wire.LinkerPosition;
import org.ruvale.wire.LinkerRetainRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the linkers towards two current copies of each shard: it starts copies in the background
 * for linkers that are behind, empty or newly assigned, and deletes surplus copies afterwards.
 */
public final class ShardRepairer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardRepairer.class);

  private final LinkerClient linkers;
  private final Duration gracePeriod;
  private final TaskGroup tasks = new TaskGroup();
  private final Map<String, Future<?>> copyTasks = new ConcurrentHashMap<>();

  /** The time of the first failed copy to each linker that has lacked a shard ever since. */
  private final Map<String, Long> failingSinceNanos = new ConcurrentHashMap<>();

  /** Creates a repairer; a linker keeps its shards while it is down for {@code gracePeriod}. */
  public ShardRepairer(LinkerClient linkers, Duration gracePeriod) {
    this.linkers = linkers;
    this.gracePeriod = gracePeriod;
  }

  /**
   * Starts the repairs for the published position, without waiting for them.
   *
   * @param otherGenerations generations that are being built, whose shards must stay
   * @return the shards that have the position, for each linker that answered
   */
  public Map<String, Long> repairShards(LinkerPosition position, Set<Long> otherGenerations)
      throws IOException, InterruptedException {
    Map<String, Long> currentMasks = linkers.locateShards(position);
    Map<String, Long> assignedMasks = assignShards(currentMasks);
    long incompleteMask = 0;
    for (Map.Entry<String, Long> assignment : assignedMasks.entrySet()) {
      String linker = assignment.getKey();
      long missingMask = assignment.getValue() & ~currentMasks.getOrDefault(linker, 0L);
      incompleteMask |= missingMask;
      Future<?> copyTask = copyTasks.get(linker);
      if (missingMask != 0
          && currentMasks.containsKey(linker)
          && (copyTask == null || copyTask.isDone())) {
        copyTasks.put(
            linker, tasks.startTask(() -> copyShards(position, linker, missingMask, currentMasks)));
      }
    }
    for (String linker : currentMasks.keySet()) {
      long missingMask =
          assignedMasks.getOrDefault(linker, 0L) & ~currentMasks.getOrDefault(linker, 0L);
      var request =
          LinkerRetainRequest.newBuilder()
              .setLeaseToken(linkers.leaseToken())
              .setAwaitsCopies(
                  currentMasks.values().stream().anyMatch(mask -> (mask & missingMask) != 0));
      otherGenerations.forEach(generation -> request.putShardMasks(generation, -1));
      request.putShardMasks(
          position.getGeneration(), assignedMasks.getOrDefault(linker, 0L) | incompleteMask);
      try {
        linkers.callLinker(linker, stub -> stub.retainShards(request.build()));
      } catch (StatusRuntimeException e) {
        LOGGER.warn("Deleting the surplus shards of {} failed: {}", linker, e.getMessage());
      }
    }
    return currentMasks;
  }

  /**
   * Returns each linker's shards. One whose copies have failed for the grace period, as on a full
   * disk, keeps its own and retries them; until it has all, the others also hold two copies of
   * each.
   */
  private Map<String, Long> assignShards(Map<String, Long> currentMasks) {
    List<String> members =
        linkers.linkerNames().get().stream()
            .filter(linker -> linkers.health().getDowntime(linker).compareTo(gracePeriod) < 0)
            .toList();
    Map<String, Long> masks = Shards.assignShards(members);
    failingSinceNanos
        .keySet()
        .removeIf(linker ->
            (masks.getOrDefault(linker, 0L) & ~currentMasks.getOrDefault(linker, 0L)) == 0);
    long nowNanos = System.nanoTime();
    List<String> writableMembers =
        members.stream()
            .filter(linker ->
                nowNanos - failingSinceNanos.getOrDefault(linker, nowNanos)
                    <= gracePeriod.toNanos())
            .toList();
    Shards.assignShards(writableMembers)
        .forEach((linker, mask) -> masks.merge(linker, mask, (own, added) -> own | added));
    return masks;
  }

  private int copyShards(
      LinkerPosition position, String target, long missingMask, Map<String, Long> currentMasks) {
    int copiedCount = 0;
    for (int index = 0; index < Shards.SHARD_COUNT; index++) {
      int shard = index;
      List<String> sources =
          currentMasks.keySet().stream()
              .filter(linker -> Shards.containsShard(currentMasks.getOrDefault(linker, 0L), shard))
              .toList();
      if (Shards.containsShard(missingMask, shard) && !sources.isEmpty()) {
        String source = sources.get(shard % sources.size());
        LinkerCopyRequest request =
            LinkerCopyRequest.newBuilder()
                .setLeaseToken(linkers.leaseToken())
                .setGeneration(position.getGeneration())
                .setShard(shard)
                .setSource(source)
                .build();
        try {
          linkers.callLinker(target, Set.of(target, source), stub -> stub.copyShard(request));
          copiedCount++;
        } catch (StatusRuntimeException e) {
          LOGGER.warn("Copy of shard {} to {} failed: {}", shard, target, e.getMessage());
          failingSinceNanos.putIfAbsent(target, System.nanoTime());
          break;
        }
      }
    }
    if (copiedCount > 0) {
      LOGGER.info("Copied {} shards to {}", copiedCount, target);
    }
    return copiedCount;
  }

  @Override
  public void close() {
    tasks.close();
  }
}
