package org.ruvale.aggregator.session;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.Role;
import org.ruvale.engine.Assignment;
import org.ruvale.engine.LoadedQuery;
import org.ruvale.engine.QueryAttempt;
import org.ruvale.engine.Worker;
import org.ruvale.engine.column.SliceShareCache;
import org.ruvale.node.CommitteeTerms;
import org.ruvale.node.NodeContext;
import org.ruvale.rpc.AccessPolicy;
import org.ruvale.wire.AggregatorCommand;
import org.ruvale.wire.AggregatorEvaluateRequest;
import org.ruvale.wire.AggregatorEvent;
import org.ruvale.wire.AggregatorLoad;
import org.ruvale.wire.AggregatorLoadRequest;
import org.ruvale.wire.AggregatorServiceGrpc;

/** The RPCs with which gateways run sessions on this worker. */
public final class SessionService extends AggregatorServiceGrpc.AggregatorServiceImplBase {

  private static final int WARM_SESSION_COUNT = 12;

  /** Below this many slots, a query is fast even on a worker that has just started. */
  private static final long LARGE_LAYOUT_SLOT_COUNT = 2_000_000;

  /** The exact count would show gateways the effect of single batches on linkage. */
  private static final long SLOT_COUNT_STEP = 16_000_000;

  /** The standard load's working set, and the wide columns of two more committees. */
  private static final long SPARE_CACHE_BYTES_PER_SLOT = 90;

  private final Worker worker;
  private final QueryLoader queryLoader;
  private final RowSources rowSources;
  private final BooleanSupplier isReady;
  private final OpenAttempts attempts;
  private final CommitteeTerms committees = new CommitteeTerms();
  private final LoadReporter loadReporter = new LoadReporter(this::getLoad);

  public SessionService(
      NodeContext context,
      Worker worker,
      QueryLoader queryLoader,
      RowSources rowSources,
      OpenAttempts attempts,
      BooleanSupplier isReady) {
    this.attempts = attempts;
    this.queryLoader = queryLoader;
    this.rowSources = rowSources;
    this.worker = worker;
    this.isReady = isReady;
    context.metrics().gauge("ruvale.aggregator.sessions", attempts, OpenAttempts::countAttempts);
    context
        .metrics()
        .gauge(
            "ruvale.aggregator.cached.bytes",
            worker.sliceCache(),
            SliceShareCache::countCachedBytes);
  }

  public static AccessPolicy createAccessPolicy() {
    return new AccessPolicy()
        .allow(AggregatorServiceGrpc.getWatchLoadMethod(), Role.GATEWAY)
        .allow(AggregatorServiceGrpc.getEvaluateMethod(), Role.GATEWAY);
  }

  @Override
  public void watchLoad(AggregatorLoadRequest request, StreamObserver<AggregatorLoad> response) {
    loadReporter.addStream((ServerCallStreamObserver<AggregatorLoad>) response);
  }

  @Override
  public StreamObserver<AggregatorCommand> evaluate(StreamObserver<AggregatorEvent> events) {
    GatewayCall call = new GatewayCall(events, GatewayCall.HEARTBEAT_TIMEOUT);
    ((ServerCallStreamObserver<?>) events).setOnCancelHandler(() -> call.close(Status.CANCELLED));
    // The call's timer outlives it, and must not retain the attempt's shares.
    AtomicReference<@Nullable QueryAttempt> openAttempt = new AtomicReference<>();
    return new StreamObserver<>() {
      @Override
      public void onNext(AggregatorCommand command) {
        call.restartTimeout();
        try {
          QueryAttempt attempt = openAttempt.get();
          if (attempt != null) {
            attempt.handleCommand(command);
          } else if (!call.getEnd().isDone()) {
            Assignment.checkRequest(command.hasOpen(), "the first command must open an attempt");
            openAttempt.set(openAttempt(command.getOpen(), call));
            var _ = call.getEnd().thenRun(() -> openAttempt.set(null));
          }
        } catch (StatusRuntimeException e) {
          call.close(e.getStatus());
        }
      }

      @Override
      public void onError(Throwable error) {
        call.close(Status.CANCELLED);
      }

      @Override
      public void onCompleted() {
        call.close(Status.OK);
      }
    };
  }

  /** Starts to load the query. */
  private QueryAttempt openAttempt(AggregatorEvaluateRequest request, GatewayCall call) {
    CompletableFuture<LoadedQuery> query =
        CompletableFuture.supplyAsync(
            () -> queryLoader.loadQuery(request), Thread::startVirtualThread);
    committees.recordCommittee(request.getCommittee());
    AttemptShares shares =
        AttemptShares.create(
            rowSources,
            query,
            rowSources.standby().startSession(worker, request, query, call),
            call);
    attempts.addAttempt(request.getAttemptId(), shares, call);
    return new QueryAttempt(worker, request, query, shares, call);
  }

  private AggregatorLoad getLoad() {
    return AggregatorLoad.newBuilder()
        .setReady(isReady.getAsBoolean())
        .setWeight(worker.load().getWeight())
        .setSlotCount(
            SLOT_COUNT_STEP
                * Math.ceilDiv(queryLoader.layouts().countLatestSlots(), SLOT_COUNT_STEP))
        .setCold(isCold())
        .setHasSpareCache(
            worker.sliceCache().getMaxBytes()
                >= SPARE_CACHE_BYTES_PER_SLOT * queryLoader.layouts().countIndexedSlots())
        .addAllStandbySites(rowSources.listStandbySites())
        .setCommittee(committees.getLatest())
        .build();
  }

  private boolean isCold() {
    return worker.load().countEvaluations() < WARM_SESSION_COUNT
        && queryLoader.layouts().countLatestSlots() >= LARGE_LAYOUT_SLOT_COUNT;
  }
}
