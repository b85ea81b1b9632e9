package org.ruvale.aggregator.session;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.ruvale.aggregator.column.ChunkShare;
import org.ruvale.aggregator.column.SiteContribution;
import org.ruvale.aggregator.layout.Permutation;
import org.ruvale.aggregator.layout.PlaneView;
import org.ruvale.aggregator.layout.Slice;
import org.ruvale.aggregator.layout.SourceChunk;

/** This operator's 2-of-2 shares of the missing columns, on their way into layout order. */
final class PermutedShares {
  /** Columns that the same slices lack, and that therefore share their passes. */
  private record Group(List<Integer> columns, Set<Slice> slices, Permutation permutation) {}

  private final Task task;
  private final List<Group> groups = new ArrayList<>();

  /**
   * Runs the permutation's first pass.
   *
   * @param contributions of the missing columns that {@code partyIndex} holds, in ascending order
   */
  PermutedShares(Task task, InputPlan plan, int partyIndex, List<SiteContribution> contributions) {
    this.task = task;
    List<Integer> heldColumns = new ArrayList<>();
    Map<List<Slice>, List<Integer>> columnsBySlices = new LinkedHashMap<>();
    plan.missingSlicesByColumn()
        .forEach((column, slices) -> {
          if (task.columns().get(column).absentParty() != partyIndex) {
            heldColumns.add(column);
            columnsBySlices.computeIfAbsent(slices, _ -> new ArrayList<>()).add(column);
          }
        });
    columnsBySlices.forEach((slices, columns) -> {
      List<SourceChunk> chunks = new ArrayList<>();
      contributions.forEach(site -> addChunks(site, columns, heldColumns, chunks));
      int planeCount = columns.stream().mapToInt(this::getPlaneCount).sum();
      groups.add(
          new Group(columns, Set.copyOf(slices), new Permutation(slices, chunks, planeCount)));
    });
  }

  /** Runs the second pass for one slice, and returns the planes of each held column it lacks. */
  Map<Integer, List<long[]>> takePlanes(Slice slice) {
    Map<Integer, List<long[]>> planesByColumn = new HashMap<>();
    for (Group group : groups) {
      if (group.slices().contains(slice)) {
        List<long[]> planes = group.permutation().takePlanes(slice);
        int firstPlane = 0;
        for (int column : group.columns()) {
          planesByColumn.put(
              column, planes.subList(firstPlane, firstPlane + getPlaneCount(column)));
          firstPlane += getPlaneCount(column);
        }
      }
    }
    return planesByColumn;
  }

  private void addChunks(
      SiteContribution site,
      List<Integer> columns,
      List<Integer> heldColumns,
      List<SourceChunk> chunks) {
    for (int chunkIndex = 0; chunkIndex < site.chunksByColumn().getFirst().size(); chunkIndex++) {
      List<PlaneView> planes = new ArrayList<>();
      for (int column : columns) {
        int heldIndex = Collections.binarySearch(heldColumns, column);
        ChunkShare chunk = site.chunksByColumn().get(heldIndex).get(chunkIndex);
        for (int plane = 0; plane < getPlaneCount(column); plane++) {
          planes.add(chunk.getPlane(plane));
        }
      }
      chunks.add(new SourceChunk(site.sitePosition(), chunkIndex, planes));
    }
  }

  private int getPlaneCount(int column) {
    return task.columns().get(column).getPlaneCount();
  }
}
