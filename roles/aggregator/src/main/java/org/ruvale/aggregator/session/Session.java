package org.ruvale.aggregator.session;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ruvale.aggregator.column.SiteContribution;
import org.ruvale.aggregator.layout.Chunk;
import org.ruvale.aggregator.link.PeerStream;
import org.ruvale.aggregator.link.SessionFailure;
import org.ruvale.aggregator.link.SessionLinks;
import org.ruvale.aggregator.schedule.ColumnClaims;
import org.ruvale.aggregator.schedule.FairQueue;
import org.ruvale.aggregator.schedule.PrioritySemaphore;
import org.ruvale.aggregator.schedule.Scheduler;
import org.ruvale.aggregator.schedule.ShardOrder;
import org.ruvale.aggregator.session.BatchCheckpoints.Checkpoint;
import org.ruvale.aggregator.session.CohortPlanner.Selected;
import org.ruvale.circuit.ChunkJob;
import org.ruvale.circuit.QueryCircuit;
import org.ruvale.circuit.QueryCircuit.BatchResult;
import org.ruvale.circuit.QueryCircuit.SelectedChunk;
import org.ruvale.circuit.compact.Capacity;
import org.ruvale.mpc.check.SumChecksum;
import org.ruvale.mpc.noise.Padding;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.node.Failpoints;
import org.ruvale.wire.AggregatorFailure.Kind;
import org.ruvale.wire.AggregatorHello;
import org.ruvale.wire.ControlQuery;

/**
 * One worker's steps in one attempt of a query. They run on a virtual thread, which hands all
 * computation to platform threads. Before the debit nothing depends on record values, and after it
 * only through the capacities.
 */
final class Session {
  private final Worker worker;
  private final Assignment assignment;
  private final SessionLinks links;
  private final Task task;
  private final QueryCircuit circuit;
  private final TripleChannel channel;
  private final BatchRunner runner;
  private final RowExchange rowExchange;
  private final PhaseTimer timer;

  /** The gateway's side of a session. */
  interface Caller {
    /** Reports that the sites have answered. The future completes when the debit is committed. */
    CompletableFuture<Void> requestDebit();

    /** Delivers the output shares of shard 0, and nothing for another shard. */
    void sendOutput(Optional<SharedPlane> output);
  }

  /** The leader's queue ticket, column claim and memory permit; null on the other workers. */
  private record Admission(
      FairQueue.Ticket ticket, ColumnClaims.Claim columns, PrioritySemaphore.Permit memory) {}

  /** What the three workers have agreed on. */
  private record Agreement(
      ShareInventory inventory,
      AggregatorHello choices,
      List<Checkpoint> checkpoints,
      @Nullable Admission admission) {
    FairQueue.@Nullable Ticket getTicket() {
      return admission == null ? null : admission.ticket();
    }
  }

  Session(Worker worker, Assignment assignment, SessionLinks links, Task task, PhaseTimer timer) {
    this.worker = worker;
    this.assignment = assignment;
    this.links = links;
    this.task = task;
    this.timer = timer;
    circuit = new QueryCircuit(task.query().plan(), assignment.partyIndex());
    channel = new TripleChannel(assignment, links);
    runner =
        new BatchRunner(
            worker,
            assignment,
            links,
            channel,
            timer.getTrace(),
            task.query().plan().digest().asLong());
    rowExchange = new RowExchange(worker, assignment, links, task);
  }

