package org.ruvale.cluster;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.cluster.provision.CertificateAuthority;
import org.ruvale.config.AggregatorOperators;
import org.ruvale.config.Committee;
import org.ruvale.config.ConfigException;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.LinkageSettings;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.PrivacyLimits;
import org.ruvale.config.Role;
import org.ruvale.query.schema.DataDictionary;
import tools.jackson.databind.JsonNode;

/** The choices of {@code cluster init}. The defaults survive the failure of any one node. */
public final class ClusterOptions {
  public static final List<String> DEFAULT_SITES =
      Stream.concat(
              IntStream.rangeClosed(1, 14).mapToObj("hospital-%02d"::formatted),
              Stream.of("registry-cancer", "registry-death", "registry-diabetes"))
          .toList();

  /** Each is named by a letter. */
  private static final int MAX_ORGANIZATION_COUNT = 26;

  private static final String NAME_TABLE_FILE = "name-table.csv";

  List<String> sites = DEFAULT_SITES;
  final Map<Role, Integer> nodeCounts =
      new EnumMap<>(
          Map.of(
              Role.SITE,
              2,
              Role.SHUFFLER,
              2,
              Role.LINKER,
              3,
              Role.AGGREGATOR,
              2,
              Role.CONTROL,
              5,
              Role.GATEWAY,
              2));
  BigDecimal maxQueryEpsilon = PrivacyLimits.DEFAULT.maxQueryEpsilon();
  int aggregatorOperatorCount = Committee.SIZE;
  int minCellSize = PrivacyLimits.DEFAULT.minCellSize();
  @Nullable BigDecimal periodEpsilonCap;

  // One user holds every role's keys and files in a local cluster, so waiting protects nothing.
  long epochIntervalSeconds = 0;

  long expectedPeople = LinkageSettings.DEFAULT.expectedPeople();
  @Nullable Path nameTable;
  List<String> extraIdentifiers = List.of();
  List<String> householdIdentifiers = List.of();
  DataDictionary dictionary = DataDictionary.DEFAULT;
  final Map<String, Map<String, Object>> nodeSettings = new LinkedHashMap<>();
  final Map<String, Map<String, Object>> networkSettings = new LinkedHashMap<>();
  final Map<Role, Integer> organizationCounts = new EnumMap<>(Role.class);
  final Map<String, List<String>> hosts = new HashMap<>();
  final List<String> standbySites = new ArrayList<>();
  @Nullable Integer firstPort;

  public ClusterOptions setSites(List<String> sites) {
    this.sites = List.copyOf(sites);
    return this;
  }

  /** Sets the node count of {@code role}; for sites and aggregators, that of each organization. */
  public int getNodeCount(Role role) {
    return nodeCounts.getOrDefault(role, 0);
  }

  public ClusterOptions setNodeCount(Role role, int count) {
    nodeCounts.put(role, count);
    return this;
  }

  public ClusterOptions setAggregatorOperatorCount(int count) {
    if (count < Committee.SIZE || count > AggregatorOperators.MAX_ACTIVE_COUNT) {
      throw new ConfigException(
          "the count of aggregator operators is " + count + ", expected 3 or 4");
    }
    aggregatorOperatorCount = count;
    return this;
  }

  /**
   * Divides the nodes of control, the gateways or the shufflers among {@code count} organizations.
   */
  public ClusterOptions setOrganizationCount(Role role, int count) {
    if (!Set.of(Role.CONTROL, Role.GATEWAY, Role.SHUFFLER).contains(role)
        || count < 1
        || count > MAX_ORGANIZATION_COUNT) {
      throw new ConfigException(
          "the count of %s organizations is %d, expected 1 to %d for control, gateway or shuffler"
              .formatted(role.getLabel(), count, MAX_ORGANIZATION_COUNT));
    }
    organizationCounts.put(role, count);
    return this;
  }

  public ClusterOptions setMaxQueryEpsilon(BigDecimal maxQueryEpsilon) {
    this.maxQueryEpsilon = maxQueryEpsilon;
    return this;
  }

