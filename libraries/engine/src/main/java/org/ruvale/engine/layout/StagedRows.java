package org.ruvale.engine.layout;

import java.util.List;
import java.util.stream.IntStream;

/**
 * One site's rows of some slices after the permutation's first pass, which the site's row owner has
 * run. So the worker that has the slices touches no other row.
 *
 * @param words plane after plane; each has the rows of all staging indexes in turn
 * @param bitCounts for each plane its set bits, so that the permutation's check covers the transfer
 */
public record StagedRows(int site, long[] words, List<Long> bitCounts) {
  /**
   * Runs the first pass on all {@code chunks} of {@code site}, which have {@code planeCount}
   * planes.
   */
  public static StagedRows stageRows(
      int site, List<SliceRows> slices, List<SourceChunk> chunks, int planeCount) {
    List<StagingIndex> indexes = slices.stream().flatMap(x -> x.getIndexes().stream()).toList();
    var check = new ByteSumCheck(planeCount);
    List<byte[][]> buffers = FirstPass.stageChunks(indexes, chunks, planeCount, check);
    int wordCount =
        Math.ceilDiv(indexes.stream().mapToInt(x -> x.countRows(site)).sum(), Long.SIZE);
    long[] words = new long[planeCount * wordCount];
    for (int plane = 0; plane < planeCount; plane += Byte.SIZE) {
      byte[] bytes = FirstPass.allocateZeros(wordCount * Long.SIZE);
      for (int i = 0, offset = 0; i < indexes.size(); i++) {
        byte[] buffer = buffers.get(i)[plane / Byte.SIZE];
        System.arraycopy(buffer, 0, bytes, offset, indexes.get(i).countRows(site));
        offset += indexes.get(i).countRows(site);
        FirstPass.releaseBuffer(buffer);
      }
      for (int bit = 0; bit < Math.min(Byte.SIZE, planeCount - plane); bit++) {
        BitTransposer.extractPlane(
            bytes, wordCount * Long.SIZE, bit, words, (plane + bit) * wordCount);
      }
      FirstPass.releaseBuffer(bytes);
    }
    List<Long> bitCounts =
        IntStream.range(0, planeCount)
            .mapToObj(plane -> new PlaneView(words, plane * wordCount, wordCount).countBits())
            .toList();
    check.addPlanes(bitCounts, -1);
    check.verifySums();
    return new StagedRows(site, words, bitCounts);
  }

  /** Copies the rows into the site's range of the staging buffers of {@code indexes}. */
  void fillBuffers(List<StagingIndex> indexes, List<byte[][]> buffers) {
    int planeCount = bitCounts.size();
    int wordCount = words.length / planeCount;
    for (int plane = 0; plane < planeCount; plane += Byte.SIZE) {
      byte[] bytes = FirstPass.allocateZeros(wordCount * Long.SIZE);
      for (int bit = 0; bit < Math.min(Byte.SIZE, planeCount - plane); bit++) {
        BitTransposer.insertPlane(
            new PlaneView(words, (plane + bit) * wordCount, wordCount), bit, bytes);
      }
      for (int i = 0, offset = 0; i < indexes.size(); i++) {
        StagingIndex index = indexes.get(i);
        byte[] buffer = buffers.get(i)[plane / Byte.SIZE];
        System.arraycopy(
            bytes, offset, buffer, index.getStagingOffset(site), index.countRows(site));
        offset += index.countRows(site);
      }
      FirstPass.releaseBuffer(bytes);
    }
  }
}
