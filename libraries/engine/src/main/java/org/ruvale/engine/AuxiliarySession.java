package org.ruvale.engine;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.ruvale.transport.SessionFailure;
import org.ruvale.transport.SessionLinks;
import org.ruvale.wire.AggregatorEvaluateRequest;
import org.ruvale.wire.AggregatorHello;
import org.ruvale.wire.AggregatorTriple;

/**
 * A session that prepares inputs for the leases of an attempt, and lasts as long as the attempt. It
 * reports nothing to the gateway: its failure reaches the leases that need its results.
 *
 * @param minHeapBytes of the three workers; only on the leader
 */
public record AuxiliarySession(Session session, LoadedQuery query, long minHeapBytes) {
  /**
   * Runs {@code steps} on a virtual thread, once the workers of {@code triple} have derived the
   * same query and fresh keys. A triple has at most one such session in an attempt.
   *
   * @param onEnd is told the failure, which is a revocation at the end of {@code call}
   */
  public static void startSession(
      Worker worker,
      AggregatorEvaluateRequest request,
      CompletableFuture<LoadedQuery> query,
      AggregatorTriple triple,
      GatewayLink call,
      Consumer<AuxiliarySession> steps,
      Consumer<SessionFailure> onEnd) {
    long id =
        Hashing.sha256()
            .newHasher()
            .putLong(request.getAttemptId())
            .putBytes(triple.toByteArray())
            .hash()
            .asLong();
    Session session;
    try {
      Assignment assignment =
          Assignment.create(request, List.of(triple), worker.self(), worker.network().get());
      session = Session.open(worker, id, assignment, request.getQueryId());
    } catch (SessionFailure e) {
      onEnd.accept(e);
      return;
    }
    SessionLinks links = session.links();
    links.addEndListener(onEnd);
    var _ = call.getEnd().thenRun(() -> links.abort(QueryAttempt.createCancellation()));
    startThread(
        session,
        () -> {
          TripleChannel channel = session.channel();
          channel.sendHeapSize();
          LoadedQuery loaded = channel.awaitResult(query);
          channel.receiveHeapSizes();
          var _ =
              new Handshake(loaded.extendDigest(triple, new byte[0]), channel)
                  .exchangeHellos(AggregatorHello.getDefaultInstance(), Map.of());
          steps.accept(new AuxiliarySession(session, loaded, channel.getMinHeapBytes()));
        });
  }

  /** Repeats {@code step} on another virtual thread, until the session fails. */
  public void repeatStep(Runnable step) {
    startThread(
        session,
        () -> {
          while (true) {
            step.run();
          }
        });
  }

  private static void startThread(Session session, Runnable steps) {
    Thread.startVirtualThread(() -> {
      try {
        steps.run();
      } catch (RuntimeException | Error e) {
        var _ = session.links().abort(session.worker().handleFailure(e));
      } finally {
        session.links().close();
      }
    });
  }
}
