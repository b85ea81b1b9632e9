package org.ruvale.aggregator.column;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.ruvale.aggregator.column.ShareCall.ColumnRange;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.node.NodeContext;
import org.ruvale.transport.SessionFailure;
import org.ruvale.wire.AggregatorFailure;
import org.ruvale.wire.AggregatorFailure.Kind;
import org.ruvale.wire.ControlWatermark;

/** Fetches column shares from a site, with a hedged request when a replica stalls. */
final class SiteClient implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** After this idle time a replica is probed; the request is hedged if the probe fails. */
  private static final Duration PROBE_DELAY = Duration.ofMillis(150);

  /** After this idle time the request is hedged although the replica answers probes. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(1500);

  private static final Duration FAILED_REPLICA_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(15);

  private final NodeContext context;
  private final ReplicaHealth health;
  private final Counter hedgeCount;
  private final Predicate<String> hasStandbyShares;

  SiteClient(NodeContext context, Predicate<String> hasStandbyShares) {
    this.hasStandbyShares = hasStandbyShares;
    this.context = context;
    health = new ReplicaHealth(context);
    hedgeCount = context.metrics().counter("ruvale.aggregator.hedged.requests");
  }

  /** A site with standby shares has a shorter timeout, as a false alarm then refuses nothing. */
  boolean isOffline(String site) {
    return listReplicas(site).stream()
        .allMatch(hasStandbyShares.test(site) ? health::isOverdue : health::hasFailed);
  }

  /** Fails without a request if no replica of {@code site} answers probes. */
  void checkReachable(String site) {
    if (isOffline(site)) {
      throw createUnavailable(site, "no replica answers");
    }
  }

  /** Returns the chunks of each range. Blocks, so call it on a virtual thread. */
  List<List<ChunkShare>> fetchChunks(
      ShareRequest request, ControlWatermark watermark, List<ColumnRange> ranges) {
    String site = watermark.getSite();
    Queue<NodeDescriptor> untriedReplicas =
        orderReplicas(site, (int) request.query().getAttemptId());
    Map<NodeDescriptor, ShareCall> calls = new LinkedHashMap<>();
    Semaphore completions = new Semaphore(0);
    String lastError = "no replica answers";
    try {
      while (true) {
        request.checkActive().run();
        boolean isIdle = !calls.isEmpty();
        boolean hedge = true;
        boolean allTimedOut = true;
        for (var entry : Map.copyOf(calls).entrySet()) {
          NodeDescriptor replica = entry.getKey();
          ShareCall call = entry.getValue();
          switch (call.getResult().state()) {
            case SUCCESS -> {
              calls.remove(replica);
              return call.getResult().resultNow();
            }
            case RUNNING -> {
              Duration idleTime = call.getIdleTime();
              isIdle &= idleTime.compareTo(PROBE_DELAY) > 0;
              if (idleTime.compareTo(PROBE_DELAY) > 0) {
                health.startProbe(replica);
              }
              boolean suspected = health.isSuspected(replica);
              hedge &= idleTime.compareTo(suspected ? PROBE_DELAY : HEDGE_DELAY) > 0;
              allTimedOut &=
                  idleTime.compareTo(
                          health.hasFailed(replica) ? FAILED_REPLICA_TIMEOUT : IDLE_TIMEOUT)
                      > 0;
            }
            default -> {
              calls.remove(replica);
              lastError = describeError(site, replica, call.getResult().exceptionNow());
              health.startProbe(replica);
            }
          }
        }
        if (isIdle && hasStandbyShares.test(site)) {
          listReplicas(site).forEach(health::startProbe);
          checkReachable(site);
        }
        if (hedge && !untriedReplicas.isEmpty()) {
          hedgeCount.increment(calls.isEmpty() ? 0 : 1);
          NodeDescriptor replica = untriedReplicas.remove();
          ShareCall call = new ShareCall(watermark, ranges, context.ticker());
          calls.put(replica, call);
          var _ = call.getResult().whenComplete((_, _) -> completions.release());
          call.start(context.channels().getChannel(replica), request.query());
        } else if (allTimedOut && untriedReplicas.isEmpty()) {
          throw createUnavailable(site, lastError);
        }
        var _ = Uninterruptibles.tryAcquireUninterruptibly(completions, POLL_INTERVAL);
      }
    } finally {
      calls.values().forEach(ShareCall::cancel);
    }
  }

  @Override
  public void close() {
    health.close();
  }

  private List<NodeDescriptor> listReplicas(String site) {
    return context.network().getNodes(Role.SITE, site);
  }

  private Queue<NodeDescriptor> orderReplicas(String site, int replicaChoice) {
    List<NodeDescriptor> replicas = new ArrayList<>(listReplicas(site));
    Collections.rotate(replicas, replicaChoice);
    List<NodeDescriptor> suspected = replicas.stream().filter(health::isSuspected).toList();
    replicas.sort(Comparator.comparing(suspected::contains));
    return new ArrayDeque<>(replicas);
  }

  /** Describes a replica's error, or throws if it is the site's decision. */
  private static String describeError(String site, NodeDescriptor replica, Throwable error) {
    Status status = Status.fromThrowable(error);
    if (status.getCode() == Status.Code.PERMISSION_DENIED) {
      throw SessionFailure.forSite(
          Kind.SITE_DENIED, site, "Site " + site + " refuses: " + status.getDescription());
    }
    return replica.name() + " failed with " + status.getCode() + ": " + status.getDescription();
  }

  private SessionFailure createUnavailable(String site, String reason) {
    return new SessionFailure(
        AggregatorFailure.newBuilder()
            .setKind(Kind.SITE_UNAVAILABLE)
            .setSite(site)
            .setMessage("Site " + site + " is unavailable: " + reason)
            .setHasStandbyShares(hasStandbyShares.test(site))
            .build());
  }
}
