package org.ruvale.aggregator.column;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableList;
import com.google.common.hash.HashCode;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.ruvale.aggregator.column.ShareCall.ColumnRange;
import org.ruvale.engine.LoadedQuery;
import org.ruvale.engine.column.Column;
import org.ruvale.engine.column.ColumnAdmission;
import org.ruvale.node.NodeContext;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.wire.ControlWatermark;

/**
 * The sites' 2-of-2 shares in row order, from a bounded cache or else from the sites. A site's rows
 * are append-only, so a cached column needs only its last chunks after an ingest, and none after a
 * segment merge.
 */
public final class RowShareStore implements AutoCloseable {
  private static final int CHUNK_OVERHEAD_BYTES = 160;

  private record Key(List<String> committee, HashCode column, String site) {}

  private final NodeContext context;
  private final SiteClient client;
  private final Cache<Key, List<ChunkShare>> cache;
  private final ColumnAdmission admission = new ColumnAdmission();
  private final Counter fetchedBytes;

  public RowShareStore(
      NodeContext context, long maxCacheBytes, Predicate<String> hasStandbyShares) {
    this.context = context;
    client = new SiteClient(context, hasStandbyShares);
    fetchedBytes = context.metrics().counter("ruvale.aggregator.fetched.bytes");
    cache =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .softValues()
            .maximumWeight(maxCacheBytes / 1024)
            .weigher((Key _, List<ChunkShare> chunks) -> (int) (countBytes(chunks) / 1024 + 1))
            .build();
  }

  /**
   * Starts to obtain each site's contribution, in the order of the request's watermarks. A future
   * fails with a {@code SessionFailure} that names its site. If a site is needed and is known to be
   * down, this throws that failure before it asks any other site for work.
   */
  public List<CompletableFuture<SiteContribution>> requestContributions(ShareRequest request) {
    List<Column> admittedColumns =
        request.columns().stream()
            .filter(_ -> !LoadedQuery.isCacheFill(request.query()))
            .filter(column -> admission.admitColumn(column, request.query().getAttemptId()))
            .toList();
    List<SiteFetch> fetches =
        request.watermarks().stream()
            .map(watermark -> new SiteFetch(request, watermark, admittedColumns))
            .toList();
    for (SiteFetch fetch : fetches) {
      if (!fetch.missingRanges.isEmpty()) {
        client.checkReachable(fetch.watermark.getSite());
      }
    }
    return fetches.stream().map(SiteFetch::start).toList();
  }

  /** Returns whether no replica of {@code site} answers this worker's probes. */
  public boolean isOffline(String site) {
    return client.isOffline(site);
  }

  /** Drops a column's cached shares at every site, for all committees. */
  public void invalidateColumn(Column column) {
    cache.asMap().keySet().removeIf(key -> key.column().equals(column.digest()));
  }

  @Override
  public void close() {
    client.close();
  }

  private static long countBytes(List<ChunkShare> chunks) {
    return chunks.stream()
        .mapToLong(chunk -> CHUNK_OVERHEAD_BYTES + (long) chunk.words().length * Long.BYTES)
        .sum();
  }

  private static long countRows(List<ChunkShare> chunks) {
    return chunks.stream().mapToLong(ChunkShare::rowCount).sum();
  }

  /** The cached and the missing chunks of one site. */
  private final class SiteFetch {
    private final ShareRequest request;
    private final ControlWatermark watermark;
    private final List<Column> admittedColumns;
    private final List<List<ChunkShare>> chunksByColumn = new ArrayList<>();
    private final List<Integer> missingColumnIndexes = new ArrayList<>();
    private final List<ColumnRange> missingRanges = new ArrayList<>();

    SiteFetch(ShareRequest request, ControlWatermark watermark, List<Column> admittedColumns) {
      this.admittedColumns = admittedColumns;
      this.request = request;
      this.watermark = watermark;
      for (Column column : request.columns()) {
        List<ChunkShare> cached = findReusableChunks(column);
        if (cached.size() < ColumnSharing.getChunkCount(watermark.getRowCount())) {
          missingColumnIndexes.add(chunksByColumn.size());
          missingRanges.add(new ColumnRange(column, cached.size()));
        }
        chunksByColumn.add(cached);
      }
    }

    CompletableFuture<SiteContribution> start() {
      return missingRanges.isEmpty()
          ? CompletableFuture.completedFuture(createContribution())
          : CompletableFuture.supplyAsync(this::fetchMissingChunks, Thread::startVirtualThread);
    }

    /** Returns the cached prefix whose chunks have exactly the row counts of the watermark. */
    private List<ChunkShare> findReusableChunks(Column column) {
      List<ChunkShare> cached = cache.getIfPresent(createKey(column));
      if (cached == null) {
        return List.of();
      }
      int count = 0;
      while (count < cached.size()
          && cached.get(count).rowCount()
              == ColumnSharing.getRowCount(count, watermark.getRowCount())) {
        count++;
      }
      return cached.subList(0, count);
    }

    private SiteContribution fetchMissingChunks() {
      List<List<ChunkShare>> fetched = client.fetchChunks(request, watermark, missingRanges);
      for (int i = 0; i < missingRanges.size(); i++) {
        int columnIndex = missingColumnIndexes.get(i);
        List<ChunkShare> chunks =
            ImmutableList.<ChunkShare>builder()
                .addAll(chunksByColumn.get(columnIndex))
                .addAll(fetched.get(i))
                .build();
        chunksByColumn.set(columnIndex, chunks);
        fetchedBytes.increment((double) countBytes(fetched.get(i)));
        Column column = missingRanges.get(i).column();
        if (admittedColumns.contains(column)) {
          cache
              .asMap()
              .merge(
                  createKey(column),
                  chunks,
                  (older, newer) -> countRows(older) > countRows(newer) ? older : newer);
        }
      }
      return createContribution();
    }

    private Key createKey(Column column) {
      return new Key(
          request.query().getCommittee().getOperatorsList(), column.digest(), watermark.getSite());
    }

    private SiteContribution createContribution() {
      int sitePosition = context.network().getSitePosition(watermark.getSite());
      return new SiteContribution(sitePosition, List.copyOf(chunksByColumn));
    }
  }
}
