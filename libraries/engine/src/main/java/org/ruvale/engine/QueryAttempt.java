package org.ruvale.engine;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.engine.layout.Chunk;
import org.ruvale.trace.Span;
import org.ruvale.transport.SessionFailure;
import org.ruvale.transport.SessionLinks;
import org.ruvale.wire.AggregatorCommand;
import org.ruvale.wire.AggregatorEvaluateRequest;
import org.ruvale.wire.AggregatorEvent;
import org.ruvale.wire.AggregatorFailure.Kind;
import org.ruvale.wire.AggregatorLease;
import org.ruvale.wire.AggregatorRelease;
import org.ruvale.wire.AggregatorTriple;
import org.ruvale.wire.ControlQuery;

/**
 * One attempt of a query on this worker, for as long as the gateway's call is open. Its leases
 * share the compiled query, the confirmed debit and the fetched rows. Each lease and each release
 * is a session of its own, on a virtual thread, and fails alone. Thread-safe.
 */
public final class QueryAttempt {

  private final Worker worker;
  private final GatewayLink call;
  private final CompletableFuture<LoadedQuery> query;
  private final ShareSource shares;
  private final CompletableFuture<Boolean> debitAnnounced = new CompletableFuture<>();
  private final Supplier<CompletableFuture<ControlQuery>> debit;
  private final AggregatorEvaluateRequest request;
  private final Map<Long, SessionLinks> linksById = new ConcurrentHashMap<>();
  private final Map<Long, LeaseSession> leasesById = new ConcurrentHashMap<>();

  private final AtomicInteger runningReleaseCount = new AtomicInteger();

  public QueryAttempt(
      Worker worker,
      AggregatorEvaluateRequest request,
      CompletableFuture<LoadedQuery> query,
      ShareSource shares,
      GatewayLink call) {
    this.worker = worker;
    this.request = request;
    this.query = query;
    this.shares = shares;
    this.call = call;
    debit =
        Suppliers.memoize(() ->
            debitAnnounced.thenCombineAsync(
                query,
                (_, loaded) -> worker.debits().verifyDebit(loaded),
                Thread::startVirtualThread));
    var _ = call.getEnd().thenAccept(this::abortSessions);
  }

  ShareSource getShares() {
    return shares;
  }

  /** Completes when the debit is announced and this worker has confirmed it with control. */
  CompletableFuture<ControlQuery> getDebit() {
    return debit.get();
  }

  CompletableFuture<LoadedQuery> getQuery() {
    return query;
  }

  GatewayLink getCall() {
    return call;
  }

  /** Returns the chunks of the leases that have neither failed nor been revoked. */
  List<Chunk> listLeasedChunks() {
    return leasesById.values().stream().flatMap(x -> x.getChunks().stream()).distinct().toList();
  }

  /** Returns whether a release has all sums, and so waits for no other query. */
  boolean isReleasing() {
    return runningReleaseCount.get() > 0;
  }

  public void handleCommand(AggregatorCommand command) {
    switch (command.getActionCase()) {
      case LEASE -> startLease(command.getLease());
      case RELEASE -> startRelease(command.getRelease());
      case REVOKED_ID -> abortSession(command.getRevokedId());
      case DEBITED -> debitAnnounced.complete(true);
      case DROPS_ROWS -> shares.dropRows();
      case OPEN -> Assignment.checkRequest(false, "the attempt is open already");
      case ACTION_NOT_SET -> {}
    }
  }

  private void startLease(AggregatorLease lease) {
    startSession(
        lease.getId(),
        List.of(lease.getTriple()),
        session -> {
          List<NodeDescriptor> rowOwners =
              lease.getRowOwnersList().stream()
                  .map(x ->
                      Assignment.getWorker(
                          session.assignment().committee(),
                          x,
                          session.assignment().partyIndex(),
                          worker.self(),
                          worker.network().get()))
                  .distinct()
                  .toList();
          LeaseSession leaseSession = new LeaseSession(this, session, lease, rowOwners);
          leasesById.put(lease.getId(), leaseSession);
          session.links().addEndListener(_ -> leasesById.remove(lease.getId()));
          return leaseSession::run;
        });
  }

  private void startRelease(AggregatorRelease release) {
    startSession(
        release.getId(),
        Lists.transform(release.getPartsList(), AggregatorRelease.Part::getTriple),
        session -> {
          var part = release.getParts(session.assignment().tripleIndex());
          Assignment.checkRequest(part.getLeaseIdsCount() > 0, "a part needs a lease");
          var results =
              part.getLeaseIdsList().stream().map(id -> getResult(id, part.getTriple())).toList();
          return new ReleaseSession(this, session, release, results, runningReleaseCount)::run;
        });
  }

  /**
   * A sum counts only in the triple that has computed it, so the three operators add shares of the
   * same evaluation. A failed lease is reported by itself, and the gateway then names other
   * winners.
   */
  private CompletableFuture<LeaseResult> getResult(long leaseId, AggregatorTriple triple) {
    LeaseSession lease = leasesById.get(leaseId);
    Assignment.checkRequest(
        lease == null || lease.getTriple().equals(triple), "a lease belongs to another triple");
    return lease == null ? new CompletableFuture<>() : lease.getResult();
  }

  private void startSession(
      long id, List<AggregatorTriple> triples, Function<Session, Runnable> createSteps) {
    Session session;
    try {
      Assignment assignment =
          Assignment.create(request, triples, worker.self(), worker.network().get());
      session = Session.open(worker, id, assignment, request.getQueryId());
    } catch (SessionFailure e) {
      sendFailure(id, e);
      return;
    }
    SessionLinks links = session.links();
    linksById.put(id, links);
    links.addEndListener(_ -> linksById.remove(id));
    if (call.getEnd().isDone()) {
      abortSession(id);
    }
    Runnable steps;
    try {
      steps = createSteps.apply(session);
    } catch (SessionFailure e) {
      sendFailure(id, links.abort(e));
      return;
    }
    Thread.startVirtualThread(() -> {
      try {
        steps.run();
      } catch (RuntimeException | Error e) {
        SessionFailure failure = links.abort(worker.handleFailure(e));
        session
            .timer()
            .endPhase(
                failure.getFailure().getKind() == Kind.REVOKED ? "revoked" : Span.FAILED_PHASE);
        sendFailure(id, failure);
      } finally {
        links.close();
      }
    });
  }

  private void sendFailure(long id, SessionFailure failure) {
    call.sendEvent(id, AggregatorEvent.newBuilder().setFailure(failure.getFailure()));
  }

  /** After an answer, the evaluated leases go on to improve the caches. */
  private void abortSessions(boolean isAnswered) {
    for (long id : linksById.keySet()) {
      LeaseSession lease = leasesById.get(id);
      if (!isAnswered || lease == null || !lease.getResult().isDone()) {
        abortSession(id);
      }
    }
  }

  private void abortSession(long id) {
    SessionLinks links = linksById.get(id);
    if (links != null) {
      var _ = links.abort(createCancellation());
    }
  }

  public static SessionFailure createCancellation() {
    return new SessionFailure(Kind.REVOKED, "The gateway has revoked the session");
  }
}
