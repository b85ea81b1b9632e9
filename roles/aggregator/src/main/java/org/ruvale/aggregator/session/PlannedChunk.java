package org.ruvale.aggregator.session;

import org.ruvale.aggregator.layout.Chunk;
import org.ruvale.circuit.ChunkJob;
import org.ruvale.circuit.compact.RoutePlanner;

/** A chunk of the layout after the selection, with its route and what that costs. */
record PlannedChunk(Chunk source, ChunkJob job, RoutePlanner.Estimate estimate) {
  /** Returns the work, as the sent bytes that take as long. */
  long getCostBytes() {
    return (long) (estimate.cost() / Byte.SIZE);
  }
}
