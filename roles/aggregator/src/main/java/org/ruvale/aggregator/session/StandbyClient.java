package org.ruvale.aggregator.session;

import com.google.common.collect.Lists;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Context;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.ruvale.aggregator.column.ChunkShare;
import org.ruvale.aggregator.column.SiteContribution;
import org.ruvale.aggregator.standby.HomeOutputs;
import org.ruvale.aggregator.standby.SiteChunk;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.engine.Assignment;
import org.ruvale.engine.LoadedQuery;
import org.ruvale.engine.TaskFutures;
import org.ruvale.engine.column.Column;
import org.ruvale.node.NodeContext;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.transport.SessionFailure;
import org.ruvale.wire.AggregatorRowResponse;
import org.ruvale.wire.AggregatorRowServiceGrpc;
import org.ruvale.wire.AggregatorStandbyHome;
import org.ruvale.wire.AggregatorStandbyRequest;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.SiteColumnChunk;

/**
 * A row owner's replacement for an offline site in one attempt: this operator's workers in the home
 * triples of the site's chunks. The results enter no row cache, as each attempt has its own
 * sharing.
 *
 * @param outputs those of this worker's home triple
 * @param calls is cancelled at the end of the attempt
 */
record StandbyClient(NodeContext context, LoadedQuery query, HomeOutputs outputs, Context calls) {
  boolean replacesSite(ControlWatermark site) {
    return query.request().getStandbySitesList().contains(site.getSite());
  }

  /** Starts to get {@code columns}, of which this operator holds a share. */
  CompletableFuture<SiteContribution> requestContribution(
      ControlWatermark site, List<Column> columns) {
    List<Integer> columnIndexes = columns.stream().map(query.columns()::indexOf).toList();
    List<SiteChunk> chunks = new ArrayList<>();
    List<CompletableFuture<List<List<ChunkShare>>>> parts = new ArrayList<>();
    for (AggregatorStandbyHome home : query.request().getStandbyHomesList()) {
      List<SiteChunk> homeChunks = SiteChunk.listChunks(site, home);
      if (!homeChunks.isEmpty() && !columns.isEmpty()) {
        chunks.addAll(homeChunks);
        parts.add(
            CompletableFuture.supplyAsync(
                () -> readColumns(home, homeChunks, columnIndexes),
                calls.fixedContextExecutor(Thread::startVirtualThread)));
      }
    }
    return TaskFutures.collectResults(parts)
        .thenApply(shares -> mergeParts(site, chunks, shares, columns.size()));
  }

  /** Answers another row owner's {@code request}. */
  void sendColumns(AggregatorStandbyRequest request, Consumer<AggregatorRowResponse> sink) {
    ControlWatermark site = NetworkState.getWatermark(query.epoch(), request.getSite());
    List<SiteChunk> chunks =
        query.request().getStandbyHomesList().stream()
            .filter(home -> home.getTriple().getWorkersList().contains(context.self().name()))
            .flatMap(home -> SiteChunk.listChunks(site, home).stream())
            .toList();
    for (List<ChunkShare> column : outputs.awaitColumns(chunks, request.getColumnIndexesList())) {
      for (ChunkShare share : column) {
        byte[] planes =
            ColumnSharing.serializePlanes(
                new long[][] {share.words()}, share.words().length * Long.SIZE);
        var chunk =
            SiteColumnChunk.newBuilder()
                .setChunkId(share.chunkId())
                .setRowCount(share.rowCount())
                .setPlaneCount(share.words().length / ColumnSharing.getWordCount(share.rowCount()))
                .setMaskedPlanes(UnsafeByteOperations.unsafeWrap(planes))
                .setChecksum(share.checksum());
        sink.accept(AggregatorRowResponse.newBuilder().setStandbyChunk(chunk).build());
      }
    }
  }

  private List<List<ChunkShare>> readColumns(
      AggregatorStandbyHome home, List<SiteChunk> chunks, List<Integer> columnIndexes) {
    NodeDescriptor worker =
        Assignment.getWorker(
            query.committee(),
            home.getTriple(),
            query.committee().getPartyIndex(context.self().organization()),
            context.self(),
            context.network());
    if (worker.name().equals(context.self().name())) {
      return outputs.awaitColumns(chunks, columnIndexes);
    }
    var request =
        AggregatorStandbyRequest.newBuilder()
            .setAttemptId(query.request().getAttemptId())
            .setQueryDigest(query.digest())
            .setSite(chunks.getFirst().site())
            .addAllColumnIndexes(columnIndexes)
            .build();
    List<ChunkShare> shares = new ArrayList<>();
    try {
      AggregatorRowServiceGrpc.newBlockingStub(context.channels().getChannel(worker))
          .readStandbyColumns(request)
          .forEachRemaining(response -> {
            SiteColumnChunk chunk = RowClient.checkResponse(response, worker).getStandbyChunk();
            shares.add(
                new ChunkShare(
                    chunk.getChunkId(),
                    chunk.getRowCount(),
                    ColumnSharing.expandShare(chunk),
                    chunk.getChecksum()));
          });
    } catch (StatusRuntimeException e) {
      throw SessionFailure.forWorker(worker.name(), "sent no standby columns: " + e.getMessage());
    }
    return Lists.partition(shares, chunks.size());
  }

  /** Orders the homes' shares, which have {@code chunks} in turn, by their chunk indexes. */
  private SiteContribution mergeParts(
      ControlWatermark site,
      List<SiteChunk> chunks,
      List<List<List<ChunkShare>>> parts,
      int columnCount) {
    List<List<ChunkShare>> chunksByColumn = new ArrayList<>();
    for (int column = 0; column < columnCount; column++) {
      Iterator<SiteChunk> keys = chunks.iterator();
      Map<Integer, ChunkShare> sharesByIndex = new TreeMap<>();
      for (List<List<ChunkShare>> part : parts) {
        part.get(column).forEach(share -> sharesByIndex.put(keys.next().chunkIndex(), share));
      }
      // A missing chunk would count as rows of zeros.
      Assignment.checkRequest(
          sharesByIndex.size() == ColumnSharing.getChunkCount(site.getRowCount()),
          "standby_homes must have every task");
      chunksByColumn.add(List.copyOf(sharesByIndex.values()));
    }
    return new SiteContribution(context.network().getSitePosition(site.getSite()), chunksByColumn);
  }
}
