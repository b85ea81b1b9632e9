package org.ruvale.sharing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.ruvale.sharing.MaskStreams.SEED_BYTES;

import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import org.ruvale.wire.StandbyChunk;
import org.ruvale.wire.StandbyChunkRequest;

/** Splits the planes of a chunk into the XOR shares of a {@link StandbyLayout}. */
public final class StandbyChunks {
  private static final int PROTOCOL_VERSION = 1;

  private StandbyChunks() {}

  /**
   * Returns all shares of a chunk. As for a record column, the seeds are a PRF of the chunk's
   * identity and plaintext: every replica returns the same shares, one mask never covers two
   * values, and layouts with different operators have independent shares.
   *
   * @param maskFunction the site's PRF, with 32 bytes of output
   * @param chainedDigest of the batches up to the one with the chunk's last row
   * @param planes plane after plane; becomes the explicit share
   */
  public static StandbyChunk splitPlanes(
      HashFunction maskFunction,
      StandbyLayout layout,
      StandbyChunkRequest request,
      ByteString chainedDigest,
      byte[] planes) {
    byte[] secret =
        maskFunction
            .newHasher()
            .putInt(PROTOCOL_VERSION)
            .putString(layout.getId(), UTF_8)
            .putBytes(chainedDigest.asReadOnlyByteBuffer())
            .putInt(request.getChunkIndex())
            .putInt(request.getRowCount())
            .putBytes(planes)
            .hash()
            .asBytes();
    var chunk =
        StandbyChunk.newBuilder()
            .setChunkId(ByteString.copyFrom(maskFunction.hashBytes(secret).asBytes()));
    int explicitShare = layout.getExplicitShare(request.getChunkIndex());
    for (int offset = 1; offset < layout.getShareCount(); offset++) {
      byte[] seed = deriveSeed(maskFunction, secret, offset - 1);
      applyMask(new MaskStreams(seed), planes, getPlaneBytes(request.getRowCount()));
      chunk
          .addSharesBuilder()
          .setShareIndex((explicitShare + offset) % layout.getShareCount())
          .setSeed(ByteString.copyFrom(seed));
    }
    chunk
        .addSharesBuilder(0)
        .setShareIndex(explicitShare)
        .setPlanes(UnsafeByteOperations.unsafeWrap(planes));
    return chunk.build();
  }

  /** Returns {@code chunk} with only the shares that {@code operator} may receive. */
  public static StandbyChunk selectShares(
      StandbyChunk chunk, StandbyLayout layout, String operator) {
    return chunk.toBuilder()
        .clearShares()
        .addAllShares(
            chunk.getSharesList().stream()
                .filter(share -> layout.holdsShare(operator, share.getShareIndex()))
                .toList())
        .build();
  }

  public static int getPlaneBytes(int rowCount) {
    return ColumnSharing.getWordCount(rowCount) * Long.BYTES;
  }

  /** The first two seeds are the halves of {@code secret}, as in the shares of release 0.3.0. */
  private static byte[] deriveSeed(HashFunction maskFunction, byte[] secret, int seedIndex) {
    if (seedIndex < 2) {
      return Arrays.copyOfRange(secret, seedIndex * SEED_BYTES, (seedIndex + 1) * SEED_BYTES);
    }
    HashCode hash = maskFunction.newHasher().putBytes(secret).putInt(seedIndex).hash();
    return Arrays.copyOf(hash.asBytes(), SEED_BYTES);
  }

  private static void applyMask(MaskStreams mask, byte[] planes, int planeBytes) {
    for (int offset = 0; offset < planes.length; offset += planeBytes) {
      byte[] plane = Arrays.copyOfRange(planes, offset, offset + planeBytes);
      System.arraycopy(mask.applyStream(offset / planeBytes, plane), 0, planes, offset, planeBytes);
    }
  }
}
