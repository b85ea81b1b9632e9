package org.ruvale.scheduling;

import java.util.Set;

/**
 * How a running lease compares with the median one of its query, which has finished the stage.
 *
 * @param remainingSeconds as much as the lease is late, unless its progress shows less
 * @param showsSlowTriple whether the cause is the triple's speed, and not its other work
 */
record Lateness(double expectedSeconds, double remainingSeconds, boolean showsSlowTriple) {
  /** A lease is late after this many times the duration of the query's median lease. */
  private static final double LATE_DURATION_RATIO = 1.5;

  /** Garbage collections and busy hosts delay a healthy lease by less. */
  private static final double MIN_LATE_SECONDS = 0.3;

  /** A hedge is older than most of its triple's work, and so takes at most this many durations. */
  private static final double MAX_HEDGE_DURATION_RATIO = 2;

  /**
   * A triple is slow if a lease's progress leaves this many times the median lease's duration, or
   * if its selection has taken as long.
   */
  private static final double SLOW_DURATION_RATIO = 2;

  /** One of a query's first leases that has finished the current stage. */
  record Finish(double durationSeconds, int taskCount, double endShare) {}

  /** {@code stageSeconds} is the time that {@code lease} has spent in the current stage. */
  static Lateness estimateLateness(
      Lease lease, LeaseProgress progress, Finish median, double stageSeconds, double nowSeconds) {
    double taskRatio = (double) lease.tasks().cardinality() / median.taskCount();
    double expectedSeconds = median.durationSeconds() * Math.max(1, taskRatio);
    double selectionSeconds = Math.min(stageSeconds, progress.computeSelectionSeconds(nowSeconds));
    return new Lateness(
        expectedSeconds,
        Math.min(
            progress.estimateRemainingSeconds(median.endShare(), nowSeconds),
            stageSeconds - expectedSeconds),
        progress.extrapolateSeconds(median.endShare()).orElse(selectionSeconds)
            > MIN_LATE_SECONDS + SLOW_DURATION_RATIO * expectedSeconds);
  }

  boolean isLate() {
    return remainingSeconds
        > Math.max(MIN_LATE_SECONDS, (LATE_DURATION_RATIO - 1) * expectedSeconds);
  }

  /**
   * Returns whether {@code hedge} would finish first. A price can understate a query's work
   * severalfold, so the finished leases' duration counts too.
   */
  boolean isHedgeFaster(TaskDivision hedge, TripleLoads loads) {
    Set<String> triples = hedge.tasksByTriple().keySet();
    double backlogSeconds =
        triples.stream().mapToDouble(loads::estimateBacklogSeconds).max().orElseThrow();
    double hedgeSeconds =
        Math.max(hedge.finishSeconds(), backlogSeconds + expectedSeconds / triples.size());
    return Math.min(MAX_HEDGE_DURATION_RATIO * expectedSeconds, hedgeSeconds) < remainingSeconds;
  }
}
