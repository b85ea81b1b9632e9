package org.ruvale.gateway.http;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.EpochSchedule;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.gateway.admission.LedgerClient;
import org.ruvale.gateway.admission.ReadinessProbe;
import org.ruvale.node.NodeContext;
import org.ruvale.wire.ControlQuery;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reports the epoch lag, and which sites and operators hold queries up. It uses no record count.
 */
public record NetworkStatus(
    NodeContext context, ControlClient control, LedgerClient ledger, ReadinessProbe probe) {
  private static final long SUMMARY_TIMEOUT_MILLIS = 2000;

  /**
   * Returns the main fields of the status for health checks; nothing if control does not answer.
   */
  public Map<String, Object> summarizeStatus() {
    if (control.findState().isEmpty()) {
      return Map.of();
    }
    return CompletableFuture.supplyAsync(this::describeStatus, Thread::startVirtualThread)
        .thenApply(status ->
            Stream.of("epoch", "epoch_lag_seconds", "running_queries", "blocking_sites")
                .collect(Collectors.<String, String, Object>toMap(name -> name, status::required)))
        .orTimeout(SUMMARY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionally(_ -> Map.of())
        .join();
  }

  /** Returns those of {@code sites} that have no ready replica. */
  List<String> listUnavailableSites(List<String> sites) {
    Multiset<String> readyReplicas = countReadyNodes(Role.SITE);
    return sites.stream().filter(site -> !readyReplicas.contains(site)).toList();
  }

  ObjectNode describeStatus() {
    NetworkConfig network = context.network();
    NetworkState state = control.readState();
    List<ControlQuery> openQueries = ledger.listOpenQueries();
    Multiset<String> readyReplicas = countReadyNodes(Role.SITE);
    Multiset<String> readyWorkers = countReadyNodes(Role.AGGREGATOR);
    ObjectNode document =
        Documents.createObject()
            .put("epoch", state.latestEpoch().getNumber())
            .put("epoch_lag_seconds", computeLagMillis(state) / 1000.0)
            .put("running_queries", openQueries.size());
    EpochSchedule schedule = new EpochSchedule(network, state);
    describeSchedule(schedule, document);
    ArrayNode blockingSites = document.putArray("blocking_sites");
    ArrayNode sites = document.putArray("sites");
    for (String site : network.sites()) {
      long waitingCount =
          readyReplicas.contains(site)
              ? 0
              : openQueries.stream().filter(query -> query.getSitesList().contains(site)).count();
      if (waitingCount > 0) {
        blockingSites.add(site);
      }
      sites
          .addObject()
          .put("name", site)
          .put("replicas", network.getNodes(Role.SITE, site).size())
          .put("ready_replicas", readyReplicas.count(site))
          .put("unpublished_batches", state.countUnpublishedBatches(site))
          .put("acknowledged_batches", schedule.countAcknowledgedBatches(site))
          .put("deferred", schedule.hasDeferredBatches(site))
          .put("waiting_queries", waitingCount);
    }
    ArrayNode operators = document.putArray("operators");
    for (String operator : network.getOperators().listActive()) {
      operators
          .addObject()
          .put("name", operator)
          .put("workers", network.getNodes(Role.AGGREGATOR, operator).size())
          .put("ready_workers", readyWorkers.count(operator));
    }
    return document;
  }

  private void describeSchedule(EpochSchedule schedule, ObjectNode document) {
    document
        .put("epoch_interval_seconds", schedule.network().getEpochInterval().toSeconds())
        .put(
            "next_epoch_at",
            schedule.findNextCut(context.clock().instant()).map(Instant::toString).orElse(null));
  }

  /** Returns the age of the oldest batch that the latest epoch lacks. */
  private long computeLagMillis(NetworkState state) {
    long now = context.clock().millis();
    return NetworkState.filterIncludedSites(state.latestEpoch(), state.heads().keySet().asList())
        .stream()
        .filter(site -> state.getHead(site).getUnpublishedSinceMillis() > 0)
        .mapToLong(site -> Math.max(0, now - state.getHead(site).getUnpublishedSinceMillis()))
        .max()
        .orElse(0);
  }

  private Multiset<String> countReadyNodes(Role role) {
    return probe.listReadyNodes(context.network().getNodes(role)).stream()
        .map(NodeDescriptor::organization)
        .collect(ImmutableMultiset.toImmutableMultiset());
  }
}
