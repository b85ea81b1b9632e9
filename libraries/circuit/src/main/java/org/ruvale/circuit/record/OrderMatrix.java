package org.ruvale.circuit.record;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.RowTerms;
import org.ruvale.mpc.circuit.Rows;

/**
 * The secret permutation matrix that sorts each person's k records. With it, selecting the first or
 * the last candidate costs 3 (k - 1) communicated bits and no comparison.
 *
 * <p>Row {@code rank * (k - 1) + slot} says whether that slot has that rank. The last rank and the
 * last slot are not stored, since each row and column of the matrix has exactly one bit set.
 */
final class OrderMatrix {
  private OrderMatrix() {}

  static int getRowCount(int slotCount) {
    return (slotCount - 1) * (slotCount - 1);
  }

  /** Returns the matrix, one wire for each stored rank. Equal keys keep the order of the slots. */
  static List<Bit> computeRanks(int slotCount, BitVector keys) {
    int size = slotCount - 1;
    List<BitVector> precedingFlags = new ArrayList<>();
    for (int distance = 1; distance < slotCount; distance++) {
      int offset = distance;
      int pairCount = slotCount - distance;
      Bit isInverted =
          keys.map(bit -> bit.sliceRows(offset, slotCount))
              .lessThan(keys.map(bit -> bit.sliceRows(0, pairCount)));
      precedingFlags.add(BitVector.of(Rows.sliceWithZeros(isInverted, 0, pairCount, size)));
      precedingFlags.add(
          BitVector.of(
              isInverted
                  .not()
                  .sumRows(Rows.createGather(size, row -> Math.max(Rows.ZERO_ROW, row - offset)))));
    }
    BitVector ranks = BitVector.sum(precedingFlags, BitVector.constant(size).getWidth());
    return ranks.decode(Bit.ONE, slotCount).stream()
        .limit(size)
        .map(rank -> rank.broadcast(size))
        .toList();
  }

  /** Returns the first {@code count} candidates in order, or the last ones in reverse order. */
  static List<Selection> selectCandidates(
      int slotCount, Bit matrix, Bit candidates, boolean selectsLast, int count) {
    List<Bit> sorted = sortRows(slotCount, matrix, candidates);
    List<Selection> selections = new ArrayList<>();
    // By rank: whether the candidates before it include those of all earlier selections.
    List<Bit> hasEarlier = new ArrayList<>(Collections.nCopies(slotCount, Bit.ONE));
    while (selections.size() < count) {
      List<Bit> winners = new ArrayList<>();
      Bit exists = Bit.ZERO;
      for (Bit candidate : selectsLast ? sorted.reversed() : sorted) {
        Bit isNext = hasEarlier.set(winners.size(), exists).xor(exists);
        winners.add(candidate.and(isNext));
        exists = exists.xor(winners.getLast());
      }
      Bit oneHot =
          unsortRows(slotCount, matrix, selectsLast ? winners.reversed() : winners, exists);
      selections.add(new Selection(slotCount, oneHot, exists));
    }
    return selections;
  }

  private static List<Bit> sortRows(int slotCount, Bit matrix, Bit values) {
    int size = slotCount - 1;
    RowTerms.Builder terms = new RowTerms.Builder(size);
    for (int rank = 0; rank < size; rank++) {
      for (int slot = 0; slot < size; slot++) {
        terms.add(rank, rank * size + slot, slot);
      }
    }
    Bit last = values.sliceRows(size, slotCount);
    Bit head = matrix.sumProducts(values.sliceRows(0, size).xor(last), terms.build()).xor(last);
    List<Bit> sorted = new ArrayList<>();
    for (int rank = 0; rank < size; rank++) {
      sorted.add(head.sliceRows(rank, rank + 1));
    }
    sorted.add(computeParity(values, slotCount).xor(computeParity(head, size)));
    return sorted;
  }

  private static Bit unsortRows(int slotCount, Bit matrix, List<Bit> sorted, Bit parity) {
    int size = slotCount - 1;
    Bit head = sorted.getLast();
    for (int rank = 0; rank < size; rank++) {
      RowTerms terms = new RowTerms.Builder(size).addRun(0, rank * size, 0, size).build();
      head = head.xor(matrix.sumProducts(sorted.get(rank).xor(sorted.getLast()), terms));
    }
    Bit last = parity.xor(computeParity(head, size));
    return Rows.sliceWithZeros(head, 0, size, slotCount)
        .xor(last.sumRows(new RowTerms.Builder(slotCount).add(size, 0).build()));
  }

  private static Bit computeParity(Bit values, int rowCount) {
    return rowCount == 1 ? values : values.sumRows(Rows.createReduction(rowCount));
  }
}
