package org.ruvale.engine.layout;

import java.util.BitSet;
import org.ruvale.scheduling.TaskPlacement;

final class TestShards {
  private TestShards() {}

  /** Returns one of {@code shardCount} disjoint shards, which take turns with the tasks. */
  static Shard createShard(int shardCount, int index) {
    BitSet tasks = new BitSet();
    for (int task = index; task < TaskPlacement.TASK_COUNT; task += shardCount) {
      tasks.set(task);
    }
    return new Shard(tasks);
  }
}
