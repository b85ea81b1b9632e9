package org.ruvale.engine;

import org.ruvale.query.plan.CostModel;
import org.ruvale.query.plan.Plan;
import org.ruvale.transport.SessionFailure;
import org.ruvale.wire.AggregatorFailure.Kind;

/**
 * The size of a plan's compiled circuits, known before any is compiled. It depends on the plan
 * alone, since a free refusal must not show which buckets the layout has. See
 * journal/decisions/long-histories.md.
 */
record ProgramMemory(long bytes) {
  /** Large circuits retain 230 to 500 bytes for a gate in each bucket, of 19 to 26 buckets. */
  private static final long BYTES_PER_GATE = 10_000;

  /** Above the 30 MB of 32 variables with windows. Compiling this much takes about 2 s. */
  private static final long MAX_SMALL_BYTES = 64 << 20;

  private static final int HEAP_DIVISOR = 4;

  static ProgramMemory estimateMemory(Plan plan) {
    return new ProgramMemory(BYTES_PER_GATE * CostModel.estimateCompiledGates(plan));
  }

  /** A large program is compiled only after its lease's admission, and on one thread. */
  boolean isLarge() {
    return bytes > MAX_SMALL_BYTES;
  }

  /** Fails the lease if the program exceeds a quarter of {@code minHeapBytes}. */
  void checkSize(long minHeapBytes) {
    if (bytes > minHeapBytes / HEAP_DIVISOR) {
      throw new SessionFailure(
          Kind.SHARD_TOO_LARGE,
          "The query's expressions need about %d MB, and each available worker has %d MB for them"
              .formatted(bytes >> 20, (minHeapBytes / HEAP_DIVISOR) >> 20));
    }
  }
}
