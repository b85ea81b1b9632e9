package org.ruvale.mpc.sum;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;

/**
 * Sums the products of pairs of small unsigned columns over all lanes.
 *
 * <p>Each column is converted once to shares in a ring of 9 to 31 bits. Inner products over stripes
 * of 124 lanes are then local, and the ring is just wide enough for twice a stripe's sum and a
 * spare bit. Traffic therefore grows with the number of columns, and hardly with that of pairs.
 */
public final class ProductSums implements LaneSums {
  /** The widest column whose ring elements are non-negative integers. */
  public static final int MAX_COLUMN_WIDTH = 11;

  private static final int OVERFLOW_BITS_PER_STRIPE = 4;

  /** Two shares each of a mask and of a sum, and a part of a {@link SplitColumn}. */
  private static final long MEMORY_BITS_PER_PLANE = 5;

  /** Indices of two columns, which may be equal. */
  public record Pair(int left, int right) {}

  final int[] columnWidths;
  final int[] columnRingWidths;
  final Pair[] pairs;
  final int[] pairRingWidths;

  /** Each column must be in a pair. A column of width 0 is the constant 1, and costs nothing. */
  public ProductSums(List<Integer> columnWidths, List<Pair> pairs) {
    this.columnWidths = columnWidths.stream().mapToInt(Integer::intValue).toArray();
    this.pairs = pairs.toArray(Pair[]::new);
    this.columnRingWidths = new int[columnWidths.size()];
    this.pairRingWidths = new int[pairs.size()];
    for (int index = 0; index < pairs.size(); index++) {
      Pair pair = pairs.get(index);
      int ringWidth =
          getRingWidth(
              Math.max(1, columnWidths.get(pair.left())),
              Math.max(1, columnWidths.get(pair.right())));
      pairRingWidths[index] = ringWidth;
      columnRingWidths[pair.left()] = Math.max(columnRingWidths[pair.left()], ringWidth);
      columnRingWidths[pair.right()] = Math.max(columnRingWidths[pair.right()], ringWidth);
    }
  }

  /** Returns the mean number of bits that a party sends for one lane of a column. */
  public static int estimateSentBits(int width, int partnerWidth) {
    return SplitColumn.getLowWidth(width) + getRingWidth(width, partnerWidth);
  }

  @Override
  public long estimateMemoryBitsPerLane() {
    return MEMORY_BITS_PER_PLANE * Arrays.stream(columnWidths).sum() + estimateSentBitsPerLane();
  }

  @Override
  public long estimateSentBitsPerLane() {
    double bits = 0;
    for (int column = 0; column < columnWidths.length; column++) {
      if (columnWidths[column] > 0) {
        bits += SplitColumn.getLowWidth(columnWidths[column]) + columnRingWidths[column];
      }
    }
    for (int ringWidth : pairRingWidths) {
      bits += (ringWidth / 3.0 + OVERFLOW_BITS_PER_STRIPE) / Tile.STRIPE_SIZE;
    }
    return Math.round(bits);
  }

  @Override
  public int computeParameterHash() {
    return Arrays.deepHashCode(
        new Object[] {columnWidths, columnRingWidths, pairs, pairRingWidths});
  }

  @Override
  public long[] evaluate(
      Party party, int dealer, List<SharedPlane> planes, int wordCount, PlanePool pool) {
    if (pairs.length == 0 || wordCount == 0) {
      return new long[pairs.length];
    }
    List<List<SharedPlane>> columns = new ArrayList<>();
    int firstPlane = 0;
    for (int width : columnWidths) {
      if (width > 0) {
        columns.add(planes.subList(firstPlane, firstPlane + width));
      }
      firstPlane += width;
    }
    List<SplitColumn> splitColumns = SplitColumn.splitAll(party, dealer, columns, wordCount, pool);
    long[] sums = new ProductSumProtocol(this, party, dealer, splitColumns, wordCount).run();
    splitColumns.forEach(column -> column.release(pool));
    return sums;
  }

  private static int getRingWidth(int leftWidth, int rightWidth) {
    checkArgument(
        Math.max(leftWidth, rightWidth) <= MAX_COLUMN_WIDTH,
        "a column is wider than %s bits",
        MAX_COLUMN_WIDTH);
    long maxSum = ((1L << leftWidth) - 1) * ((1L << rightWidth) - 1) * Tile.STRIPE_SIZE;
    return Long.SIZE - Long.numberOfLeadingZeros(2 * maxSum) + 1;
  }
}
