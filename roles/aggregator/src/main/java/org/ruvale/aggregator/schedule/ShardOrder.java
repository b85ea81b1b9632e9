package org.ruvale.aggregator.schedule;

import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.ruvale.aggregator.link.SessionLinks;
import org.ruvale.config.NodeDescriptor;

/**
 * Admits a query's shards in the order of their leaders' names, on which all gateways agree. A
 * shard holds its memory until all shards have their inputs, so without a common order two queries
 * could each hold the memory for which the other waits.
 *
 * @param awaitPreviousShard blocks until the previous shard is admitted
 */
public record ShardOrder(Runnable awaitPreviousShard, Runnable signalNextShard) {
  private static final byte[] ADMITTED_SIGNAL = {1};

  /** Above all lanes of the row exchange. */
  private static final int LANE = Integer.MAX_VALUE;

  /** Connects the shard at {@code shardIndex} with its neighbors among {@code leaders}. */
  public static ShardOrder connectLeaders(
      SessionLinks links, List<NodeDescriptor> leaders, int shardIndex) {
    List<NodeDescriptor> ordered =
        leaders.stream().sorted(Comparator.comparing(NodeDescriptor::name)).toList();
    int rank = ordered.indexOf(leaders.get(shardIndex));
    return new ShardOrder(
        () -> {
          if (rank > 0) {
            links.openStream(ordered.get(rank - 1), LANE).receiveMessage();
          }
        },
        () -> {
          if (rank + 1 < ordered.size()) {
            links.openStream(ordered.get(rank + 1), LANE).sendMessage(ADMITTED_SIGNAL);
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
