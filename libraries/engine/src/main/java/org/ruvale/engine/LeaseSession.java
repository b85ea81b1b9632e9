package org.ruvale.engine;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.ruvale.circuit.compact.Capacity;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.engine.CohortPlanner.Selected;
import org.ruvale.engine.column.Column;
import org.ruvale.engine.layout.Chunk;
import org.ruvale.engine.layout.Slice;
import org.ruvale.mpc.noise.Padding;
import org.ruvale.node.Failpoints;
import org.ruvale.wire.AggregatorEvent;
import org.ruvale.wire.AggregatorLease;
import org.ruvale.wire.AggregatorTriple;
import org.ruvale.wire.ControlQuery;

/**
 * One worker's steps in a lease. Before the debit nothing depends on record values, and after it
 * only through the capacities.
 */
final class LeaseSession {
  private final QueryAttempt attempt;
  private final Session session;
  private final AggregatorLease lease;
  private final List<NodeDescriptor> rowOwners;
  private final Worker worker;
  private final TripleChannel channel;
  private final PhaseTimer timer;
  private final CompletableFuture<LeaseResult> result = new CompletableFuture<>();
  private final Runnable removeWeight;
  private volatile List<Chunk> chunks = List.of();

  /** {@code rowOwners} are this operator's workers of the lease's row owners. */
  LeaseSession(
      QueryAttempt attempt,
      Session session,
      AggregatorLease lease,
      List<NodeDescriptor> rowOwners) {
    this.rowOwners = rowOwners;
    this.attempt = attempt;
    this.session = session;
    this.lease = lease;
    worker = session.worker();
    channel = session.channel();
    timer = session.timer();
    removeWeight = worker.load().addLease(lease.getWeight());
    session.links().addEndListener(_ -> removeWeight.run());
  }

  AggregatorTriple getTriple() {
    return lease.getTriple();
  }

  List<Chunk> getChunks() {
    return chunks;
  }

  /** Never completes if the lease fails. */
  CompletableFuture<LeaseResult> getResult() {
    return result;
  }

  /** Evaluates the leased chunks, keeps their sums until the answer, and improves the caches. */
  void run() {
    channel.sendHeapSize();
    LoadedQuery query = channel.awaitResult(attempt.getQuery());
    LeasedChunks leased = worker.chunks().loadChunks(query, lease, session.links());
    chunks = leased.chunks();
    prefetchFilters(leased);
    BatchRunner runner = session.createRunner(query, Math.max(1, lease.getRowOwnersCount()));
    LeaseAdmission admission = LeaseAdmission.admitLease(session, runner, leased, lease, attempt);
    timer.endPhase("queue");

    CohortPlanner planner = new CohortPlanner(leased, query.circuit());
    Optional<CompletableFuture<List<Padding>>> paddings =
        Optional.of(planner)
            .filter(CohortPlanner::hasCapacities)
            .map(_ ->
                runner.startLane(
                    party -> planner.samplePaddings(party, worker.getNoiseKeys(query))));
    InputPlan plan =
        runner.compute(() -> InputPlan.create(leased, query.circuit(), admission.inventory()));
    admission.reduceMemory(plan.missingBytes());
    ShareSource.FetchedRows fetched = fetchMissingColumns(leased, plan);
    timer.endPhase("fetch");

    // The selection opens nothing, so it runs while the debit is committed.
    sendEvent(AggregatorEvent.newBuilder().setFetched(true));
    CompletableFuture<ControlQuery> debit = attempt.getDebit();
    admission.reportSelection(
        leased.chunks().stream().mapToLong(plan::estimateSelectionBytes).sum(),
        () -> sendEvent(AggregatorEvent.newBuilder().setProgress(0)));
    List<Selected> selected =
        new SelectionStage(leased, plan, admission, runner).selectPersons(fetched, timer);
    admission.releaseColumns();
    timer.endPhase("select");
    if (LoadedQuery.isCacheFill(query.request())) {
      worker.load().recordEvaluation();
      sendEvent(AggregatorEvent.newBuilder().setCached(true));
    }

    ControlQuery entry = admission.awaitOtherLeases(debit, () -> true);
    timer.endPhase("debit");
    Failpoints.delayThread("aggregator.delayed-lease");

    List<Capacity> capacities =
        paddings
            .map(channel::awaitResult)
            .filter(_ -> planner.areCapacitiesDebited(entry))
            .map(all -> runner.runLane(party -> planner.openCapacities(party, selected, all)))
            .orElse(List.of());
    List<PlannedChunk> planned = runner.compute(() -> planner.planChunks(selected, capacities));
    admission.reportProgress(
        planned, share -> sendEvent(AggregatorEvent.newBuilder().setProgress(share)));
    LeaseResult evaluated =
        new EvaluationStage(leased, runner, admission.ticket()).evaluateChunks(planned);
    timer.endPhase("evaluate");
    Failpoints.hit("aggregator.evaluated");

    timer.logIfSlow(leased, plan, planned);

    publishResult(evaluated, admission, plan);
    timer.restartTrace();
    buildDerivations(leased, planned, admission);
    timer.endPhase("derive");
  }

