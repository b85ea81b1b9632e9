package org.ruvale.cluster.provision;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import javax.security.auth.x500.X500Principal;
import org.ruvale.config.ConfigException;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NetworkValidator;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.file.AtomicFiles;
import org.ruvale.security.PemFiles;
import org.ruvale.security.Principal;

/**
 * The directory of the organization that keeps the network description and the CA key. Its
 * subdirectory {@code issued} has all that members need, and no secret.
 */
public record NetworkAuthority(Path directory) {
  public Path getNetworkFile() {
    return directory.resolve(Profiles.NETWORK_FILE);
  }

  public Path getIssuedDirectory() {
    return directory.resolve("issued");
  }

  public static Path getCertificateFile(Path issuedDirectory, String member) {
    return issuedDirectory.resolve(member + ".pem");
  }

  /** Adds or renews all members of {@code requests}, or none, and returns the new description. */
  public NetworkConfig admitMembers(List<MembershipRequest> requests, Duration validity)
      throws IOException {
    CertificateAuthority authority = openCertificateAuthority(readNetwork());
    Set<PublicKey> revokedKeys = listRevokedKeys(readNetwork());
    Map<String, String> certificates = new LinkedHashMap<>();
    for (MembershipRequest request : requests) {
      if (request.formatVersion() < 1
          || request.formatVersion() > MembershipRequest.FORMAT_VERSION) {
        throw new ConfigException(
            "the request has the unknown format_version " + request.formatVersion());
      }
      if (request.role() == Role.ADMIN && readNetwork().findNode(request.name()).isPresent()) {
        throw new ConfigException("administrator " + request.name() + " has the name of a node");
      }
      checkAdministratorName(request);
      String certificate = authority.issueCertificate(request, validity);
      PublicKey key = PemFiles.parseCertificate(certificate).getPublicKey();
      if (revokedKeys.contains(key) || hasRevokedSerialNumber(key, readNetwork())) {
        throw new ConfigException(
            ("the request of %s has the key of a revoked certificate or a removed node, so no member was admitted."
                    + " Delete that request from the file, or replace it with one for a new key")
                .formatted(request.name()));
      }
      if (certificates.put(request.name(), certificate) != null) {
        throw new ConfigException("two requests have the name " + request.name());
      }
    }
    List<MembershipRequest> nodes =
        requests.stream().filter(request -> request.role() != Role.ADMIN).toList();
    Map<String, String> mixDelays = listNewSitesMixDelays(nodes);
    NetworkConfig network =
        nodes.isEmpty()
            ? readNetwork()
            : editNetwork(editor -> {
              nodes.forEach(editor::admitNode);
              mixDelays.forEach((site, choice) ->
                  editor.setMixDelay(site, MembershipRequest.parseMixDelay(choice)));
            });
    Path issuedDirectory = Files.createDirectories(getIssuedDirectory());
    for (Map.Entry<String, String> entry : certificates.entrySet()) {
      // The copy named by serial number stays, so that a replaced certificate can be revoked.
      String serialNumber =
          PemFiles.parseCertificate(entry.getValue()).getSerialNumber().toString(16);
      AtomicFiles.writeString(
          getCertificateFile(issuedDirectory, entry.getKey() + "." + serialNumber),
          entry.getValue());
      AtomicFiles.writeString(
          getCertificateFile(issuedDirectory, entry.getKey()), entry.getValue());
    }
    return network;
  }

  /** Validates, writes and returns the next version of the description. */
  public NetworkConfig editNetwork(Consumer<NetworkEditor> change) throws IOException {
    NetworkConfig current = readNetwork();
    NetworkEditor editor = new NetworkEditor(current);
    change.accept(editor);
    revokeRemovedNodes(editor, current);
    List<CertificateAuthority> authorities = new ArrayList<>();
    for (X509Certificate trusted : PemFiles.parseCertificates(editor.build().caCertificate())) {
      findCertificateAuthority(trusted).ifPresent(authorities::add);
    }
    editor.signRevocationLists(authorities);
    NetworkConfig next = editor.build();
    NetworkValidator.validateEdit(current, next);
    ConfigFiles.write(getNetworkFile(), next);
    Profiles.copyNetwork(next, directory, Files.createDirectories(getIssuedDirectory()));
    return next;
  }

