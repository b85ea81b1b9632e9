package org.ruvale.encoding;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Unkeyed 64-bit fingerprints of normalized values, with 0 for a missing value. They are as
 * sensitive as the values, and leave the encoder only through the keyed function.
 */
final class Fingerprints {
  static final long MISSING = 0;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private Fingerprints() {}

  static long hashText(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return hashBytes(bytes, 0, bytes.length);
  }

  /** Returns the fingerprint of a pair, which is missing if either part is. */
  static long hashParts(long first, long second) {
    if (first == MISSING || second == MISSING) {
      return MISSING;
    }
    byte[] bytes = new byte[2 * Long.BYTES];
    WORDS.set(bytes, 0, first);
    WORDS.set(bytes, Long.BYTES, second);
    return hashBytes(bytes, 0, bytes.length);
  }

  static long selectPresent(long preferred, long fallback) {
    return preferred == MISSING ? fallback : preferred;
  }

  static long hashBytes(byte[] bytes, int start, int end) {
    return start == end
        ? MISSING
        : Hashing.farmHashFingerprint64().hashBytes(bytes, start, end - start).asLong() | 1;
  }
}
