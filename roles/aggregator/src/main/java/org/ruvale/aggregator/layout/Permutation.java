package org.ruvale.aggregator.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.ruvale.mpc.circuit.SharedArrayPool;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.node.Failpoints;

/**
 * Moves bit planes from row order into the slots of some slices. Eight planes travel together as
 * one byte for each row, since a pass costs the same for a byte as for a bit. Each plane must keep
 * its number of set bits, which detects a hardware or compiler fault.
 */
public final class Permutation {
  /** Below this many needed rows, reading single bits is cheaper than transposing the chunk. */
  private static final int SPARSE_ROW_COUNT = 512;

  /** The bytes of this many chunks stay in the second-level cache. */
  private static final int CHUNKS_PER_TASK = 4;

  private static final SharedArrayPool<byte[]> BUFFERS =
      new SharedArrayPool<>(
          byte[]::new, buffer -> buffer.length, Runtime.getRuntime().maxMemory() / 32);

  private final int planeCount;
  private final BitCountCheck bitCounts;

  /** For each index of the slices, one staging buffer for each group of eight planes. */
  private final Map<StagingIndex, byte[][]> stagingBuffers = new ConcurrentHashMap<>();

  /**
   * Runs the first pass, in parallel. Rows outside {@code chunks} become zeros.
   *
   * @param chunks each has the same {@code planeCount} planes
   */
  public Permutation(List<Slice> slices, List<SourceChunk> chunks, int planeCount) {
    this.planeCount = planeCount;
    bitCounts = new BitCountCheck(planeCount, slices);
    int groupCount = Math.ceilDiv(planeCount, Byte.SIZE);
    List<StagingIndex> indexes = Slice.listStagingIndexes(slices);
    List<byte[][]> buffers =
        indexes.parallelStream()
            .map(index ->
                IntStream.range(0, groupCount)
                    .mapToObj(_ -> allocateZeros(index.getStagingLength()))
                    .toArray(byte[][]::new))
            .toList();
    Lists.partition(chunks, CHUNKS_PER_TASK).parallelStream()
        .forEach(taskChunks -> {
          taskChunks.forEach(bitCounts::addSourceChunk);
          for (int group = 0; group < groupCount; group++) {
            stageChunks(taskChunks, group, indexes, buffers);
          }
        });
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
        BUFFERS.release(buffers[group]);
      }
    }
    planes.stream().limit(1).forEach(x -> Failpoints.corruptBit("aggregator.permuted-plane", x));
    bitCounts.subtractSlice(planes);
    return planes;
  }

  private static byte[] allocateZeros(int length) {
    byte[] buffer = BUFFERS.allocate(length);
    Arrays.fill(buffer, 0, length, (byte) 0);
    return buffer;
  }

  /** Visits each index once for all chunks, whose rows are adjacent in it and in its buffer. */
  private static void stageChunks(
      List<SourceChunk> chunks, int group, List<StagingIndex> indexes, List<byte[][]> buffers) {
    List<SourceChunk> denseChunks = new ArrayList<>();
    List<byte[]> chunkBytes = new ArrayList<>();
    for (SourceChunk chunk : chunks) {
      int rowCount = 0;
      for (StagingIndex index : indexes) {
        rowCount += index.countRows(chunk.site(), chunk.chunkIndex());
      }
      if (rowCount == 0) {
        continue;
      }
      List<PlaneView> planes =
          Lists.partition(chunk.planes(), Byte.SIZE).get(group).stream()
              .map(PlaneView::unpackRows)
              .toList();
      if (rowCount >= SPARSE_ROW_COUNT) {
        denseChunks.add(chunk);
        chunkBytes.add(allocateZeros(SourceChunks.CHUNK_ROWS));
        for (int bit = 0; bit < planes.size(); bit++) {
          BitTransposer.insertPlane(planes.get(bit), bit, chunkBytes.getLast());
        }
      } else {
        for (int i = 0; i < indexes.size(); i++) {
          indexes.get(i).stageBits(chunk.site(), chunk.chunkIndex(), planes, buffers.get(i)[group]);
        }
      }
    }
    for (int i = 0; i < indexes.size(); i++) {
      for (int dense = 0; dense < denseChunks.size(); dense++) {
        SourceChunk chunk = denseChunks.get(dense);
        indexes
            .get(i)
            .stageBytes(
                chunk.site(), chunk.chunkIndex(), chunkBytes.get(dense), buffers.get(i)[group]);
      }
    }
    chunkBytes.forEach(BUFFERS::release);
  }
}
