package org.ruvale.aggregator.session;

import io.grpc.Context;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.ruvale.aggregator.standby.HomeOutputs;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.engine.InputPlan;
import org.ruvale.engine.LeasedChunks;
import org.ruvale.engine.LoadedQuery;
import org.ruvale.engine.QueryAttempt;
import org.ruvale.engine.Session;
import org.ruvale.engine.ShareSource;
import org.ruvale.engine.TripleChannel;
import org.ruvale.engine.column.Column;
import org.ruvale.engine.layout.SliceRows;
import org.ruvale.wire.AggregatorSliceRowsKey;
import org.ruvale.wire.ControlWatermark;

/**
 * The sites' rows of one attempt, for this worker's leases and for the workers whose row owner it
 * is. Thread-safe.
 *
 * @param fetches the leases' common part of the sites' rows, once the query is loaded
 * @param sliceRows the other workers' slices for which this one stages rows, which no cache can
 *     evict
 */
record AttemptShares(
    RowSources sources,
    CompletableFuture<LoadedQuery> query,
    CompletableFuture<SessionFetches> fetches,
    Map<AggregatorSliceRowsKey, SliceRows> sliceRows)
    implements ShareSource {
  /**
   * Prefetched rows precede their lease's admission. This much is 25 planes of 42M rows at 6.7 GB.
   */
  private static final long MAX_PREFETCHED_BYTES = Runtime.getRuntime().maxMemory() / 50;

  static AttemptShares create(
      RowSources sources,
      CompletableFuture<LoadedQuery> query,
      HomeOutputs standbyOutputs,
      GatewayCall call) {
    Runnable checkOpen =
        () -> {
          if (call.getEnd().isDone()) {
            throw QueryAttempt.createCancellation();
          }
        };
    Context.CancellableContext calls = Context.ROOT.withCancellation();
    var _ = call.getEnd().thenRun(() -> calls.cancel(null));
    return new AttemptShares(
        sources,
        query,
        query.thenApply(loaded ->
            new SessionFetches(
                sources.store(),
                new StandbyClient(sources.client().context(), loaded, standbyOutputs, calls),
                loaded,
                checkOpen)),
        new ConcurrentHashMap<>());
  }

  @Override
  public void prefetchColumns(
      Session session, LoadedQuery query, List<Column> columns, List<NodeDescriptor> rowOwners) {
    List<ControlWatermark> sites =
        sources
            .client()
            .groupSites(query.epoch(), query.watermarks(), rowOwners)
            .getOrDefault(session.worker().self(), List.of());
    long bitCount =
        sites.stream().mapToLong(ControlWatermark::getRowCount).sum()
            * ColumnGroup.countPlanes(columns);
    if (bitCount > 0 && bitCount / Byte.SIZE <= MAX_PREFETCHED_BYTES) {
      // A site that is known to be down fails only this future, and again in fetchColumns.
      var _ = fetches.thenAccept(x -> x.fetchColumns(sites, columns));
    }
  }

  @Override
  public FetchedRows fetchColumns(
      Session session, LeasedChunks leased, InputPlan plan, List<NodeDescriptor> rowOwners) {
    TripleChannel channel = session.channel();
    RowExchange exchange =
        new RowExchange(session, sources.client(), channel.awaitResult(fetches), leased, rowOwners);
    FetchedShares fetched = exchange.collectRows(plan);
    if (!plan.missingSlicesByColumn().isEmpty()) {
      new ShareVerifier(sources.store()).verifyShares(fetched, channel);
    }
    return () -> new PermutedShares(fetched);
  }

  @Override
  public void dropRows() {
    var _ = query.thenAccept(x -> x.columns().forEach(sources.store()::invalidateColumn));
  }
}
