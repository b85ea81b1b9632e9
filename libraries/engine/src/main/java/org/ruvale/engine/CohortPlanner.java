package org.ruvale.engine;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.ruvale.circuit.ChunkJob;
import org.ruvale.circuit.CohortCircuit;
import org.ruvale.circuit.QueryCircuit;
import org.ruvale.circuit.QueryCircuit.SelectedChunk;
import org.ruvale.circuit.compact.Capacity;
import org.ruvale.engine.layout.Chunk;
import org.ruvale.engine.layout.Slice;
import org.ruvale.mpc.noise.NoiseKeys;
import org.ruvale.mpc.noise.Padding;
import org.ruvale.mpc.party.Party;
import org.ruvale.wire.ControlQuery;

/** Opens the capacities of a lease's chunks, and gives each chunk its cheapest route. */
record CohortPlanner(LeasedChunks leased, QueryCircuit circuit) {
  /** A chunk of the layout, and this worker's shares of it after the selection. */
  record Selected(Chunk source, SelectedChunk shares) {}

  boolean hasCapacities() {
    return leased.chunks().stream().anyMatch(this::hasCapacity);
  }

  /** Chunks of another size would have other paddings, which is a second release. */
  boolean areCapacitiesDebited(ControlQuery debit) {
    return debit.getBatchSlotCount() == 0 || debit.getBatchSlotCount() == leased.batchSlotCount();
  }

  /** Samples for the whole layout, so that a chunk's padding does not depend on the leases. */
  List<Padding> samplePaddings(Party party, NoiseKeys operatorKeys) {
    return circuit
        .getCohort()
        .samplePaddings(
            party, leased.layoutChunkCount(), operatorKeys, leased.chunkingDigest().asBytes());
  }

  /**
   * Opens the capacities. The debit must have been verified.
   *
   * @param paddings one for each chunk of the layout
   */
  List<Capacity> openCapacities(Party party, List<Selected> chunks, List<Padding> paddings) {
    List<Selected> counted = chunks.stream().filter(x -> hasCapacity(x.source())).toList();
    return CohortCircuit.openCapacities(
        party,
        counted.stream().map(Selected::shares).toList(),
        counted.stream().map(x -> paddings.get(x.source().index())).toList());
  }

  /** {@code capacities} are those of {@link #openCapacities}, or none without that call. */
  List<PlannedChunk> planChunks(List<Selected> chunks, List<Capacity> capacities) {
    Iterator<Capacity> nextCapacity = capacities.iterator();
    List<PlannedChunk> planned = new ArrayList<>();
    for (Selected chunk : chunks) {
      List<Slice> slices = chunk.source().slices();
      ChunkJob job =
          hasCapacity(chunk.source()) && !capacities.isEmpty()
              ? circuit
                  .getPlanner()
                  .planJob(
                      chunk.shares().chunk(),
                      nextCapacity.next(),
                      slices.size() == 1,
                      slices.getFirst().getId().deriveSeed(getPlanDigest()).asLong())
              : ChunkJob.createDense(chunk.shares().chunk());
      planned.add(new PlannedChunk(chunk.source(), job, circuit.getPlanner().estimateJob(job)));
    }
    return planned;
  }

  private byte[] getPlanDigest() {
    return leased.query().plan().digest().asBytes();
  }

  private boolean hasCapacity(Chunk chunk) {
    return circuit.getCohort().hasCapacity(chunk.liveWords().length);
  }
}
