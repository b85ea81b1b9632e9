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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.security.TlsIdentity;

/** Shared mutual-TLS gRPC channels, one for each peer. Callers set their own deadlines. */
public final class RpcChannels implements AutoCloseable {
  public static final int MAX_MESSAGE_BYTES = 64 << 20;

  /** The limit of gRPC's automatic sizing, whose pings would add two wake-ups to small messages. */
  static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;

  private static final long RECONNECT_INTERVAL_MILLIS = 300;

  private final TlsIdentity identity;
  private final Map<NodeDescriptor, ManagedChannel> channels = new ConcurrentHashMap<>();
  private final Executor reconnector =
      CompletableFuture.delayedExecutor(
          RECONNECT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, Thread::startVirtualThread);

  public RpcChannels(TlsIdentity identity) {
    this.identity = identity;
  }

  /** Returns the channel to {@code node}; the handshake verifies that the server is that node. */
  public ManagedChannel getChannel(NodeDescriptor node) {
    return channels.computeIfAbsent(node, this::openChannel);
  }

  private ManagedChannel openChannel(NodeDescriptor node) {
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(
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
            .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
            .keepAliveTime(10, TimeUnit.SECONDS)
            .keepAliveTimeout(10, TimeUnit.SECONDS)
            .build();
    watchChannel(channel);
    return channel;
  }

  /** gRPC's own backoff grows to two minutes, which would delay the use of a restarted node. */
  private void watchChannel(ManagedChannel channel) {
    ConnectivityState state = channel.getState(false);
    if (state == ConnectivityState.TRANSIENT_FAILURE) {
      reconnector.execute(() -> {
        if (channel.getState(false) == state) {
          channel.resetConnectBackoff();
        }
        watchChannel(channel);
      });
    } else if (state != ConnectivityState.SHUTDOWN) {
      channel.notifyWhenStateChanged(state, () -> watchChannel(channel));
    }
  }

  @Override
  public void close() {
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
