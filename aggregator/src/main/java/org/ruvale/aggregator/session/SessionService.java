package org.ruvale.aggregator.session;

import com.google.common.primitives.Longs;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.ruvale.aggregator.column.SliceShareCache;
import org.ruvale.aggregator.link.SessionFailure;
import org.ruvale.aggregator.link.SessionLinks;
import org.ruvale.aggregator.schedule.ThroughputMeter;
import org.ruvale.protocol.config.Role;
import org.ruvale.protocol.node.NodeContext;
import org.ruvale.protocol.rpc.AccessPolicy;
import org.ruvale.protocol.wire.AggregatorEvaluateRequest;
import org.ruvale.protocol.wire.AggregatorEvaluateResponse;
import org.ruvale.protocol.wire.AggregatorFailure.Kind;
import org.ruvale.protocol.wire.AggregatorLoad;
import org.ruvale.protocol.wire.AggregatorLoadRequest;
import org.ruvale.protocol.wire.AggregatorReleaseRequest;
import org.ruvale.protocol.wire.AggregatorReleaseResponse;
import org.ruvale.protocol.wire.AggregatorServiceGrpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The RPCs with which gateways run sessions on this worker. */
public final class SessionService extends AggregatorServiceGrpc.AggregatorServiceImplBase {
  private static final Logger LOGGER = LoggerFactory.getLogger(SessionService.class);

  private static final int WARM_SESSION_COUNT = 12;

  /** Below this many slots, a query is fast even on a worker that has just started. */
  private static final long LARGE_LAYOUT_SLOT_COUNT = 2_000_000;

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
    context
        .metrics()
        .gauge(
            "ruvale.aggregator.throughput",
            worker.throughputMeter(),
            ThroughputMeter::getBytesPerSecond);
  }

  public static AccessPolicy createAccessPolicy() {
    return new AccessPolicy()
        .allow(AggregatorServiceGrpc.getWatchLoadMethod(), Role.GATEWAY)
        .allow(AggregatorServiceGrpc.getEvaluateMethod(), Role.GATEWAY)
        .allow(AggregatorServiceGrpc.getReleaseMethod(), Role.GATEWAY);
  }

  @Override
  public void watchLoad(AggregatorLoadRequest request, StreamObserver<AggregatorLoad> response) {
    loadReporter.addStream((ServerCallStreamObserver<AggregatorLoad>) response);
  }

  @Override
  public void evaluate(
      AggregatorEvaluateRequest request, StreamObserver<AggregatorEvaluateResponse> response) {
    Assignment assignment =
        Assignment.create(request.getShardsList(), context.self(), context.network());
    SessionLinks links =
        worker.network().openSession(request.getSessionId(), assignment.listAllPeers());
    CompletableFuture<AggregatorEvaluateResponse> outcome = new CompletableFuture<>();
    sessionCount.incrementAndGet();
    weight.add(request.getWeight());
    ((ServerCallStreamObserver<?>) response)
        .setOnCancelHandler(() -> {
          if (!outcome.isDone()) {
            var _ = links.abort(new SessionFailure(Kind.TRANSIENT, "The gateway cancelled"));
          }
        });
    var _ =
        outcome.thenAccept(message -> {
          sessionCount.decrementAndGet();
          weight.add(-request.getWeight());
          response.onNext(message);
          response.onCompleted();
        });
    Thread.startVirtualThread(() -> runSession(request, assignment, links, outcome));
  }

  @Override
  public void release(
      AggregatorReleaseRequest request, StreamObserver<AggregatorReleaseResponse> response) {
    var message = AggregatorReleaseResponse.newBuilder();
    try {
      long[] share = worker.outputShares().releaseShare(request.getSessionId());
      message.addAllOutputShare(Longs.asList(share));
    } catch (SessionFailure e) {
      message.setFailure(e.getFailure());
    }
    response.onNext(message.build());
    response.onCompleted();
  }

  /** Logs an unexpected error, whose details stay on this worker. */
  static SessionFailure describeFailure(Throwable error) {
    if (error instanceof SessionFailure failure) {
      return failure;
    }
    LOGGER.error("a session failed", error);
    return new SessionFailure(
        Kind.TRANSIENT, "A worker failed with " + error.getClass().getSimpleName());
  }

  private AggregatorLoad getLoad() {
    return AggregatorLoad.newBuilder()
        .setReady(isReady.getAsBoolean())
        .setWeight(weight.sum())
        .setSlotCount(worker.taskLoader().layouts().countLatestSlots())
        .setCold(isCold())
        .setBytesPerSecond(worker.throughputMeter().getBytesPerSecond())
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
      CompletableFuture<AggregatorEvaluateResponse> outcome) {
    PhaseTimer timer = new PhaseTimer(worker.metrics());
    try {
      Task task = worker.taskLoader().loadTask(request, assignment.shardIndex(), links);
      new Session(worker, assignment, links, task, timer)
          .run(() -> {
            evaluatedSessionCount.increment();
            outcome.complete(AggregatorEvaluateResponse.getDefaultInstance());
          });
    } catch (RuntimeException | Error e) {
      SessionFailure failure = links.abort(describeFailure(e));
      outcome.complete(
          AggregatorEvaluateResponse.newBuilder().setFailure(failure.getFailure()).build());
    } finally {
      links.close();
    }
  }
}
