package org.ruvale.sharing;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The independent, numbered AES-CTR streams of one mask seed. */
public final class MaskStreams {
  public static final int SEED_BYTES = 16;

  // The AES-CTR intrinsic is fastest on calls of this size.
  private static final byte[] ZEROS = new byte[16 * 1024];

  // Looking a cipher up costs more than masking a chunk of one plane.
  private static final ThreadLocal<Cipher> CIPHERS =
      ThreadLocal.withInitial(MaskStreams::createCipher);

  private final SecretKeySpec key;

  public MaskStreams(byte[] seed) {
    key = new SecretKeySpec(seed, "AES");
  }

  /** Fills {@code output} with the start of a stream. */
  public void readStream(int streamIndex, byte[] output) {
    encryptBytes(streamIndex, ZEROS, output);
  }

  /** Returns {@code input} XOR the start of a stream. */
  public byte[] applyStream(int streamIndex, byte[] input) {
    byte[] output = new byte[input.length];
    encryptBytes(streamIndex, input, output);
    return output;
  }

  private static Cipher createCipher() {
    try {
      return Cipher.getInstance("AES/CTR/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK lacks AES-CTR", e);
    }
  }

  /** Fills {@code output} from {@code input}, which repeats if it is shorter. */
  private void encryptBytes(int streamIndex, byte[] input, byte[] output) {
    Cipher cipher = CIPHERS.get();
    try {
      byte[] counter = ByteBuffer.allocate(cipher.getBlockSize()).putInt(streamIndex).array();
      cipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(counter));
      for (int offset = 0; offset < output.length; offset += ZEROS.length) {
        int length = Math.min(ZEROS.length, output.length - offset);
        cipher.update(input, offset % input.length, length, output, offset);
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Mask expansion failed", e);
    }
  }
}
