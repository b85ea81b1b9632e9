package org.ruvale.mpc.circuit;

import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/** Circuits across the rows of a wire. Each takes a logarithmic number of rounds. */
public final class Rows {
  /** The source index of a row of zeros. */
  public static final int ZERO_ROW = -1;

  private Rows() {}

  /** Returns the terms that copy row {@code source(t)}, or zeros, into each row t. */
  public static RowTerms createGather(int rowCount, IntUnaryOperator source) {
    RowTerms.Builder terms = new RowTerms.Builder(rowCount);
    for (int row = 0; row < rowCount; row++) {
      int sourceRow = source.applyAsInt(row);
      if (sourceRow != ZERO_ROW) {
        terms.add(row, sourceRow);
      }
    }
    return terms.build();
  }

  /** Returns the terms that add rows 0 to {@code rowCount - 1}, or their products, into one row. */
  public static RowTerms createReduction(int rowCount) {
    RowTerms.Builder terms = new RowTerms.Builder(1);
    for (int row = 0; row < rowCount; row++) {
      terms.add(0, row, row);
    }
    return terms.build();
  }

  /** Returns the public wire that is set in the rows that match {@code isSet}. */
  public static Bit createMask(int rowCount, IntPredicate isSet) {
    return Bit.ONE.sumRows(createGather(rowCount, row -> isSet.test(row) ? 0 : ZERO_ROW));
  }

  /** Returns the low {@code width} bits of each row's index, as public wires. */
  public static BitVector createIndexes(int rowCount, int width) {
    return BitVector.generate(width, bit -> createMask(rowCount, row -> ((row >> bit) & 1) == 1));
  }

  /** Returns the OR of the rows, with {@code rowCount - 1} ANDs. */
  public static Bit reduceOr(Bit bit, int rowCount) {
    if (rowCount == 1 || bit.getRowCount() == 1) {
      return bit;
    }
    int half = rowCount / 2;
    Bit pairs = reduceOr(bit.sliceRows(0, half).or(bit.sliceRows(half, 2 * half)), half);
    return rowCount % 2 == 0 ? pairs : pairs.or(bit.sliceRows(rowCount - 1, rowCount));
  }

  /** Returns the number of set rows, with about one AND for each row. */
  public static BitVector countRows(Bit bit, int rowCount) {
    int addendCount = rowCount / 2 + 1;
    BitVector addends = BitVector.of(bit.sliceRows(0, addendCount));
    return addRows(addends, addendCount, bit, addendCount, rowCount)
        .resize(BitVector.constant(rowCount).getWidth());
  }

  /** Returns the sum of the rows, with about one AND for each bit. */
  public static BitVector sumRows(BitVector value, int rowCount) {
    return addRows(value, rowCount, Bit.ZERO, 0, 0);
  }

  /** Adds halves; the rows {@code carryFrom} to {@code carryTo} of {@code carries} carry in. */
  private static BitVector addRows(
      BitVector value, int rowCount, Bit carries, int carryFrom, int carryTo) {
    if (rowCount == 1) {
      return value;
    }
    int half = (rowCount + 1) / 2;
    int carryCount = Math.min(half, carryTo - carryFrom);
    BitVector sums =
        value
            .map(bit -> bit.sliceRows(0, half))
            .add(
                value.map(bit -> sliceWithZeros(bit, half, rowCount - half, half)),
                sliceWithZeros(carries, carryFrom, carryCount, half),
                value.getWidth() + 1);
    return addRows(sums, half, carries, carryFrom + carryCount, carryTo);
  }

  /** Returns {@code length} rows from row {@code from}, then zeros up to {@code rowCount} rows. */
  public static Bit sliceWithZeros(Bit bit, int from, int length, int rowCount) {
    if (length == 0) {
      return Bit.ZERO;
    }
    return length == rowCount
        ? bit.sliceRows(from, from + length)
        : bit.sumRows(new RowTerms.Builder(rowCount).addRun(0, from, 0, length).build());
  }
}
