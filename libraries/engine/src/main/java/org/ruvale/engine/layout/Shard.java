package org.ruvale.engine.layout;

import java.util.BitSet;
import org.ruvale.scheduling.TaskPlacement;

/**
 * The chunks of some tasks. The slices of a segment belong to consecutive tasks, so a slice keeps
 * its task, and with it its home triples, across epochs.
 *
 * @param tasks must not be modified
 */
public record Shard(BitSet tasks) {
  public static final Shard WHOLE = new Shard(TaskPlacement.createAllTasks());

  boolean containsKey(int key) {
    return tasks.get(key % TaskPlacement.TASK_COUNT);
  }
}
