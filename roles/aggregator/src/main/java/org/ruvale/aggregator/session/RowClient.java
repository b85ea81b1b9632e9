package org.ruvale.aggregator.session;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.StatusRuntimeException;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.engine.LoadedQuery;
import org.ruvale.engine.column.Column;
import org.ruvale.engine.layout.Slice;
import org.ruvale.engine.layout.StagedRows;
import org.ruvale.node.NodeContext;
import org.ruvale.scheduling.TaskPlacement;
import org.ruvale.transport.SessionFailure;
import org.ruvale.transport.SessionLinks;
import org.ruvale.wire.AggregatorPutRowsRequest;
import org.ruvale.wire.AggregatorRowRequest;
import org.ruvale.wire.AggregatorRowResponse;
import org.ruvale.wire.AggregatorRowServiceGrpc;
import org.ruvale.wire.AggregatorSliceRowsKey;
import org.ruvale.wire.AggregatorStagedHeader;
import org.ruvale.wire.AggregatorUnknownRows;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlWatermark;

/**
 * Reads rows from the other workers of this operator. All calls to one worker share a connection.
 * The sizes of the messages follow from the layout, the plan and the tasks.
 */
public record RowClient(NodeContext context) {
  /**
   * A request ends with the first slice beyond this size. A slice's rows take up to 4 MB by
   * default.
   */
  private static final int PUT_REQUEST_BYTES = 4 << 20;

  int getSitePosition(ControlWatermark site) {
    return context.network().getSitePosition(site.getSite());
  }

  /** Returns the sites of each owner. Without {@code owners}, this worker has all. */
  Map<NodeDescriptor, List<ControlWatermark>> groupSites(
      ControlEpoch epoch, List<ControlWatermark> sites, List<NodeDescriptor> owners) {
    if (owners.isEmpty()) {
      return Map.of(context.self(), sites);
    }
    // All sites of the epoch count, so that a query of some sites finds their owners' caches.
    List<String> epochSites = Lists.transform(epoch.getWatermarksList(), ControlWatermark::getSite);
    List<String> names = Lists.transform(owners, NodeDescriptor::name);
    List<String> ownerBySite =
        TaskPlacement.assignSites(
            Lists.transform(epoch.getWatermarksList(), ControlWatermark::getRowCount), names);
    return sites.stream()
        .collect(
            groupingBy(site ->
                owners.get(names.indexOf(ownerBySite.get(epochSites.indexOf(site.getSite()))))));
  }

  /**
   * Returns the rows of each of {@code sites}. The call ends with {@code links}, and its failure
   * aborts them.
   */
  CompletableFuture<List<ForwardedSite>> requestRows(
      NodeDescriptor owner,
      LoadedQuery query,
      List<ControlWatermark> sites,
      List<ColumnGroup> groups,
      SessionLinks links) {
    Context.CancellableContext call = Context.ROOT.withCancellation();
    links.addEndListener(call::cancel);
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return readRows(owner, query, sites, groups);
          } catch (StatusRuntimeException e) {
            throw links.abort(
                SessionFailure.forWorker(owner.name(), "sent no rows: " + e.getMessage()));
          } catch (SessionFailure e) {
            throw links.abort(e);
          }
        },
        call.fixedContextExecutor(Thread::startVirtualThread));
  }

  private List<ForwardedSite> readRows(
      NodeDescriptor owner,
      LoadedQuery query,
      List<ControlWatermark> sites,
      List<ColumnGroup> groups) {
    var stub = AggregatorRowServiceGrpc.newBlockingStub(context.channels().getChannel(owner));
    AggregatorRowRequest request = createRequest(query, sites, groups);
    PeekingIterator<AggregatorRowResponse> responses =
        Iterators.peekingIterator(stub.readRows(request));
    if (requireNonNull(responses.peek()).hasUnknownRows()) {
      putSliceRows(
          stub,
          request.getAttemptId(),
          requireNonNull(Iterators.getLast(responses)).getUnknownRows(),
          groups);
      responses = Iterators.peekingIterator(stub.readRows(request));
    }
    Iterator<AggregatorRowResponse> checked =
        Iterators.transform(responses, x -> checkResponse(x, owner));
    List<ForwardedSite> forwarded = new ArrayList<>();
    for (ControlWatermark site : sites) {
      forwarded.add(readSite(checked, getSitePosition(site), groups));
    }
    var _ = Iterators.size(checked);
    return forwarded;
  }

  private static ForwardedSite readSite(
      Iterator<AggregatorRowResponse> responses, int sitePosition, List<ColumnGroup> groups) {
    Map<Column, ByteString> chunkDigests = new HashMap<>();
    List<StagedRows> rowsByGroup = new ArrayList<>();
    for (ColumnGroup group : groups) {
      AggregatorStagedHeader header = responses.next().getHeader();
      for (int index = 0; index < group.columns().size(); index++) {
        chunkDigests.put(group.columns().get(index), header.getChunkDigests(index));
      }
      LongBuffer words =
          LongBuffer.allocate(header.getBitCountsCount() * header.getPlaneWordCount());
      while (words.hasRemaining()) {
        words.put(
            responses
                .next()
                .getWords()
                .asReadOnlyByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer());
      }
      rowsByGroup.add(new StagedRows(sitePosition, words.array(), header.getBitCountsList()));
    }
    return new ForwardedSite(sitePosition, chunkDigests, rowsByGroup);
  }

  private void putSliceRows(
      AggregatorRowServiceGrpc.AggregatorRowServiceBlockingStub stub,
      long attemptId,
      AggregatorUnknownRows unknown,
      List<ColumnGroup> groups) {
    Map<ByteString, Slice> slicesByKey = new HashMap<>();
    groups.forEach(
        group -> group.slices().forEach(slice -> slicesByKey.put(slice.getKey(), slice)));
    var request = AggregatorPutRowsRequest.newBuilder().setAttemptId(attemptId);
    int byteCount = 0;
    for (AggregatorSliceRowsKey key : unknown.getKeysList()) {
      if (byteCount > PUT_REQUEST_BYTES) {
        var _ = stub.putSliceRows(request.build());
        request.clearEntries();
        byteCount = 0;
      }
      List<ByteString> indexes =
          requireNonNull(slicesByKey.get(key.getSliceKey()))
              .encodeRows(context.network().getSitePosition(key.getSite()));
      request.addEntriesBuilder().setKey(key).addAllIndexes(indexes);
      byteCount += indexes.stream().mapToInt(ByteString::size).sum();
    }
    var _ = stub.putSliceRows(request.build());
  }

  static AggregatorRowResponse checkResponse(AggregatorRowResponse response, NodeDescriptor owner) {
    if (response.hasFailure()) {
      throw new SessionFailure(
          response.getFailure().toBuilder().setReportingWorker(owner.name()).build());
    }
    return response;
  }

  private static AggregatorRowRequest createRequest(
      LoadedQuery query, List<ControlWatermark> sites, List<ColumnGroup> groups) {
    var request =
        AggregatorRowRequest.newBuilder()
            .setAttemptId(query.request().getAttemptId())
            .setQueryDigest(query.digest())
            .addAllSites(Lists.transform(sites, ControlWatermark::getSite));
    for (ColumnGroup group : groups) {
      request
          .addGroupsBuilder()
          .addAllColumnIndexes(group.indexes())
          .addAllSliceKeys(Lists.transform(group.slices(), Slice::getKey));
    }
    return request.build();
  }
}
