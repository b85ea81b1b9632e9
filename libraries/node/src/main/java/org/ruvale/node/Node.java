package org.ruvale.node;

import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.ruvale.config.ConfigException;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.Role;
import org.ruvale.rpc.AccessPolicy;
import org.ruvale.rpc.Caller;
import org.ruvale.security.SecretFiles;
import org.ruvale.version.Versions;
import org.ruvale.wire.NodeServiceGrpc;
import org.ruvale.wire.NodeStatus;
import org.ruvale.wire.NodeStatusRequest;

/** A running node: one role with its RPC server, monitoring and locked data directory. */
public final class Node implements AutoCloseable {
  private final NodeContext context;
  private final FileChannel lockFile;
  private final RoleServer role;
  private final MonitoringServer monitoring;
  private final Thread diskProbeThread;
  private final ScheduledExecutorService reloader =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("network-reload").daemon().factory());

  /**
   * Starts the node that {@code configFile} describes, with the role that {@code createRole}
   * returns.
   *
   * @param checkSettings throws for a changed description whose settings a role would refuse
   */
  public Node(
      Path configFile,
      Function<NodeContext, RoleServer> createRole,
      Consumer<NetworkConfig> checkSettings)
      throws IOException {
    context = new NodeContext(configFile);
    lockFile = lockDirectory(context.dataDirectory());
    addResourceChecks(context);
    role = createRole.apply(context);
    context
        .rpcServer()
        .register(
            new StatusService(),
            new AccessPolicy().allow(NodeServiceGrpc.getGetStatusMethod(), Role.values()));
    role.start();
    context.rpcServer().start();
    diskProbeThread = context.getDiskProbe().startProbes(context);
    monitoring = new MonitoringServer(context, role);
    Runnable reload = Loops.continueOnFailure(() -> context.reloadNetwork(checkSettings));
    Runnable logHealth = Loops.continueOnFailure(context.getHealth()::logChanges);
    var _ =
        reloader.scheduleWithFixedDelay(
            () -> {
              reload.run();
              logHealth.run();
            },
            0,
            1,
            TimeUnit.SECONDS);
  }

  public NodeContext getContext() {
    return context;
  }

  public boolean isReady() {
    return role.isReady() && !context.getHealth().isBlocked();
  }

  private static void addResourceChecks(NodeContext context) {
    var checks = new ResourceChecks(context.getHealth(), context.metrics(), context.clock());
    checks.addExpiryChecks(
        context.tls().getCertificate().getNotAfter().toInstant(),
        context.tls().getAuthority().getNotAfter().toInstant());
    checks.addDiskChecks(context.dataDirectory().toFile()::getUsableSpace);
    context
        .getHealth()
        .addCheck(
            "certificate_refused",
            NodeHealth.Severity.ERROR,
            () -> !context.tls().isMember(context.tls().getCertificate()));
    String trustedAuthorities = context.network().caCertificate();
    context
        .getHealth()
        .addCheck(
            "restart_required",
            NodeHealth.Severity.WARNING,
            () ->
                !context.network().caCertificate().equals(trustedAuthorities)
                    || context.getNetworkFile().needsRestart());
    context
        .getHealth()
        .addCheck(
            "description_refused",
            NodeHealth.Severity.WARNING,
            context.getNetworkFile()::isRefused);
  }

  /** Locks a data directory until the returned channel is closed. */
  public static FileChannel lockDirectory(Path directory) throws IOException {
    SecretFiles.createDirectory(directory);
    FileChannel channel =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new ConfigException("another process uses the data directory " + directory);
    }
    return channel;
  }

  @Override
  public void close() throws IOException {
    reloader.shutdownNow();
    diskProbeThread.interrupt();
    monitoring.close();
    context.rpcServer().close();
    role.close();
    context.channels().close();
    lockFile.close();
  }

  private final class StatusService extends NodeServiceGrpc.NodeServiceImplBase {
    @Override
    public void getStatus(NodeStatusRequest request, StreamObserver<NodeStatus> response) {
      var status = NodeStatus.newBuilder().setReady(isReady());
      if (Caller.get().role() == Role.ADMIN) {
        status
            .setVersion(Versions.RELEASE)
            .setNetworkVersion(context.network().version())
            .addAllErrors(context.getHealth().listErrors())
            .addAllWarnings(context.getHealth().listWarnings());
      }
      response.onNext(status.build());
      response.onCompleted();
    }
  }
}
