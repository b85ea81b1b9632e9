package org.ruvale.engine;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.ruvale.circuit.ChunkJob;
import org.ruvale.circuit.QueryCircuit;
import org.ruvale.circuit.QueryCircuit.BatchResult;
import org.ruvale.engine.schedule.Scheduler;
import org.ruvale.mpc.check.SumChecksum;
import org.ruvale.node.Failpoints;

/**
 * Runs the circuit on a lease's planned chunks, and adds up their totals.
 *
 * @param ticket null except on the leader
 */
record EvaluationStage(LeasedChunks leased, BatchRunner runner, Scheduler.@Nullable Ticket ticket) {
  LeaseResult evaluateChunks(List<PlannedChunk> chunks) {
    QueryCircuit circuit = leased.query().circuit();
    List<List<PlannedChunk>> batches = packBatches(chunks);
    FitUnits units = FitUnits.planUnits(runner, circuit, batches);
    List<BatchResult> results =
        runner.runBatches(
            batches,
            chunk -> chunk.estimate().sentBytes(),
            ticket,
            (party, batch, batchIndex) -> {
              List<ChunkJob> jobs = batch.stream().map(PlannedChunk::job).toList();
              BatchResult result =
                  units.isRecomputed(batch)
                      ? circuit.tallyJobs(party, jobs, batchIndex)
                      : circuit.evaluateJobs(party, jobs, batchIndex);
              Failpoints.corruptBit("aggregator.totals", result.totals());
              return result;
            });
    PartialSums sums = new PartialSums(circuit.getPartialLength());
    for (BatchResult result : results) {
      sums.addSums(result.totals());
      units.retained().addAll(result.units());
      getMetrics().counter("ruvale.aggregator.overflows").increment(result.overflowCount());
    }
    // A release would detect a corrupt sum too, but could not tell whose it is.
    var _ = SumChecksum.removeChecksum(sums.getSums());
    return new LeaseResult(leased, sums.getSums(), units, ticket);
  }

  /** Only chunks with the same rounds form a batch, so that none waits for others' rounds. */
  private List<List<PlannedChunk>> packBatches(List<PlannedChunk> chunks) {
    QueryCircuit circuit = leased.query().circuit();
    List<List<PlannedChunk>> groups =
        List.copyOf(
            chunks.stream()
                .collect(
                    groupingBy(
                        chunk -> circuit.getPlanner().getRoundKey(chunk.job()),
                        TreeMap::new,
                        toList()))
                .values());
    for (List<PlannedChunk> group : groups) {
      getMetrics()
          .counter("ruvale.aggregator.chunks", "route", group.getFirst().job().route().getName())
          .increment(group.size());
    }
    return Batches.packGroups(groups, PlannedChunk::getCostBytes);
  }

  private MeterRegistry getMetrics() {
    return runner.worker().metrics();
  }
}