  /**
   * Lets the sites scan while the circuit is compiled and the lease is admitted. Only the circuit
   * tells which wide columns it needs, but a narrow one is a filter or a level, which it does need.
   */
  private void prefetchFilters(LeasedChunks leased) {
    var inventory = new ShareInventory(worker.sliceCache(), leased, List.of());
    List<Slice> slices = leased.listSlices();
    List<Column> columns =
        IntStream.range(0, leased.columns().size())
            .filter(index ->
                !slices.isEmpty() && slices.stream().noneMatch(x -> inventory.hasPlanes(index, x)))
            .mapToObj(leased.columns()::get)
            .filter(column -> !column.isWide() && column.absentParty() != channel.getPartyIndex())
            .toList();
    attempt.getShares().prefetchColumns(session, leased.query(), columns, rowOwners);
  }

  private ShareSource.FetchedRows fetchMissingColumns(LeasedChunks leased, InputPlan plan) {
    worker
        .metrics()
        .counter("ruvale.aggregator.replicated.bytes")
        .increment((double) plan.missingBytes());
    ShareSource.FetchedRows fetched =
        attempt.getShares().fetchColumns(session, leased, plan, rowOwners);
    Failpoints.hit("aggregator.fetched");
    return fetched;
  }

  /** Offers {@code evaluated} to the releases, and frees the lease's resources after the answer. */
  private void publishResult(LeaseResult evaluated, LeaseAdmission admission, InputPlan plan) {
    // A fit holds its columns during its steps, and those are work that other queries should avoid.
    boolean hasFits = evaluated.leased().query().hasFits();
    admission.retainMemory(hasFits ? plan.missingBytes() : 0);
    if (!hasFits) {
      removeWeight.run();
    }
    worker.load().recordEvaluation();
    result.complete(evaluated);
    sendEvent(AggregatorEvent.newBuilder().setEvaluated(true));
    var _ =
        admission.awaitOtherLeases(
            attempt.getCall().getEnd(),
            () -> hasFits && plan.missingBytes() > 0 && !attempt.isReleasing());
    removeWeight.run();
    evaluated.units().retained().clear();
    admission.close();
  }

  private void buildDerivations(
      LeasedChunks leased, List<PlannedChunk> planned, LeaseAdmission admission) {
    BatchRunner runner = session.createRunner(leased.query(), 1);
    var builder =
        new DerivationBuilder(
            leased, leased.query().circuit().listDerivations(), planned, admission.inventory());
    BitSet builds = channel.shareLeaderChoice(() -> builder.claimBuilds(worker.cachePolicy()));
    List<CompletableFuture<Boolean>> runs = new ArrayList<>();
    for (List<Integer> laneBuilds : DerivationBuilder.partitionBuilds(builds)) {
      runs.add(
          runner.startLane(party -> {
            builder.runBuilds(party, laneBuilds, admission.choices().getGeneration());
            return true;
          }));
    }
    channel.awaitResult(TaskFutures.collectResults(runs));
  }

  private void sendEvent(AggregatorEvent.Builder event) {
    attempt.getCall().sendEvent(lease.getId(), event);
  }
}