  /** Evaluates the shard, and then improves the caches for later queries. */
  void run(Caller caller) {
    CompletableFuture<?> forwarding = rowExchange.startForwarding();
    // This also compiles the circuit, which the three workers thus do at the same time.
    InputPlan.Estimate estimate =
        runner.compute(() -> InputPlan.create(task, circuit, createInventory()).getEstimate(task));
    channel.exchangeHeapSizes();
    timer.endPhase("load");
    Agreement agreement = assignment.isLeader() ? leadHandshake(estimate) : followHandshake();
    timer.endPhase("queue");

    CohortPlanner planner = new CohortPlanner(task, circuit);
    Optional<CompletableFuture<List<Padding>>> paddings =
        Optional.of(planner)
            .filter(CohortPlanner::hasCapacities)
            .map(_ -> runner.startLane(party -> planner.samplePaddings(party, worker.noiseKey())));
    Task remaining =
        task.omitChunks(
            agreement.checkpoints().stream()
                .flatMap(checkpoint -> checkpoint.chunkIndexes().stream())
                .collect(toSet()));
    InputPlan plan =
        runner.compute(() -> InputPlan.create(remaining, circuit, agreement.inventory()));
    if (agreement.admission() != null) {
      worker
          .scheduler()
          .reduceMemory(
              agreement.admission().memory(), plan.missingBytes(), channel.getMinHeapBytes());
    }
    List<SiteContribution> contributions = fetchMissingColumns(plan);
    timer.endPhase("fetch");

    // The selection opens nothing, so it runs while the debit is committed.
    CompletableFuture<ControlQuery> debit =
        caller
            .requestDebit()
            .thenApplyAsync(
                _ -> worker.debitVerifier().verifyDebit(task), Thread::startVirtualThread);
    List<Selected> selected = selectPersons(remaining.chunks(), agreement, plan, contributions);
    if (agreement.admission() != null) {
      agreement.admission().columns().close();
    }
    timer.endPhase("select");
    ControlQuery entry = channel.awaitResult(debit);
    timer.endPhase("debit");

    List<Capacity> capacities =
        paddings
            .map(channel::awaitResult)
            .filter(_ -> planner.areCapacitiesDebited(entry))
            .map(all -> runner.runLane(party -> planner.openCapacities(party, selected, all)))
            .orElse(List.of());
    List<PlannedChunk> chunks = runner.compute(() -> planner.planChunks(selected, capacities));
    List<List<PlannedChunk>> batches = packBatches(chunks);
    FitUnits units = FitUnits.planUnits(runner, circuit, batches);
    PartialSums sums = evaluateBatches(batches, agreement, units);
    ChunkCoverage coverage = new ChunkCoverage(task.layoutChunkCount());
    chunks.forEach(chunk -> coverage.addChunk(chunk.source().index()));
    agreement.checkpoints().forEach(reused -> reused.chunkIndexes().forEach(coverage::addChunk));

    if (agreement.admission() != null) {
      // A fit holds its columns during its steps. Every shard has its memory before the debit, so
      // waiting for the other shards with this permit cannot deadlock.
      worker
          .scheduler()
          .retainMemory(
              agreement.admission().memory(),
              task.query().plan().tabulation().fits().isEmpty() ? 0 : plan.missingBytes(),
              channel.getMinHeapBytes());
    }
    var _ = channel.awaitResult(forwarding);
    timer.endPhase("evaluate");
    Failpoints.hit("aggregator.evaluated");

    try (FairQueue.Ticket ticket = agreement.getTicket()) {
      caller.sendOutput(finishShard(sums, coverage, units, ticket));
    }
    units.retained().clear();
    if (agreement.admission() != null) {
      agreement.admission().memory().close();
    }
    timer.endPhase("release");
    timer.logIfSlow(task, plan, chunks);
    buildDerivations(chunks, agreement);
  }

  /** A fit with more units than a heap holds would compute nearly all again in each step. */
  private void checkUnitSize() {
    long unitBytes =
        task.chunks().stream()
            .mapToLong(x -> circuit.countMinUnitBytes(x.getSlotCount(), x.liveWords().length))
            .sum();
    FitUnits.checkSize(unitBytes, channel.getMinHeapBytes());
  }

  /** The caches do not count, so a query that passes before its debit also passes in a rerun. */
  private void checkShardSize() {
    long maxBytes = worker.scheduler().getMaxQueryBytes(channel.getMinHeapBytes());
    if (!runner.compute(() -> InputPlan.fitsWithoutCache(task, circuit, maxBytes))) {
      // The researcher reads this message, and the needed size would reveal the number of records.
      throw new SessionFailure(
          Kind.SHARD_TOO_LARGE,
          "The query's columns need more than %d MB on each available worker"
              .formatted(maxBytes >> 20));
    }
  }

  private Agreement leadHandshake(InputPlan.Estimate estimate) {
    checkShardSize();
    checkUnitSize();
    FairQueue.Ticket ticket =
        worker
            .scheduler()
            .enqueueQuery(
                task.request().getProject(), estimate.sentBytes(), task.request().getBackground());
    links.addEndListener(_ -> ticket.close());

    Scheduler scheduler = worker.scheduler();
    Admission admission =
        ShardOrder.connectLeaders(links, assignment.listOperatorWorkers(), assignment.shardIndex())
            .admitShard(() ->
                new Admission(
                    ticket,
                    scheduler.awaitColumns(estimate.claimedColumns(), links),
                    scheduler.awaitMemory(
                        ticket.getPriority(),
                        estimate.missingBytes(),
                        channel.getMinHeapBytes(),
                        links)));
    AggregatorHello choices =
        AggregatorHello.newBuilder()
            .setGeneration(Handshake.createGeneration())
            .addAllAdmittedColumns(worker.cachePolicy().admitColumns(task))
            .build();
    return reachAgreement(choices, admission);
  }