  /** Revokes all certificates of the key of {@code certificate}, since {@code issued} is public. */
  public void revokeKey(X509Certificate certificate) throws IOException {
    List<X509Certificate> issued = listIssuedCertificates();
    editNetwork(editor -> {
      editor.revokeCertificate(certificate);
      issued.stream()
          .filter(other -> other.getPublicKey().equals(certificate.getPublicKey()))
          .forEach(editor::revokeCertificate);
    });
  }

  /** Creates a new CA key, which the description trusts beside the old one. */
  public void rotateAuthority() throws IOException {
    String suffix = UUID.randomUUID().toString();
    Path keyDirectory = directory.resolve("ca-" + suffix);
    String pem =
        CertificateAuthority.create(keyDirectory, "Ruvale network CA " + suffix)
            .getCertificatePem();
    editNetwork(editor -> editor.addAuthority(pem));
  }

  /** Stops trusting the old CA key, unless a member has no certificate from the new one yet. */
  public void retireAuthority() throws IOException {
    NetworkConfig network = readNetwork();
    X500Principal issuer =
        PemFiles.parseCertificate(network.caCertificate()).getSubjectX500Principal();
    List<String> unrenewedNodes =
        network.nodes().stream()
            .map(NodeDescriptor::name)
            .filter(name ->
                !PemFiles.readCertificate(getCertificateFile(getIssuedDirectory(), name))
                    .getIssuerX500Principal()
                    .equals(issuer))
            .toList();
    if (!unrenewedNodes.isEmpty()) {
      throw new ConfigException(
          "these nodes have no certificate from the new authority yet: " + unrenewedNodes);
    }
    List<String> unrenewedAdministrators = listUnrenewedAdministrators(network, issuer);
    if (!unrenewedAdministrators.isEmpty()) {
      throw new ConfigException(
          "these administrators have no certificate from the new authority yet: %s. Admit their renewals, or run `ruvale network revoke` on their certificates"
              .formatted(unrenewedAdministrators));
    }
    editNetwork(NetworkEditor::retireOldAuthority);
  }

  /** Returns the choice of each site that is not admitted yet. Any other site keeps its own. */
  private Map<String, String> listNewSitesMixDelays(List<MembershipRequest> requests) {
    List<String> admittedSites = readNetwork().sites();
    Map<String, String> choicesBySite = new HashMap<>();
    requests.stream()
        .filter(request ->
            request.role() == Role.SITE && !admittedSites.contains(request.organization()))
        .collect(Collectors.groupingBy(MembershipRequest::organization))
        .forEach((site, replicas) -> {
          List<String> choices =
              replicas.stream()
                  .map(MembershipRequest::mixDelay)
                  .filter(Objects::nonNull)
                  .distinct()
                  .toList();
          if (choices.size() != 1) {
            throw new ConfigException(
                ("the requests of the new site %s need one mix_delay, but have %s, so no member was admitted."
                        + " The site runs `ruvale organization prepare` with --mix-delay S or --mix-delay none, and --standby-shares")
                    .formatted(site, choices));
          }
          choicesBySite.put(site, choices.getFirst());
        });
    return choicesBySite;
  }

  /** Refuses to overwrite the certificate file of another member that is an administrator. */
  private void checkAdministratorName(MembershipRequest request) {
    Path file = getCertificateFile(getIssuedDirectory(), request.name());
    if (Files.notExists(file)) {
      return;
    }
    X509Certificate certificate = PemFiles.readCertificate(file);
    Principal owner = Principal.fromCertificate(certificate);
    if (owner.role() == Role.ADMIN
        && !owner.equals(request.toPrincipal())
        && !readNetwork().isRevoked(certificate)) {
      throw new ConfigException(
          "%s is the name of an administrator of %s; revoke %s first, or request another name. To rename an administrator, delete private-key.pem and certificate.pem in the profile, and run `ruvale organization prepare` with a new --admin"
              .formatted(request.name(), owner.organization(), file));
    }
  }

