package org.ruvale.circuit.record;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private static final int MAX_RADIX = 16;

  /** The cheapest levels for some rows: their cost in operations on a key, and the first radix. */
  private record Schedule(double cost, int radix) {}

  private final int slotCount;
  private final List<Level> levels = new ArrayList<>();
  private final Bit exists;
  private final BitVector keys;
  private final BitVector winningKey;

  Tournament(
      int slotCount, Bit candidates, BitVector keys, boolean findsLargest, CircuitGoal goal) {
    Bit isCandidate = candidates;
    BitVector key = keys;
    // A level takes about seven rounds. It may be replaced by this many more comparisons.
    double levelCost = slotCount * (goal == CircuitGoal.FEW_GATES ? 0.05 : 0.4);
    Map<Integer, Schedule> schedules = new HashMap<>(Map.of(1, new Schedule(0, 1)));
    for (int rowCount = slotCount; rowCount > 1; rowCount = levels.getLast().winnerCount) {
      int radix = findSchedule(rowCount, levelCost, schedules).radix();
      Level level = new Level(rowCount, radix, isCandidate, key, findsLargest);
      levels.add(level);
      isCandidate = level.hasCandidate;
      key = key.map(level::selectWinner);
    }
    this.slotCount = slotCount;
    this.exists = isCandidate;
    this.keys = keys;
    this.winningKey = key;
  }

  /** Returns the candidates' extreme key, or that of all slots if there is no candidate. */
  BitVector getWinningKey() {
    return winningKey;
  }

  Selection getSelection() {
    Bit oneHot = exists;
    for (Level level : levels.reversed()) {
      oneHot = level.markWinners(oneHot);
    }
    // A narrowed key's top bit may be the inverse of its column's.
    Map<Bit, Bit> knownBits = new HashMap<>();
    for (int bit = 0; bit < keys.getWidth(); bit++) {
      knownBits.put(keys.getBit(bit), winningKey.getBit(bit));
      knownBits.put(keys.getBit(bit).not(), winningKey.getBit(bit).not());
    }
    return new Selection(slotCount, oneHot, exists, knownBits);
  }

  /** A group compares all pairs and selects one key, so radix 3 costs no more than radix 2. */
  private static Schedule findSchedule(
      int rowCount, double levelCost, Map<Integer, Schedule> schedules) {
    Schedule best = schedules.get(rowCount);
    if (best == null) {
      best = new Schedule(Double.POSITIVE_INFINITY, 0);
      for (int radix = 2; radix <= Math.min(rowCount, MAX_RADIX); radix++) {
        int groupCount = rowCount / radix;
        double cost =
            levelCost
                + groupCount * (radix * (radix - 1) / 2.0 + 1)
                + findSchedule(groupCount + rowCount % radix, levelCost, schedules).cost();
        best = cost < best.cost() ? new Schedule(cost, radix) : best;
      }
      schedules.put(rowCount, best);
    }
    return best;
  }

  /**
   * Groups of {@code radix} adjacent rows, which are their members. A wire over members or pairs
   * has a block of {@code groupCount} rows for each. The winners are one row of each group, and
   * then the remaining rows, which cost no gate.
   */
  private static final class Level {
    final int winnerCount;
    final Bit hasCandidate;

    private final int rowCount;
    private final int radix;
    private final int groupCount;
    private final RowTerms remainingRows;
    private final RowTerms firstMembers;
    private final RowTerms laterMembers;
    private final RowTerms repeatedFirstMembers;
    private final RowTerms blockSums;

    /** For each member but the first, which wins if no other does. */
    private final Bit isWinner;

    Level(int rowCount, int radix, Bit isCandidate, BitVector key, boolean findsLargest) {
      this.rowCount = rowCount;
      this.radix = radix;
      groupCount = rowCount / radix;
      winnerCount = groupCount + rowCount % radix;
      remainingRows =
          Rows.createGather(
              winnerCount, row -> row < groupCount ? Rows.ZERO_ROW : row + rowCount - winnerCount);
      firstMembers = gatherMembers(1, _ -> 0);
      laterMembers = gatherMembers(radix - 1, block -> block + 1);
      repeatedFirstMembers = gatherMembers(radix - 1, _ -> 0);
      RowTerms.Builder sums = new RowTerms.Builder(groupCount);
      for (int block = 0; block < radix - 1; block++) {
        sums.addRun(0, block * groupCount, block * groupCount, groupCount);
      }
      blockSums = sums.build();
      Bit isRightWinner = comparePairs(isCandidate, key, findsLargest);
      isWinner =
          Bit.andAll(
              IntStream.range(0, radix - 1)
                  .mapToObj(rank -> checkOpponent(isRightWinner, rank))
                  .toList());
      Bit isOccupied =
          Bit.orAll(
              IntStream.range(0, radix)
                  .mapToObj(member -> isCandidate.sumRows(gatherMembers(1, _ -> member)))
                  .toList());
      hasCandidate = appendRemainingRows(isOccupied, isCandidate);
    }

    /** Returns the winners' {@code bit}, for one communicated bit in each group. */
    Bit selectWinner(Bit bit) {
      if (bit.isConstant()) {
        return bit;
      }
      Bit differences = bit.sumRows(laterMembers).xor(bit.sumRows(repeatedFirstMembers));
      return appendRemainingRows(
          bit.sumRows(firstMembers).xor(isWinner.sumProducts(differences, blockSums)), bit);
    }

    /** Returns the rows of the winners for which {@code isSelected} is set. */
    Bit markWinners(Bit isSelected) {
      Bit later = isWinner.and(isSelected.sumRows(gatherBlocks(radix - 1, _ -> 0)));
      Bit first = isSelected.xor(padToWinners(later.sumRows(blockSums)));
      int memberCount = groupCount * radix;
      RowTerms firstRows =
          Rows.createGather(
              rowCount,
              row ->
                  row >= memberCount
                      ? row - rowCount + winnerCount
                      : row % radix == 0 ? row / radix : Rows.ZERO_ROW);
      RowTerms laterRows =
          Rows.createGather(
              rowCount,
              row ->
                  row >= memberCount || row % radix == 0
                      ? Rows.ZERO_ROW
                      : (row % radix - 1) * groupCount + row / radix);
      return first.sumRows(firstRows).xor(later.sumRows(laterRows));
    }

    private Bit appendRemainingRows(Bit groups, Bit rows) {
      return winnerCount == groupCount
          ? groups
          : padToWinners(groups).xor(rows.sumRows(remainingRows));
    }

    private Bit padToWinners(Bit groups) {
      return Rows.sliceWithZeros(groups, 0, groupCount, winnerCount);
    }

    /**
     * Returns, in the order of {@link #getPairIndex}, whether the later member of a pair wins it.
     */
    private Bit comparePairs(Bit isCandidate, BitVector key, boolean findsLargest) {
      int[] lefts = IntStream.range(1, radix).flatMap(right -> IntStream.range(0, right)).toArray();
      int[] rights =
          IntStream.range(1, radix)
              .flatMap(right -> IntStream.range(0, right).map(_ -> right))
              .toArray();
      RowTerms leftRows = gatherMembers(lefts.length, pair -> lefts[pair]);
      RowTerms rightRows = gatherMembers(rights.length, pair -> rights[pair]);
      // The top bit makes each candidate beat each other row.
      BitVector rank =
          key.xor(
              BitVector.of(findsLargest ? isCandidate : isCandidate.not())
                  .shiftLeft(key.getWidth()));
      Bit isRightLess =
          rank.map(bit -> bit.isConstant() ? bit : bit.sumRows(rightRows))
              .lessThan(rank.map(bit -> bit.isConstant() ? bit : bit.sumRows(leftRows)));
      return findsLargest ? isRightLess.not() : isRightLess;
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

    /** Returns the terms that fill each block with a member's rows. */
    private RowTerms gatherMembers(int blockCount, IntUnaryOperator getMember) {
      return Rows.createGather(
          blockCount * groupCount,
          row -> row % groupCount * radix + getMember.applyAsInt(row / groupCount));
    }

    private RowTerms gatherBlocks(int blockCount, IntUnaryOperator getBlock) {
      return Rows.createGather(
          blockCount * groupCount,
          row -> getBlock.applyAsInt(row / groupCount) * groupCount + row % groupCount);
    }
  }
}
