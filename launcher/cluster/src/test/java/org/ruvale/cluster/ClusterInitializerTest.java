package org.ruvale.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.cluster.provision.NetworkAuthority;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.Role;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

class ClusterInitializerTest {
  @TempDir Path directory;

  @Test
  void defaultsSurviveTheLossOfAnyOneNode() throws Exception {
    NetworkConfig network = LocalCluster.initialize(directory, new ClusterOptions()).getNetwork();

    assertThat(network.sites())
        .hasSize(17)
        .allMatch(site -> network.getNodes(Role.SITE, site).size() == 2);
    assertThat(network.aggregatorOperators())
        .hasSize(3)
        .allMatch(operator -> network.getNodes(Role.AGGREGATOR, operator).size() == 2);
    assertThat(network.nodes()).hasSize(52).allMatch(node -> node.host().equals("127.0.0.1"));
  }

  @Test
  void reportsAllErrorsAndLeavesTheDirectoryEmpty() {
    ClusterOptions options =
        createOptions()
            .setMinCellSize(9)
            .setExtraIdentifiers(
                IntStream.range(0, 9).mapToObj(index -> "id_" + index).toList(), List.of())
            .setNodeCount(Role.SITE, 1)
            .setNetworkSetting(Role.SHUFFLER, "excluded_sites", List.of("misspelled"))
            .setHosts("gateway", List.of("gateway.example"));

    assertThatThrownBy(() -> LocalCluster.initialize(directory, options))
        .hasMessageContainingAll(
            "min_cell_size is 9",
            "extra_identifiers may have at most 8 columns",
            "site a needs two replicas",
            "excluded_sites is [misspelled]",
            "period_epsilon_cap is required");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void descriptionWithoutEpochIntervalHasADayUnlessItIsOnLoopback() throws Exception {
    LocalCluster.initialize(directory, createOptions().setPeriodEpsilonCap(BigDecimal.TEN));
    Path file = directory.resolve("network.yaml");
    String field = "  epoch_interval_seconds: 0\n";
    String local = Files.readString(file);
    String remote = local.replace("127.0.0.1", "node.example");

    assertThat(readEpochInterval(remote)).isZero();
    assertThat(readEpochInterval(remote.replace(field, ""))).hasHours(24);
    assertThat(readEpochInterval(local.replace(field, ""))).isZero();
    // The fields of release 0.1.0.
    assertThat(readEpochInterval(remote.replace(field, "  mix_delay_seconds: 3600\n"))).hasHours(1);
    assertThat(readEpochInterval(remote.replace(field, "  cover_period_seconds: 7200\n")))
        .hasHours(2);
    assertThatThrownBy(
            () -> readEpochInterval(local.replace(field, "  epoch_interval_seconds: -1\n")))
        .hasMessageContaining("privacy.epoch_interval_seconds is -1");
  }

  private Duration readEpochInterval(String description) throws Exception {
    return NetworkConfig.read(Files.writeString(directory.resolve("network.yaml"), description))
        .getEpochInterval();
  }

  @Test
  void refusesToOverwriteACluster() throws Exception {
    LocalCluster.initialize(directory, createOptions());

    assertThatThrownBy(() -> LocalCluster.initialize(directory, createOptions()))
        .hasMessageContaining("is not empty");
    assertThat(LocalCluster.open(directory).getNetwork().sites()).containsExactly("a");
  }

  @Test
  void refusesNamesThatAreNotDnsLabels() {
    assertThatThrownBy(() ->
            LocalCluster.initialize(directory, new ClusterOptions().setSites(List.of("../a"))))
        .hasMessageContaining("'../a'");
  }

  @Test
  void refusesDescriptionsThatCrossTrustBoundariesOrHaveUnknownOrMissingFields() throws Exception {
    LocalCluster.initialize(directory, createOptions());
    Path file = directory.resolve("network.yaml");
    String description = Files.readString(file);

    Files.writeString(
        file, description.replace("organization: \"linker\"", "organization: \"shuffler\""));
    assertThatThrownBy(() -> NetworkConfig.read(file))
        .hasMessageContaining("organization shuffler may run only one of");
    Files.writeString(file, description.replace("min_cell_size", "min_cell"));
    assertThatThrownBy(() -> NetworkConfig.read(file)).hasMessageContaining("min_cell");
    Files.writeString(file, description.replace("revoked_certificates: []\n", ""));
    assertThatThrownBy(() -> NetworkConfig.read(file))
        .hasMessageContaining("revoked_certificates is required");
  }

  @Test
  void refusesARepeatedField() throws Exception {
    LocalCluster.initialize(directory, createOptions());
    Path file = directory.resolve("network.yaml");
    String description = Files.readString(file);
    Files.writeString(file, description + "revoked_certificates: []\n");
    assertThatThrownBy(() -> NetworkConfig.read(file))
        .hasMessageContainingAll("Duplicate", "revoked_certificates");
    Files.writeString(
        file,
        description.replace("  min_cell_size: 10\n", "  min_cell_size: 20\n  min_cell_size: 10\n"));
    assertThatThrownBy(() -> NetworkConfig.read(file))
        .hasMessageContainingAll("Duplicate", "min_cell_size");
  }

  @Test
  void neitherReadsNorEditsADescriptionWithAnotherOrder() throws Exception {
    LocalCluster.initialize(directory, new ClusterOptions().setSites(List.of("north", "south")));
    Path file = directory.resolve("network.yaml");
    String description = Files.readString(file);
    for (String field : List.of("sites", "aggregator_operators")) {
      ObjectNode edited = ConfigFiles.parseTree(description).asObject();
      ArrayNode names = edited.withArray(field);
      ConfigFiles.write(file, edited.set(field, names.add(names.remove(0))));
      assertThatThrownBy(() -> NetworkConfig.read(file)).hasMessageContaining("order_checksum");
      assertThatThrownBy(() -> new NetworkAuthority(directory).editNetwork(_ -> {}))
          .hasMessageContaining("order_checksum");
    }
  }

  private static ClusterOptions createOptions() {
    return new ClusterOptions().setSites(List.of("a"));
  }
}
