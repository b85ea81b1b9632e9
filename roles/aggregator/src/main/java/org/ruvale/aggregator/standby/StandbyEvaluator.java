package org.ruvale.aggregator.standby;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.ruvale.engine.AuxiliarySession;
import org.ruvale.engine.GatewayLink;
import org.ruvale.engine.LoadedQuery;
import org.ruvale.engine.Worker;
import org.ruvale.engine.schedule.PrioritySemaphore;
import org.ruvale.engine.schedule.QueryAge;
import org.ruvale.transport.SessionFailure;
import org.ruvale.wire.AggregatorEvaluateRequest;
import org.ruvale.wire.AggregatorFailure.Kind;

/**
 * Computes offline sites' columns from this worker's standby shares. They are a sharing of the same
 * planes as the site's, so the result is the same. Thread-safe.
 */
public final class StandbyEvaluator {
  /** All running batches together hold this part of the triple's smallest heap. */
  private static final int HEAP_PERCENT = 10;

  private static final int PERMITS_PER_HEAP = 100_000;

  private final StandbyStore store;
  private final PrioritySemaphore memory =
      new PrioritySemaphore(PERMITS_PER_HEAP / 100 * HEAP_PERCENT);

  public StandbyEvaluator(StandbyStore store) {
    this.store = store;
  }

  /** Starts the session of this worker's home triple, if {@code request} names one. */
  public HomeOutputs startSession(
      Worker worker,
      AggregatorEvaluateRequest request,
      CompletableFuture<LoadedQuery> query,
      GatewayLink call) {
    HomeOutputs outputs = new HomeOutputs();
    request.getStandbyHomesList().stream()
        .filter(home -> home.getTriple().getWorkersList().contains(worker.name()))
        .findFirst()
        .ifPresentOrElse(
            home ->
                AuxiliarySession.startSession(
                    worker,
                    request,
                    query,
                    home.getTriple(),
                    call,
                    session -> new HomeSession(this, session, outputs).run(home),
                    outputs::fail),
            () -> outputs.fail(new SessionFailure(Kind.TRANSIENT, "The worker is in no home")));
    return outputs;
  }

  /** A batch leaves half of the memory to other queries. */
  static long getMaxBatchBytes(long heapBytes) {
    return heapBytes / 100 * HEAP_PERCENT / 2;
  }

  /** On the leader, queues a batch of {@code bytes}. The oldest query is served first. */
  PrioritySemaphore.Permit requestMemory(LoadedQuery query, long bytes, long heapBytes) {
    AggregatorEvaluateRequest request = query.request();
    return memory.request(
        QueryAge.create(request.getStartMillis(), request.getBackground(), request.getAttemptId())
            .startMillis(),
        Math.ceilDiv(bytes, heapBytes / PERMITS_PER_HEAP));
  }

  List<SiteShares> listUsableShares(String site, LoadedQuery query) {
    return store.listShares(site).stream()
        .filter(shares ->
            StandbyOffer.isUsable(
                shares.getLayout(),
                query.committee().operators(),
                query.columns(),
                store.getDictionary()))
        .toList();
  }

  CodeMatchCache getCodeMatches() {
    return store.getCodeMatches();
  }
}
