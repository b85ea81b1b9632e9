package org.ruvale.integration;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.cluster.AdminClient;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.NodeState;
import org.ruvale.cluster.provision.NodeDirectory;
import org.ruvale.config.Role;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.rpc.RpcChannels;
import org.ruvale.security.TlsIdentity;

/** A provisioned network of which only control runs. Tests act as the other nodes. */
final class ControlTestCluster implements AutoCloseable {
  final LocalCluster local;
  final AdminClient admin;
  private final List<AutoCloseable> resources = new ArrayList<>();

  ControlTestCluster(Path directory) throws Exception {
    local = LocalCluster.initialize(directory, TestCluster.createOptions());
    admin = new AdminClient(local.getProfile());
    resources.add(admin);
    try {
      startControl();
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** Starts the control nodes that are not running, and waits until all are ready. */
  void startControl() throws Exception {
    local.start(local.getNodes(Role.CONTROL), Duration.ofMinutes(2), _ -> {});
  }

  RpcChannels openChannels(String nodeName) {
    Path directory = local.getNode(nodeName).getDirectory().path();
    RpcChannels channels =
        new RpcChannels(
            new TlsIdentity(
                directory.resolve(NodeDirectory.CERTIFICATE_FILE),
                directory.resolve(NodeDirectory.PRIVATE_KEY_FILE),
                local::getNetwork));
    resources.add(channels);
    return channels;
  }

  ControlClient connectAs(String nodeName) {
    return connectAs(nodeName, null);
  }

  ControlClient connectAs(String nodeName, @Nullable Path positionFile) {
    ControlClient client =
        ControlClient.create(local::getNetwork, openChannels(nodeName), positionFile);
    resources.add(client);
    return client;
  }

  NodeProcess findLeader() throws InterruptedException {
    admin.getControl().readState();
    for (NodeProcess node : local.getNodes(Role.CONTROL)) {
      NodeState state = NodeState.fetch(node);
      if (state.isReady() && state.details().path("leader").asString().equals(state.name())) {
        return node;
      }
    }
    throw new AssertionError("no control node reports that it leads");
  }

  @Override
  public void close() throws Exception {
    local.stop();
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }
}
