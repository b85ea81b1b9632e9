package org.ruvale.circuit.record;

import java.util.ArrayList;
import java.util.List;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.CircuitGoal;
import org.ruvale.mpc.circuit.RowTerms;
import org.ruvale.mpc.circuit.Rows;

/**
 * Finds the candidate record with the smallest or the largest key, by comparing adjacent slots in a
 * binary tree. A tie goes to the lowest slot for the smallest key, and else to the highest.
 */
final class Tournament {
  /** The upper levels hold few records, so they spend gates to save rounds. */
  private static final int LEVELS_WITH_FEWEST_GATES = 2;

  private record Level(int rowCount, Bit isRightWinner) {}

  private final int slotCount;
  private final List<Level> levels = new ArrayList<>();
  private final Bit exists;
  private final BitVector winningKey;

  Tournament(
      int slotCount, Bit candidates, BitVector keys, boolean findsLargest, CircuitGoal goal) {
    Bit isCandidate = candidates;
    BitVector key = keys;
    for (int rowCount = slotCount; rowCount > 1; rowCount = (rowCount + 1) / 2) {
      RowTerms evenRows = gatherAlternate(rowCount, 0);
      RowTerms oddRows = gatherAlternate(rowCount, 1);
      Bit hasLeft = isCandidate.sumRows(evenRows);
      Bit hasRight = isCandidate.sumRows(oddRows);
      BitVector left = key.map(bit -> bit.isConstant() ? bit : bit.sumRows(evenRows));
      BitVector right = key.map(bit -> bit.isConstant() ? bit : bit.sumRows(oddRows));
      Bit isRightLess =
          (levels.size() < LEVELS_WITH_FEWEST_GATES ? goal : CircuitGoal.FEW_ROUNDS)
              .lessThan(right, left);
      Bit hasBoth = hasLeft.and(hasRight);
      Bit isRightWinner = hasRight.xor(hasBoth.and(findsLargest ? isRightLess : isRightLess.not()));
      levels.add(new Level(rowCount, isRightWinner));
      isCandidate = hasLeft.xor(hasRight).xor(hasBoth);
      key = BitVector.select(isRightWinner, right, left);
    }
    this.slotCount = slotCount;
    this.exists = isCandidate;
    this.winningKey = key;
  }

  /** Returns the extreme key, or slot 0's key if there is no candidate. */
  BitVector getWinningKey() {
    return winningKey;
  }

  Selection getSelection() {
    Bit oneHot = exists;
    for (Level level : levels.reversed()) {
      Bit right = oneHot.and(level.isRightWinner());
      oneHot = scatterAlternate(oneHot.xor(right), level, 0).xor(scatterAlternate(right, level, 1));
    }
    return new Selection(slotCount, oneHot, exists);
  }

  private static RowTerms gatherAlternate(int rowCount, int parity) {
    return Rows.createGather(
        (rowCount + 1) / 2, row -> 2 * row + parity < rowCount ? 2 * row + parity : Rows.ZERO_ROW);
  }

  private static Bit scatterAlternate(Bit bit, Level level, int parity) {
    return bit.sumRows(
        Rows.createGather(level.rowCount(), row -> row % 2 == parity ? row / 2 : Rows.ZERO_ROW));
  }
}
