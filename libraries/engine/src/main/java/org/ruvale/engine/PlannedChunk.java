package org.ruvale.engine;

import org.ruvale.circuit.ChunkJob;
import org.ruvale.circuit.compact.RoutePlanner;
import org.ruvale.engine.layout.Chunk;

/** A chunk of the layout after the selection, with its route and what that costs. */
record PlannedChunk(Chunk source, ChunkJob job, RoutePlanner.Estimate estimate) {
  /** Returns the work, as the sent bytes that take as long. */
  long getCostBytes() {
    return (long) (estimate.cost() / Byte.SIZE);
  }
}
