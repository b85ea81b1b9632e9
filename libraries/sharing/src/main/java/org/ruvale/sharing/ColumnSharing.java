package org.ruvale.sharing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.ruvale.wire.SiteColumnChunk;

/**
 * The 2-of-2 XOR sharing of a record column. One operator receives a seed for each chunk, the next
 * receives the planes XOR the seed's first mask stream, and the third receives neither. The roles
 * depend on the column's text alone, so no sequence of requests gives an operator both shares.
 */
public final class ColumnSharing {
  /** Chunk c holds the rows from {@code c * CHUNK_ROWS} of a site. */
  public static final int CHUNK_ROWS = 1 << 16;

  /** The width of filters and small categories, which are most of the uncached columns. */
  private static final int MAX_NARROW_PLANE_COUNT = 4;

  private static final int OPERATOR_COUNT = 3;

  /** Leaves out the first operator, which schedules the queries. */
  private static final int NARROW_SEED_OPERATOR = 1;

  /** What an operator receives of a column. */
  public enum ShareRole {
    SEED,
    MASKED,
    NONE
  }

  private ColumnSharing() {}

  /**
   * Returns the index of the operator that receives seeds; the next one receives masked planes.
   * Wide columns are spread over the operators. Narrow ones all go to the same two, so that a
   * query's new filters need two calls to each site and two permutations, not three.
   *
   * @param planeCount the width that follows from {@code column}
   */
  public static int getSeedOperator(String column, int planeCount) {
    return planeCount <= MAX_NARROW_PLANE_COUNT
        ? NARROW_SEED_OPERATOR
        : Math.floorMod(Hashing.sha256().hashString(column, UTF_8).asInt(), OPERATOR_COUNT);
  }

  public static ShareRole getRole(String column, int planeCount, int operatorIndex) {
    return ShareRole.values()[
        Math.floorMod(operatorIndex - getSeedOperator(column, planeCount), OPERATOR_COUNT)];
  }

  public static int getChunkCount(long watermark) {
    return Math.toIntExact(Math.ceilDiv(watermark, CHUNK_ROWS));
  }

  /** Returns the number of rows below {@code watermark} in a chunk. */
  public static int getRowCount(int chunkIndex, long watermark) {
    return Math.clamp(watermark - (long) chunkIndex * CHUNK_ROWS, 0, CHUNK_ROWS);
  }

  /** Returns the number of 64-bit words in one plane. */
  public static int getWordCount(int rowCount) {
    return Math.ceilDiv(rowCount, Long.SIZE);
  }

  /** Returns the planes' bytes, without the bits past {@code rowCount}: those of later batches. */
  public static byte[] serializePlanes(long[][] planes, int rowCount) {
    int wordCount = getWordCount(rowCount);
    ByteBuffer bytes = ByteBuffer.allocate(planes.length * wordCount * Long.BYTES);
    bytes.order(ByteOrder.LITTLE_ENDIAN);
    for (long[] plane : planes) {
      for (int word = 0; word < wordCount - 1; word++) {
        bytes.putLong(plane[word]);
      }
      bytes.putLong(plane[wordCount - 1] & (-1L >>> -rowCount));
    }
    return bytes.array();
  }

  /**
   * Returns an operator's XOR share of a chunk, plane after plane, {@code getWordCount(rowCount)}
   * words each. It is all zeros for the operator that receives no share.
   */
  public static long[] expandShare(SiteColumnChunk chunk) {
    long[] words = new long[chunk.getPlaneCount() * getWordCount(chunk.getRowCount())];
    switch (chunk.getShareCase()) {
      case MASK_SEED -> {
        byte[] mask = new byte[words.length * Long.BYTES];
        new MaskStreams(chunk.getMaskSeed().toByteArray()).readStream(0, mask);
        readWords(ByteBuffer.wrap(mask), words, words.length);
      }
      case MASKED_PLANES -> {
        ByteString planes = chunk.getMaskedPlanes();
        readWords(planes.asReadOnlyByteBuffer(), words, words.length);
      }
      case SHARE_NOT_SET -> {}
    }
    return words;
  }

  /**
   * Reads {@code wordCount} little-endian words. JDK 25.0.3 miscompiles the bulk copy of a view
   * buffer; see journal/decisions/standby-shares.md.
   */
  public static void readWords(ByteBuffer bytes, long[] words, int wordCount) {
    ByteBuffer source = bytes.slice().order(ByteOrder.LITTLE_ENDIAN);
    for (int word = 0; word < wordCount; word++) {
      words[word] = source.getLong(word * Long.BYTES);
    }
  }
}
