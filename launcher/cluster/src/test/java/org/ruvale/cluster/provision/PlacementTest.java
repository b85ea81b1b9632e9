package org.ruvale.cluster.provision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.cluster.ClusterOptions;
import org.ruvale.config.Committee;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Placement;
import org.ruvale.config.Role;

class PlacementTest {
  @TempDir Path directory;
  private NetworkAuthority authority;
  private int nodeCount;

  /** Admits all nodes but those of control. */
  @BeforeEach
  void createNetwork() throws IOException {
    Path authorityDirectory = Files.createDirectories(directory.resolve("authority"));
    authority = new NetworkAuthority(authorityDirectory);
    ConfigFiles.write(
        authority.getNetworkFile(),
        new ClusterOptions()
            .createEmptyNetwork(
                CertificateAuthority.create(authorityDirectory), authorityDirectory));
    admitNodes(Role.SITE, "north north");
    admitNodes(Role.SHUFFLER, "mixing mixing");
    admitNodes(Role.LINKER, "linking linking linking");
    admitNodes(Role.AGGREGATOR, "a b c");
    admitNodes(Role.GATEWAY, "a");
  }

  @ParameterizedTest
  @EnumSource(names = {"CONTROL", "GATEWAY"})
  void refusesANodeOfTheLinkageOperator(Role role) throws IOException {
    assertThatThrownBy(() -> admitNodes(role, "linking")).hasMessageContaining("runs linkers");
    admitNodes(Role.CONTROL, "a a b b c");
    assertThatThrownBy(() -> admitNodes(role, "linking")).hasMessageContaining("runs linkers");
    assertThatThrownBy(() -> admitNodes(Role.LINKER, "c")).hasMessageContaining("runs linkers");
  }

  @Test
  void nodesRefuseAnOlderDescriptionUntilTheLinkageOperatorsNodesAreRemoved() throws IOException {
    addNodesUnchecked(Role.CONTROL, "a a a");
    for (String gateway : addNodesUnchecked(Role.GATEWAY, "linking linking")) {
      assertThatThrownBy(this::readNetwork).hasMessageContaining("gateway node " + gateway);
      removeNode(gateway);
    }
    assertThat(readNetwork().getNodes(Role.GATEWAY)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a a a", "a a b", "a a b c", "a a a b c"})
  void refusesANewNetworkWhoseControlDependsOnOneOrganization(String organizations) {
    assertThatThrownBy(() -> admitNodes(Role.CONTROL, organizations))
        .hasMessageContaining("organization a runs")
        .hasMessageContaining("its outage would stop the network");
  }

  @Test
  void replacesAControlMemberButGivesNoOrganizationAMajority() throws IOException {
    List<String> members = admitNodes(Role.CONTROL, "a a b b c");
    admitNodes(Role.CONTROL, "a");
    assertThatThrownBy(() -> removeNode(members.getLast()))
        .hasMessageContaining("a runs 3 of the 5 control nodes");
    removeNode(members.getFirst());
    assertThat(Placement.listControlErrors(readNetwork())).isEmpty();
  }

  @Test
  void spreadsTheControlOfAnOlderNetworkOneMemberAtATime() throws IOException {
    List<String> members = addNodesUnchecked(Role.CONTROL, "a a a a a");
    List<String> successors = List.of("b", "c", "b");
    for (int index = 0; index < successors.size(); index++) {
      assertThat(Placement.listControlErrors(readNetwork())).hasSize(1);
      admitNodes(Role.CONTROL, successors.get(index));
      removeNode(members.get(index));
    }
    assertThat(Placement.listControlErrors(readNetwork())).isEmpty();
  }

  @Test
  void admitsAFourthOperatorAndRetiresOneOfFour() throws IOException {
    admitNodes(Role.CONTROL, "a a b b c");
    assertThatThrownBy(() -> retireOperator("a")).hasMessageContaining("admit a fourth");
    admitNodes(Role.AGGREGATOR, "d d");
    assertThatThrownBy(() -> admitNodes(Role.AGGREGATOR, "e")).hasMessageContaining("at most 4");
    assertThatThrownBy(() -> retireOperator("north"))
        .hasMessageContaining("runs no aggregator node");
    retireOperator("b");
    assertThat(readNetwork().revokedCertificates()).hasSize(1);
    assertThat(readNetwork().getNodes(Role.CONTROL, "b")).hasSize(2);
    admitNodes(Role.AGGREGATOR, "e");
    assertThat(readNetwork().getOperators().listCommittees())
        .extracting(Committee::getName)
        .containsExactlyInAnyOrder("a e c", "a e d", "a d c", "d e c");
    assertThat(readNetwork().aggregatorShareIndexes()).isEqualTo(Map.of("d", 2, "e", 1));

    Path file = authority.getNetworkFile();
    Files.writeString(file, Files.readString(file).replace("  e: 1", "  e: 0"));
    assertThatThrownBy(this::readNetwork).hasMessageContaining("order_checksum");
  }

  @Test
  void refusesALinkerOfARetiredOperator() throws IOException {
    admitNodes(Role.CONTROL, "a a b b c");
    admitNodes(Role.AGGREGATOR, "d");
    retireOperator("d");
    assertThatThrownBy(() -> admitNodes(Role.LINKER, "d"))
        .hasMessageContaining("may run only one of");
  }

  private void retireOperator(String operator) throws IOException {
    authority.editNetwork(editor -> editor.retireOperator(operator));
  }

  @Test
  void warnsUntilTheShufflersAreAtTwoOrganizations() throws IOException {
    admitNodes(Role.CONTROL, "a b c");
    assertThat(Placement.listWarnings(readNetwork()))
        .anyMatch(text -> text.contains("every shuffler"));
    admitNodes(Role.SHUFFLER, "b");
    assertThat(Placement.listWarnings(readNetwork())).noneMatch(text -> text.contains("shuffler"));
  }

  private NetworkConfig readNetwork() {
    return NetworkConfig.read(authority.getNetworkFile());
  }

  private void removeNode(String name) throws IOException {
    authority.editNetwork(editor -> editor.removeNode(name));
  }

  private List<String> admitNodes(Role role, String organizations) throws IOException {
    List<MembershipRequest> requests = createRequests(role, organizations);
    authority.admitMembers(
        requests.stream().map(request -> request.withMixDelay("none")).toList(),
        CertificateAuthority.DEFAULT_VALIDITY);
    return requests.stream().map(MembershipRequest::name).toList();
  }

  /** Writes the description as a release without the placement rules did. */
  private List<String> addNodesUnchecked(Role role, String organizations) throws IOException {
    List<MembershipRequest> requests = createRequests(role, organizations);
    var editor =
        new NetworkEditor(ConfigFiles.read(authority.getNetworkFile(), NetworkConfig.class));
    requests.forEach(editor::admitNode);
    ConfigFiles.write(authority.getNetworkFile(), editor.build());
    return requests.stream().map(MembershipRequest::name).toList();
  }

  private List<MembershipRequest> createRequests(Role role, String organizations)
      throws IOException {
    List<MembershipRequest> requests = new ArrayList<>();
    for (String organization : organizations.split(" ", -1)) {
      int port = 7400 + nodeCount++ * NodeDescriptor.PORT_COUNT;
      var node = new NodeDescriptor("node-" + port, role, organization, "127.0.0.1", port);
      Path requestFile =
          new OrganizationDirectory(directory.resolve(organization))
              .prepareMembers(organization, List.of(node), null);
      RequestFile.readRequests(requestFile).stream()
          .filter(request -> request.name().equals(node.name()))
          .forEach(requests::add);
    }
    return requests;
  }
}
