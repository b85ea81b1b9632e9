package org.ruvale.circuit.record;

import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.CircuitGoal;

/** The circuit of {@code Plan.Aggregate.MIN_SPAN}. */
final class Spans {
  private Spans() {}

  /**
   * Returns the least difference between the keys of candidates that are {@code count - 1} apart in
   * sorted order. It has the width of {@code keys}, and is arbitrary with fewer candidates.
   */
  static BitVector findMinSpan(
      int slotCount, Bit candidates, BitVector keys, int count, CircuitGoal goal) {
    int width = keys.getWidth();
    int spanCount = slotCount - count + 1;
    if (spanCount < 1 || candidates == Bit.ZERO) {
      return BitVector.constant(0, width);
    }
    // The top bit sorts the candidates first.
    BitVector sorted =
        new SortingNetwork(
                slotCount, keys.xor(BitVector.of(candidates.not()).shiftLeft(width)), slotCount)
            .getSortedKeys();
    BitVector firsts = sorted.map(bit -> bit.sliceRows(0, spanCount));
    BitVector lasts = sorted.map(bit -> bit.sliceRows(count - 1, slotCount));
    // In two's complement, last - first is the inverse of (inverse of last) + first.
    BitVector spans =
        goal.add(lasts.resize(width).map(Bit::not), firsts.resize(width), width).map(Bit::not);
    return new Tournament(spanCount, lasts.getBit(width).not(), spans, false, goal).getWinningKey();
  }
}
