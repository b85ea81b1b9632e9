package org.ruvale.engine.layout;

import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.ruvale.mpc.party.CorruptShareException;

/**
 * Compares the sum of the slots' bytes before and after a {@link Permutation}, for each group of
 * eight planes. In the planes, that sum follows from their numbers of set bits. The planes are one
 * operator's random shares, so the outcome is independent of the records. Thread-safe.
 */
final class ByteSumCheck {
  private final AtomicLongArray differences;

  ByteSumCheck(int planeCount) {
    differences = new AtomicLongArray(Math.ceilDiv(planeCount, Byte.SIZE));
  }

  /** Returns the sum of the bytes that up to eight {@code planes} form. */
  static long sumBytes(List<PlaneView> planes) {
    return IntStream.range(0, planes.size())
        .mapToLong(bit -> planes.get(bit).countBits() << bit)
        .sum();
  }

  void addSum(int group, long byteSum) {
    differences.addAndGet(group, byteSum);
  }

  /** Adds planes that enter the permutation if {@code sign} is 1, and that leave it if it is -1. */
  void addPlanes(List<Long> bitCounts, int sign) {
    for (int plane = 0; plane < bitCounts.size(); plane++) {
      addSum(plane / Byte.SIZE, sign * (bitCounts.get(plane) << (plane % Byte.SIZE)));
    }
  }

  /** Throws {@link CorruptShareException} unless all that has entered has left unchanged. */
  void verifySums() {
    if (IntStream.range(0, differences.length()).anyMatch(group -> differences.get(group) != 0)) {
      throw new CorruptShareException("the permutation changed the sum of the slots' bytes");
    }
  }
}
