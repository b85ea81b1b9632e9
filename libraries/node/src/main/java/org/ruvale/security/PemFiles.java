package org.ruvale.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.grpc.util.CertificateUtils;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import org.ruvale.config.ConfigException;

/** Reads PEM certificates and PKCS #8 keys. */
public final class PemFiles {
  private PemFiles() {}

  public static X509Certificate parseCertificate(String pem) {
    return parseCertificates(pem).getFirst();
  }

  public static List<X509Certificate> parseCertificates(String pem) {
    try {
      return List.of(
          CertificateUtils.getX509Certificates(new ByteArrayInputStream(pem.getBytes(US_ASCII))));
    } catch (GeneralSecurityException e) {
      throw new ConfigException("invalid PEM certificate: " + e.getMessage(), e);
    }
  }

  public static X509Certificate readCertificate(Path file) {
    try {
      return parseCertificate(Files.readString(file));
    } catch (IOException e) {
      throw new ConfigException("cannot read the certificate " + file, e);
    }
  }

  public static PrivateKey readPrivateKey(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      return CertificateUtils.getPrivateKey(input);
    } catch (IOException | GeneralSecurityException e) {
      throw new ConfigException("cannot read the private key " + file, e);
    }
  }
}
