package org.ruvale.cluster;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.ruvale.client.Profile;
import org.ruvale.cluster.provision.CertificateAuthority;
import org.ruvale.cluster.provision.MembershipRequest;
import org.ruvale.cluster.provision.NetworkEditor;
import org.ruvale.cluster.provision.NodeDirectory;
import org.ruvale.cluster.provision.Profiles;
import org.ruvale.config.ConfigException;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NetworkValidator;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.security.OrganizationKeys;
import tools.jackson.databind.JsonNode;

/** Provisions every organization of a local cluster in one directory. */
final class ClusterInitializer {
  private final Path directory;
  private final ClusterOptions options;

  ClusterInitializer(Path directory, ClusterOptions options) {
    this.directory = directory;
    this.options = options;
  }

  void initialize() throws IOException {
    List<NodeDescriptor> nodes = assignAddresses(listNodes());
    checkSelectors(nodes);
    if (options.hosts.isEmpty() && Runtime.getRuntime().availableProcessors() <= 4) {
      extendFailureTimeouts();
    }
    CertificateAuthority authority = CertificateAuthority.create(directory.resolve("authority"));
    Path networkFile = directory.resolve(Profiles.NETWORK_FILE);
    NetworkEditor editor = new NetworkEditor(options.createEmptyNetwork(authority, directory));
    for (NodeDescriptor node : nodes) {
      Path keyFile = LocalCluster.getOrganizationKeyFile(directory, node.organization());
      if (Files.notExists(keyFile)) {
        OrganizationKeys.generate().write(keyFile);
      }
      NodeDirectory nodeDirectory = LocalCluster.getNodeDirectory(directory, node.name());
      MembershipRequest request =
          nodeDirectory.initialize(node, networkFile, keyFile, node.host(), collectSettings(node));
      if (node.role() == Role.SITE) {
        nodeDirectory.declareNewSite(node.organization());
      }
      editor.admitNode(request);
      Files.writeString(
          nodeDirectory.getCertificateFile(),
          authority.issueCertificate(request, CertificateAuthority.DEFAULT_VALIDITY));
    }
    NetworkConfig network = editor.build();
    NetworkValidator.validate(network);

    Profile profile = Profiles.writeProfile(directory, network);
    for (String site : network.sites()) {
      profile.saveSiteToken(
          site,
          OrganizationKeys.read(LocalCluster.getOrganizationKeyFile(directory, site))
              .getIngestToken(1));
    }
    Profiles.writeAdminCertificate(directory, authority);
  }

  /** On a few cores, a healthy node waits for a core longer than the default timeouts allow. */
  private void extendFailureTimeouts() {
    options
        .networkSettings
        .computeIfAbsent(Role.CONTROL.getLabel(), _ -> new LinkedHashMap<>())
        .putIfAbsent("election_timeout_millis", 3000);
    options
        .nodeSettings
        .computeIfAbsent(Role.AGGREGATOR.getLabel(), _ -> new LinkedHashMap<>())
        .putIfAbsent("peer_timeout_millis", 10_000);
  }

  /** Lists the nodes without addresses. Each is named after its organization, or after its role. */
  private List<NodeDescriptor> listNodes() {
    List<NodeDescriptor> nodes = new ArrayList<>();
    for (Role role :
        List.of(
            Role.CONTROL, Role.GATEWAY, Role.SHUFFLER, Role.LINKER, Role.AGGREGATOR, Role.SITE)) {
      List<String> organizations =
          switch (role) {
            case SITE -> options.sites;
            case AGGREGATOR ->
                List.of("aggregator-a", "aggregator-b", "aggregator-c", "aggregator-d")
                    .subList(0, options.aggregatorOperatorCount);
            default -> List.of(role.getLabel());
          };
      for (String organization : organizations) {
        NetworkValidator.validateName(organization);
        for (int number = 1; number <= requireNonNull(options.nodeCounts.get(role)); number++) {
          int count = options.organizationCounts.getOrDefault(role, 1);
          String suffix = count == 1 ? "" : "-" + (char) ('a' + (number - 1) % count);
          nodes.add(
              new NodeDescriptor(organization + "-" + number, role, organization + suffix, "", 0));
        }
      }
    }
    if (nodes.stream().map(NodeDescriptor::name).distinct().count() < nodes.size()) {
      throw new ConfigException(
          "site names must differ from each other and from role names: " + options.sites);
    }
    return nodes;
  }

  private List<NodeDescriptor> assignAddresses(List<NodeDescriptor> nodes) throws IOException {
    int port =
        options.firstPort != null
            ? options.firstPort
            : PortAllocator.reserveRange(
                nodes.size() * NodeDescriptor.PORT_COUNT,
                PortAllocator.RESERVATION_DIRECTORY,
                directory);
    Map<String, Integer> assignedCounts = new HashMap<>();
    List<NodeDescriptor> assigned = new ArrayList<>();
    for (NodeDescriptor node : nodes) {
      String selector =
          listSelectors(node).reversed().stream()
              .filter(options.hosts::containsKey)
              .findFirst()
              .orElse("");
      List<String> hosts = options.hosts.getOrDefault(selector, List.of("127.0.0.1"));
      String host = hosts.get((assignedCounts.merge(selector, 1, Integer::sum) - 1) % hosts.size());
      assigned.add(new NodeDescriptor(node.name(), node.role(), node.organization(), host, port));
      port += NodeDescriptor.PORT_COUNT;
    }
    return assigned;
  }

  private void checkSelectors(List<NodeDescriptor> nodes) {
    for (String site : options.standbySites) {
      if (!options.sites.contains(site)) {
        throw new ConfigException("standby shares name the unknown site '" + site + "'");
      }
    }
    List<String> selectors = nodes.stream().flatMap(node -> listSelectors(node).stream()).toList();
    Stream.concat(options.nodeSettings.keySet().stream(), options.hosts.keySet().stream())
        .filter(selector -> !selectors.contains(selector))
        .findFirst()
        .ifPresent(selector -> {
          throw new ConfigException("'" + selector + "' is no role, organization or node");
        });
  }

  private JsonNode collectSettings(NodeDescriptor node) {
    Map<String, Object> settings = new LinkedHashMap<>();
    listSelectors(node)
        .forEach(
            selector -> settings.putAll(options.nodeSettings.getOrDefault(selector, Map.of())));
    return ConfigFiles.convertToTree(settings);
  }

  /** Lists the selectors that match {@code node}, the most specific last. */
  private static List<String> listSelectors(NodeDescriptor node) {
    return List.of(node.role().getLabel(), node.organization(), node.name());
  }
}
