package org.ruvale.trace;

/**
 * One phase of a job on one node. Times are those of the node's {@link System#nanoTime}.
 *
 * @param job a query's id, or the name of the role's own work, such as {@code upload}
 * @param activeNanos the time in which at least one {@link Activity} of the phase ran. For the rest
 *     of the phase, the job waited for a permit or for another node
 * @param roundCount by how many rounds the phase lengthened the job's longest chain of activities
 * @param work the sums of the activities that ended in the phase
 */
public record Span(
    String job,
    String phase,
    long startNanos,
    long endNanos,
    long activeNanos,
    long roundCount,
    Work work) {
  /** The last phase of an attempt that failed or was cancelled. */
  public static final String FAILED_PHASE = "failed";

  /**
   * What threads did. The four times add up to the threads' elapsed time.
   *
   * @param computeNanos CPU time outside the links
   * @param linkNanos CPU time in the links: encryption, copies and system calls
   * @param runQueueNanos runnable, but without a core; 0 on systems other than Linux
   * @param blockedNanos waiting for a peer's message, or stopped by the garbage collector
   */
  public record Work(
      long computeNanos, long linkNanos, long runQueueNanos, long blockedNanos, long sentBytes) {
    public static final Work NONE = new Work(0, 0, 0, 0, 0);

    public Work addWork(Work other) {
      return new Work(
          computeNanos + other.computeNanos,
          linkNanos + other.linkNanos,
          runQueueNanos + other.runQueueNanos,
          blockedNanos + other.blockedNanos,
          sentBytes + other.sentBytes);
    }

    public long sumNanos() {
      return computeNanos + linkNanos + runQueueNanos + blockedNanos;
    }
  }
}
