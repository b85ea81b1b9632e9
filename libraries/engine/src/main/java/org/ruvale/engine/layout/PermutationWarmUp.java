package org.ruvale.engine.layout;

import static org.ruvale.engine.layout.SourceChunks.CHUNK_ROWS;

import java.util.Arrays;
import java.util.List;
import org.ruvale.layout.SegmentFile.SlotRows;
import org.ruvale.mpc.party.Prg;

/** Runs the loops of a {@link Permutation} on generated rows, for the JIT compiler. */
public final class PermutationWarmUp {
  private static final int PASS_COUNT = 100;

  private PermutationWarmUp() {}

  public static void runPasses() {
    int[] rows = new Prg(new byte[16]).drawPermutation(CHUNK_ROWS);
    var index =
        new StagingIndex(
            new SourceChunks(new SlotRows(new short[CHUNK_ROWS], rows)),
            Arrays.stream(rows).asLongStream().toArray(),
            0,
            CHUNK_ROWS);
    List<long[]> planes = List.of(new long[Byte.SIZE][CHUNK_ROWS / Long.SIZE]);
    byte[] chunkBytes = new byte[CHUNK_ROWS];
    byte[] staging = new byte[index.getStagingLength()];
    for (int pass = 0; pass < PASS_COUNT; pass++) {
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        BitTransposer.insertPlane(
            new PlaneView(planes.get(bit), 0, CHUNK_ROWS / Long.SIZE), bit, chunkBytes);
      }
      var _ = index.stageBytes(0, 0, chunkBytes, staging);
      var _ = BitTransposer.sumBytes(chunkBytes, CHUNK_ROWS);
      index.gatherPlanes(staging, planes);
    }
  }
}
