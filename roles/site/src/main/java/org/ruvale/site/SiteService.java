package org.ruvale.site;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.ruvale.node.Failpoints;
import org.ruvale.node.NodeContext;
import org.ruvale.query.expression.RecordExpression;
import org.ruvale.rpc.Caller;
import org.ruvale.rpc.ResponseStreams;
import org.ruvale.security.Principal;
import org.ruvale.site.audit.ShareAuthorizer;
import org.ruvale.site.columns.ColumnStore;
import org.ruvale.site.linkage.EncodingSource;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.LogFollower;
import org.ruvale.site.log.StoredBatch;
import org.ruvale.site.share.ColumnShareSource;
import org.ruvale.wire.SiteCiphertextRun;
import org.ruvale.wire.SiteCollisionCounts;
import org.ruvale.wire.SiteCollisionRequest;
import org.ruvale.wire.SiteColumnChunk;
import org.ruvale.wire.SiteColumnRequest;
import org.ruvale.wire.SiteEncodingRequest;
import org.ruvale.wire.SiteLiveRowDigest;
import org.ruvale.wire.SiteLiveRowRequest;
import org.ruvale.wire.SiteRowRange;
import org.ruvale.wire.SiteServiceGrpc;
import org.ruvale.wire.SiteShareRequest;
import org.ruvale.wire.SiteShareResponse;
import org.ruvale.wire.SiteUploadCount;
import org.ruvale.wire.SiteUploadRequest;

/** What leaves a site: encrypted encodings, collision counts, and shares of columns. */
final class SiteService extends SiteServiceGrpc.SiteServiceImplBase {
  // The shuffler learns of a batch at the same moment as this replica.
  private static final Duration ENCODING_CATCH_UP_TIMEOUT = Duration.ofSeconds(2);

  // A query is better served by the other replica than by a long wait.
  private static final Duration COLUMN_CATCH_UP_TIMEOUT = Duration.ofMillis(100);
  private static final int MESSAGE_BYTES = 256 << 10;

  private final NodeContext context;
  private final ShareAuthorizer authorizer;
  private final BatchLog log;
  private final LogFollower follower;
  private final EncodingSource encodings;
  private final ColumnShareSource shares;
  private final IntSupplier uploadCount;
  private final Executor executor;

  SiteService(
      NodeContext context,
      ShareAuthorizer authorizer,
      BatchLog log,
      LogFollower follower,
      EncodingSource encodings,
      ColumnShareSource shares,
      IntSupplier uploadCount,
      Executor executor) {
    this.context = context;
    this.authorizer = authorizer;
    this.log = log;
    this.follower = follower;
    this.encodings = encodings;
    this.shares = shares;
    this.uploadCount = uploadCount;
    this.executor = executor;
  }

  @Override
  public void pullEncodings(
      SiteEncodingRequest request, StreamObserver<SiteCiphertextRun> observer) {
    ResponseStreams.sendResponses(
        observer,
        executor,
        sink -> {
          checkRequest(
              request.getFirstRow() >= 0 && request.getFirstRow() <= request.getEndRow(),
              "first_row must be from 0 to end_row");
          awaitRows(request.getEndRow());
          for (SiteRowRange range : request.getLaterLinkedRowsList()) {
            checkRequest(
                request.getEndRow() <= range.getFirstRow()
                    && range.getFirstRow() < range.getEndRow(),
                "later_linked_rows must be non-empty ranges after end_row");
            awaitRows(range.getEndRow());
          }
          encodings.encodeRows(request).forEachOrdered(sink);
          Failpoints.hit("site.encodings-sent");
        });
  }

  @Override
  public void countCollisions(
      SiteCollisionRequest request, StreamObserver<SiteCollisionCounts> observer) {
    ResponseStreams.sendResponses(
        observer,
        executor,
        sink -> {
          checkRequest(request.getEndRow() > 0, "end_row must be positive");
          awaitRows(request.getEndRow());
          sink.accept(encodings.countCollisions(request));
        });
  }

  @Override
  public void countUploads(SiteUploadRequest request, StreamObserver<SiteUploadCount> observer) {
    observer.onNext(SiteUploadCount.newBuilder().setUploadCount(uploadCount.getAsInt()).build());
    observer.onCompleted();
  }

