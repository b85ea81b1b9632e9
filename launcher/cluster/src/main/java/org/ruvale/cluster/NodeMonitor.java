package org.ruvale.cluster;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.ruvale.config.NodeDescriptor;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads the monitoring port of a local cluster's nodes. */
public final class NodeMonitor {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private NodeMonitor() {}

  /** Returns the node's health document, or nothing when it does not answer. */
  public static Optional<JsonNode> fetchHealth(NodeDescriptor node) throws InterruptedException {
    try {
      return Optional.of(JsonMapper.shared().readTree(fetchPage(node, "/health")))
          .filter(health -> health.path("name").asString("").equals(node.name()));
    } catch (IOException | JacksonException e) {
      return Optional.empty();
    }
  }

  /** Returns the node's metrics in the Prometheus text format. */
  public static String fetchMetrics(NodeDescriptor node) throws IOException, InterruptedException {
    return fetchPage(node, "/metrics");
  }

  private static String fetchPage(NodeDescriptor node, String path)
      throws IOException, InterruptedException {
    URI uri =
        URI.create("http://" + HostAndPort.fromParts(node.host(), node.monitoringPort()) + path);
    return HTTP.send(
            HttpRequest.newBuilder(uri).timeout(TIMEOUT).build(),
            HttpResponse.BodyHandlers.ofString())
        .body();
  }

  /** Returns control's leader or the shuffler with the lease. Other roles have no leader. */
  public static Optional<NodeProcess> findLeader(List<NodeProcess> nodes)
      throws InterruptedException {
    for (NodeProcess node : nodes) {
      Optional<JsonNode> details =
          fetchHealth(node.getDescriptor()).map(health -> health.path("details"));
      if (details.isPresent()
          && (details.get().path("leading").asBoolean(false)
              || details.get().path("leader").asString("").equals(node.getDescriptor().name()))) {
        return Optional.of(node);
      }
    }
    return Optional.empty();
  }
}
