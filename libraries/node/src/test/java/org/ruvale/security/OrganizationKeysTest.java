package org.ruvale.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.config.ConfigException;
import org.ruvale.config.Organization;

class OrganizationKeysTest {
  private final OrganizationKeys keys = OrganizationKeys.generate();

  @Test
  void opensAWrappedKeyOnlyForItsRecipientAndPurpose() {
    SecretBytes key = SecretBytes.randomBytes(32);
    byte[] wrappedKey =
        OrganizationKeys.wrapKey(
            new Organization("a", keys.getPublicKey(), null), key, "version 1");

    assertThat(keys.unwrapKey(wrappedKey, "version 1").equalsSecretBytes(key)).isTrue();
    assertThatThrownBy(() -> keys.unwrapKey(wrappedKey, "version 2"))
        .isInstanceOf(ConfigException.class);
    assertThatThrownBy(() -> OrganizationKeys.generate().unwrapKey(wrappedKey, "version 1"))
        .isInstanceOf(ConfigException.class);
  }

  @Test
  void storesKeysForTheOwnerOnlyAndNeverReplacesThem(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("a.key");
    keys.write(file);

    assertThatThrownBy(() -> OrganizationKeys.generate().write(file))
        .isInstanceOf(UncheckedIOException.class);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThat(
            OrganizationKeys.read(file).deriveKey("x").toByteArray(InsecureSecretKeyAccess.get()))
        .isEqualTo(keys.deriveKey("x").toByteArray(InsecureSecretKeyAccess.get()))
        .isNotEqualTo(keys.deriveKey("y").toByteArray(InsecureSecretKeyAccess.get()));
  }

  @Test
  void keepsADamagedKeyFileOutOfTheErrorMessage(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("a.key"), "root_secret: [SECRET");

    assertThatThrownBy(() -> OrganizationKeys.read(file))
        .hasMessageNotContaining("SECRET")
        .hasNoCause();
  }
}
