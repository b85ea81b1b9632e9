package org.ruvale.circuit.record;

import java.util.ArrayList;
import java.util.List;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.Rows;

/**
 * The secret permutation that sorts each person's slots by a key. Equal keys keep the order of the
 * slots. Applying it to a wire, or undoing it, costs one communicated bit for each comparator.
 */
final class SortingNetwork {
  private record Layer(RowPairs pairs, Bit isSwapped) {}

  private final List<Layer> layers = new ArrayList<>();
  private final BitVector sortedKeys;

  SortingNetwork(int slotCount, BitVector keys) {
    // The slot's index breaks ties. The slots of one merge differ only in its low bits.
    List<Bit> bits = new ArrayList<>(keys.bits());
    int tieWidth = 0;
    for (int runLength = 1; runLength < slotCount; runLength *= 2) {
      bits.add(tieWidth, createSlotIndexBit(slotCount, tieWidth));
      tieWidth++;
      for (RowPairs pairs : RowPairs.listMergeLayers(slotCount, runLength)) {
        var comparison = PairComparison.compareKeys(pairs, new BitVector(bits));
        for (int index = 0; index < bits.size(); index++) {
          bits.set(index, pairs.toggleBoth(bits.get(index), comparison.toggles().getBit(index)));
        }
        layers.add(new Layer(pairs, comparison.isInverted()));
      }
    }
    sortedKeys = new BitVector(bits).shiftRight(tieWidth);
  }

  BitVector getSortedKeys() {
    return sortedKeys;
  }

  Bit sortRows(Bit rows) {
    return applyLayers(layers, rows);
  }

  Bit unsortRows(Bit sortedRows) {
    return applyLayers(layers.reversed(), sortedRows);
  }

  private static Bit applyLayers(List<Layer> layers, Bit rows) {
    Bit result = rows;
    for (Layer layer : layers) {
      result = layer.pairs().swapRows(result, layer.isSwapped());
    }
    return result;
  }

  private static Bit createSlotIndexBit(int slotCount, int bitIndex) {
    return Bit.ONE.sumRows(
        Rows.createGather(slotCount, slot -> ((slot >> bitIndex) & 1) == 1 ? 0 : Rows.ZERO_ROW));
  }
}
