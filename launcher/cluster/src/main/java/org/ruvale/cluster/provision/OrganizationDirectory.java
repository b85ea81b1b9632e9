package org.ruvale.cluster.provision;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ruvale.client.Profile;
import org.ruvale.config.ConfigException;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.file.AtomicFiles;
import org.ruvale.security.OrganizationKeys;
import org.ruvale.security.PemFiles;
import org.ruvale.security.Principal;
import tools.jackson.databind.JsonNode;

/**
 * All files of one organization: its key, the description, a directory for each node, and the
 * {@code profile} of its own staff.
 */
public record OrganizationDirectory(Path path) {
  private static final String REQUEST_FILE = "request.yaml";

  public Path getProfileDirectory() {
    return path.resolve("profile");
  }

  /**
   * Creates the key unless it exists, the nodes, and an administrator's key if one is named.
   * Returns the file with the requests of all members that have no certificate yet.
   */
  public Path prepareMembers(
      String organization, List<NodeDescriptor> nodes, @Nullable String admin) throws IOException {
    nodes.forEach(Principal::fromNode);
    Files.createDirectories(path);
    if (Files.notExists(getKeyFile())) {
      OrganizationKeys.generate().write(getKeyFile());
    }
    for (NodeDescriptor node : nodes) {
      Path directory = path.resolve(node.name());
      ConfigFiles.write(
          directory.resolve(REQUEST_FILE),
          new NodeDirectory(directory)
              .initialize(
                  node,
                  path.resolve(Profiles.NETWORK_FILE),
                  getKeyFile(),
                  null,
                  findSiteSettings(node)));
    }
    if (admin != null) {
      ConfigFiles.write(
          getProfileDirectory().resolve(REQUEST_FILE),
          MembershipRequest.createForAdmin(
              admin, organization, getProfileDirectory().resolve(NodeDirectory.PRIVATE_KEY_FILE)));
    }
    return writePendingRequests();
  }

  /** Writes a new site's mix delay into the requests of replicas without a certificate. */
  public Path chooseMixDelay(String choice) throws IOException {
    for (Path directory : listUncertifiedDirectories()) {
      Path file = directory.resolve(REQUEST_FILE);
      MembershipRequest request = ConfigFiles.read(file, MembershipRequest.class);
      ConfigFiles.write(file, request.withMixDelay(choice));
      if (request.role() == Role.SITE) {
        new NodeDirectory(directory).declareNewSite(request.organization());
      }
    }
    return writePendingRequests();
  }

  /** Sets {@code standby_shares} in the configuration of every replica. */
  public void setStandbyShares(boolean enabled) throws IOException {
    for (NodeDescriptor node : listPreparedNodes()) {
      if (node.role() == Role.SITE) {
        new NodeDirectory(path.resolve(node.name())).setStandbyShares(enabled);
      }
    }
  }

  private Path writePendingRequests() throws IOException {
    return writeRequests(
        listUncertifiedDirectories().stream()
            .map(directory ->
                ConfigFiles.read(directory.resolve(REQUEST_FILE), MembershipRequest.class))
            .toList());
  }

  private List<Path> listUncertifiedDirectories() throws IOException {
    return listDirectories(REQUEST_FILE).stream()
        .filter(directory -> Files.notExists(directory.resolve(NodeDirectory.CERTIFICATE_FILE)))
        .toList();
  }

