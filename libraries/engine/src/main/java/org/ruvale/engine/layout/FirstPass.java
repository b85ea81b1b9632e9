package org.ruvale.engine.layout;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.mpc.circuit.SharedArrayPool;
import org.ruvale.mpc.party.CorruptShareException;

/** The first pass of a {@link Permutation}: from chunks of site rows into staging buffers. */
final class FirstPass {
  /** Below this many needed rows, reading single bits is cheaper than transposing the chunk. */
  private static final int SPARSE_ROW_COUNT = 512;

  /** The bytes of this many chunks stay in the second-level cache. */
  private static final int CHUNKS_PER_TASK = 4;

  private static final SharedArrayPool<byte[]> BUFFERS =
      new SharedArrayPool<>(
          byte[]::new, buffer -> buffer.length, Runtime.getRuntime().maxMemory() / 32);

  private FirstPass() {}

  /**
   * Returns for each index one staging buffer for each group of eight planes, and adds the staged
   * bytes to {@code check}. It runs in parallel.
   */
  static List<byte[][]> stageChunks(
      List<StagingIndex> indexes, List<SourceChunk> chunks, int planeCount, ByteSumCheck check) {
    int groupCount = Math.ceilDiv(planeCount, Byte.SIZE);
    List<byte[][]> buffers =
        indexes.parallelStream()
            .map(index ->
                IntStream.range(0, groupCount)
                    .mapToObj(_ -> allocateZeros(index.getStagingLength()))
                    .toArray(byte[][]::new))
            .toList();
    Lists.partition(chunks, CHUNKS_PER_TASK).parallelStream()
        .forEach(taskChunks -> {
          for (int group = 0; group < groupCount; group++) {
            check.addSum(group, stageGroup(taskChunks, group, indexes, buffers));
          }
        });
    return buffers;
  }

  static void releaseBuffer(byte[] buffer) {
    BUFFERS.release(buffer);
  }

  static byte[] allocateZeros(int length) {
    byte[] buffer = BUFFERS.allocate(length);
    Arrays.fill(buffer, 0, length, (byte) 0);
    return buffer;
  }

  /**
   * Visits each index once for all chunks, whose rows are adjacent in it and in its buffer. Returns
   * the sum of the staged bytes.
   */
  private static long stageGroup(
      List<SourceChunk> chunks, int group, List<StagingIndex> indexes, List<byte[][]> buffers) {
    List<SourceChunk> denseChunks = new ArrayList<>();
    List<byte[]> chunkBytes = new ArrayList<>();
    long transposedSum = 0;
    long stagedSum = 0;
    for (SourceChunk chunk : chunks) {
      int rowCount = 0;
      for (StagingIndex index : indexes) {
        rowCount += index.countRows(chunk.site(), chunk.chunkIndex());
      }
      if (rowCount == 0) {
        continue;
      }
      List<PlaneView> planes = Lists.partition(chunk.planes(), Byte.SIZE).get(group);
      if (rowCount >= SPARSE_ROW_COUNT) {
        denseChunks.add(chunk);
        transposedSum += ByteSumCheck.sumBytes(planes);
        chunkBytes.add(allocateZeros(SourceChunks.CHUNK_ROWS));
        for (int bit = 0; bit < planes.size(); bit++) {
          BitTransposer.insertPlane(planes.get(bit), bit, chunkBytes.getLast());
        }
      } else {
        for (int i = 0; i < indexes.size(); i++) {
          stagedSum +=
              indexes
                  .get(i)
                  .stageBits(chunk.site(), chunk.chunkIndex(), planes, buffers.get(i)[group]);
        }
      }
    }
    for (int i = 0; i < indexes.size(); i++) {
      for (int dense = 0; dense < denseChunks.size(); dense++) {
        SourceChunk chunk = denseChunks.get(dense);
        stagedSum +=
            indexes
                .get(i)
                .stageBytes(
                    chunk.site(), chunk.chunkIndex(), chunkBytes.get(dense), buffers.get(i)[group]);
      }
    }
    for (byte[] bytes : chunkBytes) {
      transposedSum -= BitTransposer.sumBytes(bytes, SourceChunks.CHUNK_ROWS);
      BUFFERS.release(bytes);
    }
    if (transposedSum != 0) {
      throw new CorruptShareException("a chunk's bytes differ from its planes");
    }
    return stagedSum;
  }
}
