package org.ruvale.aggregator.schedule;

import java.util.List;
import java.util.function.Supplier;
import org.ruvale.aggregator.link.SessionLinks;
import org.ruvale.protocol.config.NodeDescriptor;

/**
 * Admits a query's shards in the order of their index. A shard holds its memory until all shards
 * have their inputs, so without a common order two queries could each hold the memory for which the
 * other waits.
 *
 * @param awaitPreviousShard blocks until the shard with the next lower index is admitted
 */
public record ShardOrder(Runnable awaitPreviousShard, Runnable signalNextShard) {
  private static final byte[] ADMITTED_SIGNAL = {1};

  /** Above all lanes of the row exchange. */
  private static final int LANE = Integer.MAX_VALUE;

  /** Connects the shard at {@code shardIndex} with its neighbors among {@code leaders}. */
  public static ShardOrder connectLeaders(
      SessionLinks links, List<NodeDescriptor> leaders, int shardIndex) {
    return new ShardOrder(
        () -> {
          if (shardIndex > 0) {
            links.openStream(leaders.get(shardIndex - 1), LANE).receiveMessage();
          }
        },
        () -> {
          if (shardIndex + 1 < leaders.size()) {
            links.openStream(leaders.get(shardIndex + 1), LANE).sendMessage(ADMITTED_SIGNAL);
          }
        });
  }

  /** Calls {@code awaitResources} once all earlier shards have theirs. */
  public <T> T admitShard(Supplier<T> awaitResources) {
    awaitPreviousShard.run();
    T resources = awaitResources.get();
    signalNextShard.run();
    return resources;
  }
}