  public ClusterOptions setMinCellSize(int minCellSize) {
    this.minCellSize = minCellSize;
    return this;
  }

  public ClusterOptions setPeriodEpsilonCap(@Nullable BigDecimal periodEpsilonCap) {
    this.periodEpsilonCap = periodEpsilonCap;
    return this;
  }

  /** Sets the time between epochs; with zero they start at once. */
  public ClusterOptions setEpochInterval(Duration epochInterval) {
    PrivacyLimits.checkDelay("epoch_interval_seconds", epochInterval.toSeconds());
    epochIntervalSeconds = epochInterval.toSeconds();
    return this;
  }

  public ClusterOptions setExpectedPeople(long expectedPeople) {
    this.expectedPeople = expectedPeople;
    return this;
  }

  public ClusterOptions setNameTable(@Nullable Path nameTable) {
    this.nameTable = nameTable;
    return this;
  }

  /**
   * Declares identifier columns of one person (a health number) and of a household (a telephone).
   */
  public ClusterOptions setExtraIdentifiers(List<String> personal, List<String> household) {
    extraIdentifiers = Stream.concat(personal.stream(), household.stream()).toList();
    householdIdentifiers = List.copyOf(household);
    return this;
  }

  public ClusterOptions setDictionary(DataDictionary dictionary) {
    this.dictionary = dictionary;
    return this;
  }

  public ClusterOptions enableStandbyShares(String site) {
    standbySites.add(site);
    return setNodeSetting(site, "standby_shares", true);
  }

  /** Sets a local setting of the nodes whose role, organization or name is {@code selector}. */
  public ClusterOptions setNodeSetting(String selector, String key, Object value) {
    nodeSettings.computeIfAbsent(selector, _ -> new LinkedHashMap<>()).put(key, value);
    return this;
  }

  public ClusterOptions setNetworkSetting(Role role, String key, Object value) {
    networkSettings.computeIfAbsent(role.getLabel(), _ -> new LinkedHashMap<>()).put(key, value);
    return this;
  }

  /**
   * Assigns the nodes whose role, organization or name is {@code selector} to {@code hosts} in
   * turn. The most specific selector applies; other nodes use 127.0.0.1.
   */
  public ClusterOptions setHosts(String selector, List<String> hosts) {
    this.hosts.put(selector, List.copyOf(hosts));
    return this;
  }

  /** Fixes the first port; by default a free range is chosen. */
  public ClusterOptions setFirstPort(@Nullable Integer firstPort) {
    this.firstPort = firstPort;
    return this;
  }

  /**
   * Returns a description without members, and copies the name table into its {@code directory}.
   */
  public NetworkConfig createEmptyNetwork(CertificateAuthority authority, Path directory)
      throws IOException {
    if (nameTable != null) {
      Files.copy(nameTable, directory.resolve(NAME_TABLE_FILE));
    }
    Map<String, JsonNode> settings = new LinkedHashMap<>();
    networkSettings.forEach(
        (role, fields) -> settings.put(role, ConfigFiles.convertToTree(fields)));
    return new NetworkConfig(
        NetworkConfig.FORMAT_VERSION,
        0,
        authority.getCertificatePem(),
        List.of(),
        null,
        List.of(),
        List.of(),
        List.of(),
        null,
        NetworkConfig.computeOrderChecksum(List.of(), List.of(), Map.of()),
        List.of(),
        dictionary,
        new PrivacyLimits(
            maxQueryEpsilon,
            PrivacyLimits.DEFAULT.queryDelta(),
            minCellSize,
            periodEpsilonCap,
            PrivacyLimits.DEFAULT.periodDays(),
            epochIntervalSeconds),
        new LinkageSettings(
            expectedPeople,
            nameTable == null ? null : NAME_TABLE_FILE,
            extraIdentifiers,
            householdIdentifiers),
        settings);
  }
}
