package org.ruvale.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import me.tongfei.progressbar.ProgressBar;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.NodeState;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
    description = "Run a whole network as processes on this machine.",
    subcommands = ClusterInitCommand.class)
public final class ClusterCommand {
  private static final List<String> LINKAGE_DETAILS =
      List.of(
          "records",
          "persons",
          "estimated_precision",
          "estimated_recall",
          "estimated_person_count_error",
          "implausible_cluster_share",
          "oversized_persons",
          "shared_identities",
          "linkage_alarm");

  /** The cluster and those of its nodes that a subcommand acts on. */
  static final class Selection {
    @Option(
        names = "--cluster",
        required = true,
        paramLabel = "DIR",
        description = "The cluster's directory.")
    Path directory;

    @Option(names = "--node", split = ",", paramLabel = "NAME", description = "Only these nodes.")
    List<String> nodeNames = List.of();

    @Option(
        names = "--host",
        split = ",",
        paramLabel = "HOST",
        description = "Only the nodes that 'init --hosts' assigned to this host.")
    List<String> hosts = List.of();

    List<NodeProcess> selectNodes(LocalCluster cluster) {
      List<NodeProcess> nodes =
          nodeNames.isEmpty()
              ? cluster.getNodes()
              : nodeNames.stream().map(cluster::getNode).toList();
      return nodes.stream()
          .filter(node -> hosts.isEmpty() || hosts.contains(node.getDescriptor().host()))
          .toList();
    }
  }

  @Command(
      name = "start",
      description = "Start nodes and wait until they are ready. They outlive this command.")
  void startNodes(
      @Mixin Selection selection,
      @Mixin OutputOption output,
      @Option(names = "--no-wait", description = "Return before the nodes are ready.")
          boolean noWait)
      throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.open(selection.directory);
    List<NodeProcess> nodes = selection.selectNodes(cluster);
    if (noWait) {
      for (NodeProcess node : nodes) {
        node.start();
      }
    } else {
      startWithProgress(cluster, nodes);
    }
    reportChange(cluster, nodes, output, noWait ? "Started" : "Ready:");
  }

  @Command(
      name = "status",
      description = "Show each node's state, the epoch lag and the sites that hold queries up.")
  void showStatus(@Mixin Selection selection, @Mixin OutputOption output)
      throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.open(selection.directory);
    printStatus(cluster, selection.selectNodes(cluster), output);
  }

  @Command(name = "stop", description = "Stop nodes. Their data stays.")
  void stopNodes(@Mixin Selection selection, @Mixin OutputOption output)
      throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.open(selection.directory);
    List<NodeProcess> nodes = selection.selectNodes(cluster);
    cluster.stop(nodes);
    reportChange(cluster, nodes, output, "Stopped");
  }

  public static void startWithProgress(LocalCluster cluster, List<NodeProcess> nodes)
      throws IOException, InterruptedException {
    try (ProgressBar progress =
        ProgressBars.createBuilder("Starting nodes", nodes.size()).build()) {
      cluster.start(nodes, LocalCluster.START_TIMEOUT, progress::stepTo);
    }
  }

  private static void reportChange(
      LocalCluster cluster, List<NodeProcess> nodes, OutputOption output, String label)
      throws IOException, InterruptedException {
    if (output.json) {
      printStatus(cluster, nodes, output);
    } else {
      System.out.println(
          label + " " + nodes.size() + " of " + cluster.getNodes().size() + " nodes");
    }
  }

  private static void printStatus(
      LocalCluster cluster, List<NodeProcess> nodes, OutputOption output)
      throws IOException, InterruptedException {
    List<NodeState> states = new ArrayList<>();
    for (NodeProcess node : nodes) {
      states.add(NodeState.fetch(node));
    }
    Map<String, Object> status = new LinkedHashMap<>();
    status.put("ca_certificate", cluster.getProfile().getCaCertificateFile().toString());
    status.put(
        "gateways",
        cluster.getNetwork().getNodes(Role.GATEWAY).stream()
            .map(NodeDescriptor::getHttpsUri)
            .toList());
    JsonNode rows = OutputOption.convertToTree(states);
    if (!output.json) {
      rows.forEach(row -> row.asObject().retain("name", "role", "pid", "address", "state"));
    }
    status.put("nodes", rows);
    states.stream()
        .filter(state -> state.role() == Role.GATEWAY && state.isReady())
        .findFirst()
        .map(NodeState::details)
        .ifPresent(details -> details.forEachEntry(status::putIfAbsent));
    states.stream()
        .filter(state -> state.role() == Role.SHUFFLER)
        .map(NodeState::details)
        .filter(details -> details != null && details.path("leading").asBoolean(false))
        .findFirst()
        .ifPresent(details ->
            status.put("linkage", details.deepCopy().asObject().retain(LINKAGE_DETAILS)));
    output.printDocument(status);
  }
}
