package org.ruvale.shuffler.runtime;

import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.ruvale.protocol.wire.NodeServiceGrpc;
import org.ruvale.protocol.wire.NodeStatusRequest;

/**
 * Pings nodes, and cancels the calls that depend on a node once it fails a ping. A paused node
 * keeps its sockets open, and a deadline cannot tell it from a node that is busy with a large mix.
 * Thread-safe.
 */
public final class HealthMonitor implements AutoCloseable {
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration LIVE_PING_INTERVAL = Duration.ofSeconds(1);
  private static final Duration DOWN_PING_INTERVAL = Duration.ofMillis(250);

  private final Function<String, Channel> channels;
  private final Map<String, Thread> pingThreads = new ConcurrentHashMap<>();
  private final Map<String, Long> downSinceNanos = new ConcurrentHashMap<>();
  private final Map<Context.CancellableContext, Set<String>> calls = new ConcurrentHashMap<>();
  private final Set<String> timingOutNodes = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  public HealthMonitor(Function<String, Channel> channels) {
    this.channels = channels;
  }

  public Channel getChannel(String node) {
    return channels.apply(node);
  }

  /** Returns whether a node was ready at its last ping. The first call starts the pings. */
  public boolean isLive(String node) {
    return getDowntime(node).isZero();
  }

  /** Returns whether a node's last ping timed out, so that other calls to it would hang too. */
  public boolean isTimingOut(String node) {
    return timingOutNodes.contains(node);
  }

  public List<String> filterLiveNodes(List<String> nodes) {
    return nodes.stream().filter(this::isLive).toList();
  }

  /** Returns for how long a node has been down; zero if it is live. */
  public Duration getDowntime(String node) {
    pingThreads.computeIfAbsent(
        node,
        _ -> {
          downSinceNanos.put(node, System.nanoTime());
          // A platform thread: virtual ones wait while all carriers shuffle or merge.
          return Thread.ofPlatform()
              .daemon()
              .name("ping-" + node)
              .start(() -> pingUntilClosed(node));
        });
    Long since = downSinceNanos.get(node);
    return since == null ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - since + 1);
  }

  /** Runs the RPCs of {@code call}, which fail as soon as one of {@code nodes} is down. */
  public <T> T callWhileLive(Set<String> nodes, Supplier<T> call) {
    Context.CancellableContext context = Context.current().withCancellation();
    calls.put(context, nodes);
    Context previousContext = context.attach();
    try {
      if (!nodes.stream().allMatch(this::isLive)) {
        throw Status.UNAVAILABLE.withDescription("A node is down: " + nodes).asRuntimeException();
      }
      return call.get();
    } finally {
      calls.remove(context);
      context.detachAndCancel(previousContext, null);
    }
  }

  private void pingUntilClosed(String node) {
    try {
      while (!closed) {
        // The second ping excuses a timeout that a pause of this process caused.
        long startNanos = System.nanoTime();
        if (pingNode(node) || (wasPaused(startNanos) && pingNode(node))) {
          downSinceNanos.remove(node);
          Thread.sleep(LIVE_PING_INTERVAL);
        } else {
          downSinceNanos.putIfAbsent(node, System.nanoTime());
          cancelCalls(node);
          Thread.sleep(DOWN_PING_INTERVAL);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static boolean wasPaused(long startNanos) {
    return System.nanoTime() - startNanos > PING_TIMEOUT.plusMillis(500).toNanos();
  }

  private boolean pingNode(String node) {
    try {
      boolean ready =
          NodeServiceGrpc.newBlockingStub(getChannel(node))
              .withDeadlineAfter(PING_TIMEOUT)
              .getStatus(NodeStatusRequest.getDefaultInstance())
              .getReady();
      timingOutNodes.remove(node);
      return ready;
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() == Status.Code.DEADLINE_EXCEEDED) {
        timingOutNodes.add(node);
      } else {
        timingOutNodes.remove(node);
      }
      return false;
    }
  }

  private void cancelCalls(String node) {
    calls.forEach((context, nodes) -> {
      if (nodes.contains(node)) {
        context.cancel(Status.UNAVAILABLE.withDescription(node + " is down").asRuntimeException());
      }
    });
  }

  @Override
  public void close() {
    closed = true;
    pingThreads.values().forEach(Thread::interrupt);
  }
}
