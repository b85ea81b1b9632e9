package org.ruvale.aggregator.layout;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import com.github.benmanes.caffeine.cache.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.ruvale.protocol.layout.LayoutReader;
import org.ruvale.protocol.wire.ControlEpoch;

/**
 * The indexed layouts of the latest epoch and of recently used ones. A new epoch indexes only its
 * new segments, and of a large layout only this worker's shards. A segment and its slices are
 * unreachable as soon as their last layout is; see journal/layouts.md.
 */
public final class LayoutCache {
  private static final int MAX_LAYOUT_COUNT = 6;

  /** For the queries that were admitted just before the next epoch. */
  private static final Duration SUPERSEDED_IDLE_TIMEOUT = Duration.ofSeconds(30);

  /** For a series of queries that name an older epoch. */
  private static final Duration REQUESTED_IDLE_TIMEOUT = Duration.ofMinutes(10);

  /** Up to this size a worker indexes all slices, so that it can take any shard at once. */
  private static final long MAX_WHOLE_LAYOUT_BATCH_COUNT = 64;

  private static final int MAX_RECENT_SHARD_COUNT = 2;

  private record Entry(ControlEpoch epoch, EpochLayout layout, Duration idleTimeout) {}

  private final LayoutReader reader;
  private final int maxSlotCount;
  private final Duration supersededIdleTimeout;
  private final Executor executor;
  private final SliceLoader sliceLoader;
  private final Cache<Shard, Shard> recentShards =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_RECENT_SHARD_COUNT)
          .expireAfterWrite(REQUESTED_IDLE_TIMEOUT)
          .build();
  private final AsyncLoadingCache<ControlEpoch, Entry> entries;

  /** Is not in {@code entries}, and never expires. */
  private volatile @Nullable Entry latestEntry;

  public LayoutCache(LayoutReader reader, int maxSlotCount, Executor executor) {
    this(reader, maxSlotCount, executor, SUPERSEDED_IDLE_TIMEOUT);
  }

  LayoutCache(
      LayoutReader reader, int maxSlotCount, Executor executor, Duration supersededIdleTimeout) {
    this.reader = reader;
    this.executor = executor;
    sliceLoader = new SliceLoader(executor);
    this.maxSlotCount = maxSlotCount;
    this.supersededIdleTimeout = supersededIdleTimeout;
    entries =
        Caffeine.newBuilder()
            .executor(executor)
            .maximumSize(MAX_LAYOUT_COUNT)
            .expireAfter(Expiry.accessing((ControlEpoch _, Entry entry) -> entry.idleTimeout()))
            // Without a scheduler, an expired entry stays until the next epoch.
            .scheduler(Scheduler.systemScheduler())
            .buildAsync(this::readEntry);
  }

  public CompletableFuture<ShardLayout> getShard(ControlEpoch epoch, Shard shard) {
    recentShards.put(shard, shard);
    return getLayout(epoch).thenApplyAsync(layout -> layout.loadShard(shard), executor);
  }

  private CompletableFuture<EpochLayout> getLayout(ControlEpoch epoch) {
    Entry latest = latestEntry;
    return latest != null && latest.epoch().getLayoutDigest().equals(epoch.getLayoutDigest())
        ? CompletableFuture.completedFuture(latest.layout())
        : entries.get(epoch).thenApply(Entry::layout);
  }

  /**
   * Loads the newest epoch's layout, and keeps it until the next call.
   *
   * @param homeShard is indexed, like the shards of recent queries
   */
  public void loadLatest(ControlEpoch epoch, Shard homeShard) {
    EpochLayout layout = getLayout(epoch).join();
    boolean isSmall = layout.countSlots() <= MAX_WHOLE_LAYOUT_BATCH_COUNT * maxSlotCount;
    var _ = layout.loadShard(isSmall ? Shard.WHOLE : homeShard);
    recentShards.asMap().keySet().forEach(layout::loadShard);
    Entry next = new Entry(epoch, layout, supersededIdleTimeout);
    Entry previous = latestEntry;
    if (previous != null) {
      entries.synchronous().put(previous.epoch(), previous);
    }
    latestEntry = next;
    entries.synchronous().invalidate(epoch);
  }

  /** Evicts the layouts of these epochs. A running query keeps its own reference. */
  public void evictEpochs(Set<Long> epochNumbers) {
    entries.asMap().keySet().removeIf(epoch -> epochNumbers.contains(epoch.getNumber()));
  }

  /** Returns the number of slots in the newest loaded layout. */
  public long countLatestSlots() {
    Entry latest = latestEntry;
    return latest == null ? 0 : latest.layout().countSlots();
  }

  /** Returns the number of those slots that this worker has indexed. */
  public long countIndexedSlots() {
    Entry latest = latestEntry;
    return latest == null ? 0 : latest.layout().countLoadedSlots();
  }

  private Entry readEntry(ControlEpoch epoch) throws IOException {
    EpochLayout layout = new EpochLayout(reader.openSegments(epoch), maxSlotCount, sliceLoader);
    return new Entry(epoch, layout, REQUESTED_IDLE_TIMEOUT);
  }
}
