package org.ruvale.control.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslProvider;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.control.ControlSettings;
import org.ruvale.node.NodeContext;
import org.ruvale.security.Principal;

/**
 * How one member runs.
 *
 * @param members the current members according to the network description, this one included
 * @param tls the mutual TLS of Ratis's links; null only for tests on loopback
 * @param acceptedPeers the certificates that {@code tls} has accepted
 */
public record RaftOptions(
    String name,
    Supplier<List<RaftPeer>> members,
    InetSocketAddress listenAddress,
    Path directory,
    @Nullable GrpcTlsConfig tls,
    AcceptedPeers acceptedPeers,
    ControlSettings settings) {
  /** The largest serialized command. Ratis's leader steps down on one above its own limit. */
  public static final int MAX_ENTRY_BYTES = 15 << 20;

  static final RaftGroupId GROUP_ID =
      RaftGroupId.valueOf(UUID.nameUUIDFromBytes("ruvale-control".getBytes(UTF_8)));

  /** Returns the options of the control node of {@code context}. */
  public static RaftOptions fromContext(NodeContext context, ControlSettings settings) {
    var acceptedPeers =
        new AcceptedPeers(peer ->
            context.tls().isRevoked(peer)
                || context.network().findNode(Principal.fromCertificate(peer).name()).isEmpty());
    return new RaftOptions(
        context.self().name(),
        () -> context.network().getNodes(Role.CONTROL).stream().map(RaftOptions::toPeer).toList(),
        context.getListenAddress(context.self().dataPort()),
        context.dataDirectory(),
        GrpcTlsConfig.newBuilder()
            .setKeyManager(context.tls().getKeyManager())
            .setTrustManager(
                context.tls().getTrustManager(Role.CONTROL, acceptedPeers::addCertificate))
            .setMutualTls(true)
            .setSslProvider(SslProvider.JDK)
            .setProtocols("TLSv1.3")
            .build(),
        acceptedPeers,
        settings);
  }

  boolean isMember(String node) {
    return members.get().stream().anyMatch(member -> member.getId().toString().equals(node));
  }

  Parameters createParameters(RaftMessageFilter messageFilter) {
    Parameters parameters = new Parameters();
    parameters.put(
        FilteredRpcType.MESSAGE_FILTER_PARAMETER, messageFilter, RaftMessageFilter.class);
    if (tls != null) {
      GrpcConfigKeys.TLS.setConf(parameters, tls);
    }
    return parameters;
  }

  RaftProperties createProperties(Path storage) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new FilteredRpcType());
    GrpcConfigKeys.Server.setHost(properties, listenAddress.getHostString());
    GrpcConfigKeys.Server.setPort(properties, listenAddress.getPort());
    RaftServerConfigKeys.setStorageDir(properties, List.of(storage.toFile()));
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, toDuration(5000));

    long timeoutMillis = settings.electionTimeoutMillis();
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toDuration(timeoutMillis));
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toDuration(timeoutMillis * 3 / 2));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties, toDuration(timeoutMillis * 2));
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(365, TimeUnit.DAYS));
    // The default backs off to 5 s, during which a follower that is back counts for nothing.
    RaftServerConfigKeys.Log.Appender.setRetryPolicy(properties, "5ms,5, 150ms,2000000000");
    RaftServerConfigKeys.Log.Appender.setWaitTimeMin(properties, TimeDuration.ZERO);

    RaftServerConfigKeys.Log.Appender.setInstallSnapshotEnabled(properties, false);
    // Eight appends are in flight; a slow link must carry them within the request timeout.
    RaftServerConfigKeys.Log.Appender.setBufferElementLimit(properties, 128);
    int bufferBytes = MAX_ENTRY_BYTES + (1 << 20);
    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(
        properties, SizeInBytes.valueOf(bufferBytes));
    RaftServerConfigKeys.Log.setWriteBufferSize(properties, SizeInBytes.valueOf(bufferBytes + 8));
    RaftServerConfigKeys.Log.setSegmentSizeMax(
        properties, SizeInBytes.valueOf(settings.logSegmentBytes()));
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
    // Composed appends reach the log after later votes, and are deduplicated by their first index
    // alone. AppendSequencer orders them instead.
    RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
    // Entries that only record the commit index would double the number of fsync calls.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(
        properties, settings.snapshotEntryCount());
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
    RaftServerConfigKeys.Log.setPurgePreservationLogNum(properties, settings.snapshotEntryCount());
    RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
    return properties;
  }

  private static RaftPeer toPeer(NodeDescriptor node) {
    return RaftPeer.newBuilder()
        .setId(node.name())
        .setAddress(HostAndPort.fromParts(node.host(), node.dataPort()).toString())
        .build();
  }

  private static TimeDuration toDuration(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
