package org.ruvale.verification.history;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;

/** Sums the workers' route counters across restarts, to show which compactions a run covers. */
final class RouteObserver {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(3);
  private static final Pattern COUNTER =
      Pattern.compile("ruvale_aggregator_chunks_total\\{[^}]*route=\"(\\w+)\"[^}]*} (\\S+)");

  private final LocalCluster cluster;
  private final HistoryWriter history;
  private final Map<NodeDescriptor, Map<String, Long>> lastCountsByWorker = new HashMap<>();
  private final Map<String, Long> chunkCounts = new TreeMap<>();

  RouteObserver(LocalCluster cluster, HistoryWriter history) {
    this.cluster = cluster;
    this.history = history;
  }

  void recordRoutes(BooleanSupplier isRunning) throws InterruptedException {
    while (isRunning.getAsBoolean()) {
      Thread.sleep(POLL_INTERVAL);
      for (NodeDescriptor worker : cluster.getNetwork().getNodes(Role.AGGREGATOR)) {
        Retries.testOnce(() -> addCounts(worker));
      }
    }
    history.appendEvent(new Event.Routes(chunkCounts));
  }

  private boolean addCounts(NodeDescriptor worker) throws IOException, InterruptedException {
    Map<String, Long> counts =
        COUNTER
            .matcher(NodeMonitor.fetchMetrics(worker))
            .results()
            .collect(
                Collectors.toMap(
                    match -> match.group(1), match -> (long) Double.parseDouble(match.group(2))));
    Map<String, Long> lastCounts = lastCountsByWorker.getOrDefault(worker, Map.of());
    counts.forEach((route, count) -> {
      long increase = count - lastCounts.getOrDefault(route, 0L);
      chunkCounts.merge(route, increase < 0 ? count : increase, Long::sum);
    });
    lastCountsByWorker.put(worker, counts);
    return true;
  }
}
