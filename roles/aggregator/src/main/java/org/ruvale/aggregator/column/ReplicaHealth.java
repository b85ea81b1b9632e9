package org.ruvale.aggregator.column;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.ruvale.protocol.config.NodeDescriptor;
import org.ruvale.protocol.node.NodeContext;
import org.ruvale.protocol.wire.NodeServiceGrpc;
import org.ruvale.protocol.wire.NodeStatusRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a busy site replica from a paused or dead one. Only a replica that has been slow or has
 * failed is probed, so healthy sites cost nothing, however many there are.
 */
final class ReplicaHealth implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaHealth.class);
  private static final Duration FIRST_PROBE_TIMEOUT = Duration.ofMillis(250);
  private static final Duration LATER_PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);

  private final NodeContext context;
  private final Set<NodeDescriptor> probedReplicas = ConcurrentHashMap.newKeySet();
  private final Set<NodeDescriptor> suspectedReplicas = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  ReplicaHealth(NodeContext context) {
    this.context = context;
  }

  boolean isSuspected(NodeDescriptor replica) {
    return suspectedReplicas.contains(replica);
  }

  /**
   * Probes {@code replica} in the background, and suspects it for as long as it does not answer.
   */
  void startProbe(NodeDescriptor replica) {
    if (probedReplicas.add(replica)) {
      Thread.startVirtualThread(() -> probeUntilAnswered(replica));
    }
  }

  @Override
  public void close() {
    closed = true;
  }

  private void probeUntilAnswered(NodeDescriptor replica) {
    try {
      Duration timeout = FIRST_PROBE_TIMEOUT;
      while (!closed && context.network().nodes().contains(replica) && !probe(replica, timeout)) {
        if (suspectedReplicas.add(replica)) {
          LOGGER.warn("site replica {} does not answer", replica.name());
        } else {
          Uninterruptibles.sleepUninterruptibly(PROBE_INTERVAL);
        }
        timeout = LATER_PROBE_TIMEOUT;
      }
      suspectedReplicas.remove(replica);
      Uninterruptibles.sleepUninterruptibly(PROBE_INTERVAL);
    } finally {
      probedReplicas.remove(replica);
    }
  }

  private boolean probe(NodeDescriptor replica, Duration timeout) {
    try {
      NodeServiceGrpc.newBlockingStub(context.channels().getChannel(replica))
          .withDeadlineAfter(timeout.toMillis(), TimeUnit.MILLISECONDS)
          .getStatus(NodeStatusRequest.getDefaultInstance());
      return true;
    } catch (StatusRuntimeException e) {
      return false;
    }
  }
}
