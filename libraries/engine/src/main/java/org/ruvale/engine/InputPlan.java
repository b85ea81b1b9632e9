package org.ruvale.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.ruvale.circuit.Chunk.Shape;
import org.ruvale.circuit.QueryCircuit;
import org.ruvale.circuit.record.Derivation;
import org.ruvale.engine.column.Column;
import org.ruvale.engine.column.SliceShareCache;
import org.ruvale.engine.layout.Chunk;
import org.ruvale.engine.layout.Slice;
import org.ruvale.mpc.party.SharedPlane;

/**
 * Which inputs each chunk needs, and which of them are not cached. It is a function of the
 * inventory, so it is equal on three workers that have retained their common entries.
 *
 * @param missingSlicesByColumn for each column that must be fetched, the slices that lack it
 * @param missingBytes the size of the replicated shares of those slices
 */
public record InputPlan(
    Map<Chunk, ChunkInputs> inputsByChunk,
    SortedMap<Integer, List<Slice>> missingSlicesByColumn,
    long missingBytes) {

  /** Permuting a slot takes as long as sending this many bytes. */
  private static final double PERMUTATION_BYTES_PER_SLOT = 0.75;

  /** Replicating fewer words of a plane again is faster than waiting for another query. */
  private static final long MIN_CLAIMED_WORD_COUNT = 1 << 16;

  /**
   * What a chunk needs.
   *
   * @param columns the indexes of the columns besides its cached derivations
   * @param selectionBytes about how much one worker sends up to the end of the selection
   */
  record ChunkInputs(
      Shape shape,
      List<Integer> columns,
      Map<String, List<SharedPlane>> derived,
      long selectionBytes) {}

  /**
   * What a query is queued by. It references no share, so a waiting query holds no evicted one.
   *
   * @param claimedColumns the digests of the large columns that the query will add to the cache
   */
  record Estimate(long missingBytes, Set<HashCode> claimedColumns) {}

  /** Compiles the chunks' circuits, unless they are cached. */
  static InputPlan create(LeasedChunks leased, QueryCircuit circuit, ShareInventory inventory) {
    Map<Chunk, ChunkInputs> inputsByChunk = new HashMap<>();
    SortedMap<Integer, List<Slice>> missingSlices = new TreeMap<>();
    long missingBytes = 0;

    List<Map<String, List<SharedPlane>>> derivedByChunk = new ArrayList<>();
    List<Shape> shapes = new ArrayList<>();
    for (Chunk chunk : leased.chunks()) {
      derivedByChunk.add(findDerived(chunk, circuit, inventory));
      shapes.add(
          new Shape(
              chunk.getSlotCount(),
              chunk.hasEmptySlots(leased.excludedSites()),
              derivedByChunk.getLast().keySet()));
    }
    // A large program would take the common pool from other queries' permutations for many seconds.
    if (!ProgramMemory.estimateMemory(leased.query().plan()).isLarge()) {
      shapes.stream().distinct().toList().parallelStream().forEach(circuit::listRequiredColumns);
    }
    for (int index = 0; index < shapes.size(); index++) {
      Chunk chunk = leased.chunks().get(index);
      Shape shape = shapes.get(index);
      List<Integer> columns = List.copyOf(circuit.listRequiredColumns(shape));
      long chunkMissingBytes = 0;
      for (int column : columns) {
        for (Slice slice : chunk.slices()) {
          if (!inventory.hasPlanes(column, slice)) {
            missingSlices.computeIfAbsent(column, _ -> new ArrayList<>()).add(slice);
            chunkMissingBytes +=
                computePlaneBytes(slice) * leased.columns().get(column).getPlaneCount();
          }
        }
      }
      int wordCount = chunk.liveWords().length;
      long bytesPerBit = (long) wordCount * Long.BYTES;
      // Two of the three workers send one of the two replicated shares.
      long selectionBytes =
          chunkMissingBytes / 3
              + circuit.estimateSelectionBitsPerPerson(shape.slotCount()) * bytesPerBit;
      inputsByChunk.put(
          chunk, new ChunkInputs(shape, columns, derivedByChunk.get(index), selectionBytes));
      missingBytes += chunkMissingBytes;
    }
    return new InputPlan(inputsByChunk, missingSlices, missingBytes);
  }

  /**
   * Returns whether {@code leased} replicates at most {@code maxBytes}, even if nothing is cached.
   */
  static boolean fitsWithoutCache(LeasedChunks leased, QueryCircuit circuit, long maxBytes) {
    return countAllColumnBytes(leased) <= maxBytes
        || create(
                    leased,
                    circuit,
                    new ShareInventory(new SliceShareCache(0), leased, circuit.listDerivations()))
                .missingBytes()
            <= maxBytes;
  }

  /** Returns an upper bound of {@link #missingBytes} that needs no compiled circuit. */
  static long countAllColumnBytes(LeasedChunks leased) {
    return leased.listSlices().stream().mapToLong(InputPlan::computePlaneBytes).sum()
        * leased.columns().stream().mapToLong(Column::getPlaneCount).sum();
  }

  Estimate getEstimate(LeasedChunks leased) {
    Set<HashCode> claimedColumns = new HashSet<>();
    missingSlicesByColumn.forEach((index, slices) -> {
      Column column = leased.columns().get(index);
      if (column.isWide()
          && slices.stream().mapToLong(Slice::getPlaneWordCount).sum() >= MIN_CLAIMED_WORD_COUNT) {
        claimedColumns.add(column.digest());
      }
    });
    return new Estimate(missingBytes, claimedColumns);
  }

  long estimateSelectionBytes(Chunk chunk) {
    return getInputs(chunk).selectionBytes();
  }

  List<List<Chunk>> packSelectionBatches(List<Chunk> chunks) {
    return Batches.packGroups(List.of(chunks), this::estimateSelectionWork);
  }

  ChunkInputs getInputs(Chunk chunk) {
    return requireNonNull(inputsByChunk.get(chunk));
  }

  private static long computePlaneBytes(Slice slice) {
    return 2L * Long.BYTES * slice.getPlaneWordCount();
  }

  private long estimateSelectionWork(Chunk chunk) {
    return estimateSelectionBytes(chunk)
        + (long) (PERMUTATION_BYTES_PER_SLOT * (double) chunk.getPlaneBitCount());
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
}
