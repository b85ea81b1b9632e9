package org.ruvale.circuit.record;

import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.RowTerms;
import org.ruvale.mpc.circuit.Rows;

/**
 * At most one record of each person.
 *
 * @param oneHot set in the selected slot
 * @param exists whether a record is selected
 */
record Selection(int slotCount, Bit oneHot, Bit exists) {
  /**
   * Returns the selected record's value, for one communicated bit for each bit of the value.
   * Without a selected record it is zero or some slot's value.
   */
  BitVector selectValue(BitVector value) {
    RowTerms reduction = Rows.createReduction(slotCount);
    return value.map(bit -> bit.getRowCount() == 1 ? bit : oneHot.sumProducts(bit, reduction));
  }

  /** Returns the selected record's value, and zero without a selected record. */
  BitVector selectOrZero(BitVector value) {
    RowTerms reduction = Rows.createReduction(slotCount);
    return value.map(
        bit -> bit.getRowCount() == 1 ? bit.and(exists) : oneHot.sumProducts(bit, reduction));
  }
}
