package org.ruvale.aggregator.column;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.node.FalseAlarms;
import org.ruvale.node.NodeContext;
import org.ruvale.wire.NodeServiceGrpc;
import org.ruvale.wire.NodeStatusRequest;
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

  /**
   * A site's failure stops all of its queries, so a worker whose own link is congested waits
   * longer.
   */
  private static final int CONGESTED_TIMEOUT_COUNT = 4;

  private final NodeContext context;
  private final FalseAlarms falseAlarms;
  private final Set<NodeDescriptor> probedReplicas = ConcurrentHashMap.newKeySet();
  private final Map<NodeDescriptor, ReplicaProbes> probesByReplica = new ConcurrentHashMap<>();
  private volatile boolean closed;

  ReplicaHealth(NodeContext context) {
    this.context = context;
    falseAlarms = new FalseAlarms(context.ticker());
  }

  boolean isSuspected(NodeDescriptor replica) {
    return getProbes(replica).isSuspected();
  }

  boolean isOverdue(NodeDescriptor replica) {
    return getProbes(replica).isOverdue();
  }

  boolean hasFailed(NodeDescriptor replica) {
    return getProbes(replica)
        .hasFailedAfter(falseAlarms.isCongested() ? CONGESTED_TIMEOUT_COUNT : 1);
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

  private ReplicaProbes getProbes(NodeDescriptor replica) {
    return probesByReplica.computeIfAbsent(
        replica, _ -> new ReplicaProbes(context.ticker(), falseAlarms));
  }

  private void probeUntilAnswered(NodeDescriptor replica) {
    ReplicaProbes probes = getProbes(replica);
    try {
      probes.startProbing();
      while (!closed && context.network().nodes().contains(replica)) {
        boolean firstProbe = !probes.isSuspected();
        Status.Code code =
            sendProbe(replica, firstProbe ? FIRST_PROBE_TIMEOUT : LATER_PROBE_TIMEOUT);
        if (code == Status.Code.OK) {
          break;
        }
        probes.recordError(code == Status.Code.DEADLINE_EXCEEDED);
        if (firstProbe) {
          LOGGER.warn("site replica {} does not answer", replica.name());
        } else {
          Uninterruptibles.sleepUninterruptibly(PROBE_INTERVAL);
        }
      }
      probes.recordAnswer();
      Uninterruptibles.sleepUninterruptibly(PROBE_INTERVAL);
    } finally {
      probedReplicas.remove(replica);
    }
  }

  private Status.Code sendProbe(NodeDescriptor replica, Duration timeout) {
    try {
      NodeServiceGrpc.newBlockingStub(context.channels().getChannel(replica))
          .withDeadlineAfter(timeout.toMillis(), TimeUnit.MILLISECONDS)
          .getStatus(NodeStatusRequest.getDefaultInstance());
      return Status.Code.OK;
    } catch (StatusRuntimeException e) {
      return e.getStatus().getCode();
    }
  }
}
