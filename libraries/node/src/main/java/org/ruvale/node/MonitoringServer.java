package org.ruvale.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import org.ruvale.trace.SpanLog;
import org.ruvale.version.Versions;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * Serves {@code /health} (200 when ready, else 503), Prometheus {@code /metrics} and {@code
 * /spans}.
 */
final class MonitoringServer implements AutoCloseable {
  private static final int REQUEST_TIMEOUT_SECONDS = 30;
  private static final JsonMapper JSON =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private final HttpServer server;
  private final JvmGcMetrics gcMetrics = new JvmGcMetrics();

  MonitoringServer(NodeContext context, RoleServer role) throws IOException {
    BooleanSupplier isReady = () -> role.isReady() && context.getHealth().listErrors().isEmpty();
    gcMetrics.bindTo(context.metrics());
    new JvmMemoryMetrics().bindTo(context.metrics());
    new ProcessorMetrics().bindTo(context.metrics());
    Gauge.builder("ruvale.ready", () -> isReady.getAsBoolean() ? 1 : 0).register(context.metrics());
    Gauge.builder("ruvale.network.version", () -> context.network().version())
        .register(context.metrics());
    Gauge.builder("ruvale.build.info", () -> 1)
        .tags("version", Versions.RELEASE, "role", context.self().role().getLabel())
        .register(context.metrics());

    server = createServer(context.getMonitoringAddress());
    server.createContext(
        "/health",
        exchange -> {
          boolean ready = isReady.getAsBoolean();
          Map<String, Object> health =
              Map.of(
                  "name",
                  context.self().name(),
                  "pid",
                  ProcessHandle.current().pid(),
                  "ready",
                  ready,
                  "errors",
                  context.getHealth().listErrors(),
                  "warnings",
                  context.getHealth().listWarnings(),
                  "version",
                  Versions.RELEASE,
                  "details",
                  role.getStatusDetails());
          sendResponse(
              exchange, ready ? 200 : 503, "application/json", JSON.writeValueAsString(health));
        });
    server.createContext(
        "/metrics",
        exchange ->
            sendResponse(exchange, 200, "text/plain; version=0.0.4", context.scrapeMetrics()));
    server.createContext("/spans", MonitoringServer::sendSpans);
    server.start();
  }

  private static void sendSpans(HttpExchange exchange) throws IOException {
    String query = requireNonNullElse(exchange.getRequestURI().getQuery(), "from=0");
    if (!query.matches("from=\\d{1,18}")) {
      sendResponse(exchange, 400, "text/plain", "The only parameter is from=INDEX\n");
      return;
    }
    SpanLog.Page page = SpanLog.readPage(Long.parseLong(query.substring("from=".length())));
    sendResponse(exchange, 200, "application/json", JSON.writeValueAsString(page));
  }

  /** The JDK's default reads all requests on one thread and without a timeout. */
  static HttpServer createServer(InetSocketAddress address) throws IOException {
    System.setProperty("sun.net.httpserver.maxReqTime", Integer.toString(REQUEST_TIMEOUT_SECONDS));
    HttpServer server = HttpServer.create(address, 0);
    server.setExecutor(
        Executors.newCachedThreadPool(
            Thread.ofPlatform().name("monitoring-", 0).daemon().factory()));
    return server;
  }

  private static void sendResponse(
      HttpExchange exchange, int status, String contentType, String body) throws IOException {
    try (exchange) {
      byte[] bytes = body.getBytes(UTF_8);
      exchange.getResponseHeaders().set("Content-Type", contentType);
      exchange.sendResponseHeaders(status, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }

  @Override
  public void close() {
    server.stop(0);
    gcMetrics.close();
  }
}
