package org.ruvale.aggregator.session;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ruvale.aggregator.column.Column;
import org.ruvale.aggregator.column.SiteContribution;
import org.ruvale.aggregator.layout.Chunk;
import org.ruvale.aggregator.layout.ChunkBatch;
import org.ruvale.aggregator.link.SessionLinks;
import org.ruvale.aggregator.link.TripleLink;
import org.ruvale.aggregator.schedule.FairQueue;
import org.ruvale.aggregator.schedule.PriorityGate;
import org.ruvale.circuit.QueryCircuit;
import org.ruvale.mpc.party.Party;
import org.ruvale.protocol.config.NodeDescriptor;
import org.ruvale.protocol.node.Failpoints;
import org.ruvale.protocol.wire.AggregatorHello;

/**
 * One worker's steps in one attempt of a query. They run on a virtual thread, which hands all
 * computation to platform threads. No step's control flow or message sizes depend on record values.
 */
final class Session {
  private static final byte[] START_SIGNAL = {1};

  private final Worker worker;
  private final Assignment assignment;
  private final SessionLinks links;
  private final Task task;
  private final QueryCircuit circuit;
  private final TripleChannel channel;
  private final PhaseTimer timer;

  /** The leader's queue ticket and memory permit; null on the other workers. */
  private record Admission(FairQueue.Ticket ticket, PriorityGate.Permit memory) {}

  /** What the three workers have agreed on. */
  private record Agreement(
      ShareInventory inventory, AggregatorHello choices, @Nullable Admission admission) {}

  Session(Worker worker, Assignment assignment, SessionLinks links, Task task, PhaseTimer timer) {
    this.worker = worker;
    this.assignment = assignment;
    this.links = links;
    this.task = task;
    this.timer = timer;
    circuit = new QueryCircuit(task.query().plan(), assignment.partyIndex());
    channel = new TripleChannel(assignment, links);
  }

  /**
   * Evaluates the shard, calls {@code onEvaluated}, and then improves the caches for later queries.
   */
  void run(Runnable onEvaluated) {
    // This also compiles the circuit, which the three workers thus do at the same time.
    InputPlan estimate = compute(() -> InputPlan.create(task, circuit, createInventory()));
    timer.endPhase("load");
    Agreement agreement = assignment.isLeader() ? leadHandshake(estimate) : followHandshake();
    timer.endPhase("queue");
    BatchInputs inputs = prepareInputs(agreement);
    PartialSums sums = evaluateBatches(inputs, agreement.admission());
    if (agreement.admission() != null) {
      // Waiting for other shards while holding these could deadlock with their leaders' queues.
      agreement.admission().memory().close();
      agreement.admission().ticket().close();
    }
    timer.endPhase("evaluate");
    Failpoints.hit("aggregator.evaluated");
    finishShard(sums);
    timer.endPhase("release");
    onEvaluated.run();

    timer.logIfSlow(task, inputs.plan());
    var builder = new DerivationBuilder(task, circuit.listDerivations(), agreement.inventory());
    for (int derivationIndex : agreement.choices().getBuildDerivationsList()) {
      List<CompletableFuture<Void>> runs = new ArrayList<>();
      for (List<Chunk> chunks : builder.partitionMissingChunks(derivationIndex)) {
        runs.add(
            startLane(party ->
                builder.buildDerivation(
                    party, derivationIndex, chunks, agreement.choices().getGeneration())));
      }
      channel.awaitResult(TaskFutures.collectResults(runs));
      timer.endPhase("derive");
    }
  }

  private Agreement leadHandshake(InputPlan estimate) {

    FairQueue.Ticket ticket =
        worker.scheduler().enqueueQuery(task.request().getProject(), estimate.estimateSentBytes());
    links.addEndListener(_ -> ticket.close());
    // Row-order shares and staging buffers together are at most as large as the replicated shares,
    // which enter the cache or live for one batch only.
    PriorityGate.Permit memory =
        worker.scheduler().awaitMemory(ticket.getPriority(), estimate.missingBytes(), links);

    ShareInventory inventory = createInventory();
    AggregatorHello choices =
        AggregatorHello.newBuilder()
            .setGeneration(Handshake.createGeneration())
            .addAllBuildDerivations(claimDerivations(inventory))
            .addAllAdmittedColumns(worker.cachePolicy().admitColumns(task))
            .build();
    new Handshake(task, channel).exchangeHellos(inventory, choices, Map.of());
    return new Agreement(inventory, choices, new Admission(ticket, memory));
  }

  private Agreement followHandshake() {
    Handshake handshake = new Handshake(task, channel);
    AggregatorHello leader = handshake.receiveHello(assignment.getLeaderPeer());
    ShareInventory inventory = createInventory();
    handshake.exchangeHellos(
        inventory,
        AggregatorHello.getDefaultInstance(),
        Map.of(assignment.getLeaderPeer(), leader));
    return new Agreement(inventory, leader, null);
  }

  private ShareInventory createInventory() {
    return new ShareInventory(worker.sliceCache(), task, circuit.listDerivations());
  }

