package org.ruvale.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayClientTest {
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private HttpServer server;

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @RepeatedTest(4)
  void failsOverFromAGatewayThatAcceptsConnectionsButNeverAnswers() throws Exception {
    URI gateway = startServer(exchange -> sendResponse(exchange, 200, "{\"epoch\":3}"));
    try (ServerSocket paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      GatewayClient client =
          createClient(URI.create("http://127.0.0.1:" + paused.getLocalPort()), gateway);

      assertThat(client.runQuery("{}").parseBody().path("epoch").asInt()).isEqualTo(3);
    }
  }

  @Test
  void followsTheLocationOfARunningQuery() throws Exception {
    URI gateway =
        startServer(exchange -> {
          exchange.getResponseHeaders().set("Location", "/v1/projects/p/queries/q");
          exchange.getResponseHeaders().set("Ruvale-Newer-Epoch", "9");
          sendResponse(exchange, exchange.getRequestMethod().equals("POST") ? 202 : 200, "{}");
        });

    assertThat(createClient(gateway).runQuery("{}").newerEpoch()).hasValue(9);
    assertThat(requests)
        .containsExactly("/v1/projects/p/queries?timeout=60", "/v1/projects/p/queries/q");
  }

  @Test
  void refreshKeepsItsEpochUntilItHasTheResult(@TempDir Path directory) throws Exception {
    AtomicInteger latestEpoch = new AtomicInteger(4);
    AtomicInteger submissionCount = new AtomicInteger();
    URI gateway =
        startServer(exchange -> {
          if (exchange.getRequestMethod().equals("GET")) {
            sendResponse(exchange, 200, "{\"latest\":" + latestEpoch.incrementAndGet() + "}");
          } else if (submissionCount.incrementAndGet() == 1) {
            sendResponse(exchange, 503, "{\"code\":\"aggregator_unavailable\",\"retryable\":true}");
          } else {
            sendResponse(exchange, 200, "{}");
          }
        });
    EpochRefresher refresher =
        new EpochRefresher(
            new Profile(directory, List.of(gateway), Map.of()), "p", createClient(gateway));

    assertThatThrownBy(() -> refresher.runQuery("{}", QueryOptions.DEFAULT, _ -> {}))
        .isInstanceOfSatisfying(
            RefusalException.class,
            refusal -> assertThat(refusal.getCode()).isEqualTo("aggregator_unavailable"));
    refresher.runQuery("{}", QueryOptions.DEFAULT, _ -> {});
    refresher.runQuery("{}", QueryOptions.DEFAULT, _ -> {});

    assertThat(
            requests.stream()
                .filter(path -> path.contains("epoch="))
                .map(path -> path.replaceAll(".*epoch=", "")))
        .containsExactly("5", "5", "6");
  }

  private URI startServer(HttpHandler handler) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/v1/ping", exchange -> exchange.sendResponseHeaders(204, -1));
    server.createContext(
        "/",
        exchange -> {
          requests.add(exchange.getRequestURI().toString());
          handler.handle(exchange);
        });
    server.start();
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private static GatewayClient createClient(URI... gateways) {
    return new GatewayClient(
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build(),
        List.of(gateways),
        "p",
        "token");
  }

  private static void sendResponse(HttpExchange exchange, int status, String body)
      throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
