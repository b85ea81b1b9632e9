package org.ruvale.control.raft;

import java.security.cert.X509Certificate;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * The certificates of the handshakes on Ratis's links. Ratis checks a peer only then, so only a
 * restart of the Raft server ends the access of one that was revoked or removed later. Thread-safe.
 */
public final class AcceptedPeers {
  private final Set<X509Certificate> certificates = ConcurrentHashMap.newKeySet();
  private final Predicate<X509Certificate> isRevoked;

  AcceptedPeers(Predicate<X509Certificate> isRevoked) {
    this.isRevoked = isRevoked;
  }

  void addCertificate(X509Certificate certificate) {
    certificates.add(certificate);
  }

  boolean hasRevokedCertificate() {
    return certificates.stream().anyMatch(isRevoked);
  }

  /** Call this while no Raft server runs. */
  void clearCertificates() {
    certificates.clear();
  }
}
