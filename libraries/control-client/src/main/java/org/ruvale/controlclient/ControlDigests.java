package org.ruvale.controlclient;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlWatermark;

/** The SHA-256 digests that control stores. Each input is length-prefixed and domain-separated. */
public final class ControlDigests {
  private ControlDigests() {}

  /** Extends a site's chained digest by one batch; {@code previous} is empty for the first. */
  public static ByteString chainBatch(ByteString previous, ByteString digest, long rowCount) {
    return finishDigest(startDigest("batch-chain", previous, digest).putLong(rowCount));
  }

  public static ByteString hashLayout(ByteString layout) {
    return finishDigest(startDigest("layout", layout));
  }

  /** Covers everything on which a query's exact answer at {@code epoch} depends. */
  public static ByteString hashEpochContent(ControlEpoch epoch) {
    Hasher hasher =
        startDigest("epoch", epoch.getLayoutDigest())
            .putLong(epoch.getConfigurationVersion())
            .putLong(epoch.getModelVersion());
    for (ControlWatermark watermark : epoch.getWatermarksList()) {
      putFields(hasher, watermark.getSiteBytes(), watermark.getChainedDigest());
    }
    return finishDigest(hasher);
  }

  static ByteString hashTokenSecret(String secret) {
    return finishDigest(startDigest("bearer-token", ByteString.copyFromUtf8(secret)));
  }

  static ByteString deriveTokenSecret(String bearerToken) {
    return finishDigest(startDigest("token-secret", ByteString.copyFromUtf8(bearerToken)));
  }

  /** Returns the identity of a query from its canonical form. */
  public static ByteString hashQueryText(String canonicalText) {
    return finishDigest(startDigest("query-text", ByteString.copyFromUtf8(canonicalText)));
  }

  /**
   * Identifies the copies of a client's request for {@code content}; empty if {@code
   * idempotencyKey} is.
   */
  public static ByteString hashClientRequest(String idempotencyKey, String content) {
    return idempotencyKey.isEmpty()
        ? ByteString.EMPTY
        : finishDigest(
            startDigest(
                "client-request",
                ByteString.copyFromUtf8(idempotencyKey),
                ByteString.copyFromUtf8(content)));
  }

  /** Returns the 32 hexadecimal digits that identify a query. */
  public static QueryId computeQueryId(
      String project, ByteString identityDigest, EpochNumber epoch) {
    return new QueryId(
        startDigest("query", ByteString.copyFromUtf8(project), identityDigest)
            .putLong(epoch.value())
            .hash()
            .toString()
            .substring(0, 32));
  }

  private static Hasher startDigest(String domain, ByteString... fields) {
    Hasher hasher = Hashing.sha256().newHasher().putString("ruvale/v1/" + domain + "\0", UTF_8);
    putFields(hasher, fields);
    return hasher;
  }

  private static void putFields(Hasher hasher, ByteString... fields) {
    for (ByteString field : fields) {
      hasher.putInt(field.size()).putBytes(field.asReadOnlyByteBuffer());
    }
  }

  private static ByteString finishDigest(Hasher hasher) {
    return ByteString.copyFrom(hasher.hash().asBytes());
  }
}
