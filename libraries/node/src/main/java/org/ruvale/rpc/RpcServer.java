package org.ruvale.rpc;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.BindableService;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.Status;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.util.MutableHandlerRegistry;
import io.grpc.util.TransmitStatusRuntimeExceptionInterceptor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.ruvale.security.Principal;
import org.ruvale.security.TlsIdentity;

/**
 * A node's mutual-TLS gRPC server. Every call passes an {@link AccessPolicy}. A handler may throw
 * {@link io.grpc.StatusRuntimeException} to fail its call with that status.
 */
public final class RpcServer implements AutoCloseable {
  private final MutableHandlerRegistry services = new MutableHandlerRegistry();
  private final Set<String> nonBlockingMethods = ConcurrentHashMap.newKeySet();
  private final ExecutorService handlerExecutor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("rpc-handler-", 0).daemon().factory());
  private final TlsIdentity identity;
  private final Server server;

  public RpcServer(InetSocketAddress address, TlsIdentity identity) {
    this.identity = identity;
    server =
        NettyServerBuilder.forAddress(
                address,
                TlsServerCredentials.newBuilder()
                    .keyManager(identity.getKeyManager())
                    .trustManager(identity.getTrustManager())
                    .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
                    .build())
            .fallbackHandlerRegistry(services)
            .directExecutor()
            .callExecutor(this::selectExecutor)
            .maxInboundMessageSize(RpcChannels.MAX_MESSAGE_BYTES)
            .flowControlWindow(RpcChannels.FLOW_CONTROL_WINDOW_BYTES)
            .permitKeepAliveTime(1, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .keepAliveTime(30, TimeUnit.SECONDS)
            .build();
  }

  /** Adds a service, before or after {@link #start}. */
  public void register(BindableService service, AccessPolicy policy) {
    services.addService(
        ServerInterceptors.intercept(
            service,
            TransmitStatusRuntimeExceptionInterceptor.instance(),
            new ProtocolVersionCheck(),
            new Authorizer(identity, policy)));
  }

  /**
   * Runs the handler and the callbacks of {@code method} on the event loop, which saves three
   * thread wake-ups for each call. They must not block.
   */
  public void markNonBlocking(MethodDescriptor<?, ?> method) {
    nonBlockingMethods.add(method.getFullMethodName());
  }

  public void start() throws IOException {
    server.start();
  }

  @Override
  public void close() {
    server.shutdownNow();
  }

  private <RequestT, ResponseT> Executor selectExecutor(
      ServerCall<RequestT, ResponseT> call, Metadata headers) {
    return nonBlockingMethods.contains(call.getMethodDescriptor().getFullMethodName())
        ? MoreExecutors.directExecutor()
        : handlerExecutor;
  }

  private record Authorizer(TlsIdentity identity, AccessPolicy policy)
      implements ServerInterceptor {
    @Override
    public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
        ServerCall<RequestT, ResponseT> call,
        Metadata headers,
        ServerCallHandler<RequestT, ResponseT> next) {
      Status refusal;
      try {
        Principal caller =
            identity.authenticatePeer(
                requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION)));
        if (policy.isAllowed(call.getMethodDescriptor(), caller)) {
          return Contexts.interceptCall(
              Context.current().withValue(Caller.KEY, caller),
              new MemberServerCall<>(call, identity),
              headers,
              next);
        }
        refusal =
            Status.PERMISSION_DENIED.withDescription(
                caller.name() + " may not call " + call.getMethodDescriptor().getFullMethodName());
      } catch (SSLPeerUnverifiedException e) {
        refusal = Status.UNAUTHENTICATED.withDescription(e.getMessage());
      }
      call.close(refusal, new Metadata());
      return new ServerCall.Listener<>() {};
    }
  }
}
