package org.ruvale.engine.layout;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.ruvale.controlclient.EpochNumber;
import org.ruvale.layout.LayoutReader;
import org.ruvale.node.Caches;
import org.ruvale.wire.ControlEpoch;

/**
 * The indexed layouts of the latest epoch and of recently used ones. A new epoch indexes only its
 * new segments, and of a large layout only this worker's shards. A segment and its slices are
 * unreachable as soon as their last layout is; see journal/decisions/layouts.md.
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

  private record Entry(ControlEpoch epoch, EpochLayout layout) {}

  private final LayoutReader reader;
  private final int maxSlotCount;
  private final Duration supersededIdleTimeout;
  private final Executor executor;
  private final SliceLoader sliceLoader;
  private final Cache<Shard, Shard> recentShards =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_RECENT_SHARD_COUNT)
          .expireAfterWrite(REQUESTED_IDLE_TIMEOUT)
          .build();
  private final Cache<ControlEpoch, CompletableFuture<EpochLayout>> requestedLayouts =
      createCache(REQUESTED_IDLE_TIMEOUT);
  private final Cache<ControlEpoch, EpochLayout> supersededLayouts;

  /** Is in neither cache, and never expires. */
  private volatile @Nullable Entry latestEntry;

  /** Keeps the slices of the next epoch reachable until that epoch is loaded. */
  private final AtomicReference<@Nullable Entry> unpublishedEntry = new AtomicReference<>();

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
    supersededLayouts = createCache(supersededIdleTimeout);
  }

  public CompletableFuture<ShardLayout> getShard(ControlEpoch epoch, Shard shard) {
    recentShards.put(shard, shard);
    return getLayout(epoch).thenApplyAsync(layout -> layout.loadShard(shard), executor);
  }

  private CompletableFuture<EpochLayout> getLayout(ControlEpoch epoch) {
    Entry latest = latestEntry;
    if (latest != null && latest.epoch().getLayoutDigest().equals(epoch.getLayoutDigest())) {
      return CompletableFuture.completedFuture(latest.layout());
    }
    EpochLayout superseded = supersededLayouts.getIfPresent(epoch);
    if (superseded != null) {
      scheduleCleanUp(supersededLayouts, supersededIdleTimeout);
      return CompletableFuture.completedFuture(superseded);
    }
    return requestLayout(epoch);
  }

  /**
   * Loads the newest epoch's layout, and keeps it until the next call.
   *
   * @param homeShard is indexed, like the shards of recent queries
   */
  public void loadLatest(ControlEpoch epoch, Shard homeShard) {
    EpochLayout layout = getLayout(epoch).join();
    indexShards(layout, homeShard);
    Entry next = new Entry(epoch, layout);
    Entry previous = latestEntry;
    if (previous != null) {
      supersededLayouts.put(previous.epoch(), previous.layout());
      scheduleCleanUp(supersededLayouts, supersededIdleTimeout);
    }
    latestEntry = next;
    supersededLayouts.invalidate(epoch);
    requestedLayouts.invalidate(epoch);
    var _ =
        unpublishedEntry.updateAndGet(
            entry -> entry != null && entry.epoch().getNumber() > epoch.getNumber() ? entry : null);
  }

  /**
   * Indexes a layout that control does not have yet, so that {@link #loadLatest} finds its slices.
   * No query can use that layout itself.
   */
  public void loadUnpublished(ControlEpoch epoch, Shard homeShard) {
    EpochLayout layout = readLayout(epoch);
    unpublishedEntry.set(new Entry(epoch, layout));
    indexShards(layout, homeShard);
  }

  private void indexShards(EpochLayout layout, Shard homeShard) {
    boolean isSmall = layout.countSlots() <= MAX_WHOLE_LAYOUT_BATCH_COUNT * maxSlotCount;
    var _ = layout.loadShard(isSmall ? Shard.WHOLE : homeShard);
    recentShards.asMap().keySet().forEach(layout::loadShard);
  }

  /** Evicts the layouts of these epochs. A running query keeps its own reference. */
  public void evictEpochs(Set<EpochNumber> epochNumbers) {
    for (Cache<ControlEpoch, ?> cache : List.of(supersededLayouts, requestedLayouts)) {
      cache.asMap().keySet().removeIf(epoch -> epochNumbers.contains(EpochNumber.fromEpoch(epoch)));
    }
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

  /** Shares one read among concurrent callers, and forgets a failed one. */
  private CompletableFuture<EpochLayout> requestLayout(ControlEpoch epoch) {
    CompletableFuture<EpochLayout> layout =
        Caches.getOrLoad(
            requestedLayouts,
            epoch,
            () -> CompletableFuture.supplyAsync(() -> readLayout(epoch), executor));
    scheduleCleanUp(requestedLayouts, REQUESTED_IDLE_TIMEOUT);
    return layout.whenComplete((_, error) -> {
      if (error != null) {
        requestedLayouts.asMap().remove(epoch, layout);
      }
    });
  }

  private EpochLayout readLayout(ControlEpoch epoch) {
    try {
      return new EpochLayout(reader.openSegments(epoch), maxSlotCount, sliceLoader);
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  private static <V> Cache<ControlEpoch, V> createCache(Duration idleTimeout) {
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumSize(MAX_LAYOUT_COUNT)
        .expireAfterAccess(idleTimeout)
        .build();
  }

  /** The cache itself would keep an expired layout on the heap until its next use. */
  private static void scheduleCleanUp(Cache<ControlEpoch, ?> cache, Duration idleTimeout) {
    CompletableFuture.delayedExecutor(idleTimeout.toMillis() + 1, MILLISECONDS)
        .execute(cache::cleanUp);
  }
}
