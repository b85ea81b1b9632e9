package org.ruvale.config;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.FormatMethod;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks a network description and reports all of its errors at once. */
public final class NetworkValidator {
  private static final Pattern NAME = Pattern.compile("[a-z]([a-z0-9-]{0,61}[a-z0-9])?");
  private static final int MIN_CELL_SIZE = 10;

  private final NetworkConfig network;
  private final List<String> errors = new ArrayList<>();

  private NetworkValidator(NetworkConfig network) {
    this.network = network;
  }

  /** Throws {@link ConfigException} unless nodes can run with {@code network}. */
  public static void validate(NetworkConfig network) {
    checkAll(network).throwErrors();
  }

  /** Returns the errors for which {@link #validate} would throw. */
  public static List<String> listErrors(NetworkConfig network) {
    return checkAll(network).errors;
  }

  /** As {@link #validate}, for a description that may still lack required members. */
  public static void validateIncomplete(NetworkConfig network) {
    NetworkValidator validator = new NetworkValidator(network);
    validator.checkFormat();
    validator.checkNames();
    validator.checkTrustBoundaries();
    validator.throwErrors();
  }

  /**
   * Throws {@link ConfigException} unless {@code next} may follow {@code current}. It may lack
   * required members or break a {@link Placement} rule only where {@code current} does, so no edit
   * breaks a running network, and several edits can correct an older one.
   */
  public static void validateEdit(NetworkConfig current, NetworkConfig next) {
    NetworkValidator validator = checkStructure(next);
    if (checkStructure(current).errors.isEmpty()) {
      validator.errors.addAll(Placement.listNewControlErrors(current, next));
    } else if (validator.errors.isEmpty()) {
      validator.errors.addAll(Placement.listControlErrors(next));
    } else {
      validateIncomplete(next);
      validator.errors.clear();
    }
    validator.errors.addAll(Placement.listLinkageOperatorErrors(next));
    validator.errors.removeAll(Placement.listLinkageOperatorErrors(current));
    validator.throwErrors();
  }

