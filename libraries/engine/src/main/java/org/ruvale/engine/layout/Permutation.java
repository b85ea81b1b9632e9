package org.ruvale.engine.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.node.Failpoints;

/**
 * Moves bit planes from row order into the slots of some slices. Eight planes travel together as
 * one byte for each row, since a pass costs the same for a byte as for a bit. The bytes must keep
 * their sum, which detects a hardware or compiler fault.
 */
public final class Permutation {
  private final int planeCount;
  private final ByteSumCheck check;
  private final AtomicInteger remainingSliceCount;

  /** For each index of the slices, one staging buffer for each group of eight planes. */
  private final Map<StagingIndex, byte[][]> stagingBuffers = new ConcurrentHashMap<>();

  /**
   * Runs the first pass, in parallel. Rows in neither {@code chunks} nor {@code staged} become
   * zeros.
   *
   * @param chunks each has the same {@code planeCount} planes
   * @param staged the same planes of other sites, for exactly {@code slices}
   */
  public Permutation(
      List<Slice> slices, List<SourceChunk> chunks, List<StagedRows> staged, int planeCount) {
    this.planeCount = planeCount;
    check = new ByteSumCheck(planeCount);
    remainingSliceCount = new AtomicInteger(slices.size());
    List<StagingIndex> indexes = Slice.listStagingIndexes(slices);
    List<byte[][]> buffers = FirstPass.stageChunks(indexes, chunks, planeCount, check);
    staged.parallelStream().forEach(rows -> rows.fillBuffers(indexes, buffers));
    staged.forEach(rows -> check.addPlanes(rows.bitCounts(), 1));
    for (int i = 0; i < indexes.size(); i++) {
      stagingBuffers.put(indexes.get(i), buffers.get(i));
    }
  }

  /**
   * Runs the second pass for one slice, and frees its buffers. Slices can run concurrently.
   *
   * @throws CorruptShareException at the last slice, if any slice had a fault
   */
  public List<long[]> takePlanes(Slice slice) {
    List<long[]> planes = List.of(new long[planeCount][slice.getPlaneWordCount()]);
    List<List<long[]>> groups = Lists.partition(planes, Byte.SIZE);
    for (StagingIndex index : slice.getStagingIndexes()) {
      byte[][] buffers = requireNonNull(stagingBuffers.remove(index));
      for (int group = 0; group < buffers.length; group++) {
        index.gatherPlanes(buffers[group], groups.get(group));
        FirstPass.releaseBuffer(buffers[group]);
      }
    }
    planes.stream().limit(1).forEach(x -> Failpoints.corruptBit("aggregator.permuted-plane", x));
    check.addPlanes(
        planes.stream().map(x -> new PlaneView(x, 0, x.length).countBits()).toList(), -1);
    if (remainingSliceCount.decrementAndGet() == 0) {
      check.verifySums();
    }
    return planes;
  }
}
