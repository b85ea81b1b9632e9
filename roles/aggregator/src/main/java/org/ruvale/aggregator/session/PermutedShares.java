package org.ruvale.aggregator.session;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.ruvale.engine.ShareSource;
import org.ruvale.engine.layout.Permutation;
import org.ruvale.engine.layout.Slice;
import org.ruvale.engine.layout.SourceChunk;
import org.ruvale.engine.layout.StagedRows;

/** This operator's 2-of-2 shares of the missing columns, on their way into layout order. */
final class PermutedShares implements ShareSource.StagedShares {
  private record Group(ColumnGroup columns, Set<Slice> slices, Permutation permutation) {}

  private final List<Group> groups = new ArrayList<>();

  /** Runs the permutation's first pass on the rows that no row owner has staged. */
  PermutedShares(FetchedShares shares) {
    for (ColumnGroup group : shares.groups()) {
      List<SourceChunk> chunks =
          shares.contributions().stream()
              .map(site -> site.selectColumns(shares.heldColumns(), group.columns()))
              .flatMap(site -> site.listSourceChunks(group.columns()).stream())
              .toList();
      List<StagedRows> staged =
          shares.forwardedSites().stream().map(x -> x.rowsByGroup().get(groups.size())).toList();
      int planeCount = ColumnGroup.countPlanes(group.columns());
      groups.add(
          new Group(
              group,
              Set.copyOf(group.slices()),
              new Permutation(group.slices(), chunks, staged, planeCount)));
    }
  }

  /** Runs the second pass for one slice, and returns the planes of each held column it lacks. */
  @Override
  public Map<Integer, List<long[]>> takePlanes(Slice slice) {
    Map<Integer, List<long[]>> planesByColumn = new HashMap<>();
    for (Group group : groups) {
      if (group.slices().contains(slice)) {
        List<long[]> planes = group.permutation().takePlanes(slice);
        for (int i = 0, firstPlane = 0; i < group.columns().indexes().size(); i++) {
          int endPlane = firstPlane + group.columns().columns().get(i).getPlaneCount();
          planesByColumn.put(
              group.columns().indexes().get(i), planes.subList(firstPlane, endPlane));
          firstPlane = endPlane;
        }
      }
    }
    return planesByColumn;
  }
}
