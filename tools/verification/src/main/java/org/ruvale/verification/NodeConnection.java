package org.ruvale.verification;

import java.nio.file.Path;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.provision.NodeDirectory;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.Role;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.rpc.RpcChannels;
import org.ruvale.security.TlsIdentity;

/** Connects to a local cluster with the certificate of one of its nodes, to see what that sees. */
public final class NodeConnection implements AutoCloseable {
  private final RpcChannels channels;
  private final ControlClient control;

  public NodeConnection(LocalCluster cluster, Role role) {
    NetworkConfig network = cluster.getNetwork();
    Path credentials = cluster.getNodes(role).getFirst().getDirectory().path();
    channels =
        new RpcChannels(
            new TlsIdentity(
                credentials.resolve(NodeDirectory.CERTIFICATE_FILE),
                credentials.resolve(NodeDirectory.PRIVATE_KEY_FILE),
                () -> network));
    control = ControlClient.create(() -> network, channels, null);
  }

  public RpcChannels getChannels() {
    return channels;
  }

  public ControlClient getControl() {
    return control;
  }

  @Override
  public void close() {
    control.close();
    channels.close();
  }
}