  @Override
  public void computeLiveRowDigest(
      SiteLiveRowRequest request, StreamObserver<SiteLiveRowDigest> observer) {
    ResponseStreams.sendResponses(
        observer,
        executor,
        sink -> {
          checkRequest(request.getEndRow() > 0, "end_row must be positive");
          for (SiteRowRange range : request.getExcludedRowsList()) {
            checkRequest(
                range.getFirstRow() >= 0
                    && range.getFirstRow() < range.getEndRow()
                    && range.getEndRow() <= request.getEndRow(),
                "excluded_rows must be non-empty ranges before end_row");
          }
          awaitRows(request.getEndRow());
          sink.accept(
              SiteLiveRowDigest.newBuilder()
                  .setDigest(encodings.computeLiveRowDigest(request))
                  .build());
        });
  }

  private void awaitRows(long endRow) {
    if (!follower.awaitRows(endRow, ENCODING_CATCH_UP_TIMEOUT)) {
      throw createLagException(endRow);
    }
  }

  @Override
  public void pullColumnShares(
      SiteShareRequest request, StreamObserver<SiteShareResponse> observer) {
    Principal caller = Caller.get();
    ResponseStreams.sendResponses(observer, executor, sink -> sendShares(request, caller, sink));
  }

  private void sendShares(
      SiteShareRequest request, Principal caller, Consumer<SiteShareResponse> sink) {
    List<String> committee = request.getCommitteeList();
    checkRequest(
        committee.contains(caller.organization())
            && context.network().getOperators().findCommittee(committee).isPresent(),
        "committee is none of the network's that has the caller");
    long watermark = request.getWatermark();
    ColumnStore.Snapshot snapshot =
        follower
            .awaitColumns(watermark, COLUMN_CATCH_UP_TIMEOUT)
            .orElseThrow(() -> createLagException(watermark));
    checkRequest(
        watermark == 0 || watermark > snapshot.discardedRowCount(),
        "the site has discarded the rows before watermark");
    checkRequest(
        snapshot.erasedRowCount() == 0
            || watermark == 0
            || log.getErasedRows().findEndRow(log.listBatches(watermark, log.getRowCount())) == 0,
        "the site has erased rows that were live at watermark");
    authorizer.authorizeRequest(caller, request);
    var parser =
        new RequestedColumns(
            snapshot.dictionary(),
            request.getDictionaryDigestsList(),
            log.listBatches(0, watermark));
    List<RecordExpression> columns =
        request.getColumnsList().stream().map(column -> parseColumn(column, parser)).toList();
    var message =
        SiteShareResponse.newBuilder()
            .setWatermark(watermark)
            .setChainedDigest(getChainedDigest(watermark));
    Failpoints.hit("site.shares-requested");

    int messageBytes = 0;
    for (int index = 0; index < columns.size(); index++) {
      int firstChunk = request.getColumns(index).getFirstChunk();
      Iterable<SiteColumnChunk.Builder> chunks =
          shares.shareColumn(
              columns.get(index),
              snapshot,
              firstChunk,
              watermark,
              committee,
              caller.organization());
      for (SiteColumnChunk.Builder chunk : chunks) {
        message.addChunks(chunk.setColumnIndex(index));
        messageBytes += chunk.getMaskedPlanes().size();
        if (messageBytes >= MESSAGE_BYTES) {
          sink.accept(message.build());
          message.clearChunks();
          messageBytes = 0;
        }
      }
    }
    sink.accept(message.build());
  }

  private ByteString getChainedDigest(long watermark) {
    checkRequest(watermark >= 0, "watermark is negative");
    if (watermark == 0) {
      return ByteString.EMPTY;
    }
    StoredBatch lastBatch = log.getBatchOfRow(watermark - 1);
    checkRequest(lastBatch.getEndRow() == watermark, "watermark is not the end of a batch");
    return lastBatch.entry().getChainedDigest();
  }

  private static RecordExpression parseColumn(SiteColumnRequest column, RequestedColumns parser) {
    checkRequest(column.getFirstChunk() >= 0, "first_chunk is negative");
    try {
      return parser.parseColumn(column.getColumn());
    } catch (IllegalArgumentException e) {
      throw Status.INVALID_ARGUMENT.withDescription(e.getMessage()).asRuntimeException();
    }
  }

  private static void checkRequest(boolean isValid, String cause) {
    if (!isValid) {
      throw Status.INVALID_ARGUMENT.withDescription(cause).asRuntimeException();
    }
  }

  private static StatusRuntimeException createLagException(long rowCount) {
    return Status.UNAVAILABLE
        .withDescription("The replica has not caught up with " + rowCount + " rows")
        .asRuntimeException();
  }
}
