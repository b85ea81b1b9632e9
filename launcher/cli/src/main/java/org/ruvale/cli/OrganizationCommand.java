package org.ruvale.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.cluster.provision.OrganizationDirectory;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.security.OrganizationKeys;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Set up an organization's nodes, and manage the secret key that they share.")
final class OrganizationCommand {
  private static final int DEFAULT_REPLICA_COUNT = 3;

  @Command(
      name = "prepare",
      description =
          "Create the organization's key, its nodes and one request for all; run it again to add nodes.")
  void prepareMembers(
      @Parameters(
              paramLabel = "DIR",
              description = "The organization's directory, such as /var/lib/ruvale.")
          Path directory,
      @Option(
              names = "--name",
              required = true,
              paramLabel = "NAME",
              description = "The organization; for a site, the site's name.")
          String organization,
      @Option(
              names = "--node",
              paramLabel = "ROLE@HOST[:PORT]",
              description =
                  "A node, named NAME-ROLE-N. It uses four ports, from 7400 or the next free on its host.")
          @Nullable List<String> nodeAddresses,
      @Option(
              names = "--admin",
              paramLabel = "NAME",
              description = "Also request an administrator's certificate, for DIR/profile.")
          @Nullable String admin,
      @Mixin SiteChoices choices,
      @Option(
              names = "--allow-two-replicas",
              description =
                  "Accept a new site with two replicas, which takes no batch while one is down.")
          boolean allowsTwoReplicas)
      throws IOException {
    var files = new OrganizationDirectory(directory);
    List<NodeDescriptor> nodes = files.listPreparedNodes();
    int preparedCount = nodes.size();
    for (String address : requireNonNullElse(nodeAddresses, List.<String>of())) {
      nodes.add(parseNode(organization, address, nodes));
    }
    String choice = choices.getMixDelay();
    boolean isNewSite =
        countReplicas(nodes) > 0 && countReplicas(nodes.subList(0, preparedCount)) == 0;
    if (choice == null && isNewSite) {
      throw new IllegalArgumentException(
          "a new site needs --mix-delay: the seconds after which a batch that other sites' records do not"
              + " cover is published anyway, which shows the linkers its site, or none to let it wait");
    }
    Boolean standbyShares = choices.getStandbyShares();
    checkArgument(
        !isNewSite || allowsTwoReplicas || countReplicas(nodes) >= DEFAULT_REPLICA_COUNT,
        "a new site needs %s --node site@HOST, but has %s: each batch is stored on two replicas, so with"
            + " fewer it can neither add nor withdraw records while one is down. Add one, or pass --allow-two-replicas",
        DEFAULT_REPLICA_COUNT,
        countReplicas(nodes));
    Path requestFile =
        files.prepareMembers(organization, nodes.subList(preparedCount, nodes.size()), admin);
    if (standbyShares != null) {
      files.setStandbyShares(standbyShares);
    }
    printRequestFile(choice == null ? requestFile : files.chooseMixDelay(choice));
    System.out.println(
        "Back up " + directory.resolve("organization.key") + ": it cannot be recovered.");
  }

  @Command(
      name = "install",
      description =
          "Install the network description and the certificates that the authority has issued.")
  void installIssuedFiles(
      @Parameters(index = "0", paramLabel = "DIR", description = "The organization's directory.")
          Path directory,
      @Parameters(
              index = "1",
              paramLabel = "ISSUED",
              description = "A copy of the authority's directory 'issued'.")
          Path issuedDirectory)
      throws IOException {
    var files = new OrganizationDirectory(directory);
    for (NodeDescriptor node : files.installIssuedFiles(issuedDirectory)) {
      System.out.printf("On %s: systemctl enable --now ruvale@%s%n", node.host(), node.name());
    }
    System.out.println("Profile: " + files.getProfileDirectory());
  }

  @Command(
      name = "renew",
      description = "Create the next private key of each node, and one request for all.")
  void requestRenewals(@Parameters(paramLabel = "DIR") Path directory) throws IOException {
    printRequestFile(new OrganizationDirectory(directory).requestRenewals());
  }

  @Command(name = "init", description = "Create an organization's key file.")
  void createKey(@Parameters(paramLabel = "FILE") Path keyFile) {
    OrganizationKeys.generate().write(keyFile);
    System.out.println("Wrote " + keyFile + ". Back it up: it cannot be recovered.");
  }

  @Command(name = "ingest-token", description = "Print the bearer token of a site's staff.")
  void printIngestToken(
      @Parameters(paramLabel = "FILE") Path keyFile,
      @Option(
              names = "--token-version",
              defaultValue = "1",
              paramLabel = "N",
              description = "The replicas' ingest_token_version (default: 1).")
          int version) {
    System.out.println(OrganizationKeys.read(keyFile).getIngestToken(version));
  }

  private static long countReplicas(List<NodeDescriptor> nodes) {
    return nodes.stream().filter(node -> node.role() == Role.SITE).count();
  }

  private static NodeDescriptor parseNode(
      String organization, String text, List<NodeDescriptor> earlierNodes) {
    List<String> parts = List.of(text.split("@", 2));
    checkArgument(parts.size() == 2, "--node is '%s'; expected ROLE@HOST or ROLE@HOST:PORT", text);
    Role role = Role.parseLabel(parts.getFirst());
    checkArgument(role != Role.ADMIN, "admin is not a node role; use --admin");
    HostAndPort address = HostAndPort.fromString(parts.getLast());
    int nextPort =
        earlierNodes.stream()
            .filter(node -> node.host().equals(address.getHost()))
            .mapToInt(node -> node.port() + NodeDescriptor.PORT_COUNT)
            .max()
            .orElse(7400);
    String prefix = organization + "-" + role.getLabel() + "-";
    long number = earlierNodes.stream().filter(node -> node.role() == role).count() + 1;
    while (earlierNodes.stream().map(NodeDescriptor::name).toList().contains(prefix + number)) {
      number++;
    }
    return new NodeDescriptor(
        prefix + number, role, organization, address.getHost(), address.getPortOrDefault(nextPort));
  }

  static void printRequestFile(Path file) {
    System.out.println("Send " + file + " to the network's authority. It holds no secret.");
  }
}
