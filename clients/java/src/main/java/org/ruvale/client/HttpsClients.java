package org.ruvale.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertStore;
import java.security.cert.CertificateFactory;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.X509CertSelector;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * Creates HTTP clients that trust only the network's certificate authority, refuse the certificates
 * that it has revoked, and honour {@code HTTPS_PROXY}.
 */
public final class HttpsClients {
  private HttpsClients() {}

  public static HttpClient create(Profile profile) throws IOException {
    try (InputStream input = Files.newInputStream(profile.getCaCertificateFile())) {
      KeyStore authorities = KeyStore.getInstance("JKS");
      authorities.load(null, null);
      for (var authority : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        authorities.setCertificateEntry("ca-" + authorities.size(), authority);
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(new CertPathTrustManagerParameters(createParameters(authorities, profile)));
      SSLContext tls = SSLContext.getInstance("TLSv1.3");
      tls.init(null, trust.getTrustManagers(), null);
      HttpClient.Builder builder =
          HttpClient.newBuilder().sslContext(tls).version(HttpClient.Version.HTTP_1_1);
      EnvironmentProxy.read(System.getenv()).ifPresent(proxy -> proxy.configureClient(builder));
      return builder.build();
    } catch (GeneralSecurityException e) {
      throw new IOException("invalid ca.pem or crl.pem in " + profile.directory(), e);
    }
  }

  private static PKIXBuilderParameters createParameters(KeyStore authorities, Profile profile)
      throws IOException, GeneralSecurityException {
    var parameters = new PKIXBuilderParameters(authorities, new X509CertSelector());
    Path file = profile.directory().resolve(Profile.REVOCATION_LIST_FILE);
    parameters.setRevocationEnabled(Files.exists(file));
    if (parameters.isRevocationEnabled()) {
      try (InputStream input = Files.newInputStream(file)) {
        var lists = CertificateFactory.getInstance("X.509").generateCRLs(input);
        parameters.addCertStore(
            CertStore.getInstance("Collection", new CollectionCertStoreParameters(lists)));
      }
    }
    return parameters;
  }
}
