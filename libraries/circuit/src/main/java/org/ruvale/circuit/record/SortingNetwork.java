package org.ruvale.circuit.record;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.RowTerms;
import org.ruvale.mpc.circuit.Rows;

/**
 * The secret permutation that sorts each person's slots by a key. Equal keys keep the order of the
 * slots. Applying it to a wire, or undoing it, costs one communicated bit for each comparator.
 */
final class SortingNetwork {
  private record Step(UnaryOperator<Bit> forward, UnaryOperator<Bit> backward) {}

  private final List<Step> steps = new ArrayList<>();
  private BitVector keys;
  private int rowCount;

  /**
   * Finds the {@code minRowCount} smallest keys, or more. Each merge keeps only that many rows,
   * rounded up to a power of two, so the comparators for each slot do not grow with {@code
   * slotCount}.
   */
  SortingNetwork(int slotCount, BitVector slotKeys, int minRowCount) {
    keys = slotKeys;
    rowCount = slotCount;
    for (int runLength = 1; runLength < rowCount; ) {
      mergeRuns(runLength);
      if (runLength < minRowCount) {
        runLength *= 2;
      } else {
        dropUpperHalves(runLength);
      }
    }
  }

  /** Returns the row count of a sorted wire. */
  int getRowCount() {
    return rowCount;
  }

  BitVector getSortedKeys() {
    return keys;
  }

  Bit sortRows(Bit rows) {
    Bit result = rows;
    for (Step step : steps) {
      result = step.forward().apply(result);
    }
    return result;
  }

  /** Returns zeros in the slots that have no sorted row. */
  Bit unsortRows(Bit sortedRows) {
    Bit result = sortedRows;
    for (Step step : steps.reversed()) {
      result = step.backward().apply(result);
    }
    return result;
  }

  /** A row's index within its pair of runs breaks ties, since each run is already stable. */
  private void mergeRuns(int runLength) {
    int tieWidth = BitVector.constant(runLength).getWidth();
    BitVector stableKeys = Rows.createIndexes(rowCount, tieWidth).xor(keys.shiftLeft(tieWidth));
    for (RowPairs pairs : RowPairs.listMergeLayers(rowCount, runLength)) {
      BitVector previous = stableKeys;
      var comparison = PairComparison.compareKeys(pairs, previous);
      stableKeys =
          BitVector.generate(
              previous.getWidth(),
              index ->
                  pairs.toggleBoth(previous.getBit(index), comparison.toggles().getBit(index)));
      UnaryOperator<Bit> swap = rows -> pairs.swapRows(rows, comparison.isInverted());
      steps.add(new Step(swap, swap));
    }
    keys = stableKeys.shiftRight(tieWidth);
  }

  private void dropUpperHalves(int keptLength) {
    int[] keptRows = IntStream.range(0, rowCount).filter(row -> (row & keptLength) == 0).toArray();
    RowTerms gather = Rows.createGather(keptRows.length, index -> keptRows[index]);
    RowTerms.Builder builder = new RowTerms.Builder(rowCount);
    for (int index = 0; index < keptRows.length; index++) {
      builder.add(keptRows[index], index);
    }
    RowTerms scatter = builder.build();
    var step =
        new Step(
            rows -> rows.isConstant() ? rows : rows.sumRows(gather), rows -> rows.sumRows(scatter));
    steps.add(step);
    keys = keys.map(step.forward());
    rowCount = keptRows.length;
  }
}
