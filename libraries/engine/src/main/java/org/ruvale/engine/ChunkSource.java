package org.ruvale.engine;

import org.ruvale.transport.SessionLinks;
import org.ruvale.wire.AggregatorLease;

/** The layouts of the epochs. */
@FunctionalInterface
public interface ChunkSource {
  /** Waits for the indexed chunks of {@code lease}, or until {@code links} fail. */
  LeasedChunks loadChunks(LoadedQuery query, AggregatorLease lease, SessionLinks links);
}
