package org.ruvale.aggregator.session;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.engine.InputPlan;
import org.ruvale.engine.LeasedChunks;
import org.ruvale.engine.column.Column;
import org.ruvale.engine.layout.Slice;

/**
 * Columns that the same slices lack, and that therefore share the passes of a permutation.
 *
 * @param indexes of {@code columns} in the plan's
 */
record ColumnGroup(List<Integer> indexes, List<Column> columns, List<Slice> slices) {
  /** Groups the missing columns of which {@code partyIndex} holds a share. */
  static List<ColumnGroup> groupColumns(LeasedChunks leased, InputPlan plan, int partyIndex) {
    Map<List<Slice>, List<Integer>> indexesBySlices = new LinkedHashMap<>();
    plan.missingSlicesByColumn()
        .forEach((index, slices) -> {
          if (leased.columns().get(index).absentParty() != partyIndex) {
            indexesBySlices.computeIfAbsent(slices, _ -> new ArrayList<>()).add(index);
          }
        });
    List<ColumnGroup> groups = new ArrayList<>();
    indexesBySlices.forEach((slices, indexes) ->
        groups.add(
            new ColumnGroup(
                indexes, indexes.stream().map(leased.columns()::get).toList(), slices)));
    return groups;
  }

  static int countPlanes(List<Column> columns) {
    return columns.stream().mapToInt(Column::getPlaneCount).sum();
  }
}
