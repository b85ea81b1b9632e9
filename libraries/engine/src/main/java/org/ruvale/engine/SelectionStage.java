package org.ruvale.engine;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.ruvale.circuit.QueryCircuit;
import org.ruvale.circuit.QueryCircuit.SelectedChunk;
import org.ruvale.engine.CohortPlanner.Selected;

/** Permutes and replicates a lease's new shares, and applies the plan's selection. */
record SelectionStage(
    LeasedChunks leased, InputPlan plan, LeaseAdmission admission, BatchRunner runner) {
  List<Selected> selectPersons(ShareSource.FetchedRows fetched, PhaseTimer timer) {
    boolean fitsCache = plan.missingBytes() <= runner.worker().sliceCache().getMaxBytes() / 3 * 2;

    BatchInputs inputs =
        new BatchInputs(
            leased,
            plan,
            admission.inventory(),
            runner.compute(fetched::stageRows),
            admission.choices().getGeneration(),
            fitsCache ? Set.copyOf(admission.choices().getAdmittedColumnsList()) : Set.of(),
            new ConcurrentHashMap<>());
    timer.endPhase("permute");
    QueryCircuit circuit = leased.query().circuit();
    List<List<Selected>> selected =
        runner.runBatches(
            plan.packSelectionBatches(leased.chunks()),
            plan::estimateSelectionBytes,
            admission.ticket(),
            (party, batch, batchIndex) -> {
              List<SelectedChunk> shares =
                  circuit
                      .getCohort()
                      .selectPersons(party, inputs.assembleInputs(party, batch), batchIndex);
              return IntStream.range(0, batch.size())
                  .mapToObj(index -> new Selected(batch.get(index), shares.get(index)))
                  .toList();
            });
    inputs.publishEntries();
    return selected.stream().flatMap(List::stream).toList();
  }
}
