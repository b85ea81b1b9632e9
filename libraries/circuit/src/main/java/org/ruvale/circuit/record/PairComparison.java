package org.ruvale.circuit.record;

import java.util.ArrayList;
import java.util.List;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;

/**
 * The comparison of the two keys of each of some {@link RowPairs}, as pair wires.
 *
 * @param isInverted whether the lower row has the greater key
 * @param toggles the XOR of the two keys where {@code isInverted}, and else zero
 */
record PairComparison(Bit isInverted, BitVector toggles) {
  /**
   * Costs three bits for each key bit. A toggle depends only on the more significant key bits, so
   * the next layer starts two rounds after this one.
   */
  static PairComparison compareKeys(RowPairs pairs, BitVector keys) {
    BitVector lower = keys.map(pairs::gatherLower);
    BitVector difference = lower.xor(keys.map(pairs::gatherUpper));
    List<Bit> toggles = new ArrayList<>();
    Bit isInverted = Bit.ZERO;
    Bit isEqual = Bit.ONE;
    for (int index = difference.getWidth() - 1; index >= 0; index--) {
      Bit isFirstDifference = isEqual.and(difference.getBit(index));
      isEqual = isEqual.xor(isFirstDifference);
      Bit becomesInverted = isFirstDifference.and(lower.getBit(index));
      toggles.addFirst(isInverted.and(difference.getBit(index)).xor(becomesInverted));
      isInverted = isInverted.xor(becomesInverted);
    }
    return new PairComparison(isInverted, new BitVector(toggles));
  }
}
