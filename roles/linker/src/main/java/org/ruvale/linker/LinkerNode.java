package org.ruvale.linker;

import com.google.crypto.tink.util.SecretBytes;
import io.grpc.MethodDescriptor;
import io.grpc.ServiceDescriptor;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.linker.search.LinkWorker;
import org.ruvale.linker.shard.ShardStore;
import org.ruvale.mix.TransportCipher;
import org.ruvale.node.NodeContext;
import org.ruvale.node.RoleServer;
import org.ruvale.rpc.AccessPolicy;
import org.ruvale.wire.LinkerEmpty;
import org.ruvale.wire.LinkerMix;
import org.ruvale.wire.LinkerPeerServiceGrpc;
import org.ruvale.wire.LinkerServiceGrpc;

/**
 * A linker: it stores shards of the encodings and computes clusters. It talks to shufflers and to
 * other linkers only, and knows records by serials that say nothing about their site.
 */
public final class LinkerNode implements RoleServer {
  /**
   * The settings of one linker.
   *
   * @param workerCount the number of chunks that the linker links in parallel
   */
  public record Settings(int workerCount) {
    static final Settings DEFAULT =
        new Settings(Math.min(10, Runtime.getRuntime().availableProcessors()));

    public Settings {
      if (workerCount < 1) {
        throw new IllegalArgumentException("worker_count must be positive: " + workerCount);
      }
    }
  }

  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(10);

  private final NodeContext context;
  private final ShardStore store;
  private volatile boolean ready;
  private volatile boolean needsCopies;

  public LinkerNode(NodeContext context) {
    this.context = context;
    store = new ShardStore(context.dataDirectory());
  }

  @Override
  public void start() throws IOException {
    store.loadShards();
    LinkWorker worker =
        new LinkWorker(
            context.getSettings(Settings.DEFAULT).workerCount(),
            () -> context.network().linkage().expectedPeople(),
            context.metrics());
    LinkerService service =
        new LinkerService(
            context.self().name(),
            store,
            name -> context.channels().getChannel(context.network().getNode(name)),
            this::unwrapTransportKey,
            worker);
    context
        .rpcServer()
        .register(service, allowRole(LinkerServiceGrpc.getServiceDescriptor(), Role.SHUFFLER));
    context
        .rpcServer()
        .register(
            new LinkerPeerService(store, service::getStagedMix),
            allowRole(LinkerPeerServiceGrpc.getServiceDescriptor(), Role.LINKER));
    context.metrics().gauge("ruvale.linker.shards", store, ShardStore::countShards);
    needsCopies = store.countShards() == 0;
    // Shufflers must go on using the node, since they start its copies.
    context.addNonBlockingCheck(
        "shards_missing", () -> needsCopies && !service.hasReceivedCopies());
    if (needsCopies) {
      Thread.startVirtualThread(() ->
          needsCopies = context.network().getNodes(Role.LINKER).stream().anyMatch(this::hasShards));
    }
    ready = true;
  }

  /** Returns false for a linker that does not answer, as at a network's first start. */
  private boolean hasShards(NodeDescriptor linker) {
    try {
      return !linker.equals(context.self())
          && LinkerPeerServiceGrpc.newBlockingStub(context.channels().getChannel(linker))
                  .withDeadlineAfter(PEER_TIMEOUT)
                  .countShards(LinkerEmpty.getDefaultInstance())
                  .getShardCount()
              > 0;
    } catch (StatusRuntimeException e) {
      return false;
    }
  }

  @Override
  public boolean isReady() {
    return ready;
  }

  @Override
  public Map<String, Object> getStatusDetails() {
    return Map.of("shard_count", store.countShards());
  }

  @Override
  public void close() {
    ready = false;
    try {
      store.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private SecretBytes unwrapTransportKey(LinkerMix mix) {
    return context
        .keys()
        .unwrapKey(
            mix.getWrappedKeysOrThrow(context.self().organization()).toByteArray(),
            TransportCipher.getWrappingContext(mix.getKeyVersion()));
  }

  private static AccessPolicy allowRole(ServiceDescriptor service, Role role) {
    AccessPolicy policy = new AccessPolicy();
    for (MethodDescriptor<?, ?> method : service.getMethods()) {
      policy.allow(method, role);
    }
    return policy;
  }
}
