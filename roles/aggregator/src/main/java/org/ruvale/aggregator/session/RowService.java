package org.ruvale.aggregator.session;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.micrometer.core.instrument.Counter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.ruvale.aggregator.column.SiteContribution;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.engine.LoadedQuery;
import org.ruvale.engine.Worker;
import org.ruvale.engine.column.Column;
import org.ruvale.engine.layout.SliceRows;
import org.ruvale.engine.layout.StagedRows;
import org.ruvale.node.Failpoints;
import org.ruvale.node.NodeContext;
import org.ruvale.rpc.AccessPolicy;
import org.ruvale.rpc.ResponseStreams;
import org.ruvale.security.Principal;
import org.ruvale.transport.SessionFailure;
import org.ruvale.wire.AggregatorFailure.Kind;
import org.ruvale.wire.AggregatorPutRowsRequest;
import org.ruvale.wire.AggregatorPutRowsResponse;
import org.ruvale.wire.AggregatorRowRequest;
import org.ruvale.wire.AggregatorRowResponse;
import org.ruvale.wire.AggregatorRowServiceGrpc;
import org.ruvale.wire.AggregatorSliceRowsKey;
import org.ruvale.wire.AggregatorStagedHeader;
import org.ruvale.wire.AggregatorStandbyRequest;
import org.ruvale.wire.AggregatorUnknownRows;
import org.ruvale.wire.ControlWatermark;

/**
 * Runs the permutation's first pass on the sites that this worker owns, for the other workers of
 * its operator.
 */
public final class RowService extends AggregatorRowServiceGrpc.AggregatorRowServiceImplBase {
  private static final int WORDS_PER_MESSAGE = 1 << 17;

  private final NodeContext context;
  private final Worker worker;
  private final OpenAttempts attempts;
  private final Counter forwardedBytes;
  private final Counter sentBytes;

  /** About 2 bytes for each row of the sites that this worker owns. */
  private final Cache<AggregatorSliceRowsKey, SliceRows> sliceRows =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(Runtime.getRuntime().maxMemory() / 50)
          .weigher((AggregatorSliceRowsKey _, SliceRows rows) -> rows.countBytes())
          .build();

  public RowService(NodeContext context, Worker worker, OpenAttempts attempts) {
    this.context = context;
    this.worker = worker;
    this.attempts = attempts;
    forwardedBytes = worker.metrics().counter("ruvale.aggregator.forwarded.bytes");
    sentBytes = worker.metrics().counter("ruvale.aggregator.sent.bytes");
  }

  /** Another operator would get its second share of a column. */
  public static AccessPolicy createAccessPolicy(Principal self) {
    return new AccessPolicy()
        .allowPeers(AggregatorRowServiceGrpc.getReadRowsMethod(), self)
        .allowPeers(AggregatorRowServiceGrpc.getReadStandbyColumnsMethod(), self)
        .allowPeers(AggregatorRowServiceGrpc.getPutSliceRowsMethod(), self);
  }

  @Override
  public void readRows(
      AggregatorRowRequest request, StreamObserver<AggregatorRowResponse> observer) {
    sendResponses(observer, sink -> sendRows(request, sink));
  }

  @Override
  public void readStandbyColumns(
      AggregatorStandbyRequest request, StreamObserver<AggregatorRowResponse> observer) {
    sendResponses(
        observer,
        sink ->
            awaitAttempt(request.getAttemptId(), request.getQueryDigest())
                .fetches()
                .join()
                .getStandby()
                .sendColumns(request, sink));
  }

