package org.ruvale.cluster.provision;

import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.spec.ECGenParameterSpec;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;

/** The key type of all certificates (ECDSA P-256) and its PEM text. */
final class CertificateKeys {
  private static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";

  private CertificateKeys() {}

  static KeyPair generateKeyPair() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("P-256 key generation failed", e);
    }
  }

  static ContentSigner createSigner(PrivateKey key) {
    try {
      return new JcaContentSignerBuilder(SIGNATURE_ALGORITHM).build(key);
    } catch (OperatorCreationException e) {
      throw new IllegalArgumentException("the private key is not an ECDSA key", e);
    }
  }

  static boolean isKeyPair(PublicKey publicKey, PrivateKey privateKey) {
    try {
      Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
      signature.initSign(privateKey);
      byte[] signedEmptyMessage = signature.sign();
      signature.initVerify(publicKey);
      return signature.verify(signedEmptyMessage);
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  static String formatPrivateKey(PrivateKey key) {
    return formatPem(new PemObject("PRIVATE KEY", key.getEncoded()));
  }

  static String formatPem(Object value) {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }
}
