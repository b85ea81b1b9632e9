package org.ruvale.engine;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ruvale.circuit.QueryCircuit;
import org.ruvale.engine.layout.Chunk;
import org.ruvale.engine.schedule.Scheduler;
import org.ruvale.mpc.party.Peer;
import org.ruvale.transport.SessionFailure;
import org.ruvale.wire.AggregatorFailure.Kind;
import org.ruvale.wire.AggregatorHello;
import org.ruvale.wire.AggregatorLease;

/**
 * What the three workers of an admitted lease have agreed on.
 *
 * @param inventory the cached shares that all three hold
 * @param choices the leader's hello
 * @param ticket null except on the leader, which alone queues
 */
record LeaseAdmission(
    Session session,
    ShareInventory inventory,
    AggregatorHello choices,
    Scheduler.@Nullable Ticket ticket) {
  /** A wait for other leases is checked for a deadlock this often. Most end much sooner. */
  private static final long DEADLOCK_CHECK_MILLIS = 1000;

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
    ProgramMemory program = ProgramMemory.estimateMemory(query.plan());
    // This also compiles a small program, which the three workers thus do at the same time.
    InputPlan.Estimate estimate =
        program.isLarge()
            ? new InputPlan.Estimate(InputPlan.countAllColumnBytes(leased), Set.of())
            : runner.compute(() ->
                InputPlan.create(leased, query.circuit(), createInventory.get())
                    .getEstimate(leased));
    session.channel().receiveHeapSizes();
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
      return new LeaseAdmission(session, inventory, choices, null);
    }
    program.checkSize(session.channel().getMinHeapBytes());
    if (!program.isLarge()) {
      checkSize(runner, leased, attempt);
    }
    Scheduler.Ticket ticket =
        worker
            .scheduler()
            .admitLease(
                new Scheduler.Request(
                    query.request().getProject(),
                    query.getAge(),
                    query.request().getBackground(),
                    leased.chunks().stream().mapToLong(Chunk::getPlaneBitCount).sum(),
                    estimate.missingBytes(),
                    program.bytes(),
                    estimate.claimedColumns(),
                    session.channel().getMinHeapBytes()),
                session.links());
    if (program.isLarge()) {
      checkSize(runner, leased, attempt);
    }
    AggregatorHello choices =
        AggregatorHello.newBuilder()
            .setGeneration(Handshake.createGeneration())
            .addAllAdmittedColumns(worker.cachePolicy().admitColumns(leased))
            .build();
    ShareInventory inventory = createInventory.get();
    handshake.agreeOnShares(inventory, choices, Map.of());
    return new LeaseAdmission(session, inventory, choices, ticket);
  }

  /** Frees the memory of the shares that other queries have cached while this lease waited. */
  void reduceMemory(long missingBytes) {
    if (ticket != null) {
      ticket.reduceMemory(missingBytes);
    }
  }

  /** Frees all memory but {@code bytes} of shares. */
  void retainMemory(long bytes) {
    if (ticket != null) {
      ticket.endEvaluation(bytes);
    }
  }

  /** On the leader, runs {@code listener} once, when no older lease delays the selection. */
  void reportSelection(long selectionBytes, Runnable listener) {
    if (ticket != null) {
      var isReported = new AtomicBoolean();
      ticket.reportProgress(
          selectionBytes,
          _ -> {
            if (!isReported.getAndSet(true)) {
              listener.run();
            }
          });
    }
  }

  /** On the leader, tells {@code listener} how much of {@code chunks} has been evaluated. */
  void reportProgress(List<PlannedChunk> chunks, DoubleConsumer listener) {
    if (ticket != null) {
      ticket.reportProgress(
          chunks.stream().mapToLong(x -> x.estimate().sentBytes()).sum(), listener);
    }
  }

  /** Lets the queries start that wait for this lease's columns. */
  void releaseColumns() {
    if (ticket != null) {
      ticket.releaseColumns();
    }
  }

  /**
   * Waits for {@code step}, which depends on the query's other leases. Those may wait for memory
   * that a query holds which waits for this lease's memory.
   *
   * @throws SessionFailure if {@code mayDeadlock} holds while an older query waits
   */
  <T> T awaitOtherLeases(CompletableFuture<T> step, BooleanSupplier mayDeadlock) {
    while (ticket != null && !step.isDone()) {
      var _ =
          session
              .links()
              .awaitResult(
                  step.thenApply(_ -> true)
                      .completeOnTimeout(false, DEADLOCK_CHECK_MILLIS, TimeUnit.MILLISECONDS));
      if (!step.isDone() && mayDeadlock.getAsBoolean() && ticket.mustYield()) {
        throw new SessionFailure(Kind.YIELDED, "An older query needs the lease's memory");
      }
    }
    return session.links().awaitResult(step);
  }

  void close() {
    if (ticket != null) {
      ticket.close();
    }
  }

  /** The caches do not count, so leases that pass before the debit also pass in a rerun. */
  private static void checkSize(BatchRunner runner, LeasedChunks leased, QueryAttempt attempt) {
    LeasedChunks allLeases = leased.replaceChunks(attempt.listLeasedChunks());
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
}
