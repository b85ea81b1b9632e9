package org.ruvale.aggregator.layout;

import java.util.ArrayList;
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
  private final AtomicLongArray differences;
  private final AtomicInteger remainingSliceCount;

  BitCountCheck(int planeCount, int sliceCount) {
    differences = new AtomicLongArray(planeCount);
    remainingSliceCount = new AtomicInteger(sliceCount);
  }

  /** Counts each row once for each of its slots; a replaced person's segment still has one. */
  void addSourceChunk(SourceChunk chunk, List<StagingIndex> indexes) {
    if (indexes.stream().allMatch(x -> x.countRows(chunk.site(), chunk.chunkIndex()) == 0)) {
      return;
    }
    List<long[]> digitPlanes = new ArrayList<>(List.of(new long[1][ChunkRows.CHUNK_WORDS]));
    indexes.forEach(x -> x.incrementRowCounters(chunk.site(), chunk.chunkIndex(), digitPlanes));
    for (int plane = 0; plane < differences.length(); plane++) {
      PlaneView rows = chunk.planes().get(plane).unpackRows();
      for (int digit = 0; digit < digitPlanes.size(); digit++) {
        differences.addAndGet(plane, countMaskedBits(rows, digitPlanes.get(digit)) << digit);
      }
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
          throw new CorruptShareException("the permutation changed a plane's number of set bits");
        }
      }
    }
  }

  private static long countMaskedBits(PlaneView plane, long[] mask) {
    long[] words = plane.words();
    int bitCount = 0;
    for (int word = 0; word < plane.wordCount(); word++) {
      bitCount += Long.bitCount(words[plane.offset() + word] & mask[word]);
    }
    return bitCount;
  }

  private static long countBits(long[] words) {
    long bitCount = 0;
    for (long word : words) {
      bitCount += Long.bitCount(word);
    }
    return bitCount;
  }
}
