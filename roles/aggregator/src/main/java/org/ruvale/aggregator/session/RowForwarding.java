package org.ruvale.aggregator.session;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.ruvale.aggregator.column.ChunkShare;
import org.ruvale.aggregator.column.Column;
import org.ruvale.aggregator.column.RowShareStore;
import org.ruvale.aggregator.layout.ChunkRows;
import org.ruvale.aggregator.layout.RowSet;
import org.ruvale.aggregator.link.PeerStream;
import org.ruvale.aggregator.link.SessionFailure;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.node.NodeContext;
import org.ruvale.wire.AggregatorFailure;
import org.ruvale.wire.AggregatorRowRequest;
import org.ruvale.wire.AggregatorRowRequest.ColumnRows;
import org.ruvale.wire.AggregatorSiteRows;
import org.ruvale.wire.ControlWatermark;

/**
 * Both ends of an {@link AggregatorRowRequest}, between two workers of one operator. The sizes of
 * its messages follow from the layout and the plan. Thread-safe.
 */
public final class RowForwarding {
  private static final int CHUNK_OVERHEAD_BYTES = 64;

  private record SiteRowsKey(ByteString rowSetId, String site) {}

  private final NodeContext context;
  private final RowShareStore store;
  private final Counter forwardedBytes;

  /** The other shards' rows of the sites that this worker fetches. */
  private final Cache<SiteRowsKey, List<ChunkRows>> peerRows =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(Runtime.getRuntime().maxMemory() / 50)
          .weigher((SiteRowsKey _, List<ChunkRows> chunks) ->
              CHUNK_OVERHEAD_BYTES * (chunks.size() + 3)
                  + chunks.stream().mapToInt(ChunkRows::countBytes).sum())
          .build();

  public RowForwarding(NodeContext context, RowShareStore store) {
    this.context = context;
    this.store = store;
    forwardedBytes = context.metrics().counter("ruvale.aggregator.forwarded.bytes");
  }

  RowShareStore getStore() {
    return store;
  }

  int getSitePosition(ControlWatermark site) {
    return context.network().getSitePosition(site.getSite());
  }

  /** Returns packed chunks by site and column. */
  List<List<List<ChunkShare>>> requestRows(
      PeerStream stream,
      Task task,
      InputPlan plan,
      List<ControlWatermark> sites,
      List<Column> columns)
      throws InvalidProtocolBufferException {
    AggregatorRowRequest request = createRequest(task, plan, sites, columns);
    stream.sendMessage(request.toByteArray());
    if (sites.isEmpty()) {
      return List.of();
    }
    List<List<ChunkRows>> allRows =
        sites.stream()
            .map(this::getSitePosition)
            .flatMap(position -> task.rowSets().stream().map(rowSet -> rowSet.getChunks(position)))
            .toList();
    for (int index : BitSet.valueOf(stream.receiveMessage()).stream().toArray()) {
      stream.sendMessage(
          AggregatorSiteRows.newBuilder()
              .addAllChunks(Lists.transform(allRows.get(index), ChunkRows::encodeRows))
              .build()
              .toByteArray());
    }
    List<List<List<ChunkShare>>> chunksBySite = new ArrayList<>();
    for (List<List<ChunkRows>> siteRows : Lists.partition(allRows, task.rowSets().size())) {
      long rowCount = sites.get(chunksBySite.size()).getRowCount();
      List<List<ChunkShare>> chunksByColumn = new ArrayList<>();
      for (ColumnRows column : request.getColumnsList()) {
        chunksByColumn.add(
            new PackedColumn(task, column, siteRows).receiveChunks(stream, rowCount));
      }
      chunksBySite.add(chunksByColumn);
    }
    return chunksBySite;
  }

  /** Answers the one request that another shard makes in a session. */
  void answerRequest(PeerStream stream, Task task, SessionFetches fetches)
      throws InvalidProtocolBufferException {
    AggregatorRowRequest request = AggregatorRowRequest.parseFrom(stream.receiveMessage());
    if (!request.getTaskDigest().equals(task.digest())) {
      throw new SessionFailure(
          AggregatorFailure.Kind.TRANSIENT, "Two shards derive different plans or layouts");
    }
    if (request.getSitesCount() == 0) {
      return;
    }
    List<ControlWatermark> sites =
        request.getSitesList().stream()
            .map(site -> NetworkState.getWatermark(task.epoch(), site))
            .toList();
    List<Column> columns =
        request.getColumnsList().stream()
            .map(column -> task.columns().get(column.getColumnIndex()))
            .toList();
    var _ = fetches.fetchColumns(sites, columns);
    var rowsBySite = Lists.partition(receiveRows(stream, request), request.getRowSetIdsCount());
    for (int site = 0; site < sites.size(); site++) {
      List<List<ChunkShare>> chunksByColumn = fetches.awaitIntactChunks(sites.get(site), columns);
      for (int column = 0; column < columns.size(); column++) {
        PackedColumn packed =
            new PackedColumn(task, request.getColumns(column), rowsBySite.get(site));
        forwardedBytes.increment((double) packed.sendChunks(stream, chunksByColumn.get(column)));
      }
      stream.flush();
    }
  }

  private static AggregatorRowRequest createRequest(
      Task task, InputPlan plan, List<ControlWatermark> sites, List<Column> columns) {
    var request =
        AggregatorRowRequest.newBuilder()
            .setTaskDigest(task.digest())
            .addAllSites(Lists.transform(sites, ControlWatermark::getSite))
            .addAllRowSetIds(Lists.transform(task.rowSets(), RowSet::getId));
    plan.missingSlicesByColumn()
        .forEach((columnIndex, slices) -> {
          if (columns.contains(task.columns().get(columnIndex))) {
            ColumnRows.Builder column = request.addColumnsBuilder().setColumnIndex(columnIndex);
            IntStream.range(0, task.rowSets().size())
                .filter(index -> task.rowSets().get(index).containsAnySlice(slices))
                .forEach(column::addRowSetIndexes);
          }
        });
    return request.build();
  }

  /** Returns the rows of each site in each row set, and asks only for those that are not cached. */
  private List<List<ChunkRows>> receiveRows(PeerStream stream, AggregatorRowRequest request)
      throws InvalidProtocolBufferException {
    List<SiteRowsKey> keys =
        request.getSitesList().stream()
            .flatMap(
                site -> request.getRowSetIdsList().stream().map(id -> new SiteRowsKey(id, site)))
            .toList();
    Map<SiteRowsKey, List<ChunkRows>> cachedRows = peerRows.getAllPresent(keys);
    BitSet unknownIndexes = new BitSet();
    IntStream.range(0, keys.size())
        .filter(index -> !cachedRows.containsKey(keys.get(index)))
        .forEach(unknownIndexes::set);
    stream.sendMessage(unknownIndexes.toByteArray());
    List<List<ChunkRows>> allRows = new ArrayList<>();
    for (SiteRowsKey key : keys) {
      List<ChunkRows> chunks = cachedRows.get(key);
      if (chunks == null) {
        chunks =
            AggregatorSiteRows.parseFrom(stream.receiveMessage()).getChunksList().stream()
                .map(ChunkRows::decodeRows)
                .toList();
        peerRows.put(key, chunks);
      }
      allRows.add(chunks);
    }
    return allRows;
  }
}
