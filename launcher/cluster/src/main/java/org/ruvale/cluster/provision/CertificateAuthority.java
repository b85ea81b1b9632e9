package org.ruvale.cluster.provision;

import com.google.common.hash.Hashing;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentVerifierProviderBuilder;
import org.bouncycastle.pkcs.PKCS10CertificationRequest;
import org.bouncycastle.pkcs.PKCSException;
import org.bouncycastle.pkcs.jcajce.JcaPKCS10CertificationRequest;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.ConfigException;
import org.ruvale.file.AtomicFiles;
import org.ruvale.security.PemFiles;
import org.ruvale.security.Principal;
import org.ruvale.security.SecretFiles;

/** Issues the network's certificates. It sees public keys only. */
public final class CertificateAuthority {
  public static final String CERTIFICATE_FILE = "ca.pem";
  public static final Duration DEFAULT_VALIDITY = Duration.ofDays(397);
  private static final String KEY_FILE = "ca-key.pem";
  private static final Duration CA_VALIDITY = Duration.ofDays(3650);
  private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);
  private static final int SERIAL_NUMBER_HASH_DIGITS = 20;
  private static final int SERIAL_NUMBER_RANDOM_BITS = 72;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final X509Certificate certificate;
  private final PrivateKey privateKey;

  /** Opens the authority that {@link #create} wrote to {@code directory}. */
  public CertificateAuthority(Path directory) {
    certificate = PemFiles.readCertificate(directory.resolve(CERTIFICATE_FILE));
    privateKey = PemFiles.readPrivateKey(directory.resolve(KEY_FILE));
  }

  public static CertificateAuthority create(Path directory) throws IOException {
    return create(directory, "Ruvale network CA");
  }

  /** The authorities that a network trusts at one time need different names. */
  static CertificateAuthority create(Path directory, String name) throws IOException {
    KeyPair keys = CertificateKeys.generateKeyPair();
    X500Principal subject = new X500Principal("CN=" + name);
    X509v3CertificateBuilder builder =
        createBuilder(subject, keys.getPublic(), subject, keys.getPublic(), CA_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(
                Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
    SecretFiles.create(
        directory.resolve(KEY_FILE), CertificateKeys.formatPrivateKey(keys.getPrivate()));
    AtomicFiles.writeString(
        directory.resolve(CERTIFICATE_FILE),
        CertificateKeys.formatPem(builder.build(CertificateKeys.createSigner(keys.getPrivate()))));
    return new CertificateAuthority(directory);
  }

  public String getCertificatePem() {
    return CertificateKeys.formatPem(certificate);
  }

  /**
   * Returns the PEM certificate for {@code request}. Only a node's certificate can serve a host.
   */
  public String issueCertificate(MembershipRequest request, Duration validity) throws IOException {
    Principal principal = request.toPrincipal();
    X509v3CertificateBuilder builder =
        createBuilder(
                certificate.getSubjectX500Principal(),
                certificate.getPublicKey(),
                principal.toSubject(),
                verifySigningRequest(request.signingRequest(), principal),
                validity)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature));
    addUsage(builder, request.host());
    return CertificateKeys.formatPem(builder.build(CertificateKeys.createSigner(privateKey)));
  }

  /** Returns a PEM revocation list that is valid as long as this authority. */
  String signRevocationList(Collection<String> hexadecimalSerialNumbers) throws IOException {
    Date start = Date.from(Instant.now().minus(CLOCK_SKEW_ALLOWANCE));
    X509v2CRLBuilder builder =
        new JcaX509v2CRLBuilder(certificate, start).setNextUpdate(certificate.getNotAfter());
    for (String serialNumber : hexadecimalSerialNumbers) {
      builder.addCRLEntry(new BigInteger(serialNumber, 16), start, CRLReason.unspecified);
    }
    return CertificateKeys.formatPem(builder.build(CertificateKeys.createSigner(privateKey)));
  }

  /**
   * Returns the hexadecimal prefix of all serial numbers of {@code key}, by which a list of revoked
   * serial numbers identifies the key. The leading 1 gives them a fixed length of 20 bytes, the
   * limit of RFC 5280.
   */
  static String computeSerialNumberPrefix(PublicKey key) {
    String hash = Hashing.sha256().hashBytes(key.getEncoded()).toString();
    return "1" + hash.substring(0, SERIAL_NUMBER_HASH_DIGITS);
  }

  private static BigInteger generateSerialNumber(PublicKey key) {
    return new BigInteger(computeSerialNumberPrefix(key), 16)
        .shiftLeft(SERIAL_NUMBER_RANDOM_BITS)
        .or(new BigInteger(SERIAL_NUMBER_RANDOM_BITS, RANDOM));
  }

  private static void addUsage(X509v3CertificateBuilder builder, @Nullable String host)
      throws IOException {
    if (host == null) {
      builder.addExtension(
          Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_clientAuth));
      return;
    }
    int nameType = InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName;
    builder
        .addExtension(
            Extension.extendedKeyUsage,
            false,
            new ExtendedKeyUsage(
                new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}))
        .addExtension(
            Extension.subjectAlternativeName,
            false,
            new GeneralNames(new GeneralName(nameType, host)));
  }

  private static PublicKey verifySigningRequest(String pem, Principal expected) throws IOException {
    try (PEMParser parser = new PEMParser(new StringReader(pem))) {
      if (!(parser.readObject() instanceof PKCS10CertificationRequest request)) {
        throw new ConfigException("signing_request is not a PEM certificate request");
      }
      PublicKey key = new JcaPKCS10CertificationRequest(request).getPublicKey();
      if (!request.isSignatureValid(new JcaContentVerifierProviderBuilder().build(key))
          || !Principal.fromSubject(new X500Principal(request.getSubject().getEncoded()))
              .equals(expected)) {
        throw new ConfigException("signing_request is not signed for " + expected);
      }
      return key;
    } catch (GeneralSecurityException | OperatorCreationException | PKCSException e) {
      throw new ConfigException("invalid signing_request: " + e.getMessage(), e);
    }
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer,
      PublicKey issuerKey,
      X500Principal subject,
      PublicKey subjectKey,
      Duration validity)
      throws IOException {
    Instant now = Instant.now();
    try {
      JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
      return new JcaX509v3CertificateBuilder(
              issuer,
              generateSerialNumber(subjectKey),
              Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
              Date.from(now.plus(validity)),
              subject,
              subjectKey)
          .addExtension(
              Extension.subjectKeyIdentifier,
              false,
              extensions.createSubjectKeyIdentifier(subjectKey))
          .addExtension(
              Extension.authorityKeyIdentifier,
              false,
              extensions.createAuthorityKeyIdentifier(issuerKey));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("key identifier computation failed", e);
    }
  }
}
