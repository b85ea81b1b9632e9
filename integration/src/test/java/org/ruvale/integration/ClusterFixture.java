package org.ruvale.integration;

import static java.nio.file.attribute.PosixFilePermissions.fromString;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.PortAllocator;
import org.ruvale.cluster.provision.CertificateAuthority;
import org.ruvale.cluster.provision.MembershipRequest;
import org.ruvale.cluster.provision.NodeDirectory;
import org.ruvale.cluster.provision.Profiles;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.security.OrganizationKeys;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A stopped local cluster as a ZIP archive. Certificates expire and ports may be in use, so an
 * unpacked cluster gets new ones. Its data directories are not edited.
 */
final class ClusterFixture {
  static final String EXPECTATIONS_FILE = "expectations.yaml";
  static final String PROJECT = "study";
  static final String STANDBY_SITE = "north";

  /** The modification time of every unpacked file. */
  static final FileTime UNPACKED_TIME = FileTime.fromMillis(1_000_000_000_000L);

  /** Control replaces its {@code working} directory at each start. */
  private static final Pattern EXCLUDED_PATH =
      Pattern.compile("(node\\.log|node\\.pid|jvm\\.args|\\.sed|\\.lock|\\.pem)$|/data/working/");

  /** A count query that the archived cluster has never run, and its exact result. */
  public record ExpectedCount(String query, long epoch, long count) {}

  /**
   * What a later version must find in the archived cluster.
   *
   * @param project the project's budget document
   * @param storedResult the released body of {@code storedQuery} at {@code storedEpoch}
   * @param standbyCount is queried while {@link #STANDBY_SITE} is stopped
   * @param nextBatch a CSV batch of {@link #STANDBY_SITE} with persons that the other site has
   * @param countsAfterNextBatch the counts in the epoch that acknowledges {@code nextBatch}
   */
  public record Expectations(
      long latestEpoch,
      String project,
      String storedQuery,
      long storedEpoch,
      String storedResult,
      List<ExpectedCount> counts,
      ExpectedCount standbyCount,
      String nextBatch,
      List<ExpectedCount> countsAfterNextBatch) {}

  private ClusterFixture() {}

  static void packCluster(Path directory, Path archive) throws IOException {
    try (var output = new ZipOutputStream(Files.newOutputStream(archive))) {
      for (Path file : listFiles(directory)) {
        String name = directory.relativize(file).toString();
        if (!EXCLUDED_PATH.matcher(name).find()) {
          output.putNextEntry(new ZipEntry(name));
          Files.copy(file, output);
        }
      }
    }
  }

  static LocalCluster unpackCluster(Path archive, Path directory) throws IOException {
    try (var input = new ZipInputStream(Files.newInputStream(archive))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(input, file);
        Files.setPosixFilePermissions(file, fromString("rw-------"));
        Files.setLastModifiedTime(file, UNPACKED_TIME);
      }
    }
    CertificateAuthority authority = CertificateAuthority.create(directory.resolve("authority"));
    replaceAuthorityAndPorts(directory.resolve(Profiles.NETWORK_FILE), authority);
    LocalCluster cluster = LocalCluster.open(directory);
    Profiles.writeProfile(directory, cluster.getNetwork());
    issueCertificates(cluster, authority);
    return cluster;
  }

  static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  /** Ratis connects to the addresses in the network description, not to those in its log. */
  private static void replaceAuthorityAndPorts(Path networkFile, CertificateAuthority authority)
      throws IOException {
    var network = (ObjectNode) ConfigFiles.parseTree(Files.readString(networkFile));
    JsonNode nodes = network.path("nodes");
    int port = PortAllocator.allocateRange(nodes.size() * NodeDescriptor.PORT_COUNT);
    for (JsonNode node : nodes) {
      ((ObjectNode) node).put("port", port);
      port += NodeDescriptor.PORT_COUNT;
    }
    ConfigFiles.write(networkFile, network.put("ca_certificate", authority.getCertificatePem()));
  }

  private static void issueCertificates(LocalCluster cluster, CertificateAuthority authority)
      throws IOException {
    for (NodeProcess process : cluster.getNodes()) {
      NodeDescriptor node = process.getDescriptor();
      NodeDirectory directory = process.getDirectory();
      MembershipRequest request =
          MembershipRequest.createForNode(
              node,
              OrganizationKeys.read(cluster.getOrganizationKeyFile(node.organization())),
              directory.path().resolve(NodeDirectory.PRIVATE_KEY_FILE));
      Files.writeString(
          directory.getCertificateFile(),
          authority.issueCertificate(request, CertificateAuthority.DEFAULT_VALIDITY));
    }
    Profiles.writeAdminCertificate(cluster.getDirectory(), authority);
  }
}
