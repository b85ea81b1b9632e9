package org.ruvale.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.crypto.tink.HybridDecrypt;
import com.google.crypto.tink.HybridEncrypt;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.KeysetHandle;
import com.google.crypto.tink.RegistryConfiguration;
import com.google.crypto.tink.TinkProtoKeysetFormat;
import com.google.crypto.tink.hybrid.HpkeParameters;
import com.google.crypto.tink.hybrid.HybridConfig;
import com.google.crypto.tink.util.SecretBytes;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import javax.crypto.KDF;
import javax.crypto.spec.HKDFParameterSpec;
import org.ruvale.config.ConfigException;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.Organization;

/** The long-lived secrets that the nodes of one organization share and no other party knows. */
public final class OrganizationKeys {
  private static final int FORMAT_VERSION = 1;
  private static final int KEY_BYTES = 32;

  private final StoredKeys stored;

  /** The key file: a root secret for HKDF and a Tink HPKE private keyset. */
  public record StoredKeys(int formatVersion, byte[] rootSecret, byte[] privateKeyset) {}

  private OrganizationKeys(StoredKeys stored) {
    this.stored = stored;
  }

  public static OrganizationKeys generate() {
    byte[] rootSecret = new byte[KEY_BYTES];
    new SecureRandom().nextBytes(rootSecret);
    try {
      HybridConfig.register();
      KeysetHandle keyset =
          KeysetHandle.generateNew(
              HpkeParameters.builder()
                  .setKemId(HpkeParameters.KemId.DHKEM_X25519_HKDF_SHA256)
                  .setKdfId(HpkeParameters.KdfId.HKDF_SHA256)
                  .setAeadId(HpkeParameters.AeadId.AES_256_GCM)
                  .setVariant(HpkeParameters.Variant.NO_PREFIX)
                  .build(),
              RegistryConfiguration.get());
      byte[] privateKeyset =
          TinkProtoKeysetFormat.serializeKeyset(
              keyset, InsecureSecretKeyAccess.get(), RegistryConfiguration.get());
      return new OrganizationKeys(new StoredKeys(FORMAT_VERSION, rootSecret, privateKeyset));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("HPKE key generation failed", e);
    }
  }

  public static OrganizationKeys read(Path file) {
    StoredKeys stored;
    try {
      stored = ConfigFiles.read(file, StoredKeys.class);
    } catch (ConfigException e) {
      // The cause is dropped because a parser message can quote the secret.
      throw new ConfigException(file + " is not a readable organization key file");
    }
    if (stored.formatVersion() != FORMAT_VERSION) {
      throw new ConfigException(file + " has the unknown format_version " + stored.formatVersion());
    }
    return new OrganizationKeys(stored);
  }

  public void write(Path file) {
    SecretFiles.create(file, ConfigFiles.formatYaml(stored));
  }

  /** Derives an independent 32-byte key for each {@code purpose}. */
  public SecretBytes deriveKey(String purpose) {
    try {
      byte[] key =
          KDF.getInstance("HKDF-SHA256")
              .deriveData(
                  HKDFParameterSpec.ofExtract()
                      .addIKM(stored.rootSecret())
                      .thenExpand(purpose.getBytes(UTF_8), KEY_BYTES));
      return SecretBytes.copyFrom(key, InsecureSecretKeyAccess.get());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("HKDF failed", e);
    }
  }

  /** Returns the bearer token with which a site's staff call its HTTPS API. Versions start at 1. */
  public String getIngestToken(int version) {
    if (version < 1) {
      throw new ConfigException(
          "the ingest token's version is " + version + ", expected at least 1");
    }
    return HexFormat.of()
        .formatHex(
            deriveKey("ingest token" + (version == 1 ? "" : " " + version))
                .toByteArray(InsecureSecretKeyAccess.get()));
  }

  /** Returns the value of {@link Organization#publicKey}. */
  public String getPublicKey() {
    try {
      return Base64.getEncoder()
          .encodeToString(
              TinkProtoKeysetFormat.serializeKeysetWithoutSecret(
                  parseKeyset().getPublicKeysetHandle(), RegistryConfiguration.get()));
    } catch (GeneralSecurityException e) {
      throw new ConfigException("the organization key file has an invalid keyset", e);
    }
  }

  /**
   * Encrypts {@code key} so that only {@code recipient} can open it, and only for {@code purpose}.
   */
  public static byte[] wrapKey(Organization recipient, SecretBytes key, String purpose) {
    try {
      HybridConfig.register();
      return TinkProtoKeysetFormat.parseKeysetWithoutSecret(
              Base64.getDecoder().decode(recipient.publicKey()), RegistryConfiguration.get())
          .getPrimitive(RegistryConfiguration.get(), HybridEncrypt.class)
          .encrypt(key.toByteArray(InsecureSecretKeyAccess.get()), purpose.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new ConfigException("invalid public_key of organization " + recipient.name(), e);
    }
  }

  public SecretBytes unwrapKey(byte[] wrappedKey, String purpose) {
    try {
      byte[] key =
          parseKeyset()
              .getPrimitive(RegistryConfiguration.get(), HybridDecrypt.class)
              .decrypt(wrappedKey, purpose.getBytes(UTF_8));
      return SecretBytes.copyFrom(key, InsecureSecretKeyAccess.get());
    } catch (GeneralSecurityException e) {
      throw new ConfigException("'" + purpose + "' is not wrapped to this organization's key", e);
    }
  }

  private KeysetHandle parseKeyset() throws GeneralSecurityException {
    HybridConfig.register();
    return TinkProtoKeysetFormat.parseKeyset(
        stored.privateKeyset(), InsecureSecretKeyAccess.get(), RegistryConfiguration.get());
  }
}
