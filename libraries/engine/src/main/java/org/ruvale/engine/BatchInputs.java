package org.ruvale.engine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentMap;
import java.util.stream.IntStream;
import org.ruvale.engine.column.Column;
import org.ruvale.engine.column.SliceShareCache.Entry;
import org.ruvale.engine.layout.Chunk;
import org.ruvale.engine.layout.Slice;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Replicator;
import org.ruvale.mpc.party.Replicator.PairShare;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.node.Failpoints;

/**
 * Assembles the circuit's inputs from cached shares and from newly replicated ones. Batches can use
 * it concurrently.
 *
 * @param generation marks the new shares
 * @param admittedColumns the columns whose new shares enter the cache
 * @param pendingEntries those shares, until {@link #publishEntries}
 */
record BatchInputs(
    LeasedChunks leased,
    InputPlan plan,
    ShareInventory inventory,
    ShareSource.StagedShares stagedShares,
    long generation,
    Set<Integer> admittedColumns,
    ConcurrentMap<SliceColumn, Entry> pendingEntries) {

  record SliceColumn(Slice slice, int column) {}

  /** Caches the new shares. Call it after all batches, whose last verifies the permutation. */
  void publishEntries() {
    pendingEntries.forEach(
        (key, entry) -> inventory.publishEntry(key.column(), key.slice(), entry));
  }

  /** Returns the inputs of a batch, after one round for the shares that are not cached. */
  List<org.ruvale.circuit.Chunk> assembleInputs(Party party, List<Chunk> batch) {
    Map<SliceColumn, List<SharedPlane>> newShares = replicateMissingShares(party, batch);
    List<org.ruvale.circuit.Chunk> inputs = new ArrayList<>();
    for (Chunk chunk : batch) {
      Map<Integer, List<SharedPlane>> columns = new HashMap<>();
      for (int column : plan.getInputs(chunk).columns()) {
        List<List<SharedPlane>> planesBySlice = new ArrayList<>();
        for (Slice slice : chunk.slices()) {
          List<SharedPlane> planes = newShares.get(new SliceColumn(slice, column));
          planesBySlice.add(
              planes != null ? planes : requireNonNull(inventory.findPlanes(column, slice)));
        }
        columns.put(column, joinColumn(chunk, planesBySlice));
      }
      inputs.add(
          new org.ruvale.circuit.Chunk(
              chunk.getSlotCount(),
              chunk.liveWords().length,
              SharedPlane.wrapPublic(chunk.getOccupiedSlots(leased.excludedSites())),
              plan.getInputs(chunk).shape().hasEmptySlots(),
              SharedPlane.wrapPublic(chunk.liveWords()),
              columns,
              plan.getInputs(chunk).derived()));
    }
    return inputs;
  }

  private Map<SliceColumn, List<SharedPlane>> replicateMissingShares(
      Party party, List<Chunk> batch) {
    List<SliceColumn> missing = new ArrayList<>();
    List<PairShare> pairShares = new ArrayList<>();
    for (Chunk chunk : batch) {
      for (Slice slice : chunk.slices()) {
        Map<Integer, List<long[]>> heldPlanes = stagedShares.takePlanes(slice);
        for (int index : plan.getInputs(chunk).columns()) {
          if (!inventory.hasPlanes(index, slice)) {
            missing.add(new SliceColumn(slice, index));
            Column column = leased.columns().get(index);
            List<long[]> planes = heldPlanes.get(index);
            for (int plane = 0; plane < column.getPlaneCount(); plane++) {
              long[] share = planes == null ? null : planes.get(plane);
              pairShares.add(new PairShare(column.absentParty(), slice.getPlaneWordCount(), share));
            }
          }
        }
      }
    }
    List<SharedPlane> replicated = Replicator.replicateAndCheck(party, pairShares);
    Map<SliceColumn, List<SharedPlane>> newShares = new HashMap<>();
    int firstPlane = 0;
    for (SliceColumn key : missing) {
      int endPlane = firstPlane + leased.columns().get(key.column()).getPlaneCount();
      Entry entry = new Entry(generation, List.copyOf(replicated.subList(firstPlane, endPlane)));
      firstPlane = endPlane;
      newShares.put(key, entry.planes());
      if (admittedColumns.contains(key.column())) {
        Failpoints.corruptWord("aggregator.cached-share", entry.planes().getFirst().own());
        pendingEntries.put(key, entry);
      }
    }
    return newShares;
  }

  private static List<SharedPlane> joinColumn(Chunk chunk, List<List<SharedPlane>> planesBySlice) {
    if (planesBySlice.size() == 1) {
      return planesBySlice.getFirst();
    }
    return IntStream.range(0, planesBySlice.getFirst().size())
        .mapToObj(plane -> planesBySlice.stream().map(planes -> planes.get(plane)).toList())
        .map(parts ->
            new SharedPlane(
                chunk.joinPlanes(parts.stream().map(SharedPlane::own).toList()),
                chunk.joinPlanes(parts.stream().map(SharedPlane::previous).toList())))
        .toList();
  }
}
