package org.ruvale.aggregator.session;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.engine.InputPlan;
import org.ruvale.engine.LeasedChunks;
import org.ruvale.engine.column.Column;
import org.ruvale.engine.layout.Slice;

/**
 * Slices that lack the same columns, which therefore share the passes of a permutation. Each slice
 * is in one group, since a pass costs as much for one plane as for eight.
 *
 * @param indexes of {@code columns} in the plan's
 */
record ColumnGroup(List<Integer> indexes, List<Column> columns, List<Slice> slices) {
  /** Groups the missing columns of which {@code partyIndex} holds a share. */
  static List<ColumnGroup> groupColumns(LeasedChunks leased, InputPlan plan, int partyIndex) {
    Map<Integer, List<Slice>> heldColumns =
        Maps.filterKeys(
            plan.missingSlicesByColumn(), x -> leased.columns().get(x).absentParty() != partyIndex);
    List<ColumnGroup> groups = new ArrayList<>();
    groupSlices(heldColumns)
        .forEach((indexes, slices) ->
            groups.add(
                new ColumnGroup(
                    indexes, indexes.stream().map(leased.columns()::get).toList(), slices)));
    return groups;
  }

  /**
   * Returns for each list of column indexes the slices that are in exactly those columns' lists.
   */
  static <S> Map<List<Integer>, List<S>> groupSlices(Map<Integer, List<S>> slicesByColumn) {
    Map<S, List<Integer>> indexesBySlice = new LinkedHashMap<>();
    slicesByColumn.forEach((index, slices) ->
        slices.forEach(x -> indexesBySlice.computeIfAbsent(x, _ -> new ArrayList<>()).add(index)));
    return indexesBySlice.keySet().stream()
        .collect(
            groupingBy(x -> requireNonNull(indexesBySlice.get(x)), LinkedHashMap::new, toList()));
  }

  static int countPlanes(List<Column> columns) {
    return columns.stream().mapToInt(Column::getPlaneCount).sum();
  }
}
