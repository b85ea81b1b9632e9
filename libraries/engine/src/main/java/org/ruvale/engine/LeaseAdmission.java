package org.ruvale.engine;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ruvale.circuit.QueryCircuit;
import org.ruvale.engine.schedule.ColumnClaims;
import org.ruvale.engine.schedule.FairQueue;
import org.ruvale.engine.schedule.MemoryWaiters;
import org.ruvale.engine.schedule.PrioritySemaphore;
import org.ruvale.engine.schedule.QueryAge;
import org.ruvale.engine.schedule.Scheduler;
import org.ruvale.mpc.party.Peer;
import org.ruvale.transport.SessionFailure;
import org.ruvale.transport.SessionLinks;
import org.ruvale.wire.AggregatorFailure.Kind;
import org.ruvale.wire.AggregatorHello;
import org.ruvale.wire.AggregatorLease;

/**
 * What the three workers of an admitted lease have agreed on.
 *
 * @param inventory the cached shares that all three hold
 * @param choices the leader's hello
 * @param permits null except on the leader, which alone queues
 */
record LeaseAdmission(
    Session session,
    QueryAge age,
    ShareInventory inventory,
    AggregatorHello choices,
    @Nullable Permits permits) {
  /** A wait for other leases is checked for a deadlock this often. Most end much sooner. */
  private static final long DEADLOCK_CHECK_MILLIS = 1000;

  record Permits(
      FairQueue.Ticket ticket, ColumnClaims.Claim columns, PrioritySemaphore.Permit memory) {}

  /** Waits until the leader admits the lease, and exchanges the hellos. */
  static LeaseAdmission admitLease(
      Session session,
      BatchRunner runner,
      LeasedChunks leased,
      AggregatorLease lease,
      QueryAttempt attempt) {
    Worker worker = session.worker();
    LoadedQuery query = leased.query();
    Supplier<ShareInventory> createInventory =
        () -> new ShareInventory(worker.sliceCache(), leased, query.circuit().listDerivations());
    // This also compiles the circuit, which the three workers thus do at the same time.
    InputPlan.Estimate estimate =
        runner.compute(() ->
            InputPlan.create(leased, query.circuit(), createInventory.get()).getEstimate(leased));
    session.channel().exchangeHeapSizes();
    session.timer().endPhase("load");

    var handshake =
        new Handshake(
            query.extendDigest(lease, leased.chunkingDigest().asBytes()), session.channel());
    if (!session.assignment().isLeader()) {
      Peer leader = session.assignment().getLeaderPeer();
      AggregatorHello choices = handshake.receiveHello(leader);
      ShareInventory inventory = createInventory.get();
      handshake.agreeOnShares(
          inventory, AggregatorHello.getDefaultInstance(), Map.of(leader, choices));
      return new LeaseAdmission(session, query.getAge(), inventory, choices, null);
    }
    checkSize(runner, leased.replaceChunks(attempt.listLeasedChunks()));
    Permits permits = awaitPermits(session, query, lease, estimate);
    AggregatorHello choices =
        AggregatorHello.newBuilder()
            .setGeneration(Handshake.createGeneration())
            .addAllAdmittedColumns(worker.cachePolicy().admitColumns(leased))
            .build();
    ShareInventory inventory = createInventory.get();
    handshake.agreeOnShares(inventory, choices, Map.of());
    return new LeaseAdmission(session, query.getAge(), inventory, choices, permits);
  }

  FairQueue.@Nullable Ticket getTicket() {
    return permits == null ? null : permits.ticket();
  }

  /** Frees the memory of the shares that other queries have cached while this lease waited. */
  void reduceMemory(long missingBytes) {
    if (permits != null) {
      getScheduler().reduceMemory(permits.memory(), missingBytes, getMinHeapBytes());
    }
  }

  /** Frees all memory but {@code bytes} of shares. */
  void retainMemory(long bytes) {
    if (permits != null) {
      getScheduler().retainMemory(permits.memory(), bytes, getMinHeapBytes());
    }
  }

  /** Lets the queries start that wait for this lease's columns. */
  void releaseColumns() {
    if (permits != null) {
      permits.columns().close();
    }
  }

  /**
   * Waits for {@code step}, which depends on the query's other leases. Those may wait for memory
   * that a query holds which waits for this lease's memory.
   *
   * @throws SessionFailure if {@code mayDeadlock} holds while an older query waits
   */
  <T> T awaitOtherLeases(CompletableFuture<T> step, BooleanSupplier mayDeadlock) {
    while (permits != null && !step.isDone()) {
      var _ =
          session
              .links()
              .awaitResult(
                  step.thenApply(_ -> true)
                      .completeOnTimeout(false, DEADLOCK_CHECK_MILLIS, TimeUnit.MILLISECONDS));
      if (!step.isDone() && mayDeadlock.getAsBoolean() && getScheduler().mustYield(age)) {
        throw new SessionFailure(Kind.YIELDED, "An older query needs the lease's memory");
      }
    }
    return session.links().awaitResult(step);
  }

  void close() {
    if (permits != null) {
      permits.ticket().close();
      permits.memory().close();
    }
  }

  private static Permits awaitPermits(
      Session session, LoadedQuery query, AggregatorLease lease, InputPlan.Estimate estimate) {
    Scheduler scheduler = session.worker().scheduler();
    SessionLinks links = session.links();
    FairQueue.Ticket ticket =
        scheduler.enqueueQuery(
            query.request().getProject(),
            estimate.sentBytes(),
            query.request().getBackground(),
            Duration.ofMillis(lease.getAgeMillis()));
    links.addEndListener(_ -> ticket.close());
    try (MemoryWaiters.Waiter waiter = scheduler.addWaiter(query.getAge())) {
      return new Permits(
          ticket,
          scheduler.awaitColumns(estimate.claimedColumns(), waiter, links),
          scheduler.awaitMemory(
              ticket.getPriority(),
              estimate.missingBytes(),
              session.channel().getMinHeapBytes(),
              waiter,
              links));
    }
  }

  /** The caches do not count, so leases that pass before the debit also pass in a rerun. */
  private static void checkSize(BatchRunner runner, LeasedChunks allLeases) {
    QueryCircuit circuit = allLeases.query().circuit();
    long minHeapBytes = runner.channel().getMinHeapBytes();
    long maxBytes = runner.worker().scheduler().getMaxQueryBytes(minHeapBytes);
    if (!runner.compute(() -> InputPlan.fitsWithoutCache(allLeases, circuit, maxBytes))) {
      // The researcher reads this message, and the needed size would reveal the number of records.
      throw new SessionFailure(
          Kind.SHARD_TOO_LARGE,
          "The query's columns need more than %d MB on each available worker"
              .formatted(maxBytes >> 20));
    }
    // A fit with more units than a heap holds would compute nearly all again in each step.

    FitUnits.checkSize(
        allLeases.chunks().stream()
            .mapToLong(x -> circuit.countMinUnitBytes(x.getSlotCount(), x.liveWords().length))
            .sum(),
        minHeapBytes);
  }

  private Scheduler getScheduler() {
    return session.worker().scheduler();
  }

  private long getMinHeapBytes() {
    return session.channel().getMinHeapBytes();
  }
}
