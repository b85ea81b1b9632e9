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

  /**
   * Returns the sum of the rows, with about one AND for each bit. Each round replaces three rows by
   * two, so only the last two rows need an adder of {@code goal}.
   */
  public static BitVector sumRows(BitVector value, int rowCount, CircuitGoal goal) {
    int width = value.getWidth() + BitVector.constant(rowCount - 1).getWidth();
    BitVector addends = value;
    int count = rowCount;
    for (; count > 2; count -= count / 3) {
      addends = compressRows(addends, count).resize(width).trim();
    }
    return count == 1
        ? addends
        : goal.add(
            addends.map(bit -> bit.sliceRows(0, 1)),
            addends.map(bit -> bit.sliceRows(1, 2)),
            width);
  }

  /** Returns the same sum in fewer rows: the carries of triples, their sums, and the other rows. */
  private static BitVector compressRows(BitVector value, int rowCount) {
    int third = rowCount / 3;
    int newRowCount = rowCount - third;
    RowTerms.Builder builder = new RowTerms.Builder(newRowCount);
    RowTerms sums =
        builder
            .addRun(third, 0, 0, third)
            .addRun(third, third, 0, third)
            .addRun(third, 2 * third, 0, rowCount - 2 * third)
            .build();
    BitVector carries =
        value.map(bit ->
            Bit.majority(
                bit.sliceRows(0, third),
                bit.sliceRows(third, 2 * third),
                bit.sliceRows(2 * third, 3 * third)));
    return value
        .map(bit -> bit.sumRows(sums))
        .xor(carries.map(bit -> sliceWithZeros(bit, 0, third, newRowCount)).shiftLeft(1));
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
