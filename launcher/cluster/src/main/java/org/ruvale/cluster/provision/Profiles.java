package org.ruvale.cluster.provision;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.client.Profile;
import org.ruvale.config.ConfigException;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.file.AtomicFiles;

/** Derives a user's profile from the network description. */
public final class Profiles {
  public static final String NETWORK_FILE = "network.yaml";

  private Profiles() {}

  /** Writes the private key and the certificate of a local cluster's administrator. */
  public static void writeAdminCertificate(Path directory, CertificateAuthority authority)
      throws IOException {
    MembershipRequest request =
        MembershipRequest.createForAdmin(
            "admin", "control", directory.resolve(NodeDirectory.PRIVATE_KEY_FILE));
    Files.writeString(
        directory.resolve(NodeDirectory.CERTIFICATE_FILE),
        authority.issueCertificate(request, CertificateAuthority.DEFAULT_VALIDITY));
  }

  /** Writes or refreshes the public part of the profile in {@code directory}; tokens stay. */
  public static Profile writeProfile(Path directory, NetworkConfig network) throws IOException {
    Files.createDirectories(directory);
    writeRevocationLists(directory.resolve(Profile.REVOCATION_LIST_FILE), network);
    AtomicFiles.writeString(
        directory.resolve(CertificateAuthority.CERTIFICATE_FILE), network.caCertificate());
    ConfigFiles.write(directory.resolve(NETWORK_FILE), network);
    Map<String, List<URI>> sites = new LinkedHashMap<>();
    network.sites().forEach(site -> sites.put(site, listUris(network.getNodes(Role.SITE, site))));
    return Profile.write(directory, listUris(network.getNodes(Role.GATEWAY)), sites);
  }

  /**
   * Writes {@code network} to {@code target}, after the name table that it names in {@code source}.
   */
  static void copyNetwork(NetworkConfig network, Path source, Path target) throws IOException {
    String nameTable = network.linkage().nameTable();
    if (nameTable != null && nameTable.equals(Path.of(nameTable).getFileName().toString())) {
      AtomicFiles.write(target.resolve(nameTable), Files.readAllBytes(source.resolve(nameTable)));
    }
    ConfigFiles.write(target.resolve(NETWORK_FILE), network);
  }

  private static void writeRevocationLists(Path file, NetworkConfig network) throws IOException {
    if (network.revokedCertificates().isEmpty()) {
      Files.deleteIfExists(file);
    } else if (network.revocationLists() != null) {
      AtomicFiles.writeString(file, network.revocationLists());
    } else {
      throw new ConfigException(
          "the description has revoked_certificates, but no revocation_lists for clients; the"
              + " authority adds them with 'ruvale network upgrade'");
    }
  }

  private static List<URI> listUris(List<NodeDescriptor> nodes) {
    return nodes.stream().map(NodeDescriptor::getHttpsUri).toList();
  }
}