  private Agreement followHandshake() {
    return reachAgreement(
        new Handshake(task, channel).receiveHello(assignment.getLeaderPeer()), null);
  }

  private Agreement reachAgreement(AggregatorHello choices, @Nullable Admission admission) {
    ShareInventory inventory = createInventory();
    List<Checkpoint> offered = worker.checkpoints().listCheckpoints(task.computeExecutionDigest());
    AggregatorHello offer =
        (assignment.isLeader() ? choices.toBuilder() : AggregatorHello.newBuilder())
            .addAllCheckpointIds(offered.stream().map(Checkpoint::id).toList())
            .build();
    List<AggregatorHello> peerHellos =
        new Handshake(task, channel)
            .exchangeHellos(
                inventory,
                offer,
                assignment.isLeader() ? Map.of() : Map.of(assignment.getLeaderPeer(), choices));
    List<Checkpoint> checkpoints =
        BatchCheckpoints.selectCheckpoints(
            offered,
            peerHellos.stream().map(AggregatorHello::getCheckpointIdsList).toList(),
            task.chunks().stream().map(Chunk::index).collect(toSet()));
    worker.metrics().counter("ruvale.aggregator.reused.batches").increment(checkpoints.size());
    return new Agreement(inventory, choices, checkpoints, admission);
  }

  private ShareInventory createInventory() {
    return new ShareInventory(worker.sliceCache(), task, circuit.listDerivations());
  }

  private List<SiteContribution> fetchMissingColumns(InputPlan plan) {
    worker
        .metrics()
        .counter("ruvale.aggregator.replicated.bytes")
        .increment((double) plan.missingBytes());
    List<SiteContribution> contributions =
        worker.contributions().collectContributions(task, plan, rowExchange, channel);
    Failpoints.hit("aggregator.fetched");
    return contributions;
  }

  /** Permutes and replicates the new shares, and applies the plan's selection. */
  private List<Selected> selectPersons(
      List<Chunk> chunks,
      Agreement agreement,
      InputPlan plan,
      List<SiteContribution> contributions) {
    boolean fitsCache = plan.missingBytes() <= worker.sliceCache().getMaxBytes() / 3 * 2;
    BatchInputs inputs =
        new BatchInputs(
            task,
            plan,
            agreement.inventory(),
            runner.compute(
                () -> new PermutedShares(task, plan, assignment.partyIndex(), contributions)),
            agreement.choices().getGeneration(),
            fitsCache ? Set.copyOf(agreement.choices().getAdmittedColumnsList()) : Set.of(),
            new ConcurrentHashMap<>());
    timer.endPhase("permute");
    List<List<Chunk>> batches = plan.packSelectionBatches(chunks);
    List<List<Selected>> selected =
        runner.runBatches(
            batches,
            plan::estimateSelectionBytes,
            agreement.getTicket(),
            (party, batch, batchIndex) -> {
              List<SelectedChunk> shares =
                  circuit.selectPersons(party, inputs.assembleInputs(party, batch), batchIndex);
              return IntStream.range(0, batch.size())
                  .mapToObj(index -> new Selected(batch.get(index), shares.get(index)))
                  .toList();
            });
    inputs.publishEntries();
    return selected.stream().flatMap(List::stream).toList();
  }

  /** Only chunks with the same rounds form a batch, so that none waits for others' rounds. */
  private List<List<PlannedChunk>> packBatches(List<PlannedChunk> chunks) {
    long batchBytes =
        Batches.chooseBatchBytes(chunks.stream().mapToLong(PlannedChunk::getCostBytes).sum());
    List<List<PlannedChunk>> batches = new ArrayList<>();
    chunks.stream()
        .collect(groupingBy(chunk -> circuit.getRoundKey(chunk.job()), TreeMap::new, toList()))
        .forEach((_, group) -> {
          batches.addAll(Batches.packItems(group, PlannedChunk::getCostBytes, batchBytes));
          worker
              .metrics()
              .counter(
                  "ruvale.aggregator.chunks", "route", group.getFirst().job().route().getName())
              .increment(group.size());
        });
    return batches;
  }