  /** Returns the administrators who have a usable certificate, but none from {@code issuer}. */
  private List<String> listUnrenewedAdministrators(NetworkConfig network, X500Principal issuer)
      throws IOException {
    Set<X500Principal> trustedIssuers =
        PemFiles.parseCertificates(network.caCertificate()).stream()
            .map(X509Certificate::getSubjectX500Principal)
            .collect(Collectors.toSet());
    Set<String> names = new TreeSet<>();
    Set<String> renewedNames = new HashSet<>();
    for (X509Certificate certificate : listIssuedCertificates()) {
      Principal member = Principal.fromCertificate(certificate);
      if (member.role() == Role.ADMIN
          && trustedIssuers.contains(certificate.getIssuerX500Principal())
          && !network.isRevoked(certificate)
          && certificate.getNotAfter().toInstant().isAfter(Instant.now())) {
        (certificate.getIssuerX500Principal().equals(issuer) ? renewedNames : names)
            .add(member.name());
      }
    }
    names.removeAll(renewedNames);
    return List.copyOf(names);
  }

  /**
   * Revokes the certificates of each name that is no node before or after the edit. Membership is
   * by name, so they would be valid again once another node gets that name.
   */
  private void revokeRemovedNodes(NetworkEditor editor, NetworkConfig current) throws IOException {
    NetworkConfig next = editor.build();
    for (X509Certificate certificate : listIssuedCertificates()) {
      if (isOfRemovedNode(certificate, current) || isOfRemovedNode(certificate, next)) {
        editor.revokeCertificate(certificate);
      }
    }
  }

  /** Includes the keys of nodes that an earlier release removed without a revocation. */
  private Set<PublicKey> listRevokedKeys(NetworkConfig network) throws IOException {
    return listIssuedCertificates().stream()
        .filter(
            certificate -> network.isRevoked(certificate) || isOfRemovedNode(certificate, network))
        .map(X509Certificate::getPublicKey)
        .collect(Collectors.toSet());
  }

  /** Needs no file of {@code issued}, which a restored backup can lack. */
  private static boolean hasRevokedSerialNumber(PublicKey key, NetworkConfig network) {
    String prefix = CertificateAuthority.computeSerialNumberPrefix(key);
    return network.revokedCertificates().stream()
        .anyMatch(serialNumber -> serialNumber.startsWith(prefix));
  }

  private static boolean isOfRemovedNode(X509Certificate certificate, NetworkConfig network) {
    Principal member = Principal.fromCertificate(certificate);
    return member.role() != Role.ADMIN && network.findNode(member.name()).isEmpty();
  }

  private List<X509Certificate> listIssuedCertificates() throws IOException {
    return MoreFiles.listFiles(Files.createDirectories(getIssuedDirectory())).stream()
        .filter(file -> MoreFiles.getFileExtension(file).equals("pem"))
        .map(PemFiles::readCertificate)
        .toList();
  }

  private NetworkConfig readNetwork() {
    NetworkConfig network = ConfigFiles.read(getNetworkFile(), NetworkConfig.class);
    NetworkValidator.validateIncomplete(network);
    return network;
  }

  /** Opens the newest authority of {@code network}. */
  private CertificateAuthority openCertificateAuthority(NetworkConfig network) throws IOException {
    return findCertificateAuthority(PemFiles.parseCertificate(network.caCertificate()))
        .orElseThrow(() ->
            new ConfigException(directory + " lacks the key of the description's ca_certificate"));
  }

  /** The first authority is in this directory, and later ones below. */
  private Optional<CertificateAuthority> findCertificateAuthority(X509Certificate certificate)
      throws IOException {
    for (Path candidate : Iterables.concat(List.of(directory), MoreFiles.listFiles(directory))) {
      Path file = candidate.resolve(CertificateAuthority.CERTIFICATE_FILE);
      if (Files.exists(file) && PemFiles.readCertificate(file).equals(certificate)) {
        return Optional.of(new CertificateAuthority(candidate));
      }
    }
    return Optional.empty();
  }
}
