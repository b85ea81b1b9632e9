package org.ruvale.security;

import com.google.common.base.Suppliers;
import io.grpc.netty.shaded.io.netty.buffer.ByteBufAllocator;
import io.grpc.netty.shaded.io.netty.handler.ssl.ClientAuth;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import org.ruvale.config.ConfigException;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;

/** A certificate with its private key, and the rule for which peers belong to the network. */
public final class TlsIdentity {
  private static final String[] PROTOCOLS = {"TLSv1.3"};
  private static final String MEMBERSHIP_KEY = Membership.class.getName();

  /** A session's last successful check. Every call and every streamed message repeats it. */
  private record Membership(Principal peer, NetworkConfig description) {
    @SuppressWarnings("ReferenceEquality") // Equal copies only cause another check.
    boolean isBasedOn(NetworkConfig current) {
      return description == current;
    }
  }

  private final Supplier<NetworkConfig> network;
  private final X509Certificate certificate;
  private final X509Certificate authority;
  private final KeyManager keyManager;
  private final X509ExtendedTrustManager chainValidator;
  private final SSLContext sslContext;
  private final Supplier<SslContext> bulkClientContext =
      Suppliers.memoize(() ->
          buildBulkContext(
              SslContextBuilder.forClient()
                  .keyManager(getKeyManager())
                  .endpointIdentificationAlgorithm(null)));
  private final Supplier<SslContext> bulkServerContext =
      Suppliers.memoize(() ->
          buildBulkContext(
              SslContextBuilder.forServer(getKeyManager()).clientAuth(ClientAuth.REQUIRE)));

  public TlsIdentity(Path certificateFile, Path privateKeyFile, Supplier<NetworkConfig> network) {
    this.network = network;
    certificate = PemFiles.readCertificate(certificateFile);
    PrivateKey privateKey = PemFiles.readPrivateKey(privateKeyFile);
    try {
      KeyStore keys = createKeyStore();
      keys.setKeyEntry("identity", privateKey, new char[0], new Certificate[] {certificate});
      KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("SunX509");
      keyManagers.init(keys, new char[0]);
      keyManager = keyManagers.getKeyManagers()[0];

      KeyStore authorities = createKeyStore();
      List<X509Certificate> trusted = PemFiles.parseCertificates(network.get().caCertificate());
      for (X509Certificate anchor : trusted) {
        authorities.setCertificateEntry(anchor.getSerialNumber().toString(), anchor);
      }
      authority =
          trusted.stream()
              .filter(anchor ->
                  anchor.getSubjectX500Principal().equals(certificate.getIssuerX500Principal()))
              .findFirst()
              .orElseThrow(() ->
                  new ConfigException(
                      certificateFile
                          + " is not issued by an authority in the network description; renew it"));
      TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
      trustManagers.init(authorities);
      chainValidator = (X509ExtendedTrustManager) trustManagers.getTrustManagers()[0];

      sslContext = SSLContext.getInstance(PROTOCOLS[0]);
      sslContext.init(new KeyManager[] {keyManager}, new TrustManager[] {getTrustManager()}, null);
    } catch (GeneralSecurityException | IOException e) {
      throw new ConfigException("cannot load the TLS identity " + certificateFile, e);
    }
  }

  public X509Certificate getCertificate() {
    return certificate;
  }

  /** Returns the certificate of the authority that issued {@link #getCertificate}. */
  public X509Certificate getAuthority() {
    return authority;
  }

  public KeyManager getKeyManager() {
    return keyManager;
  }

  /** Returns a trust manager that accepts the current members of the network. */
  public TrustManager getTrustManager() {
    return new MemberTrustManager(chainValidator, this::isMember);
  }

  /**
   * Returns a trust manager that accepts only current members with {@code role}, and passes their
   * certificates to {@code onAccepted}.
   */
  public TrustManager getTrustManager(Role role, Consumer<X509Certificate> onAccepted) {
    return new MemberTrustManager(
        chainValidator,
        peer -> {
          boolean accepted = isMember(peer) && Principal.fromCertificate(peer).role() == role;
          if (accepted) {
            onAccepted.accept(peer);
          }
          return accepted;
        });
  }

  /** Returns a trust manager that accepts only {@code node}. */
  public TrustManager getTrustManager(NodeDescriptor node) {
    Principal expected = Principal.fromNode(node);
    return new MemberTrustManager(
        chainValidator, peer -> isMember(peer) && Principal.fromCertificate(peer).equals(expected));
  }

  public SSLContext getSslContext() {
    return sslContext;
  }

  /** Returns the peer of {@code session}, if it still is a member of the network. */
  public Principal authenticatePeer(SSLSession session) throws SSLPeerUnverifiedException {
    NetworkConfig description = network.get();
    if (session.getValue(MEMBERSHIP_KEY) instanceof Membership membership
        && membership.isBasedOn(description)) {
      return membership.peer();
    }
    X509Certificate peer = (X509Certificate) session.getPeerCertificates()[0];
    if (!isMember(peer, description)) {
      throw new SSLPeerUnverifiedException(
          peer.getSubjectX500Principal() + " is revoked or not in the network description");
    }
    Principal principal = Principal.fromCertificate(peer);
    session.putValue(MEMBERSHIP_KEY, new Membership(principal, description));
    return principal;
  }

  /**
   * Returns a mutual-TLS engine for bulk data: BoringSSL where gRPC bundles it, and else the JDK's.
   * After the handshake, pass its session to {@link #authenticatePeer}.
   */
  public SSLEngine createEngine(boolean client) {
    return (client ? bulkClientContext : bulkServerContext)
        .get()
        .newEngine(ByteBufAllocator.DEFAULT);
  }

  private SslContext buildBulkContext(SslContextBuilder builder) {
    try {
      return builder.trustManager(getTrustManager()).protocols(PROTOCOLS).build();
    } catch (SSLException e) {
      throw new ConfigException("cannot create a TLS context", e);
    }
  }

  public boolean isRevoked(X509Certificate peer) {
    return network.get().isRevoked(peer);
  }

  /** Returns whether the network description accepts {@code peer}. */
  public boolean isMember(X509Certificate peer) {
    return isMember(peer, network.get());
  }

  private static boolean isMember(X509Certificate peer, NetworkConfig description) {
    Principal principal = Principal.fromCertificate(peer);
    return !description.isRevoked(peer)
        && (principal.role() == Role.ADMIN
            || description
                .findNode(principal.name())
                .map(Principal::fromNode)
                .filter(principal::equals)
                .isPresent());
  }

  /** The store exists only in memory; JKS avoids the password hashing cost of PKCS #12. */
  private static KeyStore createKeyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }
}
