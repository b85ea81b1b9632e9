package org.ruvale.gateway.execution;

import org.ruvale.config.AggregatorOperators;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.wire.AggregatorCommittee;

/** What a gateway knows about the aggregator workers. */
interface WorkerStates {
  /** How willingly a worker is used, best first. */
  enum Health {
    HEALTHY,
    /** It has just started, and would answer slowly. */
    COLD,
    /** It reports, but a recent session failed because of it. */
    SUSPECTED,
    /** It has missed reports, as in a long garbage collection. */
    LATE,
    /** It is still loading its first layout. */
    UNREADY,
    DOWN
  }

  AggregatorOperators getOperators();

  /** Returns the committee with the highest term that a worker has reported. */
  AggregatorCommittee getLatestCommittee();

  Health getHealth(NodeDescriptor worker);

  boolean hasTimedOut(NodeDescriptor worker, int timeoutCount);

  /**
   * Returns the weight of the worker's leases: this gateway's exactly, and the others' as last
   * reported.
   */
  long getWeight(NodeDescriptor worker);

  long getSlotCount(NodeDescriptor worker);
}
