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
    return text.isEmpty() ? MISSING : hashBytes(text.getBytes(UTF_8));
  }

  /** Returns the fingerprint of a sequence, which is missing if any of its parts is. */
  static long hashParts(long... parts) {
    byte[] bytes = new byte[parts.length * Long.BYTES];
    for (int index = 0; index < parts.length; index++) {
      if (parts[index] == MISSING) {
        return MISSING;
      }
      WORDS.set(bytes, index * Long.BYTES, parts[index]);
    }
    return hashBytes(bytes);
  }

  static long selectPresent(long preferred, long fallback) {
    return preferred == MISSING ? fallback : preferred;
  }

  private static long hashBytes(byte[] bytes) {
    return Hashing.farmHashFingerprint64().hashBytes(bytes).asLong() | 1;
  }
}
