package org.ruvale.shuffler.epoch;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import org.ruvale.config.Role;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.linkers.LinkerClient;
import org.ruvale.shuffler.linkers.ShardRepairer;
import org.ruvale.shuffler.linkers.Shards;

/**
 * Repairs the linkers' shards of the published generation, and tells whether they are available,
 * awaited or lost. Only the publisher's thread calls it.
 */
final class ShardMonitor implements AutoCloseable {
  private static final Duration REPAIR_INTERVAL = Duration.ofSeconds(1);

  private final ShufflerContext context;
  private final LinkerClient linkers;
  private final ShardRepairer repairer;
  private boolean available = true;
  private long seenNanos = System.nanoTime();
  private long nextRepairNanos = System.nanoTime();

  ShardMonitor(ShufflerContext context, LinkerClient linkers) {
    this.context = context;
    this.linkers = linkers;
    repairer =
        new ShardRepairer(linkers, Duration.ofSeconds(context.getSettings().linkerGraceSeconds()));
  }

  /** Returns whether a live linker had each shard at the last check. */
  boolean areAvailable() {
    return available;
  }

  boolean areLost() {
    return !available && context.isLost(Role.LINKER, seenNanos);
  }

  /** Restarts the wait for missing shards. */
  void restartWait() {
    seenNanos = System.nanoTime();
  }

  /** Makes the next call of {@link #repairShards} check the shards, as of a new generation. */
  void expireCheck() {
    nextRepairNanos = System.nanoTime();
  }

  /** Checks and repairs the shards, unless it has just done so. */
  void repairShards(Generation generation, Set<Long> unpublishedGenerations)
      throws IOException, InterruptedException {
    if (generation.getPosition().getMixCount() == 0) {
      available = !linkers.listLiveLinkers().isEmpty();
    } else if (System.nanoTime() - nextRepairNanos >= 0) {
      Collection<Long> masks =
          repairer.repairShards(generation.getPosition(), unpublishedGenerations).values();
      nextRepairNanos = System.nanoTime() + REPAIR_INTERVAL.toNanos();
      context.status().setValue("under_replicated_shards", Shards.countShardsBelow(2, masks));
      if (available) {
        restartWait();
      }
      available = Shards.countShardsBelow(1, masks) == 0;
    }
  }

  @Override
  public void close() {
    repairer.close();
  }
}
