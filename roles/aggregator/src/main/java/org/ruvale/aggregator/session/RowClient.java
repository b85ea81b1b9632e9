package org.ruvale.aggregator.session;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import io.grpc.Context;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.ruvale.aggregator.column.ChunkShare;
import org.ruvale.aggregator.column.Column;
import org.ruvale.aggregator.layout.ChunkRows;
import org.ruvale.aggregator.layout.RowSet;
import org.ruvale.aggregator.link.SessionFailure;
import org.ruvale.aggregator.link.SessionLinks;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.node.NodeContext;
import org.ruvale.scheduling.TaskPlacement;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.wire.AggregatorPackedChunk;
import org.ruvale.wire.AggregatorRowRequest;
import org.ruvale.wire.AggregatorRowRequest.ColumnRows;
import org.ruvale.wire.AggregatorRowResponse;
import org.ruvale.wire.AggregatorRowServiceGrpc;
import org.ruvale.wire.AggregatorSiteRows;
import org.ruvale.wire.ControlWatermark;

/**
 * Reads rows from the other workers of this operator. All calls to one worker share a connection.
 * The sizes of the messages follow from the layout, the plan and the tasks.
 */
public record RowClient(NodeContext context) {
  int getSitePosition(ControlWatermark site) {
    return context.network().getSitePosition(site.getSite());
  }

  /** Returns the sites of each owner. Without {@code owners}, this worker has all. */
  Map<NodeDescriptor, List<ControlWatermark>> groupSites(
      List<ControlWatermark> sites, List<NodeDescriptor> owners) {
    if (owners.isEmpty()) {
      return Map.of(context.self(), sites);
    }
    NetworkConfig network = context.network();
    List<String> names = Lists.transform(owners, NodeDescriptor::name);
    List<String> ownerBySite = TaskPlacement.assignSites(network.sites().size(), names);
    return sites.stream()
        .collect(
            groupingBy(site ->
                owners.get(
                    names.indexOf(ownerBySite.get(network.getSitePosition(site.getSite()))))));
  }

  /** Returns packed chunks by site and column. The call ends with {@code links}. */
  CompletableFuture<List<List<List<ChunkShare>>>> requestRows(
      NodeDescriptor owner,
      Task task,
      InputPlan plan,
      List<ControlWatermark> sites,
      List<Column> columns,
      SessionLinks links) {
    Context.CancellableContext call = Context.ROOT.withCancellation();
    links.addEndListener(call::cancel);
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return readRows(owner, task, sites, createRequest(task, plan, sites, columns));
          } catch (StatusRuntimeException e) {
            throw SessionFailure.forWorker(owner.name(), "sent no rows: " + e.getMessage());
          }
        },
        call.fixedContextExecutor(Thread::startVirtualThread));
  }

  /** Repeats the request with the row sets that the owner lacks. */
  private List<List<List<ChunkShare>>> readRows(
      NodeDescriptor owner,
      Task task,
      List<ControlWatermark> sites,
      AggregatorRowRequest.Builder request) {
    List<List<ChunkRows>> allRows =
        sites.stream()
            .map(this::getSitePosition)
            .flatMap(position -> task.rowSets().stream().map(rowSet -> rowSet.getChunks(position)))
            .toList();
    var stub = AggregatorRowServiceGrpc.newBlockingStub(context.channels().getChannel(owner));
    PeekingIterator<AggregatorRowResponse> responses;
    while ((responses = Iterators.peekingIterator(stub.readRows(request.build())))
        .peek()
        .hasUnknownSiteRows()) {
      BitSet indexes =
          BitSet.valueOf(Iterators.getLast(responses).getUnknownSiteRows().toByteArray());
      for (int index : indexes.stream().toArray()) {
        request.putSiteRows(
            index,
            AggregatorSiteRows.newBuilder()
                .addAllChunks(Lists.transform(allRows.get(index), ChunkRows::encodeRows))
                .build());
      }
    }
    List<List<List<ChunkShare>>> chunksBySite = new ArrayList<>();
    for (List<List<ChunkRows>> siteRows : Lists.partition(allRows, task.rowSets().size())) {
      long watermark = sites.get(chunksBySite.size()).getRowCount();
      List<List<ChunkShare>> chunksByColumn = new ArrayList<>();
      for (ColumnRows column : request.getColumnsList()) {
        PackedColumn packed = new PackedColumn(task.query(), column, siteRows);
        List<ChunkShare> chunks = new ArrayList<>();
        for (int index = 0; index < ColumnSharing.getChunkCount(watermark); index++) {
          chunks.add(packed.parseChunk(getChunk(responses.next(), owner), index, watermark));
        }
        chunksByColumn.add(chunks);
      }
      chunksBySite.add(chunksByColumn);
    }
    var _ = Iterators.size(responses);
    return chunksBySite;
  }

  private static AggregatorPackedChunk getChunk(
      AggregatorRowResponse response, NodeDescriptor owner) {
    if (response.hasFailure()) {
      throw new SessionFailure(
          response.getFailure().toBuilder().setReportingWorker(owner.name()).build());
    }
    return response.getChunk();
  }

  private static AggregatorRowRequest.Builder createRequest(
      Task task, InputPlan plan, List<ControlWatermark> sites, List<Column> columns) {
    var request =
        AggregatorRowRequest.newBuilder()
            .setAttemptId(task.query().request().getAttemptId())
            .setQueryDigest(task.query().digest())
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
    return request;
  }
}
