package org.ruvale.circuit.tally;

import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.RowTerms;

/** Finds the rows whose key an earlier member row has too. The gates grow with the row count. */
record Repeats(Bit isMember, BitVector keys, int rowCount) {
  /** Returns {@code isMember} in the first member row of each key, and else zero. */
  static Bit removeRepeats(Bit isMember, BitVector keys, int rowCount) {
    Bit repeats = new Repeats(isMember, keys, rowCount).findRepeats(0, rowCount - 1);
    return isMember.xor(shiftRows(isMember.sliceRows(1, rowCount).and(repeats), rowCount - 1, 1));
  }

  /** Returns, for each row after {@code from}, whether it repeats one from there to {@code to}. */
  private Bit findRepeats(int from, int to) {
    if (to - from == 1) {
      return keys.map(bit -> bit.sliceRows(to, rowCount))
          .equalTo(keys.map(bit -> bit.sliceRows(from, to)))
          .and(isMember.sliceRows(from, to));
    }
    int middle = (from + to) / 2;
    Bit lower = findRepeats(from, middle);
    Bit isNew =
        findRepeats(middle, to).and(lower.sliceRows(middle - from, rowCount - 1 - from).not());
    return lower.xor(shiftRows(isNew, rowCount - 1 - middle, middle - from));
  }

  /** Returns {@code distance} rows of zeros, and then the {@code length} rows of {@code rows}. */
  private static Bit shiftRows(Bit rows, int length, int distance) {
    return rows.sumRows(
        new RowTerms.Builder(distance + length).addRun(distance, 0, 0, length).build());
  }
}
