package org.ruvale.site.standby;

import static org.ruvale.sharing.ColumnSharing.CHUNK_ROWS;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.ruvale.node.NodeContext;
import org.ruvale.rpc.Caller;
import org.ruvale.sharing.StandbyLayout;
import org.ruvale.site.audit.AuditLog;
import org.ruvale.site.columns.ColumnStore;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.LogFollower;
import org.ruvale.wire.StandbyChunk;
import org.ruvale.wire.StandbyChunkRequest;
import org.ruvale.wire.StandbyChunkServiceGrpc;

/** Serves standby shares to aggregator workers, only if this replica's own settings opt in. */
public final class StandbyChunkService extends StandbyChunkServiceGrpc.StandbyChunkServiceImplBase {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(1);

  /** A response holds two copies of its chunk until it is sent, and every home asks at once. */
  private static final int MAX_RESPONSE_COUNT = 3;

  /** Each operator has its own permits, so that a paused one delays no other. */
  private final Map<String, Semaphore> responsesByOperator = new ConcurrentHashMap<>();

  private final NodeContext context;
  private final StandbySettings settings;
  private final BatchLog log;
  private final LogFollower follower;
  private final StandbyShareSource shares;
  private final AuditLog auditLog;

  public StandbyChunkService(
      NodeContext context,
      StandbySettings settings,
      BatchLog log,
      LogFollower follower,
      StandbyShareSource shares,
      AuditLog auditLog) {
    this.auditLog = auditLog;
    this.context = context;
    this.settings = settings;
    this.log = log;
    this.follower = follower;
    this.shares = shares;
  }

  @Override
  public void readChunk(StandbyChunkRequest request, StreamObserver<StandbyChunk> observer) {
    if (request.getChunkIndex() < 0
        || request.getRowCount() < 1
        || request.getRowCount() > CHUNK_ROWS) {
      throw createError(Status.INVALID_ARGUMENT, "Invalid chunk_index or row_count");
    }
    long endRow = (long) request.getChunkIndex() * CHUNK_ROWS + request.getRowCount();
    ColumnStore.Snapshot snapshot =
        follower
            .awaitColumns(endRow, CATCH_UP_TIMEOUT)
            .orElseThrow(() -> createError(Status.UNAVAILABLE, "The replica lacks row " + endRow));
    StandbyLayout layout = settings.createLayout(snapshot, context.network());
    if (!settings.enabled() || !layout.getId().equals(request.getLayoutId())) {
      throw createError(Status.FAILED_PRECONDITION, "The replica has other standby settings");
    }
    Semaphore responses =
        responsesByOperator.computeIfAbsent(
            Caller.get().organization(), _ -> new Semaphore(MAX_RESPONSE_COUNT));
    if (!responses.tryAcquire()) {
      throw createError(Status.ABORTED, "The replica is sending other chunks");
    }
    // gRPC calls exactly one of the two.
    ((ServerCallStreamObserver<?>) observer).setOnCloseHandler(responses::release);
    ((ServerCallStreamObserver<?>) observer).setOnCancelHandler(responses::release);
    auditLog.recordStandbyChunk(Caller.get(), request);
    try {
      observer.onNext(
          shares.shareChunk(
              request,
              layout,
              snapshot.chunks().get(request.getChunkIndex()),
              log.getBatchOfRow(endRow - 1).entry().getChainedDigest(),
              Caller.get().organization()));
    } catch (IllegalArgumentException e) {
      // The cause stays at the site, as it describes a record. The publisher reports it there.
      throw createError(Status.FAILED_PRECONDITION, "The replica has other standby settings");
    }
    observer.onCompleted();
  }

  private static StatusRuntimeException createError(Status status, String description) {
    return status.withDescription(description).asRuntimeException();
  }
}