  private PartialSums evaluateBatches(
      List<List<PlannedChunk>> batches, Agreement agreement, FitUnits units) {
    PartialSums sums = new PartialSums(circuit.getPartialLength());
    List<BatchResult> results =
        new ArrayList<>(
            runner.runBatches(
                batches,
                chunk -> chunk.estimate().sentBytes(),
                agreement.getTicket(),
                (party, batch, batchIndex) ->
                    evaluateBatch(
                        party,
                        batch,
                        batchIndex,
                        agreement.choices().getGeneration(),
                        !units.isRecomputed(batch))));
    agreement.checkpoints().forEach(checkpoint -> results.add(checkpoint.result()));
    for (BatchResult result : results) {
      sums.addSums(result.totals());
      units.retained().addAll(result.units());
      worker.metrics().counter("ruvale.aggregator.overflows").increment(result.overflowCount());
    }
    return sums;
  }

  private BatchResult evaluateBatch(
      Party party,
      List<PlannedChunk> batch,
      int batchIndex,
      long generation,
      boolean retainsUnits) {
    List<ChunkJob> jobs = batch.stream().map(PlannedChunk::job).toList();
    BatchResult result =
        retainsUnits
            ? circuit.evaluateJobs(party, jobs, batchIndex)
            : circuit.tallyJobs(party, jobs, batchIndex);
    Failpoints.corruptBit("aggregator.totals", result.totals());
    // The rerun of an attempt without shards is on another triple. A rerun omits a checkpoint's
    // chunks, so it could not compute their units again.
    if (retainsUnits && task.request().getExecutionId() != 0 && assignment.triples().size() > 1) {
      long id =
          Hashing.sha256()
              .newHasher()
              .putLong(generation)
              .putLong(task.request().getSessionId())
              .putInt(batch.getFirst().source().index())
              .hash()
              .asLong();
      Set<Integer> chunkIndexes =
          batch.stream().map(chunk -> chunk.source().index()).collect(toSet());
      worker
          .checkpoints()
          .addCheckpoint(task.computeExecutionDigest(), new Checkpoint(id, chunkIndexes, result));
    }
    return result;
  }

  /** Shard 0 adds up all shards, and has the output. */
  private Optional<SharedPlane> finishShard(
      PartialSums sums, ChunkCoverage coverage, FitUnits units, FairQueue.@Nullable Ticket ticket) {
    if (assignment.shardIndex() != 0) {
      // Shard 0 would detect a corrupt checkpoint too, but only this triple can remove it.
      var _ = runner.runLane(_ -> SumChecksum.removeChecksum(sums.getSums()));
    }
    List<PeerStream> shardStreams =
        assignment.listShardPeers().stream().map(peer -> links.openStream(peer, 0)).toList();
    sums.collectAtFirstShard(assignment.shardIndex() == 0, shardStreams, task);
    coverage.checkAtFirstShard(assignment.shardIndex() == 0, shardStreams);
    Optional<SharedPlane> released = releaseSums(sums);
    return task.query().plan().tabulation().fits().isEmpty()
        ? released
        : new FitStage(task, circuit, runner, ticket, shardStreams, units)
            .appendFits(released, sums);
  }

  /** Applies noise and thresholds on shard 0. */
  private Optional<SharedPlane> releaseSums(PartialSums sums) {
    if (assignment.shardIndex() != 0) {
      return Optional.empty();
    }
    byte[] contentDigest = task.epoch().getContentDigest().toByteArray();
    return Optional.of(
        runner.runLane(
            party -> circuit.release(party, sums.getSums(), worker.noiseKey(), contentDigest)));
  }

  private void buildDerivations(List<PlannedChunk> chunks, Agreement agreement) {
    var builder =
        new DerivationBuilder(task, circuit.listDerivations(), chunks, agreement.inventory());
    BitSet builds = channel.shareLeaderChoice(() -> builder.claimBuilds(worker.cachePolicy()));
    List<CompletableFuture<Boolean>> runs = new ArrayList<>();
    for (List<Integer> laneBuilds : DerivationBuilder.partitionBuilds(builds)) {
      runs.add(
          runner.startLane(party -> {
            builder.runBuilds(party, laneBuilds, agreement.choices().getGeneration());
            return true;
          }));
    }
    channel.awaitResult(TaskFutures.collectResults(runs));
    timer.endPhase("derive");
  }
}
