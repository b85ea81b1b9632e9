package org.ruvale.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.common.hash.Hashing;
import com.google.common.net.InetAddresses;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.schema.DataDictionary;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * The public network description that every organization holds a copy of.
 *
 * @param version increases with each change
 * @param caCertificate the PEM certificate of the network's certificate authority; during a
 *     rotation, those of the new and the old one
 * @param revokedCertificates hexadecimal serial numbers that no node accepts
 * @param revocationLists those serial numbers for clients, as a PEM list that each authority has
 *     signed; null without any, and before format version 3
 * @param sites the site names; a site's index in this append-only list is its position
 * @param aggregatorOperators all that the network has had, in the order of admission; see {@link
 *     #getOperators}
 * @param aggregatorShareIndexes of the operators after the first three; null without any
 * @param orderChecksum detects a manual edit of the three fields above; null in format version 1
 * @param settings network-wide settings, by role label
 */
public record NetworkConfig(
    int formatVersion,
    long version,
    String caCertificate,
    List<String> revokedCertificates,
    @Nullable String revocationLists,
    List<Organization> organizations,
    List<String> sites,
    List<String> aggregatorOperators,
    @Nullable Map<String, Integer> aggregatorShareIndexes,
    @Nullable String orderChecksum,
    List<NodeDescriptor> nodes,
    DataDictionary dictionary,
    PrivacyLimits privacy,
    LinkageSettings linkage,
    Map<String, JsonNode> settings) {
  public static final int FORMAT_VERSION = 4;
  public static final long DEFAULT_EPOCH_RETENTION_SECONDS = 86_400;

  /** A description of an earlier release gains the built-in columns that it lacks. */
  public NetworkConfig {
    dictionary = dictionary.withOptionalColumns(linkage.extraIdentifiers());
  }

  /** Reads and validates a network description. */
  public static NetworkConfig read(Path file) {
    NetworkConfig network = ConfigFiles.read(file, NetworkConfig.class);
    NetworkValidator.validate(network);
    return network;
  }

  /** Returns the {@link #orderChecksum} of these fields. */
  public static String computeOrderChecksum(
      List<String> sites, List<String> aggregatorOperators, Map<String, Integer> shareIndexes) {
    String text =
        String.join(",", sites)
            + ";"
            + String.join(",", aggregatorOperators)
            + (shareIndexes.isEmpty() ? "" : ";" + new TreeMap<>(shareIndexes));
    return Hashing.sha256().hashString(text, UTF_8).toString().substring(0, 16);
  }

  /** Returns the {@link #aggregatorShareIndexes}, which are empty for three operators. */
  public Map<String, Integer> getLaterShareIndexes() {
    return aggregatorShareIndexes == null ? Map.of() : aggregatorShareIndexes;
  }

  public AggregatorOperators getOperators() {
    return new AggregatorOperators(aggregatorOperators, getLaterShareIndexes(), nodes);
  }

  /**
   * Returns this description with the parts of {@code other} that a running node cannot change: its
   * linkage settings, and its dictionary unless this one only adds to that.
   */
  public NetworkConfig withDictionaryAndLinkageOf(NetworkConfig other) {
    return new NetworkConfig(
        formatVersion,
        version,
        caCertificate,
        revokedCertificates,
        revocationLists,
        organizations,
        sites,
        aggregatorOperators,
        aggregatorShareIndexes,
        orderChecksum,
        nodes,
        dictionary.isExtensionOf(other.dictionary) ? dictionary : other.dictionary,
        privacy,
        other.linkage,
        settings);
  }

  /** Returns how long an epoch can be queried after its successor is published. */
  @JsonIgnore
  public Duration getEpochRetention() {
    return Duration.ofSeconds(
        settings
            .getOrDefault(Role.CONTROL.getLabel(), MissingNode.getInstance())
            .path("epoch_retention_seconds")
            .asLong(DEFAULT_EPOCH_RETENTION_SECONDS));
  }

  public Optional<NodeDescriptor> findNode(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
  }

  public NodeDescriptor getNode(String name) {
    return findNode(name)
        .orElseThrow(() -> new ConfigException("the network has no node '" + name + "'"));
  }

  public List<NodeDescriptor> getNodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  /** Returns a site's replicas or an operator's workers. */
  public List<NodeDescriptor> getNodes(Role role, String organization) {
    return getNodes(role).stream()
        .filter(node -> node.organization().equals(organization))
        .toList();
  }

  public Organization getOrganization(String name) {
    return organizations.stream()
        .filter(organization -> organization.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new ConfigException("the network has no organization '" + name + "'"));
  }

  public int getSitePosition(String site) {
    int position = sites.indexOf(site);
    if (position < 0) {
      throw new ConfigException("the network has no site '" + site + "'; sites: " + sites);
    }
    return position;
  }

  /** Returns whether the whole network runs on one machine. */
  public boolean isOnLoopback() {
    return nodes.stream()
        .map(NodeDescriptor::host)
        .allMatch(host ->
            InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isLoopbackAddress());
  }

  /** Returns the time between epochs; zero if they start at once. */
  public Duration getEpochInterval() {
    Long seconds = privacy.epochIntervalSeconds();
    if (seconds != null) {
      return Duration.ofSeconds(seconds);
    }
    return isOnLoopback() ? Duration.ZERO : PrivacyLimits.DEFAULT_EPOCH_INTERVAL;
  }

  /** Returns the shufflers' setting {@code excluded_sites}, whose records new epochs omit. */
  public List<String> listExcludedSites() {
    JsonNode shuffler = settings.get(Role.SHUFFLER.getLabel());
    return shuffler == null
        ? List.of()
        : shuffler.path("excluded_sites").valueStream().map(site -> site.asString("")).toList();
  }

  /** Returns {@code defaults} with the fields replaced that the network sets for {@code role}. */
  public <T extends Record> T getSettings(Role role, T defaults) {
    return ConfigFiles.applyOverrides(defaults, settings.get(role.getLabel()));
  }

  public boolean isRevoked(X509Certificate certificate) {
    return revokedCertificates.contains(certificate.getSerialNumber().toString(16));
  }

  /** Throws if this description would make a certificate valid that {@code installed} revokes. */
  public void checkRevocationsKept(NetworkConfig installed) {
    if (!revokedCertificates.containsAll(installed.revokedCertificates)) {
      throw new ConfigException(
          ("version %d of the description lacks revoked_certificates of the installed version %d. If the authority"
                  + " was restored from a backup, replace its network.yaml with the installed one, copy the newest issued/*.pem back, and repeat its changes")
              .formatted(version, installed.version));
    }
  }
}
