package org.ruvale.engine;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ruvale.circuit.QueryCircuit;
import org.ruvale.circuit.tally.FitPassProgram;
import org.ruvale.circuit.tally.UnitPlanes;
import org.ruvale.engine.schedule.Scheduler;
import org.ruvale.mpc.check.SumChecksum;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.query.fit.FitBackend;
import org.ruvale.query.fit.PlanFits;
import org.ruvale.query.plan.FitPass;
import org.ruvale.query.plan.Plan;

/**
 * Runs a plan's model fits after its releases. In each Newton step every triple sums over its
 * units, and the first triple adds the noise, opens the statistics and passes them on. All workers
 * then compute the same next step.
 */
final class FitStage {
  private static final int PREFERRED_LANE_COUNT = 6;
  private static final int MIN_PART_WORDS = 256;
  private static final int MAX_PART_WORDS = 2_048;

  private final LoadedQuery query;
  private final Plan plan;
  private final QueryCircuit circuit;
  private final BatchRunner runner;
  private final Scheduler.@Nullable Ticket ticket;
  private final SumLinks sumLinks;
  private final boolean isFirstTriple;
  private final FitUnits units;

  /** The words from {@code from} to {@code to} of all units. */
  private record Part(int from, int to) {}

  /**
   * Keeps {@code units} without a copy; each batch copies one part at a time.
   *
   * @param ticket null except on the leader. A pass holds the scheduler's permits only while its
   *     own triple computes, so triples that wait for each other cannot deadlock.
   */
  FitStage(
      LoadedQuery query,
      BatchRunner runner,
      Scheduler.@Nullable Ticket ticket,
      SumLinks sumLinks,
      FitUnits units) {
    this.query = query;
    this.runner = runner;
    this.ticket = ticket;
    this.sumLinks = sumLinks;
    this.units = units;
    circuit = query.circuit();
    plan = query.plan();
    isFirstTriple = sumLinks.isFirstTriple();
  }

  /**
   * Returns the shares of the whole output. The fits are public, so the gateway's comparison of the
   * shares also checks that the three workers agree on them.
   *
   * @param released the output of the releases; like the result, it is present only on the first
   *     triple
   * @param sums on the first triple, the partial totals of all triples
   */
  Optional<SharedPlane> appendFits(Optional<SharedPlane> released, PartialSums sums) {
    Supplier<long[]> totals =
        Suppliers.memoize(
            () -> runner.runLane(party -> circuit.finishTotals(party, sums.getSums())));
    long[] fits =
        PlanFits.fitModels(
            plan,
            new FitBackend() {
              @Override
              public long[] openReleasedWords(int[] indexes) {
                if (indexes.length == 0) {
                  return new long[0];
                }
                return sumLinks.distributeWords(
                    released.map(shares ->
                        runner.runLane(
                            party -> QueryCircuit.openReleasedWords(party, shares, indexes))),
                    indexes.length);
              }

              @Override
              public long[] evaluateOnUnits(FitPass pass) {
                return openPass(pass, () -> sumUnits(pass));
              }

              @Override
              public long[] evaluateOnTotals(FitPass pass, UnaryOperator<long[]> computeTotals) {
                return openPass(
                    pass,
                    () -> {
                      if (!isFirstTriple) {
                        return new long[0];
                      }
                      long[] shares = totals.get();
                      return runner.compute(() -> SumChecksum.mapLinearly(shares, computeTotals));
                    });
              }
            });
    return released.map(x ->
        new SharedPlane(
            PlanFits.appendFits(plan, x.own(), fits),
            PlanFits.appendFits(plan, x.previous(), fits)));
  }

  /**
   * Samples the noise while {@code sumTotals} gives the first triple its shares of the pass's
   * totals.
   */
  private long[] openPass(FitPass pass, Supplier<long[]> sumTotals) {
    byte[] contentDigest = query.epoch().getContentDigest().toByteArray();
    Optional<CompletableFuture<long[]>> noise =
        isFirstTriple
            ? Optional.of(
                runner.startLane(party ->
                    circuit.sampleFitNoise(
                        party, pass, runner.worker().getNoiseKeys(query), contentDigest)))
            : Optional.empty();
    long[] totals = sumTotals.get();
    return sumLinks.distributeWords(
        noise
            .map(runner.channel()::awaitResult)
            .map(shares ->
                runner.runLane(party -> QueryCircuit.openFitPass(party, pass, totals, shares))),
        pass.countStatistics());
  }

  private long[] sumUnits(FitPass pass) {
    FitPassProgram program =
        runner.compute(
            () -> new FitPassProgram(plan.tabulation(), pass, runner.assignment().partyIndex()));
    List<Part> parts = listParts(program.getMaxPartWords());
    ToLongFunction<Part> getSentBytes = part -> program.estimateSentBytes(part.to() - part.from());
    long totalBytes = parts.stream().mapToLong(getSentBytes).sum();
    long batchBytes =
        Math.clamp(totalBytes / PREFERRED_LANE_COUNT, 1, Batches.chooseBatchBytes(totalBytes));
    PartialSums totals = new PartialSums(program.getResultLength());
    runner
        .runBatches(
            Batches.packItems(parts, getSentBytes, batchBytes),
            getSentBytes,
            ticket,
            (party, batch, batchIndex) ->
                QueryCircuit.computeFitTotals(
                    party,
                    program,
                    batchIndex,
                    Lists.transform(
                        batch,
                        part -> UnitPlanes.copyWords(units.retained(), part.from(), part.to()))))
        .forEach(totals::addSums);
    runner
        .runBatches(
            units.recomputedBatches(),
            chunk ->
                chunk.estimate().sentBytes()
                    + program.estimateSentBytes(circuit.countUnitWords(chunk.job())),
            ticket,
            (party, batch, batchIndex) ->
                circuit.recomputeFitTotals(
                    party, program, batchIndex, Lists.transform(batch, PlannedChunk::job)))
        .forEach(totals::addSums);
    sumLinks.collectSums(totals);
    return totals.getSums();
  }

  private List<Part> listParts(int maxPartWords) {
    int wordCount = units.retained().stream().mapToInt(UnitPlanes::wordCount).sum();
    int partWords =
        Math.min(
            maxPartWords,
            Math.clamp(
                Math.ceilDiv(wordCount, PREFERRED_LANE_COUNT), MIN_PART_WORDS, MAX_PART_WORDS));
    return IntStream.iterate(0, from -> from < wordCount, from -> from + partWords)
        .mapToObj(from -> new Part(from, Math.min(wordCount, from + partWords)))
        .toList();
  }
}
