package org.ruvale.aggregator.session;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.ruvale.aggregator.layout.Chunk;
import org.ruvale.aggregator.layout.ChunkBatch;
import org.ruvale.aggregator.layout.Slice;
import org.ruvale.circuit.QueryCircuit;
import org.ruvale.circuit.record.Derivation;
import org.ruvale.mpc.party.SharedPlane;

/**
 * Which inputs each chunk needs, and which of them are not cached. It is a function of the
 * inventory, so it is equal on three workers that have retained their common entries.
 *
 * @param missingSlicesByColumn for each column that must be fetched, the slices that lack it
 * @param missingBytes the size of the replicated shares of those slices
 * @param circuitBytes about how much one worker sends in the circuits of all chunks
 */
record InputPlan(
    Map<Chunk, ChunkInputs> inputsByChunk,
    SortedMap<Integer, List<Slice>> missingSlicesByColumn,
    long missingBytes,
    long circuitBytes) {

  private static final long MAX_JOINED_BYTES = 8 << 20;
  private static final int MAX_BATCHES_PER_LANE = 4;
  private static final int MIN_LANE_COUNT = 10;

  /**
   * The indexes of the columns that a chunk needs besides its cached derivations, and its traffic.
   */
  record ChunkInputs(
      List<Integer> columns, Map<String, List<SharedPlane>> derived, long circuitBytes) {}

  private record Shape(int slotCount, Set<String> derivationKeys) {}

  static InputPlan create(Task task, QueryCircuit circuit, ShareInventory inventory) {
    Map<Chunk, ChunkInputs> inputsByChunk = new HashMap<>();
    SortedMap<Integer, List<Slice>> missingSlices = new TreeMap<>();
    Map<Shape, List<Integer>> columnsByShape = new HashMap<>();
    long missingBytes = 0;
    long circuitBytes = 0;
    for (ChunkBatch batch : task.batches()) {
      for (Chunk chunk : batch.chunks()) {
        Map<String, List<SharedPlane>> derived = findDerived(chunk, circuit, inventory);
        List<Integer> columns =
            columnsByShape.computeIfAbsent(
                new Shape(chunk.getSlotCount(), derived.keySet()),
                shape ->
                    sortIndexes(
                        circuit.listRequiredColumns(shape.slotCount, shape.derivationKeys)));
        long chunkBytes =
            circuit.estimateSentBitsPerPerson(chunk.getSlotCount(), derived.keySet())
                * chunk.liveWords().length
                * Long.BYTES;
        circuitBytes += chunkBytes;
        inputsByChunk.put(chunk, new ChunkInputs(columns, derived, chunkBytes));
        for (int column : columns) {
          for (Slice slice : chunk.slices()) {
            if (!inventory.hasPlanes(column, slice)) {
              missingSlices.computeIfAbsent(column, _ -> new ArrayList<>()).add(slice);
              long planeBytes = 2L * Long.BYTES * slice.getPlaneWordCount();
              missingBytes += planeBytes * task.columns().get(column).getPlaneCount();
            }
          }
        }
      }
    }
    return new InputPlan(inputsByChunk, missingSlices, missingBytes, circuitBytes);
  }

  /** Returns about how much one worker sends, which is the query's cost. */
  long estimateSentBytes() {
    // Two of the three workers send one of the two replicated shares.
    return circuitBytes + missingBytes / 3;
  }

  /** Joins the batches of a cheap plan, whose messages would cost more than their content. */
  List<ChunkBatch> mergeBatches(List<ChunkBatch> batches) {
    long maxBytes = Math.min(MAX_JOINED_BYTES, estimateSentBytes() / MIN_LANE_COUNT);
    List<ChunkBatch> merged = new ArrayList<>();
    int joinedCount = MAX_BATCHES_PER_LANE;
    long joinedBytes = 0;
    for (ChunkBatch batch : batches) {
      long bytes = countCircuitBytes(batch);
      if (joinedCount == MAX_BATCHES_PER_LANE || joinedBytes + bytes > maxBytes) {
        merged.add(new ChunkBatch(merged.size(), new ArrayList<>()));
        joinedCount = 0;
        joinedBytes = 0;
      }
      merged.getLast().chunks().addAll(batch.chunks());
      joinedCount++;
      joinedBytes += bytes;
    }
    return merged;
  }

  /** Returns the part of {@link #estimateSentBytes()} that {@code batch} sends. */
  long estimateSentBytes(ChunkBatch batch) {
    return (long)
        ((double) estimateSentBytes() * countCircuitBytes(batch) / Math.max(1, circuitBytes));
  }

  private long countCircuitBytes(ChunkBatch batch) {
    return batch.chunks().stream()
        .mapToLong(chunk -> requireNonNull(inputsByChunk.get(chunk)).circuitBytes())
        .sum();
  }

  private static Map<String, List<SharedPlane>> findDerived(
      Chunk chunk, QueryCircuit circuit, ShareInventory inventory) {
    Map<String, List<SharedPlane>> derived = new HashMap<>();
    List<Derivation> derivations = circuit.listDerivations();
    for (int i = 0; i < derivations.size() && chunk.slices().size() == 1; i++) {
      var planes = inventory.findPlanes(inventory.getDerivationItem(i), chunk.slices().getFirst());
      if (planes != null) {
        derived.put(derivations.get(i).getKey(), planes);
      }
    }
    return derived;
  }

  private static List<Integer> sortIndexes(Collection<Integer> indexes) {
    return indexes.stream().sorted().toList();
  }
}
