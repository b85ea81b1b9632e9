package org.ruvale.config;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** The rules for which organizations run control, the gateways and the shufflers. */
public final class Placement {
  private Placement() {}

  /** The batch log, which control and gateways read, would tell the linker each mix's sites. */
  static List<String> listLinkageOperatorErrors(NetworkConfig network) {
    Multiset<String> linkageOperators = countNodes(network, Role.LINKER);
    return Stream.of(Role.CONTROL, Role.GATEWAY)
        .flatMap(role -> network.getNodes(role).stream())
        .filter(node -> linkageOperators.contains(node.organization()))
        .map(node ->
            "organization %s runs linkers, so it may not run the %s node %s. Admit a node of another organization in its place, and run 'ruvale network remove' on this one"
                .formatted(node.organization(), node.role().getLabel(), node.name()))
        .toList();
  }

  /** Describes each organization without which control has no majority, and the remedy. */
  public static List<String> listControlErrors(NetworkConfig network) {
    Multiset<String> members = countNodes(network, Role.CONTROL);
    return members.elementSet().stream()
        .filter(organization -> 2 * members.count(organization) >= members.size())
        .map(organization -> describeControlShare(organization, members))
        .toList();
  }

  /**
   * As {@link #listControlErrors}, for an edit of a running network. An organization may have half
   * of the members, as it can between the two edits that replace one. It may keep a majority, so
   * that a network from before this rule can move its members one at a time.
   */
  static List<String> listNewControlErrors(NetworkConfig current, NetworkConfig next) {
    Multiset<String> currentMembers = countNodes(current, Role.CONTROL);
    Multiset<String> members = countNodes(next, Role.CONTROL);
    return members.elementSet().stream()
        .filter(name -> hasMajority(name, members) && !hasMajority(name, currentMembers))
        .map(organization -> describeControlShare(organization, members))
        .toList();
  }

  /** Describes each organization whose outage would stop a part of the network, and the remedy. */
  public static List<String> listWarnings(NetworkConfig network) {
    return Stream.of(
            listControlErrors(network).stream(),
            describeOnlyOperator(network, Role.SHUFFLER, "acknowledgements and epochs"),
            describeOnlyOperator(network, Role.GATEWAY, "queries"))
        .flatMap(Function.identity())
        .toList();
  }

  private static Stream<String> describeOnlyOperator(
      NetworkConfig network, Role role, String work) {
    Set<String> organizations = countNodes(network, role).elementSet();
    return organizations.stream()
        .filter(_ -> organizations.size() == 1)
        .map(organization ->
            "organization %s runs every %s, so its outage would stop %s. Admit a %s of another organization"
                .formatted(organization, role.getLabel(), work, role.getLabel()));
  }

  private static boolean hasMajority(String organization, Multiset<String> members) {
    return 2 * members.count(organization) > members.size();
  }

  private static String describeControlShare(String organization, Multiset<String> members) {
    return "organization %s runs %d of the %d control nodes, so its outage would stop the network. Admit control nodes of other organizations, or remove some of its own, until each has fewer than half"
        .formatted(organization, members.count(organization), members.size());
  }

  private static Multiset<String> countNodes(NetworkConfig network, Role role) {
    return network.getNodes(role).stream()
        .map(NodeDescriptor::organization)
        .collect(ImmutableMultiset.toImmutableMultiset());
  }
}
