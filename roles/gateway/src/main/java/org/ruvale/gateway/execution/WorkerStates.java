package org.ruvale.gateway.execution;

import java.util.List;
import org.ruvale.config.NodeDescriptor;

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

  /** Returns each operator's workers, in party order. */
  List<List<NodeDescriptor>> listWorkersByOperator();

  Health getHealth(NodeDescriptor worker);

  /** Returns whether an otherwise healthy worker has missed reports. */
  boolean isOnlyLate(NodeDescriptor worker);

  boolean hasTimedOut(NodeDescriptor worker, int timeoutCount);

  WorkerSpeed getSpeed(NodeDescriptor worker);

  /**
   * Returns the weight of the worker's sessions: this gateway's exactly, and the others' as last
   * reported.
   */
  long getWeight(NodeDescriptor worker);

  void addWeight(NodeDescriptor worker, long change);

  long getSlotCount(NodeDescriptor worker);
}
