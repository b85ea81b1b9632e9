package org.ruvale.aggregator;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * A worker's own settings. Memory is given in percent of the maximum heap; layouts need another 16
 * bytes for each record.
 *
 * @param sliceCachePercent replicated shares in layout order
 * @param rowCachePercent the sites' shares in row order
 * @param queryMemoryPercent the shares that running queries hold outside the caches
 * @param maxConcurrentBatches full batches of one query in flight on the triple that this worker
 *     leads; a large heap allows up to three times as many, to hide long round trips
 * @param maxQueuedQueries beyond this many unfinished queries, a new one is refused as overloaded
 * @param peerTimeoutMillis the least time without a worker's heartbeat after which their sessions
 *     fail
 */
public record AggregatorSettings(
    int sliceCachePercent,
    int rowCachePercent,
    int queryMemoryPercent,
    int maxConcurrentBatches,
    int maxQueuedQueries,
    int peerTimeoutMillis) {
  public static final AggregatorSettings DEFAULT =
      new AggregatorSettings(30, 10, 17, 12, 512, 1500);

  public AggregatorSettings {
    checkArgument(
        sliceCachePercent >= 0
            && rowCachePercent >= 0
            && queryMemoryPercent > 0
            && sliceCachePercent + rowCachePercent + queryMemoryPercent <= 80,
        "slice_cache_percent, row_cache_percent and query_memory_percent must add up to 1 to 80");
    checkArgument(
        maxConcurrentBatches > 0 && maxQueuedQueries > 0 && peerTimeoutMillis > 0,
        "max_concurrent_batches, max_queued_queries and peer_timeout_millis must be positive");
  }

  /** Returns {@code percent} of the maximum heap. */
  public static long computeHeapBytes(int percent) {
    return Runtime.getRuntime().maxMemory() / 100 * percent;
  }
}
