package org.ruvale.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.ruvale.cluster.ClusterOptions;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = "Create the keys, certificates and configuration of a local cluster.")
final class ClusterInitCommand implements Callable<Integer> {
  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "DIR",
      description = "A new or empty directory.")
  Path directory;

  @Option(
      names = "--sites",
      split = ",",
      paramLabel = "NAME",
      description = "The sites (default: 14 hospitals and 3 registries).")
  List<String> sites = ClusterOptions.DEFAULT_SITES;

  @Mixin NetworkOptions networkOptions;

  @Option(
      names = "--aggregator-operators",
      paramLabel = "N",
      defaultValue = "3",
      description = "3 (default), or 4, of which any three answer queries.")
  int aggregatorOperatorCount;

  @Option(
      names = "--standby-shares",
      split = ",",
      paramLabel = "SITE",
      description = "Sites that keep standby shares at the aggregators.")
  List<String> standbySites = List.of();

  @Option(
      names = "--nodes",
      paramLabel = "ROLE=N",
      description = "The node count of a role; for site and aggregator, of each organization.")
  Map<Role, Integer> nodeCounts = new LinkedHashMap<>();

  @Option(
      names = "--organizations",
      paramLabel = "ROLE=N",
      description =
          "Divide the nodes of control, gateway or shuffler among N organizations: ROLE-a, ROLE-b, and so on.")
  Map<Role, Integer> organizationCounts = new LinkedHashMap<>();

  @Option(
      names = "--set",
      paramLabel = "NODES.KEY=VALUE",
      description = "A local setting of a role, an organization or a node.")
  Map<String, String> nodeSettings = new LinkedHashMap<>();

  @Option(
      names = "--hosts",
      paramLabel = "NODES=HOST,...",
      description =
          "Assign the nodes of a role, an organization or one node to hosts in turn (default: 127.0.0.1).")
  Map<String, String> hosts = new LinkedHashMap<>();

  @Option(
      names = "--first-port",
      paramLabel = "N",
      description = "The first of four ports for each node (default: a free range).")
  @Nullable Integer firstPort;

  @Override
  public Integer call() throws IOException {
    ClusterOptions options =
        new ClusterOptions()
            .setSites(sites)
            .setFirstPort(firstPort)
            .setAggregatorOperatorCount(aggregatorOperatorCount);
    networkOptions.applyTo(options);
    standbySites.forEach(options::enableStandbyShares);
    nodeCounts.forEach(options::setNodeCount);
    organizationCounts.forEach(options::setOrganizationCount);
    hosts.forEach((selector, names) -> options.setHosts(selector, List.of(names.split(","))));
    nodeSettings.forEach((name, value) -> {
      List<String> parts = NetworkOptions.splitSettingName(name);
      options.setNodeSetting(parts.getFirst(), parts.getLast(), ConfigFiles.parseTree(value));
    });
    LocalCluster cluster = LocalCluster.initialize(directory, options);
    System.out.printf(
        "Initialized %d nodes for %d sites in %s%n",
        cluster.getNodes().size(), sites.size(), cluster.getDirectory());
    return 0;
  }
}
