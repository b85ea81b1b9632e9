package org.ruvale.rpc;

import static java.util.Objects.requireNonNull;

import io.grpc.CallCredentials;
import io.grpc.CompositeChannelCredentials;
import io.grpc.ConnectivityState;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.node.Loops;
import org.ruvale.security.TlsIdentity;

/** Shared mutual-TLS gRPC channels, one for each peer. Callers set their own deadlines. */
public final class RpcChannels implements AutoCloseable {
  public static final int MAX_MESSAGE_BYTES = 64 << 20;
  static final int FLOW_CONTROL_WINDOW_BYTES = 4 << 20;
  private static final long RECONNECT_INTERVAL_MILLIS = 300;

  private final TlsIdentity identity;
  private final Map<NodeDescriptor, ManagedChannel> channels = new ConcurrentHashMap<>();
  private final ScheduledExecutorService reconnector =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("rpc-reconnect").daemon().factory());

  public RpcChannels(TlsIdentity identity) {
    this.identity = identity;
    var _ =
        reconnector.scheduleWithFixedDelay(
            Loops.continueOnFailure(this::reconnectFailedChannels),
            RECONNECT_INTERVAL_MILLIS,
            RECONNECT_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** Returns the channel to {@code node}; the handshake verifies that the server is that node. */
  public ManagedChannel getChannel(NodeDescriptor node) {
    return channels.computeIfAbsent(node, this::openChannel);
  }

  private ManagedChannel openChannel(NodeDescriptor node) {
    return NettyChannelBuilder.forAddress(
            node.host(),
            node.rpcPort(),
            CompositeChannelCredentials.create(
                TlsChannelCredentials.newBuilder()
                    .keyManager(identity.getKeyManager())
                    .trustManager(identity.getTrustManager(node))
                    .build(),
                new ServerCheck(node)))
        .proxyDetector(_ -> null)
        .disableServiceConfigLookUp()
        .disableRetry()
        .intercept(new ProtocolVersionCheck())
        .maxInboundMessageSize(MAX_MESSAGE_BYTES)
        .initialFlowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
        .keepAliveTime(10, TimeUnit.SECONDS)
        .keepAliveTimeout(10, TimeUnit.SECONDS)
        .build();
  }

  /** gRPC's own backoff grows to two minutes, which would delay the use of a restarted node. */
  private void reconnectFailedChannels() {
    for (ManagedChannel channel : channels.values()) {
      if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
        channel.resetConnectBackoff();
      }
    }
  }

  @Override
  public void close() {
    reconnector.shutdownNow();
    channels.values().forEach(ManagedChannel::shutdownNow);
  }

  /** Fails a call before it sends anything to a server that was revoked after the handshake. */
  private final class ServerCheck extends CallCredentials {
    private final NodeDescriptor node;

    ServerCheck(NodeDescriptor node) {
      this.node = node;
    }

    @Override
    public void applyRequestMetadata(
        RequestInfo request, Executor executor, MetadataApplier applier) {
      try {
        identity.authenticatePeer(
            requireNonNull(request.getTransportAttrs().get(Grpc.TRANSPORT_ATTR_SSL_SESSION)));
        applier.apply(new Metadata());
      } catch (SSLPeerUnverifiedException e) {
        // The next call opens another connection, on which the node may have a new certificate.
        getChannel(node).enterIdle();
        applier.fail(Status.UNAVAILABLE.withDescription(e.getMessage()));
      }
    }
  }
}