  /** Returns the settings of an existing replica, which all replicas of a site must share. */
  private @Nullable JsonNode findSiteSettings(NodeDescriptor node) throws IOException {
    return listPreparedNodes().stream()
        .filter(other -> node.role() == Role.SITE && other.role() == Role.SITE)
        .map(other -> new NodeDirectory(path.resolve(other.name())).readConfig().settings())
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the file that requests new certificates for all admitted nodes, with new keys, and the
   * administrator, unless the installed description revokes that one's certificate.
   */
  public Path requestRenewals() throws IOException {
    NetworkConfig network = NetworkConfig.read(path.resolve(Profiles.NETWORK_FILE));
    List<MembershipRequest> requests = new ArrayList<>();
    for (Path directory : listNodeDirectories()) {
      NodeDirectory node = new NodeDirectory(directory);
      if (network.findNode(node.readConfig().name()).isPresent()) {
        requests.add(node.requestRenewal());
      }
    }
    Path adminCertificate = getProfileDirectory().resolve(NodeDirectory.CERTIFICATE_FILE);
    if (Files.notExists(adminCertificate)
        || !network.isRevoked(PemFiles.readCertificate(adminCertificate))) {
      findAdminRequest().ifPresent(requests::add);
    }
    return writeRequests(requests);
  }

  /**
   * Installs the description and the certificates in {@code issuedDirectory}; returns the nodes.
   */
  public List<NodeDescriptor> installIssuedFiles(Path issuedDirectory) throws IOException {
    NetworkConfig network = NetworkConfig.read(issuedDirectory.resolve(Profiles.NETWORK_FILE));
    checkNewer(network);
    OrganizationKeys keys = OrganizationKeys.read(getKeyFile());
    List<NodeDescriptor> nodes = new ArrayList<>();
    for (Path directory : listNodeDirectories()) {
      NodeDirectory node = new NodeDirectory(directory);
      // A removed node keeps its directory, and a new one may not be admitted yet.
      Optional<NodeDescriptor> admitted = network.findNode(node.readConfig().name());
      if (admitted.isPresent()) {
        node.installCertificate(
            NetworkAuthority.getCertificateFile(issuedDirectory, admitted.get().name()));
        nodes.add(admitted.get());
      }
    }
    Profiles.copyNetwork(network, issuedDirectory, path);
    Profile profile = Profiles.writeProfile(getProfileDirectory(), network);
    for (NodeDescriptor node : nodes) {
      if (node.role() == Role.SITE) {
        JsonNode settings = new NodeDirectory(path.resolve(node.name())).readConfig().settings();
        profile.saveSiteToken(
            node.organization(),
            keys.getIngestToken(
                settings == null ? 1 : settings.path("ingest_token_version").asInt(1)));
      }
    }
    Optional<Path> adminCertificate =
        findAdminRequest()
            .map(request -> NetworkAuthority.getCertificateFile(issuedDirectory, request.name()))
            .filter(Files::exists)
            .filter(this::certifiesAdminKey);
    if (adminCertificate.isPresent()) {
      AtomicFiles.write(
          getProfileDirectory().resolve(NodeDirectory.CERTIFICATE_FILE),
          Files.readAllBytes(adminCertificate.get()));
    }
    return nodes;
  }

  /** Returns a new list of the nodes that were prepared in this directory. */
  public List<NodeDescriptor> listPreparedNodes() throws IOException {
    return listNodeDirectories().stream()
        .map(directory ->
            ConfigFiles.read(directory.resolve(REQUEST_FILE), MembershipRequest.class).toNode())
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private List<Path> listNodeDirectories() throws IOException {
    return listDirectories("node.yaml");
  }

  /** Another organization can have got the name of a revoked administrator. */
  private boolean certifiesAdminKey(Path certificateFile) {
    Path keyFile = getProfileDirectory().resolve(NodeDirectory.PRIVATE_KEY_FILE);
    return Files.exists(keyFile)
        && CertificateKeys.isKeyPair(
            PemFiles.readCertificate(certificateFile).getPublicKey(),
            PemFiles.readPrivateKey(keyFile));
  }

  private void checkNewer(NetworkConfig network) {
    Path file = path.resolve(Profiles.NETWORK_FILE);
    if (Files.exists(file)) {
      NetworkConfig installed = ConfigFiles.read(file, NetworkConfig.class);
      long installedVersion = installed.version();
      if (network.version() < installedVersion) {
        throw new ConfigException(
            "the description has version %d, but version %d is installed"
                .formatted(network.version(), installedVersion));
      }
      network.checkRevocationsKept(installed);
    }
  }

  private Optional<MembershipRequest> findAdminRequest() {
    return Optional.of(getProfileDirectory().resolve(REQUEST_FILE))
        .filter(Files::exists)
        .map(file -> ConfigFiles.read(file, MembershipRequest.class));
  }

  private List<Path> listDirectories(String withFile) throws IOException {
    return Files.notExists(path)
        ? List.of()
        : MoreFiles.listFiles(path).stream()
            .filter(directory -> Files.exists(directory.resolve(withFile)))
            .sorted()
            .toList();
  }

  private Path writeRequests(List<MembershipRequest> requests) {
    Path file = path.resolve(REQUEST_FILE);
    ConfigFiles.write(file, new RequestFile(requests));
    return file;
  }

  private Path getKeyFile() {
    return path.resolve("organization.key");
  }
}
