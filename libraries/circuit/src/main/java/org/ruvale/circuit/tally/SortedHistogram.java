package org.ruvale.circuit.tally;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.ruvale.circuit.tally.CellCode.Digit;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.sort.KeySums;
import org.ruvale.mpc.sum.SortedCounts;

/** A histogram whose units are sorted by their cell, which is cheaper for many cells. */
final class SortedHistogram {
  /** A sort takes 25 more rounds and more processor time; see journal/decisions/histograms.md. */
  private static final double MIN_SAVING = 0.15;

  final SortedCounts protocol;

  private final HistogramBasis basis;

  /** For each key, the index of its cell in the basis. */
  private final int[] cellIndexes;

  /** A sort and the planes of its key, least significant first. */
  record Keyed(SortedHistogram histogram, List<Bit> keyPlanes) {}

  private SortedHistogram(SortedCounts protocol, HistogramBasis basis, int[] cellIndexes) {
    this.protocol = protocol;
    this.basis = basis;
    this.cellIndexes = cellIndexes;
  }

  /**
   * Returns a sort by {@code levels}, unless it is impossible or saves too little.
   *
   * @param parityBits what a party would send for each unit without a sort
   */
  static Optional<Keyed> planSort(HistogramBasis basis, List<BitVector> levels, double parityBits) {
    List<Digit> digits = new ArrayList<>();
    int[] cellIndexes = {0};
    for (BitVector level : levels) {
      int levelCount = basis.countLevels(digits.size());
      // The high planes of a level may be zero by construction.
      int usedCount = Math.min(levelCount, 1 << level.trim().getWidth());
      digits.add(new Digit(level, usedCount));
      cellIndexes =
          IntStream.of(cellIndexes)
              .flatMap(cell -> IntStream.range(0, usedCount).map(x -> cell * levelCount + x))
              .toArray();
    }
    if (cellIndexes.length > KeySums.MAX_KEY_COUNT) {
      return Optional.empty();
    }
    BitVector key = new CellCode(digits).computeIndex();
    var protocol = new SortedCounts(key.getWidth(), cellIndexes.length);
    // Appending a digit to the key takes about one addition, or none for a power of two.
    long additionCount =
        digits.stream().skip(1).filter(digit -> Integer.bitCount(digit.levelCount()) > 1).count();
    long sortBits = protocol.estimateSentBitsPerLane() + key.getWidth() * additionCount;
    return sortBits < (1 - MIN_SAVING) * parityBits
        ? Optional.of(new Keyed(new SortedHistogram(protocol, basis, cellIndexes), key.bits()))
        : Optional.empty();
  }

  /** Adds the result of {@link #protocol} to {@code totals}, in their parity basis. */
  void addCounts(long[] keyCounts, long[] totals) {
    long[] cellCounts = new long[basis.codes.length];
    for (int key = 0; key < keyCounts.length; key++) {
      cellCounts[cellIndexes[key]] = keyCounts[key];
    }
    long[] parityCounts = basis.transformCounts(cellCounts);
    for (int cell = 0; cell < parityCounts.length; cell++) {
      totals[basis.totalIndexes[cell]] += parityCounts[cell];
    }
  }

  int computeParameterHash() {
    return Objects.hash(
        protocol.computeParameterHash(),
        Arrays.hashCode(cellIndexes),
        Arrays.hashCode(basis.codes),
        Arrays.hashCode(basis.totalIndexes));
  }
}