  private List<Integer> claimDerivations(ShareInventory inventory) {
    var builder = new DerivationBuilder(task, circuit.listDerivations(), inventory);
    List<Integer> claimed = new ArrayList<>();
    for (int i = 0; i < builder.derivations().size(); i++) {
      String key = builder.derivations().get(i).getKey();
      if (!builder.listMissingChunks(i).isEmpty() && worker.cachePolicy().claimBuild(key)) {
        links.addEndListener(_ -> worker.cachePolicy().releaseClaim(key));
        claimed.add(i);
      }
    }
    return claimed;
  }

  /** Fetches the columns that are not cached, and starts their permutation. */
  private BatchInputs prepareInputs(Agreement agreement) {
    InputPlan plan = InputPlan.create(task, circuit, agreement.inventory());
    worker
        .metrics()
        .counter("ruvale.aggregator.replicated.bytes")
        .increment((double) plan.missingBytes());
    List<Column> missingColumns =
        plan.missingSlicesByColumn().keySet().stream().map(task.columns()::get).toList();
    List<SiteContribution> contributions =
        missingColumns.isEmpty()
            ? List.of()
            : worker.contributions().collectContributions(task, missingColumns, channel);
    timer.endPhase("fetch");
    Failpoints.hit("aggregator.fetched");
    PermutedShares permutedShares =
        compute(() -> new PermutedShares(task, plan, assignment.partyIndex(), contributions));
    timer.endPhase("permute");
    Set<Integer> retainedColumns = new HashSet<>();
    for (int derivationIndex : agreement.choices().getBuildDerivationsList()) {
      retainedColumns.addAll(circuit.listDerivations().get(derivationIndex).listColumns());
    }
    boolean fitsCache = plan.missingBytes() <= worker.sliceCache().getMaxBytes() / 3 * 2;
    return new BatchInputs(
        task,
        plan,
        agreement.inventory(),
        permutedShares,
        agreement.choices().getGeneration(),
        fitsCache ? Set.copyOf(agreement.choices().getAdmittedColumnsList()) : Set.of(),
        retainedColumns);
  }

  /** Runs each batch on a thread of its own, from the moment at which the leader starts it. */
  private PartialSums evaluateBatches(BatchInputs inputs, @Nullable Admission admission) {
    PartialSums sums = new PartialSums(circuit.getPartialLength());
    List<CompletableFuture<Void>> runs = new ArrayList<>();
    for (ChunkBatch batch : inputs.plan().mergeBatches(task.batches())) {
      PriorityGate.Permit permit = awaitBatchStart(batch, admission);
      long sentBytes = inputs.plan().estimateSentBytes(batch);
      runs.add(
          startLane(party -> {
            Runnable evaluation =
                () ->
                    sums.addSums(
                        circuit.evaluate(
                            party, inputs.assembleInputs(party, batch), batch.index()));
            try (permit) {
              worker.throughputMeter().measureBatch(sentBytes, evaluation);
            }
          }));
    }
    channel.awaitResult(TaskFutures.collectResults(runs));
    return sums;
  }

  /**
   * Runs {@code protocol} on a new lane and a thread of its own. Its failure aborts the session.
   */
  private CompletableFuture<Void> startLane(Consumer<Party> protocol) {
    TripleLink lane = channel.openLane();
    Party party = channel.createParty(lane);
    return CompletableFuture.runAsync(
        () -> {
          try {
            protocol.accept(party);
            party.flush();
            lane.finish();
          } catch (RuntimeException | Error e) {
            throw links.abort(SessionService.describeFailure(e));
          }
        },
        worker.computeThreads());
  }

  private PriorityGate.@Nullable Permit awaitBatchStart(
      ChunkBatch batch, @Nullable Admission admission) {
    if (admission == null) {
      channel.getControlLink().getStream(assignment.getLeaderPeer()).receiveMessage();
      return null;
    }
    PriorityGate.Permit permit =
        worker.scheduler().awaitBatch(admission.ticket().getPriority(), batch.countSlots(), links);
    channel.getControlLink().broadcastMessage(START_SIGNAL);
    return permit;
  }

  /** Shard 0 adds up all shards, applies noise and thresholds, and holds the output share. */
  private void finishShard(PartialSums sums) {
    for (NodeDescriptor peer : assignment.listShardPeers()) {
      if (assignment.shardIndex() == 0) {
        sums.receiveSums(links.openStream(peer, 0), task);
      } else {
        sums.sendSums(links.openStream(peer, 0), task);
      }
    }
    if (assignment.shardIndex() == 0) {
      Party party = channel.openParty();
      byte[] contentDigest = task.epoch().getContentDigest().toByteArray();
      long[] share =
          compute(() -> circuit.release(party, sums.getSums(), worker.noiseKey(), contentDigest));
      party.flush();
      worker.outputShares().holdShare(task, share);
    }
  }

  private <T> T compute(Supplier<T> step) {
    return channel.awaitResult(CompletableFuture.supplyAsync(step, worker.computeThreads()));
  }
}
