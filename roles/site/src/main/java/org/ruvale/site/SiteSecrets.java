package org.ruvale.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import org.ruvale.security.SecretKeys;
import org.ruvale.site.input.NumericText;

/**
 * The pseudorandom functions under the site key, which all replicas of a site share: HMAC-SHA256,
 * or SipHash for the order of rows and for opt-outs, each with its own derived key. Nothing outside
 * the site can test a guess against their outputs.
 */
public record SiteSecrets(
    HashFunction recordTokens,
    HashFunction recordKeys,
    HashFunction patientKeys,
    HashFunction segmentDigests,
    HashFunction uploadDigests,
    HashFunction batchIds,
    HashFunction columnMasks,
    HashFunction standbyMasks) {
  /** The bits that a row id leaves unused in a shuffler's ledger. */
  private static final int ORDER_KEY_BITS = 21;

  /**
   * Derives the functions.
   *
   * @param deriveKey returns an independent key for each purpose
   * @param operators the first three aggregator operators, whose order decides who has which
   *     standby share
   */
  public static SiteSecrets derive(
      Function<String, SecretBytes> deriveKey, List<String> operators) {
    Function<String, HashFunction> derive = deriveKey.andThen(SecretKeys::createHmac);
    return new SiteSecrets(
        derive.apply("record token"),
        createSipHash(deriveKey.apply("record key")),
        createSipHash(deriveKey.apply("patient key")),
        derive.apply("segment digest"),
        derive.apply("upload digest"),
        derive.apply("batch id"),
        derive.apply("column mask"),
        derive.apply("standby mask for " + String.join(" ", operators)));
  }

  private static HashFunction createSipHash(SecretBytes key) {
    ByteBuffer words = ByteBuffer.wrap(key.toByteArray(InsecureSecretKeyAccess.get()));
    return Hashing.sipHash24(words.getLong(), words.getLong());
  }

  /**
   * Returns the key by which a batch is sorted. It is independent of the record's token, which
   * linkers see, and equal for all spellings of an integer or a GUID, and with any NUL padding.
   */
  public long computeRecordKey(String recordId) {
    String unpaddedId =
        recordId.endsWith("\0") ? CharMatcher.is('\0').trimTrailingFrom(recordId) : recordId;
    String normalizedId =
        NumericText.normalizeHexadecimalId(unpaddedId)
            .orElseGet(() -> NumericText.normalizeInteger(unpaddedId));
    return recordKeys.hashBytes(normalizedId.getBytes(UTF_8)).asLong();
  }

  /**
   * Returns the high bits of the record's key, as a number from 0. It orders a person's records of
   * one day, whatever their batches.
   */
  public int computeOrderKey(String recordId) {
    return getOrderKey(computeRecordKey(recordId));
  }

  /**
   * Returns the {@link #computeOrderKey order key} within a {@link #computeRecordKey record key}.
   */
  public static int getOrderKey(long recordKey) {
    return (int) (recordKey >> (Long.SIZE - ORDER_KEY_BITS)) + (1 << (ORDER_KEY_BITS - 1));
  }

  /** Returns the batch digest that control stores for a segment file. */
  public ByteString computeBatchDigest(HashCode fileDigest) {
    return ByteString.copyFrom(segmentDigests.hashBytes(fileDigest.asBytes()).asBytes());
  }

  /** Returns the 32 hexadecimal digits that identify a batch. */
  public String computeBatchId(String identity) {
    return batchIds.hashString(identity, UTF_8).toString().substring(0, 32);
  }

  @Override
  public String toString() {
    return "SiteSecrets";
  }
}
