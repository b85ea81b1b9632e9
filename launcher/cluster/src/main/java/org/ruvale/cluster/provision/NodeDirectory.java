package org.ruvale.cluster.provision;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.ConfigException;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.file.AtomicFiles;
import org.ruvale.security.OrganizationKeys;
import org.ruvale.security.PemFiles;
import org.ruvale.security.SecretFiles;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The conventional files of one node: configuration, credentials and data directory. */
public record NodeDirectory(Path path) {
  public static final String CERTIFICATE_FILE = "certificate.pem";
  public static final String PRIVATE_KEY_FILE = "private-key.pem";
  private static final String DATA_DIRECTORY = "data";

  public Path getConfigFile() {
    return path.resolve("node.yaml");
  }

  public Path getCertificateFile() {
    return path.resolve(CERTIFICATE_FILE);
  }

  public Path getDataDirectory() {
    return path.resolve(DATA_DIRECTORY);
  }

  /** Writes the node's private key and configuration, and returns its request for a certificate. */
  public MembershipRequest initialize(
      NodeDescriptor node,
      Path networkFile,
      Path organizationKeyFile,
      @Nullable String monitoringHost,
      @Nullable JsonNode settings) {
    MembershipRequest request =
        MembershipRequest.createForNode(
            node, OrganizationKeys.read(organizationKeyFile), path.resolve(PRIVATE_KEY_FILE));
    ConfigFiles.write(
        getConfigFile(),
        new NodeConfig(
            node.name(),
            relativize(networkFile),
            DATA_DIRECTORY,
            CERTIFICATE_FILE,
            PRIVATE_KEY_FILE,
            relativize(organizationKeyFile),
            null,
            monitoringHost,
            settings));
    return request;
  }

  /**
   * States that this replica's site has never had records, unless the node's description already
   * lists the site. Without that, an empty data directory counts as a lost one.
   */
  public void declareNewSite(String site) throws IOException {
    Path networkFile = path.resolve(readConfig().network());
    if (Files.notExists(networkFile)
        || !ConfigFiles.read(networkFile, NetworkConfig.class).sites().contains(site)) {
      SecretFiles.createDirectory(getDataDirectory());
      AtomicFiles.write(getDataDirectory().resolve(NodeConfig.NEW_SITE_FILE), new byte[0]);
    }
  }

  /** Sets {@code standby_shares} in the configuration of this replica. */
  public void setStandbyShares(boolean enabled) throws IOException {
    ObjectNode config = ConfigFiles.parseTree(Files.readString(getConfigFile())).asObject();
    config.withObjectProperty("settings").put("standby_shares", enabled);
    ConfigFiles.write(getConfigFile(), config);
  }

  /** Creates the node's next private key beside the current one, and returns the request for it. */
  public MembershipRequest requestRenewal() throws IOException {
    NodeConfig config = readConfig();
    Path nextKeyFile = getNextKeyFile(config);
    if (Files.exists(nextKeyFile)) {
      // The authority may still certify the key of the earlier request.
      AtomicFiles.move(nextKeyFile, Path.of(nextKeyFile + "-" + UUID.randomUUID()));
    }
    return MembershipRequest.createForNode(
        NetworkConfig.read(path.resolve(config.network())).getNode(config.name()),
        OrganizationKeys.read(path.resolve(config.organizationKey())),
        nextKeyFile);
  }

  /** Installs an issued certificate with the private key that it certifies, for the next start. */
  public void installCertificate(Path certificateFile) throws IOException {
    NodeConfig config = readConfig();
    PublicKey publicKey = PemFiles.readCertificate(certificateFile).getPublicKey();
    Path keyFile = path.resolve(config.privateKey());
    String prefix = getNextKeyFile(config).getFileName().toString();
    Optional<Path> nextKeyFile =
        MoreFiles.listFiles(keyFile.resolveSibling(".")).stream()
            .filter(file -> (file.getFileName() + "-").startsWith(prefix + "-"))
            .filter(file -> CertificateKeys.isKeyPair(publicKey, PemFiles.readPrivateKey(file)))
            .findAny();
    if (nextKeyFile.isPresent()) {
      AtomicFiles.move(nextKeyFile.get(), keyFile);
    } else if (!CertificateKeys.isKeyPair(publicKey, PemFiles.readPrivateKey(keyFile))) {
      throw new ConfigException(
          certificateFile + " does not certify a private key of node " + config.name());
    }
    AtomicFiles.write(path.resolve(config.certificate()), Files.readAllBytes(certificateFile));
  }

  public NodeConfig readConfig() {
    return ConfigFiles.read(getConfigFile(), NodeConfig.class);
  }

  private Path getNextKeyFile(NodeConfig config) {
    return path.resolve(config.privateKey() + ".next");
  }

  private String relativize(Path file) {
    return path.toAbsolutePath()
        .normalize()
        .relativize(file.toAbsolutePath().normalize())
        .toString();
  }
}
