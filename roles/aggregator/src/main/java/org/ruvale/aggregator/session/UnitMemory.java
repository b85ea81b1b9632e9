package org.ruvale.aggregator.session;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.ruvale.aggregator.link.SessionFailure;
import org.ruvale.circuit.tally.UnitPlanes;
import org.ruvale.protocol.wire.AggregatorFailure.Kind;

/** Counts and limits the bytes of the units that a session retains for its fits. Thread-safe. */
final class UnitMemory {
  private static final int MAX_HEAP_PERCENT = 60;

  /** One batch, the compiled circuits and the node itself need about this much of any heap. */
  private static final long RESERVED_HEAP_BYTES = 256 << 20;

  private final long maxBytes;
  private final AtomicLong retainedBytes = new AtomicLong();

  UnitMemory(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns the limit of a worker with {@code heapBytes}; the rest is for batches and inputs. */
  static long computeMaxBytes(long heapBytes) {
    return Math.max(heapBytes / 10, (heapBytes - RESERVED_HEAP_BYTES) / 100 * MAX_HEAP_PERCENT);
  }

  long getRetainedBytes() {
    return retainedBytes.get();
  }

  /** Counts a batch's {@code units}, and applies {@link #checkSize} to the total. */
  void addUnits(List<UnitPlanes> units) {
    checkSize(retainedBytes.addAndGet(units.stream().mapToLong(UnitPlanes::countBytes).sum()));
  }

  /** Fails the attempt if {@code bytes} exceeds the limit. The message omits the secret size. */
  void checkSize(long bytes) {
    if (bytes > maxBytes) {
      throw new SessionFailure(
          Kind.SHARD_TOO_LARGE,
          "The model's variables need more than %d MB on each available worker"
              .formatted(maxBytes >> 20));
    }
  }
}
