package org.ruvale.shuffler.layout;

import com.google.protobuf.UnsafeByteOperations;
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
    rowsBySite.forEach(rows -> sets.addRows(UnsafeByteOperations.unsafeWrap(rows.toByteArray())));
    return sets.build();
  }

  static List<BitSet> decodeRows(ShufflerRowSets sets) {
    return sets.getRowsList().stream()
        .map(rows -> BitSet.valueOf(rows.asReadOnlyByteBuffer()))
        .toList();
  }
}
