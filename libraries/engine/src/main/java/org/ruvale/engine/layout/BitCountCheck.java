package org.ruvale.engine.layout;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.ruvale.mpc.party.CorruptShareException;

/**
 * Compares each plane's number of set bits before and after a {@link Permutation}, without its
 * transposition and staging buffers. The planes are one operator's random shares, so the outcome is
 * independent of the records. Thread-safe.
 */
final class BitCountCheck {
  private final Map<Integer, List<RowCounters>> countersBySite;
  private final AtomicLongArray differences;
  private final AtomicInteger remainingSliceCount;

  BitCountCheck(int planeCount, int sliceCount, Map<Integer, List<RowCounters>> countersBySite) {
    this.countersBySite = countersBySite;
    differences = new AtomicLongArray(planeCount);
    remainingSliceCount = new AtomicInteger(sliceCount);
  }

  /** Counts each row once for each of its slots; a replaced person's segment still has one. */
  void addSourceChunk(SourceChunk chunk) {
    for (int plane = 0; plane < differences.length(); plane++) {
      PlaneView rows = chunk.planes().get(plane);
      long slotCount = 0;
      for (RowCounters counters : requireNonNull(countersBySite.get(chunk.site()))) {
        slotCount += counters.countSlots(chunk.chunkIndex(), rows);
      }
      differences.addAndGet(plane, slotCount);
    }
  }

  /** Returns each plane's count, before any slice is subtracted. */
  List<Long> listSourceCounts() {
    return IntStream.range(0, differences.length()).mapToObj(differences::get).toList();
  }

  /**
   * Adds another worker's {@link #listSourceCounts}, so that the check also covers its pass and the
   * transfer.
   */
  void addSourceCounts(List<Long> counts) {
    IntStream.range(0, counts.size())
        .forEach(plane -> differences.addAndGet(plane, counts.get(plane)));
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
