package org.ruvale.integration;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.nio.file.Path;
import java.time.Clock;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.node.NodeContext;
import org.ruvale.node.TestNodeContexts;
import org.ruvale.security.Principal;
import org.ruvale.site.audit.AuditLog;
import org.ruvale.site.audit.ShareAuthorizer;
import org.ruvale.wire.ControlServiceGrpc;
import org.ruvale.wire.SiteShareRequest;

/** A site replica's authorizer that has read control's state once, and whose watch then fails. */
final class LaggingReplica implements AutoCloseable {
  private final NodeContext context;
  private final ControlClient control;
  private final ShareAuthorizer authorizer;

  LaggingReplica(Path configFile, Path auditDirectory) {
    context = TestNodeContexts.readContext(configFile);
    control =
        new ControlClient(
            () ->
                context.network().getNodes(Role.CONTROL).stream()
                    .map(NodeDescriptor::name)
                    .toList(),
            name ->
                ClientInterceptors.intercept(
                    context.channels().getChannel(context.network().getNode(name)),
                    new WatchDropper()),
            null);
    control.readState();
    authorizer =
        new ShareAuthorizer(
            context,
            control,
            new AuditLog(auditDirectory, context.self().name(), Clock.systemUTC()));
  }

  void authorizeRequest(SiteShareRequest.Builder request) {
    authorizer.authorizeRequest(
        Principal.fromNode(context.network().getNode("aggregator-a-1")), request.build());
  }

  @Override
  public void close() {
    control.close();
    context.channels().close();
  }

  private static final class WatchDropper implements ClientInterceptor {
    @Override
    public <RequestT, ResponseT> ClientCall<RequestT, ResponseT> interceptCall(
        MethodDescriptor<RequestT, ResponseT> method, CallOptions options, Channel next) {
      if (method == ControlServiceGrpc.getWatchMethod()) {
        throw Status.UNAVAILABLE.asRuntimeException();
      }
      return next.newCall(method, options);
    }
  }
}
