package org.ruvale.gateway.admission;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.ruvale.protocol.config.NodeDescriptor;
import org.ruvale.protocol.node.NodeContext;
import org.ruvale.protocol.wire.NodeServiceGrpc;
import org.ruvale.protocol.wire.NodeStatusRequest;

/** Asks other nodes whether they are ready. An answer is at most a second old. */
public final class ReadinessProbe {
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(150);
  private static final Duration MAX_AGE = Duration.ofSeconds(1);

  private static final Duration TIMEOUT = Duration.ofMillis(1500);

  private final NodeContext context;
  private final AsyncLoadingCache<NodeDescriptor, Boolean> readiness;

  public ReadinessProbe(NodeContext context) {
    this.context = context;
    readiness =
        Caffeine.newBuilder()
            .refreshAfterWrite(REFRESH_INTERVAL)
            .expireAfterWrite(MAX_AGE)
            .executor(Thread::startVirtualThread)
            .buildAsync(this::probeNode);
  }

  /** Probes {@code nodes} concurrently and returns the ready ones, in order. */
  public List<NodeDescriptor> listReadyNodes(List<NodeDescriptor> nodes) {
    List<CompletableFuture<Boolean>> answers = nodes.stream().map(readiness::get).toList();
    return IntStream.range(0, nodes.size())
        .filter(index -> answers.get(index).join())
        .mapToObj(nodes::get)
        .toList();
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