  /** Sends a failure of {@code producer} as the last response. */
  private void sendResponses(
      StreamObserver<AggregatorRowResponse> observer,
      Consumer<Consumer<AggregatorRowResponse>> producer) {
    ResponseStreams.sendResponses(
        observer,
        worker.computeThreads(),
        sink -> {
          try {
            producer.accept(sink);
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

  @Override
  public void putSliceRows(
      AggregatorPutRowsRequest request, StreamObserver<AggregatorPutRowsResponse> observer) {
    ResponseStreams.sendResponses(
        observer,
        worker.computeThreads(),
        sink -> {
          AttemptShares attempt = attempts.awaitAttempt(request.getAttemptId());
          for (AggregatorPutRowsRequest.Entry entry : request.getEntriesList()) {
            int site = context.network().getSitePosition(entry.getKey().getSite());
            SliceRows rows = SliceRows.decodeRows(site, entry.getIndexesList());
            attempt.sliceRows().put(entry.getKey(), rows);
            sliceRows.put(entry.getKey(), rows);
          }
          sink.accept(AggregatorPutRowsResponse.getDefaultInstance());
        });
  }

  private AttemptShares awaitAttempt(long attemptId, ByteString queryDigest) {
    AttemptShares attempt = attempts.awaitAttempt(attemptId);
    if (!queryDigest.equals(attempt.query().join().digest())) {
      throw new SessionFailure(Kind.TRANSIENT, "Two triples derive different plans or epochs");
    }
    return attempt;
  }

  private void sendRows(AggregatorRowRequest request, Consumer<AggregatorRowResponse> sink) {
    AttemptShares attempt = awaitAttempt(request.getAttemptId(), request.getQueryDigest());
    LoadedQuery query = attempt.query().join();
    List<ControlWatermark> sites =
        request.getSitesList().stream()
            .map(site -> NetworkState.getWatermark(query.epoch(), site))
            .toList();
    List<Column> columns =
        request.getGroupsList().stream()
            .flatMap(x -> listColumns(query, x).stream())
            .distinct()
            .toList();
    SessionFetches fetches = attempt.fetches().join();
    var _ = fetches.fetchColumns(sites, columns);
    AggregatorUnknownRows unknown = retainSliceRows(request, attempt.sliceRows());
    if (unknown.getKeysCount() > 0) {
      sink.accept(AggregatorRowResponse.newBuilder().setUnknownRows(unknown).build());
      return;
    }
    for (ControlWatermark site : sites) {
      int position = context.network().getSitePosition(site.getSite());
      for (AggregatorRowRequest.Group group : request.getGroupsList()) {
        List<Column> groupColumns = listColumns(query, group);
        var shares = new SiteContribution(position, fetches.awaitIntactChunks(site, groupColumns));
        List<SliceRows> slices =
            listKeys(group, site.getSite()).stream().map(attempt.sliceRows()::get).toList();
        StagedRows staged =
            StagedRows.stageRows(
                position,
                slices,
                shares.listSourceChunks(groupColumns),
                ColumnGroup.countPlanes(groupColumns));
        Failpoints.corruptBit("aggregator.staged-rows", staged.words());
        sendStagedRows(staged, shares.listChunkDigests(), sink);
      }
    }
  }

  /** Adds the cached rows of the request's slices to {@code retained}, and returns the others. */
  private AggregatorUnknownRows retainSliceRows(
      AggregatorRowRequest request, Map<AggregatorSliceRowsKey, SliceRows> retained) {
    Set<AggregatorSliceRowsKey> unknownKeys = new LinkedHashSet<>();
    for (String site : request.getSitesList()) {
      for (AggregatorRowRequest.Group group : request.getGroupsList()) {
        for (AggregatorSliceRowsKey key : listKeys(group, site)) {
          if (retained.computeIfAbsent(key, sliceRows::getIfPresent) == null) {
            unknownKeys.add(key);
          }
        }
      }
    }
    return AggregatorUnknownRows.newBuilder().addAllKeys(unknownKeys).build();
  }

  private void sendStagedRows(
      StagedRows staged, List<ByteString> chunkDigests, Consumer<AggregatorRowResponse> sink) {
    long[] words = staged.words();
    var header =
        AggregatorStagedHeader.newBuilder()
            .addAllChunkDigests(chunkDigests)
            .addAllBitCounts(staged.bitCounts())
            .setPlaneWordCount(words.length / staged.bitCounts().size());
    sink.accept(AggregatorRowResponse.newBuilder().setHeader(header).build());
    for (int first = 0; first < words.length; first += WORDS_PER_MESSAGE) {
      int wordCount = Math.min(WORDS_PER_MESSAGE, words.length - first);
      ByteBuffer bytes = ByteBuffer.allocate(wordCount * Long.BYTES);
      bytes.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(words, first, wordCount);
      forwardedBytes.increment(bytes.capacity());
      sentBytes.increment(bytes.capacity());
      sink.accept(
          AggregatorRowResponse.newBuilder()
              .setWords(UnsafeByteOperations.unsafeWrap(bytes.array()))
              .build());
    }
  }

  private static List<Column> listColumns(LoadedQuery query, AggregatorRowRequest.Group group) {
    return group.getColumnIndexesList().stream().map(query.columns()::get).toList();
  }

  private static List<AggregatorSliceRowsKey> listKeys(
      AggregatorRowRequest.Group group, String site) {
    return group.getSliceKeysList().stream()
        .map(key -> AggregatorSliceRowsKey.newBuilder().setSliceKey(key).setSite(site).build())
        .toList();
  }
}
