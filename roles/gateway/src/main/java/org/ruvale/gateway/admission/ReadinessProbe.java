package org.ruvale.gateway.admission;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.node.NodeContext;
import org.ruvale.wire.NodeServiceGrpc;
import org.ruvale.wire.NodeStatusRequest;

/** Asks other nodes whether they are ready. An answer is at most a second old. */
public final class ReadinessProbe {
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(150);
  private static final Duration MAX_AGE = Duration.ofSeconds(1);

  private static final Duration TIMEOUT = Duration.ofMillis(1500);

  private final NodeContext context;
  private final LoadingCache<NodeDescriptor, Boolean> readiness;

  public ReadinessProbe(NodeContext context) {
    this.context = context;
    readiness =
        CacheBuilder.newBuilder()
            .refreshAfterWrite(REFRESH_INTERVAL)
            .expireAfterWrite(MAX_AGE)
            .build(
                CacheLoader.asyncReloading(
                    CacheLoader.from(this::probeNode), Thread::startVirtualThread));
  }

  /** Probes {@code nodes} concurrently and returns the ready ones, in order. */
  public List<NodeDescriptor> listReadyNodes(List<NodeDescriptor> nodes) {
    List<CompletableFuture<Boolean>> answers = nodes.stream().map(this::getReadiness).toList();
    return IntStream.range(0, nodes.size())
        .filter(index -> answers.get(index).join())
        .mapToObj(nodes::get)
        .toList();
  }

  private CompletableFuture<Boolean> getReadiness(NodeDescriptor node) {
    Boolean isReady = readiness.getIfPresent(node);
    return isReady != null
        ? CompletableFuture.completedFuture(isReady)
        : CompletableFuture.supplyAsync(
            () -> readiness.getUnchecked(node), Thread::startVirtualThread);
  }

  private boolean probeNode(NodeDescriptor node) {
    try {
      return NodeServiceGrpc.newBlockingStub(context.channels().getChannel(node))
          .withDeadlineAfter(TIMEOUT)
          .getStatus(NodeStatusRequest.getDefaultInstance())
          .getReady();
    } catch (StatusRuntimeException e) {
      return false;
    }
  }
}
