package org.ruvale.engine.harness;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.engine.InputPlan;
import org.ruvale.engine.LeasedChunks;
import org.ruvale.engine.LoadedQuery;
import org.ruvale.engine.Session;
import org.ruvale.engine.ShareSource;
import org.ruvale.engine.column.Column;
import org.ruvale.engine.layout.Chunk;
import org.ruvale.engine.layout.Slice;
import org.ruvale.mpc.party.Peer;

/**
 * Shares of pseudorandom columns, in layout order. A value is a function of its column, slice and
 * slot, so every triple has the same records.
 */
record GeneratedShares(int partyIndex) implements ShareSource {
  @Override
  public FetchedRows fetchColumns(
      Session session, LeasedChunks leased, InputPlan plan, List<NodeDescriptor> rowOwners) {
    return () ->
        slice -> {
          Map<Integer, List<long[]>> planesByColumn = new HashMap<>();
          plan.missingSlicesByColumn()
              .forEach((index, slices) -> {
                Column column = leased.columns().get(index);
                if (column.absentParty() != partyIndex && slices.contains(slice)) {
                  planesByColumn.put(index, createShares(column, slice));
                }
              });
          return planesByColumn;
        };
  }

  @Override
  public void prefetchColumns(
      Session session, LoadedQuery query, List<Column> columns, List<NodeDescriptor> rowOwners) {}

  @Override
  public void dropRows() {}

  /**
   * Returns a plane in plaintext. A flag is set in 2^-3 to 2^-9 of the records. A wider column's
   * highest bit is 0, so that its values are within its range.
   */
  static long[] createPlane(Column column, Slice slice, int planeIndex) {
    long[] plane = new Chunk(0, List.of(slice), new long[0]).getOccupiedSlots(new BitSet()).clone();
    if (planeIndex > 0 && planeIndex == column.getPlaneCount() - 1) {
      return new long[plane.length];
    }
    SplittableRandom random = createRandom(column, slice, planeIndex);
    int sparsity = column.getPlaneCount() > 1 ? 1 : 3 + Math.floorMod(column.digest().asInt(), 7);
    for (int pass = 0; pass < sparsity; pass++) {
      Arrays.setAll(plane, word -> plane[word] & random.nextLong());
    }
    return plane;
  }

  private List<long[]> createShares(Column column, Slice slice) {
    List<long[]> shares = new ArrayList<>();
    for (int planeIndex = 0; planeIndex < column.getPlaneCount(); planeIndex++) {
      long[] share =
          partyIndex == Peer.NEXT.getIndex(column.absentParty())
              ? createPlane(column, slice, planeIndex)
              : new long[slice.getPlaneWordCount()];
      SplittableRandom mask = createRandom(column, slice, ~planeIndex);
      Arrays.setAll(share, word -> share[word] ^ mask.nextLong());
      shares.add(share);
    }
    return shares;
  }

  private static SplittableRandom createRandom(Column column, Slice slice, int streamIndex) {
    byte[] context = Bytes.concat(column.digest().asBytes(), Ints.toByteArray(streamIndex));
    return new SplittableRandom(slice.getId().deriveSeed(context).asLong());
  }
}
