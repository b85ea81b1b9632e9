package org.ruvale.circuit.record;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.RowTerms;
import org.ruvale.mpc.circuit.Rows;

/**
 * At most one record of each person.
 *
 * @param oneHot set in the selected slot
 * @param exists whether a record is selected
 * @param knownBits for some record wires, the selected record's bit, which is ready before {@code
 *     oneHot}
 */
record Selection(int slotCount, Bit oneHot, Bit exists, Map<Bit, Bit> knownBits) {
  Selection(int slotCount, Bit oneHot, Bit exists) {
    this(slotCount, oneHot, exists, Map.of());
  }

  /**
   * Returns the {@code count} candidates with the smallest keys, in order. A tie goes to the lower
   * slot. One network finds them all, so the rounds hardly grow with {@code count}.
   */
  static List<Selection> selectSmallest(int slotCount, Bit candidates, BitVector keys, int count) {
    int width = keys.getWidth();
    var network =
        new SortingNetwork(
            slotCount, keys.xor(BitVector.of(candidates.not()).shiftLeft(width)), count);
    Bit exists = network.getSortedKeys().getBit(width).not();
    Bit isSelected =
        network.unsortRows(exists.and(Rows.createMask(network.getRowCount(), row -> row < count)));
    List<Bit> oneHots =
        Rows.createIndexes(network.getRowCount(), BitVector.constant(count - 1).getWidth())
            .map(network::unsortRows)
            .decode(isSelected, count);
    return IntStream.range(0, count)
        .mapToObj(
            rank -> new Selection(slotCount, oneHots.get(rank), exists.sliceRows(rank, rank + 1)))
        .toList();
  }

  List<Bit> listWires() {
    return List.of(oneHot, exists);
  }

  /**
   * Returns the selected record's value, for one communicated bit for each bit of the value.
   * Without a selected record it is arbitrary.
   */
  BitVector selectValue(BitVector value) {
    RowTerms reduction = Rows.createReduction(slotCount);
    return value.map(bit ->
        bit.getRowCount() == 1
            ? bit
            : knownBits.getOrDefault(bit, oneHot.sumProducts(bit, reduction)));
  }

  /** Returns the selected record's value, and zero without a selected record. */
  BitVector selectOrZero(BitVector value) {
    RowTerms reduction = Rows.createReduction(slotCount);
    return value.map(
        bit -> bit.getRowCount() == 1 ? bit.and(exists) : oneHot.sumProducts(bit, reduction));
  }
}
