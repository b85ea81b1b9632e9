package org.ruvale.circuit.record;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.CircuitGoal;
import org.ruvale.mpc.circuit.RowTerms;
import org.ruvale.mpc.circuit.Rows;

/**
 * Finds the candidate record with the smallest or the largest key, in a tree whose nodes compare
 * all pairs of a few adjacent rows. A tie goes to the lowest slot for the smallest key, and else to
 * the highest.
 */
final class Tournament {
  /** The upper levels hold few records, so they spend gates to save rounds. */
  private static final int LEVELS_WITH_FEWEST_GATES = 2;

  /**
   * With {@link CircuitGoal#FEW_ROUNDS}, the largest radix of each level. Each level then has at
   * most half as many comparisons as there are slots.
   */
  private static final List<Integer> RADIXES = List.of(2, 2, 4, 8, 16);

  private final int slotCount;
  private final List<Level> levels = new ArrayList<>();
  private final Bit exists;
  private final BitVector winningKey;

  Tournament(
      int slotCount, Bit candidates, BitVector keys, boolean findsLargest, CircuitGoal goal) {
    Bit isCandidate = candidates;
    BitVector key = keys;
    for (int rowCount = slotCount; rowCount > 1; rowCount = levels.getLast().groupCount) {
      int radix =
          goal == CircuitGoal.FEW_GATES
              ? 2
              : RADIXES.get(Math.min(levels.size(), RADIXES.size() - 1));
      CircuitGoal levelGoal =
          levels.size() < LEVELS_WITH_FEWEST_GATES ? goal : CircuitGoal.FEW_ROUNDS;
      Level level =
          new Level(rowCount, Math.min(radix, rowCount), isCandidate, key, findsLargest, levelGoal);
      levels.add(level);
      isCandidate = level.hasCandidate;
      key = key.map(level::selectWinner);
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
      oneHot = level.markWinners(oneHot);
    }
    return new Selection(slotCount, oneHot, exists);
  }

  /**
   * Groups of {@code radix} adjacent rows, which are their members. A wire over members or pairs
   * has a block of {@code groupCount} rows for each.
   */
  private static final class Level {
    final int groupCount;
    final Bit hasCandidate;

    private final int rowCount;
    private final int radix;
    private final RowTerms firstMembers;
    private final RowTerms laterMembers;
    private final RowTerms repeatedFirstMembers;
    private final RowTerms blockSums;

    /** For each member but the first, which wins if no other does. */
    private final Bit isWinner;

    Level(
        int rowCount,
        int radix,
        Bit isCandidate,
        BitVector key,
        boolean findsLargest,
        CircuitGoal goal) {
      this.rowCount = rowCount;
      this.radix = radix;
      groupCount = Math.ceilDiv(rowCount, radix);
      firstMembers = gatherMembers(1, _ -> 0);
      laterMembers = gatherMembers(radix - 1, block -> block + 1);
      repeatedFirstMembers = gatherMembers(radix - 1, _ -> 0);
      RowTerms.Builder sums = new RowTerms.Builder(groupCount);
      for (int block = 0; block < radix - 1; block++) {
        sums.addRun(0, block * groupCount, block * groupCount, groupCount);
      }
      blockSums = sums.build();
      Bit isRightWinner = comparePairs(isCandidate, key, findsLargest, goal);
      isWinner =
          Bit.andAll(
              IntStream.range(0, radix - 1)
                  .mapToObj(rank -> checkOpponent(isRightWinner, rank))
                  .toList());
      hasCandidate =
          Bit.orAll(
              IntStream.range(0, radix)
                  .mapToObj(member -> isCandidate.sumRows(gatherMembers(1, _ -> member)))
                  .toList());
    }

    /** Returns the winner's {@code bit} in each group, for one communicated bit. */
    Bit selectWinner(Bit bit) {
      if (bit.isConstant()) {
        return bit;
      }
      Bit differences = bit.sumRows(laterMembers).xor(bit.sumRows(repeatedFirstMembers));
      return bit.sumRows(firstMembers).xor(isWinner.sumProducts(differences, blockSums));
    }

    /** Returns the rows that win a group in which {@code isSelected} is set. */
    Bit markWinners(Bit isSelected) {
      Bit later = isWinner.and(isSelected.sumRows(gatherBlocks(radix - 1, _ -> 0)));
      Bit first = isSelected.xor(later.sumRows(blockSums));
      return first
          .sumRows(
              Rows.createGather(rowCount, row -> row % radix == 0 ? row / radix : Rows.ZERO_ROW))
          .xor(
              later.sumRows(
                  Rows.createGather(
                      rowCount,
                      row ->
                          row % radix == 0
                              ? Rows.ZERO_ROW
                              : (row % radix - 1) * groupCount + row / radix)));
    }

    /**
     * Returns, in the order of {@link #getPairIndex}, whether the later member of a pair wins it.
     */
    private Bit comparePairs(
        Bit isCandidate, BitVector key, boolean findsLargest, CircuitGoal goal) {
      int[] lefts = IntStream.range(1, radix).flatMap(right -> IntStream.range(0, right)).toArray();
      int[] rights =
          IntStream.range(1, radix)
              .flatMap(right -> IntStream.range(0, right).map(_ -> right))
              .toArray();
      RowTerms leftRows = gatherMembers(lefts.length, pair -> lefts[pair]);
      RowTerms rightRows = gatherMembers(rights.length, pair -> rights[pair]);
      Bit isRightLess =
          goal.lessThan(
              key.map(bit -> bit.isConstant() ? bit : bit.sumRows(rightRows)),
              key.map(bit -> bit.isConstant() ? bit : bit.sumRows(leftRows)));
      Bit hasRight = isCandidate.sumRows(rightRows);
      Bit hasBoth = isCandidate.sumRows(leftRows).and(hasRight);
      return hasRight.xor(hasBoth.and(findsLargest ? isRightLess : isRightLess.not()));
    }

    /** Returns whether each later member beats the {@code rank}-th of its other members. */
    private Bit checkOpponent(Bit isRightWinner, int rank) {
      Bit outcomes =
          isRightWinner.sumRows(
              gatherBlocks(
                  radix - 1,
                  block ->
                      rank <= block
                          ? getPairIndex(rank, block + 1)
                          : getPairIndex(block + 1, rank + 1)));
      // The first rank blocks are those of members that are the left one of their pair.
      return outcomes.xor(
          Rows.sliceWithZeros(
              Bit.ONE.broadcast(rank * groupCount + 1),
              0,
              rank * groupCount,
              (radix - 1) * groupCount));
    }

    private static int getPairIndex(int left, int right) {
      return right * (right - 1) / 2 + left;
    }

    /**
     * Returns the terms that fill each block with a member's rows; those past the end are zeros.
     */
    private RowTerms gatherMembers(int blockCount, IntUnaryOperator getMember) {
      return Rows.createGather(
          blockCount * groupCount,
          row -> {
            int source = row % groupCount * radix + getMember.applyAsInt(row / groupCount);
            return source < rowCount ? source : Rows.ZERO_ROW;
          });
    }

    private RowTerms gatherBlocks(int blockCount, IntUnaryOperator getBlock) {
      return Rows.createGather(
          blockCount * groupCount,
          row -> getBlock.applyAsInt(row / groupCount) * groupCount + row % groupCount);
    }
  }
}