  /** Throws {@link ConfigException} unless {@code name} is a DNS label, as certificates need. */
  public static void validateName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new ConfigException(
          "name '%s' must have at most 63 lower-case letters, digits and inner hyphens, and start with a letter"
              .formatted(name));
    }
  }

  private static NetworkValidator checkAll(NetworkConfig network) {
    NetworkValidator validator = checkStructure(network);
    validator.errors.addAll(Placement.listLinkageOperatorErrors(network));
    return validator;
  }

  /** Checks all but the {@link Placement} rules. */
  private static NetworkValidator checkStructure(NetworkConfig network) {
    NetworkValidator validator = new NetworkValidator(network);
    validator.checkFormat();
    validator.checkNames();
    validator.checkTopology();
    validator.checkTrustBoundaries();
    validator.checkLimits();
    validator.checkExcludedSites();
    return validator;
  }

  private void throwErrors() {
    if (!errors.isEmpty()) {
      throw new ConfigException("invalid network description:\n  " + String.join("\n  ", errors));
    }
  }

  private void checkFormat() {
    check(
        network.formatVersion() >= 1 && network.formatVersion() <= NetworkConfig.FORMAT_VERSION,
        "format_version is %d, expected 1 to %d",
        network.formatVersion(),
        NetworkConfig.FORMAT_VERSION);
    check(
        (network.formatVersion() == 1 && network.orderChecksum() == null)
            || NetworkConfig.computeOrderChecksum(
                    network.sites(), network.aggregatorOperators(), network.getLaterShareIndexes())
                .equals(network.orderChecksum()),
        "sites and aggregator_operators do not match order_checksum. Stored data refers to their order: undo the edit, and add members only with 'ruvale network admit'");
  }

  private void checkNames() {
    List<String> organizations = network.organizations().stream().map(Organization::name).toList();
    checkUniqueNames("organizations", organizations);
    checkUniqueNames("sites", network.sites());
    checkUniqueNames("aggregator_operators", network.aggregatorOperators());
    checkShareIndexes();
    checkUniqueNames("nodes", network.nodes().stream().map(NodeDescriptor::name).toList());
    for (NodeDescriptor node : network.nodes()) {
      check(
          organizations.contains(node.organization()),
          "node %s names the unknown organization %s",
          node.name(),
          node.organization());
    }
  }

  private void checkShareIndexes() {
    AggregatorOperators operators = network.getOperators();
    check(
        operators.listActive().size() <= AggregatorOperators.MAX_ACTIVE_COUNT,
        "%s run aggregator nodes, expected at most %d organizations. Run 'ruvale network retire-operator' first",
        operators.listActive(),
        AggregatorOperators.MAX_ACTIVE_COUNT);
    for (String operator : network.aggregatorOperators()) {
      int shareIndex = operators.getShareIndex(operator);
      check(
          shareIndex >= 0 && shareIndex < Committee.SIZE,
          "aggregator_share_indexes needs a value from 0 to 2 for %s",
          operator);
    }
    for (int shareIndex = 0; shareIndex < Committee.SIZE; shareIndex++) {
      check(
          operators.listActive(shareIndex).size() < Committee.SIZE,
          "%s all have share index %d, so together they lack a noise key",
          operators.listActive(shareIndex),
          shareIndex);
    }
  }

  private void checkExcludedSites() {
    List<String> excluded = network.listExcludedSites();
    check(
        excluded.isEmpty()
            || (network.sites().containsAll(excluded) && !excluded.containsAll(network.sites())),
        "settings.shuffler.excluded_sites is %s, expected some but not all of the sites %s",
        excluded,
        network.sites());
  }

  private void checkUniqueNames(String field, List<String> names) {
    Set<String> seen = new HashSet<>();
    for (String name : names) {
      check(NAME.matcher(name).matches(), "%s: '%s' is not a lower-case DNS label", field, name);
      check(seen.add(name), "%s: '%s' occurs twice", field, name);
    }
  }

  private void checkTopology() {

    check(!network.sites().isEmpty(), "sites is empty");
    check(
        getOperators(Role.SITE).equals(Set.copyOf(network.sites())),
        "sites must list exactly the organizations of the site nodes");
    check(
        getOperators(Role.AGGREGATOR).size() >= Committee.SIZE
            && network.aggregatorOperators().containsAll(getOperators(Role.AGGREGATOR)),
        "aggregator_operators must list three organizations or more, with those of the aggregator nodes");
    for (String site : network.sites()) {
      check(network.getNodes(Role.SITE, site).size() >= 2, "site %s needs two replicas", site);
    }
    checkNodeCount(Role.SHUFFLER, 2);
    checkNodeCount(Role.LINKER, 3);
    checkNodeCount(Role.CONTROL, 3);
    checkNodeCount(Role.GATEWAY, 1);
    Set<String> addresses = new HashSet<>();
    for (NodeDescriptor node : network.nodes()) {
      check(node.role() != Role.ADMIN, "node %s: admin is not a node role", node.name());
      check(
          node.port() > 0 && node.monitoringPort() <= 0xffff,
          "node %s: port %d is out of range",
          node.name(),
          node.port());
      for (int port = node.port(); port <= node.monitoringPort(); port++) {
        String address = node.host() + ":" + port;
        check(addresses.add(address), "node %s: another node uses %s", node.name(), address);
      }
    }
  }

  private void checkNodeCount(Role role, int minimum) {
    int count = network.getNodes(role).size();
    check(count >= minimum, "%d %s nodes, expected at least %d", count, role.getLabel(), minimum);
  }

  /**
   * Sites, the linkage operator, and shuffler and aggregator operators must be disjoint. A retired
   * operator still knows the layouts.
   */
  private void checkTrustBoundaries() {
    Set<String> seen = new HashSet<>();
    Stream.of(
            getOperators(Role.SITE),
            getOperators(Role.LINKER),
            Sets.union(
                getOperators(Role.SHUFFLER, Role.AGGREGATOR),
                Set.copyOf(network.aggregatorOperators())))
        .flatMap(Set::stream)
        .forEach(organization ->
            check(
                seen.add(organization),
                "organization %s may run only one of: a site, linkers, shufflers and aggregators",
                organization));
  }

  private void checkLimits() {
    PrivacyLimits privacy = network.privacy();
    check(
        privacy.minCellSize() >= MIN_CELL_SIZE,
        "privacy.min_cell_size is %d, expected at least %d",
        privacy.minCellSize(),
        MIN_CELL_SIZE);
    check(privacy.maxQueryEpsilon().signum() > 0, "privacy.max_query_epsilon must be positive");
    check(
        privacy.queryDelta().signum() > 0 && privacy.queryDelta().compareTo(BigDecimal.ONE) < 0,
        "privacy.query_delta must lie between 0 and 1");
    check(privacy.periodDays() > 0, "privacy.period_days must be positive");
    check(
        privacy.periodEpsilonCap() != null || network.isOnLoopback(),
        "privacy.period_epsilon_cap is required unless all nodes are on loopback");
    try {
      PrivacyLimits.checkDelay("epoch_interval_seconds", network.getEpochInterval().toSeconds());
    } catch (IllegalArgumentException e) {
      errors.add("privacy." + e.getMessage());
    }

    for (Organization site : network.organizations()) {
      Long seconds = site.mixDelaySeconds();
      check(
          seconds == null || (seconds >= 0 && seconds <= PrivacyLimits.MAX_DELAY.toSeconds()),
          "mix_delay_seconds of %s must lie between 0 and %d",
          site.name(),
          PrivacyLimits.MAX_DELAY.toSeconds());
    }

    check(network.linkage().expectedPeople() > 0, "linkage.expected_people must be positive");
    check(
        network.linkage().extraIdentifiers().size() <= LinkageSettings.MAX_EXTRA_IDENTIFIERS,
        "linkage.extra_identifiers may have at most %s columns",
        LinkageSettings.MAX_EXTRA_IDENTIFIERS);
    check(
        network.linkage().extraIdentifiers().containsAll(network.linkage().householdIdentifiers()),
        "linkage.household_identifiers must be listed in extra_identifiers");
  }

  private Set<String> getOperators(Role... roles) {
    return Stream.of(roles)
        .flatMap(role -> network.getNodes(role).stream())
        .map(NodeDescriptor::organization)
        .collect(Collectors.toSet());
  }

  @FormatMethod
  private void check(boolean condition, String format, Object... arguments) {
    if (!condition) {
      errors.add(String.format(format, arguments));
    }
  }
}
