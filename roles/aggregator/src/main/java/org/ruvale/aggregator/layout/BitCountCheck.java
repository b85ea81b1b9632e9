package org.ruvale.aggregator.layout;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import org.ruvale.mpc.party.CorruptShareException;

/**
 * Compares each plane's number of set bits before and after a {@link Permutation}, without its
 * transposition and staging buffers. The planes are one operator's random shares, so the outcome is
 * independent of the records. Thread-safe.
 */
final class BitCountCheck {
  private final List<RowCounters> rowCounters;
  private final AtomicLongArray differences;
  private final AtomicInteger remainingSliceCount;

  BitCountCheck(int planeCount, List<Slice> slices) {
    rowCounters = RowCounters.loadCounters(slices);
    differences = new AtomicLongArray(planeCount);
    remainingSliceCount = new AtomicInteger(slices.size());
  }

  /** Counts each row once for each of its slots; a replaced person's segment still has one. */
  void addSourceChunk(SourceChunk chunk) {
    for (int plane = 0; plane < differences.length(); plane++) {
      PlaneView rows = chunk.planes().get(plane).unpackRows();
      long slotCount = 0;
      for (RowCounters counters : rowCounters) {
        slotCount += counters.countSlots(chunk.site(), chunk.chunkIndex(), rows);
      }
      differences.addAndGet(plane, slotCount);
    }
  }

  /**
   * Subtracts the permuted planes of one slice.
   *
   * @throws CorruptShareException if it is the last slice, and a plane's difference is not zero
   */
  void subtractSlice(List<long[]> planes) {
    for (int plane = 0; plane < differences.length(); plane++) {
      differences.addAndGet(plane, -countBits(planes.get(plane)));
    }
    if (remainingSliceCount.decrementAndGet() == 0) {
      for (int plane = 0; plane < differences.length(); plane++) {
        if (differences.get(plane) != 0) {
          RowCounters.clearCache();
          throw new CorruptShareException("the permutation changed a plane's number of set bits");
        }
      }
    }
  }

  private static long countBits(long[] words) {
    long bitCount = 0;
    for (long word : words) {
      bitCount += Long.bitCount(word);
    }
    return bitCount;
  }
}
