package org.ruvale.circuit.tally;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.plan.Tabulation;
import org.ruvale.query.plan.Tabulation.Factor;
import org.ruvale.query.plan.Tabulation.Histogram;

/**
 * A histogram over all groups, in the Walsh-Hadamard basis.
 *
 * <p>A cell's <i>code</i> is the concatenation of its factors' planes. Until {@link #invertCounts},
 * the total of the cell with code c holds the number of units whose code has an odd number of bits
 * in common with c, and the total of code 0 holds the number of all units. Those counts need no
 * one-hot decoding, and they add up over batches and shards.
 */
final class HistogramBasis {
  final Histogram histogram;

  /** Of the cells inside the factors' ranges, in ascending order; the other cells stay zero. */
  final int[] codes;

  final int[] totalIndexes;
  private final List<Factor> factors;

  HistogramBasis(Tabulation tabulation, Histogram histogram, int firstTotal) {
    this.histogram = histogram;
    this.factors =
        Stream.concat(tabulation.groups().stream(), histogram.factors().stream()).toList();
    int width = factors.stream().mapToInt(factor -> factor.level().getRange().getWidth()).sum();
    checkArgument(width < Integer.SIZE, "the cells of a histogram have %s bits", width);
    int[] partialCodes = {0};
    int[] cells = {0};
    for (Factor factor : factors) {
      Interval range = factor.level().getRange();
      partialCodes = appendDigit(partialCodes, range, (code, d) -> (code << range.getWidth()) + d);
      cells =
          appendDigit(
              cells, range, (cell, d) -> cell * factor.levelCount() + (int) range.min() + d);
    }
    int cellCount = histogram.getCellCount();
    int totalCount = tabulation.getTotalCount();
    this.codes = partialCodes;
    this.totalIndexes =
        IntStream.of(cells)
            .map(cell -> cell / cellCount * totalCount + firstTotal + cell % cellCount)
            .toArray();
  }

  /** Returns the planes of each factor of a unit's code, the most significant factor first. */
  List<BitVector> listLevels(UnitFields fields, List<Bit> planes) {
    return factors.stream().map(factor -> fields.getValue(planes, factor.level())).toList();
  }

  /** Returns the number of values in the range of the factor at {@code index}. */
  int countLevels(int index) {
    Interval range = factors.get(index).level().getRange();
    return (int) (range.max() - range.min()) + 1;
  }

  /**
   * Returns the parity counts of cell counts, both in the order of {@link #codes}, and 0 for code
   * 0. It reverses the steps of {@link #invertCounts}.
   */
  long[] transformCounts(long[] cellCounts) {
    long[] counts = cellCounts.clone();
    addNeighbours(counts, 1, false);
    counts[0] = 0;
    for (int index = 1; index < codes.length; index++) {
      int exponent = Integer.bitCount(codes[index]) - 1;
      counts[index] = (exponent % 2 == 0 ? counts[index] : -counts[index]) << exponent;
    }
    addNeighbours(counts, 1, true);
    return counts;
  }

  /** Returns the smallest {@code shift} that {@link #invertCounts} takes. */
  int getMinShift() {
    return IntStream.of(codes).map(code -> Integer.bitCount(code) - 1).reduce(0, Math::max);
  }

  /**
   * Returns additive shares of each cell's count times 2^shift, in the order of {@link #codes}.
   *
   * <p>Let M(t) count the units whose code contains t. Then the parity count of c is the sum of
   * {@code (-2)^(|t| - 1) M(t)} over the non-empty subsets t of c. One inclusion-exclusion over
   * subsets gives M, and one over supersets gives the cells.
   */
  long[] invertCounts(long[] totals, int shift) {
    long[] counts = new long[codes.length];
    for (int index = 0; index < codes.length; index++) {
      counts[index] = index == 0 ? 0 : totals[totalIndexes[index]];
    }
    addNeighbours(counts, -1, true);
    counts[0] = totals[totalIndexes[0]] << shift;
    for (int index = 1; index < codes.length; index++) {
      int exponent = Integer.bitCount(codes[index]) - 1;
      counts[index] = (exponent % 2 == 0 ? counts[index] : -counts[index]) << (shift - exponent);
    }
    addNeighbours(counts, -1, false);
    return counts;
  }

  private void addNeighbours(long[] counts, int sign, boolean addsSubsets) {
    for (int bit = Integer.highestOneBit(codes[codes.length - 1]); bit != 0; bit >>= 1) {
      for (int index = 0; index < codes.length; index++) {
        if ((codes[index] & bit) != 0) {
          int subset = Arrays.binarySearch(codes, codes[index] ^ bit);
          counts[addsSubsets ? index : subset] += sign * counts[addsSubsets ? subset : index];
        }
      }
    }
  }

  private static int[] appendDigit(int[] prefixes, Interval range, IntBinaryOperator append) {
    int digitCount = (int) (range.max() - range.min()) + 1;
    return IntStream.range(0, prefixes.length * digitCount)
        .map(index -> append.applyAsInt(prefixes[index / digitCount], index % digitCount))
        .toArray();
  }
}
