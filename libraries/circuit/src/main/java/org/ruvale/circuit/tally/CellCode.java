package org.ruvale.circuit.tally;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;

/** A unit's cell as mixed-radix digits, the most significant first. */
record CellCode(List<Digit> digits) {
  record Digit(BitVector level, int levelCount) {}

  /**
   * A cell as a pair of smaller codes, so that a table is the sum of outer products of two short
   * one-hot vectors.
   */
  record Split(
      CellCode rows, CellCode columns, IntUnaryOperator getRow, IntUnaryOperator getColumn) {
    double computeCost(double costPerRow, double costPerColumn) {
      return costPerRow * rows.countCells() + costPerColumn * columns.countCells();
    }
  }

  int countCells() {
    return digits.stream().mapToInt(Digit::levelCount).reduce(1, Math::multiplyExact);
  }

  /** Returns the cell's index among the wires of {@link #decode}. */
  BitVector computeIndex() {
    BitVector index = BitVector.of();
    int cellCount = 1;
    for (Digit digit : digits) {
      cellCount *= digit.levelCount();
      int width = BitVector.constant(cellCount - 1).getWidth();
      index =
          BitVector.constant(digit.levelCount()).multiply(index, width).add(digit.level(), width);
    }
    return index;
  }

  /** Returns one wire for each cell, set where {@code mask} is set and the unit is in that cell. */
  List<Bit> decode(Bit mask) {
    List<Bit> cells = List.of(mask);
    for (Digit digit : digits) {
      cells =
          cells.stream()
              .flatMap(cell -> digit.level().decode(cell, digit.levelCount()).stream())
              .toList();
    }
    return cells;
  }

  /** Returns the cheapest split between two digits or between two bits of one digit. */
  Split findCheapestSplit(double costPerRow, double costPerColumn) {
    Split best = new Split(this, new CellCode(List.of()), cell -> cell, _ -> 0);
    for (int position = 0; position < digits.size(); position++) {
      for (int lowBits = 1; lowBits <= digits.get(position).level().getWidth(); lowBits++) {
        Split split = splitDigit(position, lowBits);
        if (split.computeCost(costPerRow, costPerColumn)
            < best.computeCost(costPerRow, costPerColumn)) {
          best = split;
        }
      }
    }
    return best;
  }

  private Split splitDigit(int position, int lowBits) {
    BitVector level = digits.get(position).level();
    int levelCount = digits.get(position).levelCount();
    int highCount = Math.ceilDiv(levelCount, 1 << lowBits);
    List<Digit> rows = new ArrayList<>(digits.subList(0, position));
    rows.add(new Digit(level.shiftRight(lowBits), highCount));
    List<Digit> columns = new ArrayList<>(digits.subList(position + 1, digits.size()));
    int stride = new CellCode(columns).countCells();
    columns.addFirst(new Digit(level.resize(lowBits), Math.min(levelCount, 1 << lowBits)));
    return new Split(
        new CellCode(rows),
        new CellCode(columns),
        cell -> cell / stride / levelCount * highCount + ((cell / stride % levelCount) >> lowBits),
        cell -> cell / stride % levelCount % (1 << lowBits) * stride + cell % stride);
  }
}
