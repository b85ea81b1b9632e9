package org.ruvale.encoding;

import com.google.common.base.Splitter;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import java.util.List;

/** Identities from one line of text, and their encodings. */
final class TestIdentities {
  static final SecretBytes LINKAGE_KEY =
      SecretBytes.copyFrom(new byte[32], InsecureSecretKeyAccess.get());
  static final EncodingSettings LARGE_NETWORK =
      new EncodingSettings(18_000_000, List.of(), NameTable.getBuiltIn());

  private TestIdentities() {}

  /** Parses given, family, birth date, sex, street, city, postal code, patient id and extras. */
  static Identity parseIdentity(String recordId, String line) {
    List<String> cells = Splitter.on('|').splitToList(line);
    return new Identity(
        recordId,
        cells.size() > 7 ? cells.get(7) : "",
        cells.get(0),
        cells.get(1),
        cells.get(2),
        cells.get(3),
        cells.get(4),
        cells.get(5),
        cells.get(6),
        cells.subList(Math.min(8, cells.size()), cells.size()));
  }

  static byte[] encodeLine(EncodingSettings settings, String recordId, String line) {
    return encodeIdentity(
        new Encoder(LINKAGE_KEY, "site", settings, NameCounts.EMPTY),
        parseIdentity(recordId, line));
  }

  static byte[] encodeIdentity(Encoder encoder, Identity identity) {
    byte[] encoding = new byte[encoder.getEncodingBytes()];
    encoder.encode(identity, encoding, 0);
    return encoding;
  }
}
