package org.ruvale.circuit.record;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.RowTerms;
import org.ruvale.mpc.circuit.Rows;

/**
 * One layer of a sorting network or a prefix scan: disjoint pairs of a lower and an upper row. A
 * <i>pair wire</i> has one row for each pair. Moving rows needs no communication.
 */
final class RowPairs {
  private final RowTerms lowerGather;
  private final RowTerms upperGather;
  private final RowTerms lowerScatter;
  private final RowTerms upperScatter;
  private final RowTerms bothScatter;

  private RowPairs(int rowCount, int distance, int[] lowerRows) {
    lowerGather = Rows.createGather(lowerRows.length, pair -> lowerRows[pair]);
    upperGather = Rows.createGather(lowerRows.length, pair -> lowerRows[pair] + distance);
    lowerScatter = createScatter(rowCount, lowerRows, 0);
    upperScatter = createScatter(rowCount, lowerRows, distance);
    bothScatter = createScatter(rowCount, lowerRows, 0, distance);
  }

  /**
   * Returns the layers of Batcher's odd-even merge that turn sorted runs of {@code runLength} rows,
   * a power of two, into runs of twice that length.
   */
  static List<RowPairs> listMergeLayers(int rowCount, int runLength) {
    List<RowPairs> layers = new ArrayList<>();
    addLayer(layers, rowCount, runLength, row -> (row & runLength) == 0);
    for (int step = runLength / 2; step > 0; step /= 2) {
      int distance = step;
      addLayer(
          layers,
          rowCount,
          distance,
          row -> (row & distance) != 0 && (row ^ (row + distance)) < 2 * runLength);
    }
    return layers;
  }

  /**
   * Returns the layers of Brent and Kung's scan. If each upper row absorbs its lower row, every row
   * ends with the aggregate of the rows up to it. With {@code isBackward}, each lower row absorbs
   * its upper row, and ends with the aggregate of the rows from it on.
   */
  static List<RowPairs> listScanLayers(int rowCount, boolean isBackward) {
    List<RowPairs> upSweep = new ArrayList<>();
    List<RowPairs> downSweep = new ArrayList<>();
    for (int step = 1; step < rowCount; step *= 2) {
      int distance = step;
      for (int remainder : new int[] {distance, 0}) {
        addLayer(
            remainder == 0 ? downSweep : upSweep,
            rowCount,
            distance,
            row ->
                (isBackward ? rowCount - row - distance : row + 1) % (2 * distance) == remainder);
      }
    }
    upSweep.addAll(downSweep.reversed());
    return upSweep;
  }

  Bit gatherLower(Bit rows) {
    return rows.isConstant() ? rows : rows.sumRows(lowerGather);
  }

  Bit gatherUpper(Bit rows) {
    return rows.isConstant() ? rows : rows.sumRows(upperGather);
  }

  /** Returns the pair wire that is set where a pair's two rows differ. */
  Bit gatherDifference(Bit rows) {
    return gatherLower(rows).xor(gatherUpper(rows));
  }

  Bit toggleLower(Bit rows, Bit pairs) {
    return rows.xor(pairs.sumRows(lowerScatter));
  }

  Bit toggleUpper(Bit rows, Bit pairs) {
    return rows.xor(pairs.sumRows(upperScatter));
  }

  Bit toggleBoth(Bit rows, Bit pairs) {
    return rows.xor(pairs.sumRows(bothScatter));
  }

  /** Exchanges the rows of the pairs in which {@code isSwapped} is set, for one bit a pair. */
  Bit swapRows(Bit rows, Bit isSwapped) {
    return toggleBoth(rows, isSwapped.and(gatherDifference(rows)));
  }

  private static void addLayer(
      List<RowPairs> layers, int rowCount, int distance, IntPredicate isLowerRow) {
    int[] lowerRows = IntStream.range(0, rowCount - distance).filter(isLowerRow).toArray();
    if (lowerRows.length > 0) {
      layers.add(new RowPairs(rowCount, distance, lowerRows));
    }
  }

  private static RowTerms createScatter(int rowCount, int[] lowerRows, int... offsets) {
    RowTerms.Builder terms = new RowTerms.Builder(rowCount);
    for (int offset : offsets) {
      for (int pair = 0; pair < lowerRows.length; pair++) {
        terms.add(lowerRows[pair] + offset, pair);
      }
    }
    return terms.build();
  }
}
