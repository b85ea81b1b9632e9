package org.ruvale.aggregator.session;

import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.ruvale.aggregator.column.SliceShareCache;
import org.ruvale.aggregator.link.SessionFailure;
import org.ruvale.aggregator.link.SessionLinks;
import org.ruvale.config.Role;
import org.ruvale.node.NodeContext;
import org.ruvale.rpc.AccessPolicy;
import org.ruvale.trace.Span;
import org.ruvale.wire.AggregatorEvaluateRequest;
import org.ruvale.wire.AggregatorEvaluateResponse;
import org.ruvale.wire.AggregatorFailure.Kind;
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

  private final NodeContext context;
  private final Worker worker;
  private final BooleanSupplier isReady;
  private final AtomicInteger sessionCount = new AtomicInteger();
  private final LongAdder weight = new LongAdder();
  private final LongAdder evaluatedSessionCount = new LongAdder();
  private final LoadReporter loadReporter = new LoadReporter(this::getLoad);

  public SessionService(NodeContext context, Worker worker, BooleanSupplier isReady) {
    this.context = context;
    this.worker = worker;
    this.isReady = isReady;
    context.metrics().gauge("ruvale.aggregator.sessions", sessionCount);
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
  public StreamObserver<AggregatorEvaluateRequest> evaluate(
      StreamObserver<AggregatorEvaluateResponse> responses) {
    GatewayCall call = new GatewayCall(responses, GatewayCall.HEARTBEAT_TIMEOUT);
    CompletableFuture<Void> cancellation = new CompletableFuture<>();
    ((ServerCallStreamObserver<?>) responses).setOnCancelHandler(() -> cancellation.complete(null));
    return new StreamObserver<>() {
      private boolean hasRequest;

      @Override
      public void onNext(AggregatorEvaluateRequest request) {
        try {
          if (!hasRequest) {
            hasRequest = true;
            startSession(request, call, cancellation);
          } else {
            call.restartTimeout();
          }
        } catch (StatusRuntimeException e) {
          responses.onError(e);
        } catch (SessionFailure e) {
          call.sendFailure(e);
        }
      }

      @Override
      public void onError(Throwable error) {
        cancellation.complete(null);
      }

      @Override
      public void onCompleted() {
        call.announceDebit();
      }
    };
  }

  private void startSession(
      AggregatorEvaluateRequest request, GatewayCall call, CompletableFuture<Void> cancellation) {
    Assignment assignment = Assignment.create(request, context.self(), context.network());
    SessionLinks links =
        worker.network().openSession(request.getSessionId(), assignment.listAllPeers());
    sessionCount.incrementAndGet();
    weight.add(request.getWeight());
    var _ =
        cancellation.thenRun(() -> {
          if (!call.getOutcome().isDone()) {
            var _ = links.abort(new SessionFailure(Kind.TRANSIENT, "The gateway cancelled"));
          }
        });
    var _ =
        call.getOutcome()
            .thenAccept(succeeded -> {
              sessionCount.decrementAndGet();
              weight.add(-request.getWeight());
              evaluatedSessionCount.add(succeeded ? 1 : 0);
            });
    Thread.startVirtualThread(() -> runSession(request, assignment, links, call));
  }

  private AggregatorLoad getLoad() {
    return AggregatorLoad.newBuilder()
        .setReady(isReady.getAsBoolean())
        .setWeight(weight.sum())
        .setSlotCount(
            SLOT_COUNT_STEP
                * Math.ceilDiv(worker.taskLoader().layouts().countLatestSlots(), SLOT_COUNT_STEP))
        .setCold(isCold())
        .setRoundCount(worker.roundMeter().countRounds())
        .setLaneNanos(worker.roundMeter().sumLaneNanos())
        .setSentBytes(worker.network().countSentBytes())
        .build();
  }

  private boolean isCold() {
    return evaluatedSessionCount.sum() < WARM_SESSION_COUNT
        && worker.taskLoader().layouts().countLatestSlots() >= LARGE_LAYOUT_SLOT_COUNT;
  }

  private void runSession(
      AggregatorEvaluateRequest request,
      Assignment assignment,
      SessionLinks links,
      GatewayCall call) {
    PhaseTimer timer = new PhaseTimer(worker.metrics(), request.getQueryId());
    try {
      Task task = worker.taskLoader().loadTask(request, assignment.shard(), links);
      new Session(worker, assignment, links, task, timer).run(call);
    } catch (RuntimeException | Error e) {
      timer.endPhase(Span.FAILED_PHASE);
      call.sendFailure(links.abort(worker.handleFailure(e)));
    } finally {
      links.close();
    }
  }
}
