package org.ruvale.mix;

import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Hides encodings from the shuffler: AES-256-GCM under the transport key, bound to the record
 * token. All sites use one key and random nonces, so a ciphertext does not identify its site or
 * batch. Not thread-safe.
 */
public final class TransportCipher {
  public static final int KEY_BYTES = 32;
  public static final int RECORD_TOKEN_BYTES = 16;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;

  /** The size of a ciphertext minus the size of its encoding. */
  public static final int OVERHEAD_BYTES = NONCE_BYTES + TAG_BYTES;

  private final SecretKeySpec key;
  private final Cipher cipher;
  private final SecureRandom random;
  private final byte[] nonces = new byte[NONCE_BYTES * 256];
  private int nonceOffset = nonces.length;

  public TransportCipher(SecretBytes transportKey) {
    key = new SecretKeySpec(transportKey.toByteArray(InsecureSecretKeyAccess.get()), "AES");
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
      random = SecureRandom.getInstance("DRBG");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK lacks AES-GCM or DRBG", e);
    }
  }

  /** Returns the HPKE context under which the transport key of {@code keyVersion} is wrapped. */
  public static String getWrappingContext(int keyVersion) {
    return "transport key " + keyVersion;
  }

  /** Writes {@code encoding.length + OVERHEAD_BYTES} bytes at {@code outputOffset}. */
  public void encrypt(
      byte[] tokens, int tokenOffset, byte[] encoding, byte[] output, int outputOffset) {
    if (nonceOffset == nonces.length) {
      random.nextBytes(nonces);
      nonceOffset = 0;
    }
    System.arraycopy(nonces, nonceOffset, output, outputOffset, NONCE_BYTES);
    nonceOffset += NONCE_BYTES;
    try {
      initializeCipher(Cipher.ENCRYPT_MODE, output, outputOffset);
      cipher.updateAAD(tokens, tokenOffset, RECORD_TOKEN_BYTES);
      cipher.doFinal(encoding, 0, encoding.length, output, outputOffset + NONCE_BYTES);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Encryption of an encoding failed", e);
    }
  }

  /**
   * Writes {@code ciphertextSize - OVERHEAD_BYTES} bytes at {@code outputOffset}.
   *
   * @throws GeneralSecurityException if the ciphertext is not for this key and record token
   */
  public void decrypt(
      byte[] tokens,
      int tokenOffset,
      byte[] ciphertexts,
      int ciphertextOffset,
      int ciphertextSize,
      byte[] output,
      int outputOffset)
      throws GeneralSecurityException {
    initializeCipher(Cipher.DECRYPT_MODE, ciphertexts, ciphertextOffset);
    cipher.updateAAD(tokens, tokenOffset, RECORD_TOKEN_BYTES);
    cipher.doFinal(
        ciphertexts,
        ciphertextOffset + NONCE_BYTES,
        ciphertextSize - NONCE_BYTES,
        output,
        outputOffset);
  }

  private void initializeCipher(int mode, byte[] nonce, int offset)
      throws GeneralSecurityException {
    cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce, offset, NONCE_BYTES));
  }
}
