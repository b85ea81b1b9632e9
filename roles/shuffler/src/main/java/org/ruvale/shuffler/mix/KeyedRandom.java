package org.ruvale.shuffler.mix;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.random.RandomGenerator;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The AES-CTR key stream as a random generator: unpredictable, yet repeatable from its key. */
final class KeyedRandom implements RandomGenerator {
  private static final byte[] ZEROS = new byte[4096];

  private final Cipher cipher;
  private ByteBuffer keyStream = ByteBuffer.allocate(0);

  /** Creates a generator; {@code key} must be secret and serve this generator only. */
  KeyedRandom(byte[] key) {
    try {
      cipher = Cipher.getInstance("AES/CTR/NoPadding");
      cipher.init(
          Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"), new IvParameterSpec(new byte[16]));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK lacks AES-CTR", e);
    }
  }

  @Override
  public long nextLong() {
    if (!keyStream.hasRemaining()) {
      keyStream = ByteBuffer.wrap(cipher.update(ZEROS));
    }
    return keyStream.getLong();
  }
}
