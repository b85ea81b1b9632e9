package org.ruvale.aggregator.column;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.aggregator.layout.ChunkRows;
import org.ruvale.aggregator.layout.PlaneView;
import org.ruvale.mpc.party.ShareChecksum;
import org.ruvale.sharing.ColumnSharing;

/**
 * This operator's XOR share of one chunk of a site's column.
 *
 * @param chunkId equal at the two operators whose shares belong together
 * @param words plane after plane
 * @param checksum the sum of the words where they were made
 * @param packedRows the only rows that {@code words} have, or null for all
 */
public record ChunkShare(
    ByteString chunkId,
    int rowCount,
    long[] words,
    long checksum,
    @Nullable List<ChunkRows> packedRows) {
  public ChunkShare(ByteString chunkId, int rowCount, long[] words, long checksum) {
    this(chunkId, rowCount, words, checksum, null);
  }

  /** Creates a share that this worker has computed itself. */
  public ChunkShare(ByteString chunkId, int rowCount, long[] words) {
    this(chunkId, rowCount, words, ShareChecksum.sumWords(words, 0, words.length));
  }

  public boolean isIntact() {
    return ShareChecksum.sumWords(words, 0, words.length) == checksum;
  }

  public PlaneView getPlane(int plane) {
    int wordCount =
        packedRows == null
            ? ColumnSharing.getWordCount(rowCount)
            : ChunkRows.countPackedWords(packedRows);
    return new PlaneView(words, plane * wordCount, wordCount, packedRows);
  }

  /** Returns a share with only {@code rows} of this one, which must have all rows. */
  public ChunkShare packRows(List<ChunkRows> rows, int planeCount) {
    int wordCount = ChunkRows.countPackedWords(rows);
    long[] packed = new long[planeCount * wordCount];
    for (int plane = 0; plane < planeCount; plane++) {
      ChunkRows.packPlane(rows, getPlane(plane), packed, plane * wordCount);
    }
    return new ChunkShare(
        chunkId, rowCount, packed, ShareChecksum.sumWords(packed, 0, packed.length), rows);
  }
}
