package org.ruvale.verification.bench;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.node.TaskGroup;

/** The cumulative counters of nodes at one time, from their metrics, or a difference of two. */
record ResourceUsage(Map<NodeDescriptor, Counters> nodes) {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /**
   * One node's counters.
   *
   * @param sentBytes what an aggregator sent to other aggregators
   * @param fetchedBytes the shares that an aggregator received from sites
   */
  record Counters(double cpuSeconds, double sentBytes, double fetchedBytes) {}

  /** Reads the counters of the nodes that answer. */
  static ResourceUsage fetchUsage(List<NodeDescriptor> nodes)
      throws IOException, InterruptedException {
    List<Optional<Counters>> answers =
        TaskGroup.mapConcurrently(nodes, 16, ResourceUsage::fetchCounters);
    Map<NodeDescriptor, Counters> counters = new HashMap<>();
    for (int index = 0; index < nodes.size(); index++) {
      NodeDescriptor node = nodes.get(index);
      answers.get(index).ifPresent(answer -> counters.put(node, answer));
    }
    return new ResourceUsage(counters);
  }

  /** Adds the nodes of {@code other}, such as the last readings of killed nodes. */
  ResourceUsage addNodes(ResourceUsage other) {
    Map<NodeDescriptor, Counters> counters = new HashMap<>(nodes);
    counters.putAll(other.nodes);
    return new ResourceUsage(counters);
  }

  /** Returns the usage since {@code earlier}, of the nodes that are in both. */
  ResourceUsage subtractUsage(ResourceUsage earlier) {
    Map<NodeDescriptor, Counters> counters = new HashMap<>();
    nodes.forEach((node, end) -> {
      Counters start = earlier.nodes.get(node);
      if (start != null && end.cpuSeconds < start.cpuSeconds) {
        // The node has restarted, and its counters with it.
        counters.put(node, end);
      } else if (start != null) {
        counters.put(
            node,
            new Counters(
                end.cpuSeconds - start.cpuSeconds,
                end.sentBytes - start.sentBytes,
                end.fetchedBytes - start.fetchedBytes));
      }
    });
    return new ResourceUsage(counters);
  }

  double sumCounter(ToDoubleFunction<Counters> counter) {
    return nodes.values().stream().mapToDouble(counter).sum();
  }

  /** Returns what the busiest aggregator operator sent to the others. */
  double getOperatorBytes() {
    return sumCounterBy(NodeDescriptor::organization, Counters::sentBytes, 1).values().stream()
        .reduce(0.0, Math::max);
  }

  /** Sums a counter for each key, and divides by {@code divisor}. */
  Map<String, Double> sumCounterBy(
      Function<NodeDescriptor, String> key, ToDoubleFunction<Counters> counter, int divisor) {
    Map<String, Double> sums = new TreeMap<>();
    nodes.forEach((node, counters) ->
        sums.merge(key.apply(node), counter.applyAsDouble(counters) / divisor, Double::sum));
    sums.replaceAll((_, sum) -> BenchReport.roundFigure(sum));
    return sums;
  }

  private static Optional<Counters> fetchCounters(NodeDescriptor node) throws InterruptedException {
    URI uri =
        URI.create(
            "http://" + HostAndPort.fromParts(node.host(), node.monitoringPort()) + "/metrics");
    try {
      String page =
          HTTP.send(
                  HttpRequest.newBuilder(uri).timeout(Duration.ofSeconds(5)).build(),
                  HttpResponse.BodyHandlers.ofString())
              .body();
      return Optional.of(
          new Counters(
              sumMetric(page, "process_cpu_time_ns_total") / 1e9,
              sumMetric(page, "ruvale_aggregator_sent_bytes_total"),
              sumMetric(page, "ruvale_aggregator_fetched_bytes_total")));
    } catch (IOException e) {
      // The report counts the nodes that could not be measured.
      return Optional.empty();
    }
  }

  private static double sumMetric(String page, String name) {
    return page.lines()
        .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }
}
