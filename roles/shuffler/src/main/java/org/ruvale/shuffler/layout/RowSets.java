package org.ruvale.shuffler.layout;

import java.util.BitSet;
import java.util.List;
import org.ruvale.layout.RowIds;
import org.ruvale.wire.ShufflerRowSets;

/** Operations on sets of row ids, which are a bit set of row indexes for each site index. */
final class RowSets {
  private RowSets() {}

  static void addRow(List<BitSet> rowsBySite, long rowId) {
    while (rowsBySite.size() <= RowIds.getSiteIndex(rowId)) {
      rowsBySite.add(new BitSet());
    }
    rowsBySite.get(RowIds.getSiteIndex(rowId)).set(RowIds.getRowIndex(rowId));
  }

  static boolean containsRow(List<BitSet> rowsBySite, long rowId) {
    int site = RowIds.getSiteIndex(rowId);
    return site < rowsBySite.size() && rowsBySite.get(site).get(RowIds.getRowIndex(rowId));
  }

  static ShufflerRowSets encodeRows(List<BitSet> rowsBySite) {
    ShufflerRowSets.Builder sets = ShufflerRowSets.newBuilder();
    long previousRowId = 0;
    for (int site = 0; site < rowsBySite.size(); site++) {
      BitSet rows = rowsBySite.get(site);
      for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
        long rowId = RowIds.packRowId(site, row);
        sets.addRowIdDeltas(rowId - previousRowId);
        previousRowId = rowId;
      }
    }
    return sets.build();
  }

  /** Adds the rows of {@code sets} to {@code rowsBySite}. */
  static void decodeRows(ShufflerRowSets sets, List<BitSet> rowsBySite) {
    long rowId = 0;
    for (int index = 0; index < sets.getRowIdDeltasCount(); index++) {
      rowId += sets.getRowIdDeltas(index);
      addRow(rowsBySite, rowId);
    }
  }
}
