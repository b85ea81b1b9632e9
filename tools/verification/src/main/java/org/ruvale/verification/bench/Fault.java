package org.ruvale.verification.bench;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.Role;

/** The nodes that a phase kills and pauses. */
record Fault(LocalCluster cluster, List<NodeProcess> killed, List<NodeProcess> paused) {
  private static final String CONTROL_LEADER = "control-leader";

  /** Resolves the phase's targets, which must run on this machine. */
  Fault(LocalCluster cluster, Phase phase) throws InterruptedException {
    this(cluster, findNodes(cluster, phase.killTarget), findNodes(cluster, phase.pauseTarget));
  }

  void injectFault() throws IOException, InterruptedException {
    for (NodeProcess node : paused) {
      node.pause();
    }
    for (NodeProcess node : killed) {
      node.kill();
    }
  }

  /** Resumes and restarts the nodes, and waits until they are ready. */
  void repairFault() throws IOException, InterruptedException {
    for (NodeProcess node : paused) {
      node.resume();
    }
    cluster.start(listNodes(), LocalCluster.START_TIMEOUT, _ -> {});
  }

  List<NodeProcess> listNodes() {
    return Stream.concat(killed.stream(), paused.stream()).toList();
  }

  private static List<NodeProcess> findNodes(LocalCluster cluster, @Nullable String name)
      throws InterruptedException {
    if (CONTROL_LEADER.equals(name)) {
      return List.of(
          NodeMonitor.findLeader(cluster.getNodes(Role.CONTROL))
              .orElseThrow(() -> new IllegalStateException("control has no leader")));
    }
    List<NodeProcess> nodes =
        cluster.getNodes().stream()
            .filter(node ->
                node.getDescriptor().name().equals(name)
                    || node.getDescriptor().organization().equals(name))
            .toList();
    checkArgument(
        name == null
            || (!nodes.isEmpty()
                && nodes.stream().allMatch(node -> node.findProcess().isPresent())),
        "'%s' is not a node or an organization that runs on this machine",
        name);
    return nodes;
  }
}
