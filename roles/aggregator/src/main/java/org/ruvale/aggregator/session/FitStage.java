package org.ruvale.aggregator.session;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.ruvale.aggregator.link.PeerStream;
import org.ruvale.circuit.QueryCircuit;
import org.ruvale.circuit.tally.FitPassProgram;
import org.ruvale.circuit.tally.UnitPlanes;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.query.fit.FitPass;
import org.ruvale.query.fit.PlanFits;
import org.ruvale.query.plan.Plan;

/**
 * Runs a plan's model fits after its releases. In each Newton step every shard sums over its units,
 * and shard 0 adds the noise, opens the statistics and passes them on. All workers then compute the
 * same next step.
 */
final class FitStage {
  private static final int MAX_LANE_COUNT = 6;
  private static final int MIN_PART_WORDS = 256;
  private static final int MAX_PART_WORDS = 2_048;

  private final Task task;
  private final Plan plan;
  private final QueryCircuit circuit;
  private final BatchRunner runner;
  private final List<PeerStream> shardStreams;
  private final boolean isFirstShard;
  private final List<List<UnitPlanes>> partsByLane;

  /** {@code shardStreams} lead to the workers of {@link Assignment#listShardPeers}. */
  FitStage(
      Task task,
      QueryCircuit circuit,
      BatchRunner runner,
      List<PeerStream> shardStreams,
      List<UnitPlanes> units) {
    this.task = task;
    this.circuit = circuit;
    this.runner = runner;
    this.shardStreams = shardStreams;
    plan = task.query().plan();
    isFirstShard = runner.assignment().shardIndex() == 0;
    int wordCount = units.stream().mapToInt(UnitPlanes::wordCount).sum();
    int partWords =
        Math.clamp(Math.ceilDiv(wordCount, MAX_LANE_COUNT), MIN_PART_WORDS, MAX_PART_WORDS);
    List<UnitPlanes> parts = runner.compute(() -> UnitPlanes.repartitionUnits(units, partWords));
    partsByLane = Lists.partition(parts, Math.max(1, Math.ceilDiv(parts.size(), MAX_LANE_COUNT)));
  }

  /**
   * Returns the shares of the whole output. The fits are public, so the gateway's comparison of the
   * shares also checks that the three workers agree on them.
   *
   * @param released the output of the releases; like the result, it is present only on shard 0
   */
  Optional<SharedPlane> appendFits(Optional<SharedPlane> released) {
    long[] startWords =
        distributeWords(
            released.map(shares -> runner.runLane(party -> circuit.openFitStart(party, shares))),
            PlanFits.selectStartWords(plan, new long[plan.getReleasesLength()]).length);
    long[] fits = PlanFits.fitModels(plan, startWords, this::evaluatePass);
    return released.map(
        x -> new SharedPlane(Longs.concat(x.own(), fits), Longs.concat(x.previous(), fits)));
  }

  private long[] evaluatePass(FitPass pass) {
    byte[] contentDigest = task.epoch().getContentDigest().toByteArray();
    Optional<CompletableFuture<long[]>> noise =
        isFirstShard
            ? Optional.of(
                runner.startLane(party ->
                    circuit.sampleFitNoise(party, pass, runner.worker().noiseKey(), contentDigest)))
            : Optional.empty();
    PartialSums totals = sumUnits(pass);
    totals.collectAtFirstShard(isFirstShard, shardStreams, task);
    return distributeWords(
        noise
            .map(runner.channel()::awaitResult)
            .map(shares ->
                runner.runLane(
                    party -> QueryCircuit.openFitPass(party, pass, totals.getSums(), shares))),
        pass.vectors().stream().mapToInt(vector -> vector.statistics().size()).sum());
  }

  private PartialSums sumUnits(FitPass pass) {
    FitPassProgram program =
        runner.compute(
            () -> new FitPassProgram(plan.tabulation(), pass, runner.assignment().partyIndex()));
    List<CompletableFuture<long[]>> runs = new ArrayList<>();
    for (List<UnitPlanes> parts : partsByLane) {
      int dealer = runs.size() % Party.COUNT;
      runs.add(runner.startLane(party -> program.computeTotals(party, dealer, parts)));
    }
    PartialSums totals = new PartialSums(pass.tabulation().getTotalCount());
    runner.channel().awaitResult(TaskFutures.collectResults(runs)).forEach(totals::addSums);
    return totals;
  }

  /** Returns the {@code length} words that shard 0 has {@code opened}, on every shard. */
  private long[] distributeWords(Optional<long[]> opened, int length) {
    PartialSums words = new PartialSums(length);
    opened.ifPresent(words::addSums);
    for (PeerStream stream : shardStreams) {
      if (isFirstShard) {
        words.sendSums(stream, task);
      } else {
        words.receiveSums(stream, task);
      }
    }
    return words.getSums();
  }
}
