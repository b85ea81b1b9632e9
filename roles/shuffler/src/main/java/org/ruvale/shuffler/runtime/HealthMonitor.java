package org.ruvale.shuffler.runtime;

import com.google.common.base.Ticker;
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
import org.ruvale.config.ConfigException;
import org.ruvale.node.Loops;
import org.ruvale.wire.NodeServiceGrpc;
import org.ruvale.wire.NodeStatusRequest;

/**
 * Pings nodes, and cancels the calls that depend on a node once it fails a ping. A paused node
 * keeps its sockets open, and a deadline cannot tell it from a node that is busy with a large mix.
 * Thread-safe.
 */
public final class HealthMonitor implements AutoCloseable {

  private static final Duration LIVE_PING_INTERVAL = Duration.ofSeconds(1);
  private static final Duration DOWN_PING_INTERVAL = Duration.ofMillis(250);

  private final Function<String, Channel> channels;
  private final Set<Thread> pingThreads = ConcurrentHashMap.newKeySet();
  private final Map<String, PingHistory> historiesByNode = new ConcurrentHashMap<>();
  private final Map<Context.CancellableContext, Set<String>> calls = new ConcurrentHashMap<>();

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
    PingHistory history = historiesByNode.get(node);
    return history != null && history.isTimingOut();
  }

  public List<String> filterLiveNodes(List<String> nodes) {
    return nodes.stream().filter(this::isLive).toList();
  }

  /** Returns for how long a node has been down; zero if it is live. */
  public Duration getDowntime(String node) {
    return historiesByNode.computeIfAbsent(node, this::startPings).getDowntime();
  }

  /** Returns for how long a node has been live; zero if it is down. */
  public Duration getUptime(String node) {
    return historiesByNode.computeIfAbsent(node, this::startPings).getUptime();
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

  private PingHistory startPings(String node) {
    PingHistory history = new PingHistory(Ticker.systemTicker());
    // A platform thread: virtual ones wait while all carriers shuffle or merge.
    pingThreads.add(
        Thread.ofPlatform()
            .daemon()
            .name("ping-" + node)
            .start(Loops.exitOnFailure(() -> pingUntilClosed(node, history))));
    return history;
  }

  private void pingUntilClosed(String node, PingHistory history) {
    try {
      while (!closed) {
        if (!pingNode(node, history)) {
          continue;
        }
        boolean isLive = history.getDowntime().isZero();
        if (!isLive) {
          cancelCalls(node);
        }
        Thread.sleep(isLive ? LIVE_PING_INTERVAL : DOWN_PING_INTERVAL);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns false if {@code history} ignored the outcome. */
  private boolean pingNode(String node, PingHistory history) {
    try {
      history.recordAnswer(
          NodeServiceGrpc.newBlockingStub(getChannel(node))
              .withDeadlineAfter(history.startPing())
              .getStatus(NodeStatusRequest.getDefaultInstance())
              .getReady());
      return true;
    } catch (StatusRuntimeException e) {
      return history.recordError(e.getStatus().getCode());
    } catch (ConfigException e) {
      // The description has lost the node, and can get one of that name again.
      return history.recordError(Status.Code.UNAVAILABLE);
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
    pingThreads.forEach(Thread::interrupt);
  }
}
