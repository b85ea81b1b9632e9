package org.ruvale.mix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TransportCipherTest {
  private static final byte[] ENCODING = {1, 2, 3, 4, 5, 6, 7, 8};
  private static final byte[] KEY = new byte[TransportCipher.KEY_BYTES];
  private static final byte[] TOKEN = new byte[TransportCipher.RECORD_TOKEN_BYTES];

  @Test
  void equalRowsGetDifferentCiphertextsFromEveryCipher() {
    TransportCipher[] ciphers = {createCipher(KEY), createCipher(KEY)};

    assertThat(IntStream.range(0, 2_000).mapToObj(i -> encryptRow(ciphers[i % 2])))
        .map(HexFormat.of()::formatHex)
        .doesNotHaveDuplicates();
  }

  @Test
  void opensOnlyWithItsKeyAndRecordToken() throws GeneralSecurityException {
    byte[] ciphertext = encryptRow(createCipher(KEY));

    assertThat(decryptRow(KEY, TOKEN, ciphertext)).isEqualTo(ENCODING);
    assertThatThrownBy(() -> decryptRow(flipBit(KEY), TOKEN, ciphertext))
        .isInstanceOf(GeneralSecurityException.class);
    assertThatThrownBy(() -> decryptRow(KEY, flipBit(TOKEN), ciphertext))
        .isInstanceOf(GeneralSecurityException.class);
  }

  private static byte[] encryptRow(TransportCipher cipher) {
    byte[] ciphertext = new byte[ENCODING.length + TransportCipher.OVERHEAD_BYTES];
    cipher.encrypt(TOKEN, 0, ENCODING, ciphertext, 0);
    return ciphertext;
  }

  private static TransportCipher createCipher(byte[] key) {
    return new TransportCipher(SecretBytes.copyFrom(key, InsecureSecretKeyAccess.get()));
  }

  private static byte[] decryptRow(byte[] key, byte[] token, byte[] ciphertext)
      throws GeneralSecurityException {
    byte[] encoding = new byte[ENCODING.length];
    createCipher(key).decrypt(token, 0, ciphertext, 0, ciphertext.length, encoding, 0);
    return encoding;
  }

  private static byte[] flipBit(byte[] bytes) {
    byte[] flipped = Arrays.copyOf(bytes, bytes.length);
    flipped[0] ^= 1;
    return flipped;
  }
}
