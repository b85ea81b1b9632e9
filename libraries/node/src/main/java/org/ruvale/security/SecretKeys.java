package org.ruvale.security;

import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;

/** Uses a {@link SecretBytes} without giving its bytes to the caller. */
public final class SecretKeys {
  private SecretKeys() {}

  /** Returns HMAC-SHA256 under {@code key}. */
  public static HashFunction createHmac(SecretBytes key) {
    return Hashing.hmacSha256(key.toByteArray(InsecureSecretKeyAccess.get()));
  }

  /** Returns the output of a pseudorandom function as a key. */
  public static SecretBytes createKey(HashCode output) {
    return SecretBytes.copyFrom(output.asBytes(), InsecureSecretKeyAccess.get());
  }
}
