package org.ruvale.aggregator.session;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.ruvale.aggregator.column.ChunkShare;
import org.ruvale.aggregator.column.Column;
import org.ruvale.aggregator.layout.ChunkRows;
import org.ruvale.aggregator.link.SessionFailure;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.rpc.AccessPolicy;
import org.ruvale.rpc.ResponseStreams;
import org.ruvale.security.Principal;
import org.ruvale.wire.AggregatorFailure.Kind;
import org.ruvale.wire.AggregatorPackedChunk;
import org.ruvale.wire.AggregatorRowRequest;
import org.ruvale.wire.AggregatorRowResponse;
import org.ruvale.wire.AggregatorRowServiceGrpc;
import org.ruvale.wire.ControlWatermark;

/** Forwards the rows of the sites that this worker owns to the other workers of its operator. */
public final class RowService extends AggregatorRowServiceGrpc.AggregatorRowServiceImplBase {
  private static final int CHUNK_OVERHEAD_BYTES = 64;

  private record SiteRowsKey(ByteString rowSetId, String site) {}

  private final Worker worker;
  private final OpenAttempts attempts;
  private final Counter forwardedBytes;
  private final Counter sentBytes;

  /** The other workers' rows of the sites that this worker fetches. */
  private final Cache<SiteRowsKey, List<ChunkRows>> peerRows =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(Runtime.getRuntime().maxMemory() / 50)
          .weigher((SiteRowsKey _, List<ChunkRows> chunks) ->
              CHUNK_OVERHEAD_BYTES * (chunks.size() + 3)
                  + chunks.stream().mapToInt(ChunkRows::countBytes).sum())
          .build();

  public RowService(Worker worker, OpenAttempts attempts) {
    this.worker = worker;
    this.attempts = attempts;
    forwardedBytes = worker.metrics().counter("ruvale.aggregator.forwarded.bytes");
    sentBytes = worker.metrics().counter("ruvale.aggregator.sent.bytes");
  }

  /** Another operator would get its second share of a column. */
  public static AccessPolicy createAccessPolicy(Principal self) {
    return new AccessPolicy().allowPeers(AggregatorRowServiceGrpc.getReadRowsMethod(), self);
  }

  @Override
  public void readRows(
      AggregatorRowRequest request, StreamObserver<AggregatorRowResponse> observer) {
    ResponseStreams.sendResponses(
        observer,
        worker.computeThreads(),
        sink -> {
          try {
            sendRows(request, sink);
          } catch (StatusRuntimeException e) {
            throw e;
          } catch (RuntimeException | Error e) {
            SessionFailure failure =
                worker.handleFailure(
                    e instanceof CompletionException ? requireNonNull(e.getCause()) : e);
            sink.accept(
                AggregatorRowResponse.newBuilder().setFailure(failure.getFailure()).build());
          }
        });
  }

  private void sendRows(AggregatorRowRequest request, Consumer<AggregatorRowResponse> sink) {
    QueryAttempt attempt = attempts.awaitAttempt(request.getAttemptId());
    LoadedQuery query = attempt.getQuery().join();
    if (!request.getQueryDigest().equals(query.digest())) {
      throw new SessionFailure(Kind.TRANSIENT, "Two triples derive different plans or epochs");
    }
    List<ControlWatermark> sites =
        request.getSitesList().stream()
            .map(site -> NetworkState.getWatermark(query.epoch(), site))
            .toList();
    List<Column> columns =
        request.getColumnsList().stream()
            .map(column -> query.columns().get(column.getColumnIndex()))
            .toList();
    SessionFetches fetches = attempt.getFetches().join();
    var _ = fetches.fetchColumns(sites, columns);
    BitSet unknownIndexes = new BitSet();
    var rowsBySite =
        Lists.partition(listRows(request, unknownIndexes), request.getRowSetIdsCount());
    if (!unknownIndexes.isEmpty()) {
      ByteString indexes = ByteString.copyFrom(unknownIndexes.toByteArray());
      sink.accept(AggregatorRowResponse.newBuilder().setUnknownSiteRows(indexes).build());
      return;
    }
    for (int site = 0; site < sites.size(); site++) {
      List<List<ChunkShare>> chunksByColumn = fetches.awaitIntactChunks(sites.get(site), columns);
      for (int column = 0; column < columns.size(); column++) {
        var packed = new PackedColumn(query, request.getColumns(column), rowsBySite.get(site));
        List<ChunkShare> chunks = chunksByColumn.get(column);
        for (int index = 0; index < chunks.size(); index++) {
          AggregatorPackedChunk chunk = packed.packChunk(chunks.get(index), index);
          forwardedBytes.increment(chunk.getWords().size());
          sentBytes.increment(chunk.getWords().size());
          sink.accept(AggregatorRowResponse.newBuilder().setChunk(chunk).build());
        }
      }
    }
  }

  /** Returns the rows of each site in each row set, and marks those that are unknown. */
  private List<List<ChunkRows>> listRows(AggregatorRowRequest request, BitSet unknownIndexes) {
    List<List<ChunkRows>> allRows = new ArrayList<>();
    for (String site : request.getSitesList()) {
      for (ByteString rowSetId : request.getRowSetIdsList()) {
        SiteRowsKey key = new SiteRowsKey(rowSetId, site);
        List<ChunkRows> chunks = peerRows.getIfPresent(key);
        if (chunks == null && request.containsSiteRows(allRows.size())) {
          chunks =
              request.getSiteRowsOrThrow(allRows.size()).getChunksList().stream()
                  .map(ChunkRows::decodeRows)
                  .toList();
          peerRows.put(key, chunks);
        }
        unknownIndexes.set(allRows.size(), chunks == null);
        allRows.add(chunks == null ? List.of() : chunks);
      }
    }
    return allRows;
  }
}
