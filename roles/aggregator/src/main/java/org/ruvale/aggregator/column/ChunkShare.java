package org.ruvale.aggregator.column;

import com.google.protobuf.ByteString;
import org.ruvale.engine.layout.PlaneView;
import org.ruvale.mpc.party.ShareChecksum;
import org.ruvale.sharing.ColumnSharing;

/**
 * This operator's XOR share of one chunk of a site's column.
 *
 * @param chunkId equal at the two operators whose shares belong together
 * @param words plane after plane
 * @param checksum the sum of the words where they were made
 */
public record ChunkShare(ByteString chunkId, int rowCount, long[] words, long checksum) {
  /** Creates a share that this worker has computed itself. */
  public ChunkShare(ByteString chunkId, int rowCount, long[] words) {
    this(chunkId, rowCount, words, ShareChecksum.sumWords(words, 0, words.length));
  }

  public boolean isIntact() {
    return ShareChecksum.sumWords(words, 0, words.length) == checksum;
  }

  public PlaneView getPlane(int plane) {
    int wordCount = ColumnSharing.getWordCount(rowCount);
    return new PlaneView(words, plane * wordCount, wordCount);
  }
}
