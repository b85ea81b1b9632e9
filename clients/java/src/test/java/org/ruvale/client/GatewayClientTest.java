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
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

class GatewayClientTest {
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private final Set<Integer> debitedEpochs = ConcurrentHashMap.newKeySet();
  private volatile int latestEpoch = 5;
  private volatile String nextRefusal = "";
  private volatile String projectDocument = "{}";
  private HttpServer server;

  @TempDir Path directory;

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
  void outageNamesTheRefusalOfTheServerThatAnswers() throws Exception {
    URI replica =
        startServer(exchange ->
            sendResponse(exchange, 503, "{\"code\":\"unavailable\",\"detail\":\"no peer\"}"));
    try (ServerSocket paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      var transport =
          new FailoverTransport(
              HttpClient.newHttpClient(),
              List.of(replica, URI.create("http://127.0.0.1:" + paused.getLocalPort())));

      assertThatThrownBy(() ->
              transport.send("/v1/policy", HttpRequest.newBuilder(), Instant.now().plusSeconds(4)))
          .hasMessageContaining("unavailable: no peer");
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
  void refreshKeepsADebitedEpochUntilItsResultIsDelivered() throws Exception {
    EpochRefresher refresher = createRefresher();
    nextRefusal = "{\"code\":\"aggregator_unavailable\",\"retryable\":true,\"debited\":true}";
    assertThatThrownBy(() -> refreshQuery(refresher))
        .hasMessageContaining("aggregator_unavailable");
    latestEpoch = 6;
    nextRefusal = "{\"code\":\"unauthenticated\"}";
    assertThatThrownBy(() -> refreshQuery(refresher)).hasMessageContaining("unauthenticated");

    assertThat(refreshQuery(refresher)).isEqualTo(5);
    assertThat(refreshQuery(refresher)).isEqualTo(5);
    assertThat(debitedEpochs).containsExactly(5);
    refresher.confirmDelivery("{}", createResult(5));
    assertThat(refreshQuery(refresher)).isEqualTo(6);
  }

  @Test
  void refreshOfAReformattedQueryFindsItsDebitAndOtherQueriesDoNot() throws Exception {
    EpochRefresher refresher = createRefresher();
    nextRefusal = "{\"code\":\"aggregator_unavailable\",\"retryable\":true,\"debited\":true}";
    assertThatThrownBy(() -> refreshQuery(refresher))
        .hasMessageContaining("aggregator_unavailable");
    latestEpoch = 6;

    assertThat(refreshQuery(refresher, "{}\n")).isEqualTo(5);
    assertThat(debitedEpochs).containsExactly(5);
    assertThat(refreshQuery(refresher, "{\"other\":1}")).isEqualTo(6);
    refresher.confirmDelivery(" {} ", createResult(5));
    assertThat(refreshQuery(refresher)).isEqualTo(6);
  }

  @Test
  void refreshUsesTheNewestEpochAfterARefusalWithoutADebit() throws Exception {
    EpochRefresher refresher = createRefresher();
    nextRefusal = "{\"code\":\"site_unavailable\",\"retryable\":true,\"debited\":false}";
    assertThatThrownBy(() -> refreshQuery(refresher)).hasMessageContaining("site_unavailable");
    latestEpoch = 6;

    assertThat(refreshQuery(refresher)).isEqualTo(6);
    assertThat(debitedEpochs).containsExactly(6);
  }

  @Test
  void refreshRefusesToLeaveAPinnedEpoch() throws Exception {
    EpochRefresher refresher = createRefresher();
    projectDocument = "{\"pinned_epoch\":4}";

    assertThatThrownBy(() -> refreshQuery(refresher)).hasMessageContaining("pinned to epoch 4");
    assertThat(debitedEpochs).isEmpty();
  }

  @Test
  void reportsAPossibleDebitWhenNoGatewayKnowsTheOutcome() throws Exception {
    URI gateway =
        startServer(exchange -> {
          exchange.getResponseHeaders().set("Retry-After", "3600");
          sendResponse(exchange, 503, "{\"code\":\"unavailable\"}");
        });

    assertThatThrownBy(() -> createClient(gateway).runQuery("{}"))
        .hasMessageContaining("may be debited")
        .isInstanceOfSatisfying(
            RefusalException.class,
            refusal ->
                assertThat(refusal.getProblem().path("outcome_unknown").asBoolean()).isTrue());
  }

  private static int refreshQuery(EpochRefresher refresher) throws Exception {
    return refreshQuery(refresher, "{}");
  }

  private static int refreshQuery(EpochRefresher refresher, String query) throws Exception {
    return refresher
        .runQuery(query, QueryOptions.DEFAULT, _ -> {})
        .parseBody()
        .get("epoch")
        .asInt();
  }

  private static JsonNode createResult(int epoch) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("epoch", epoch)
        .put("query_id", "{}".hashCode() + "-" + epoch);
  }

  private EpochRefresher createRefresher() throws IOException {
    URI gateway = startServer(this::answerFromLedger);
    return new EpochRefresher(
        new Profile(directory, List.of(gateway), Map.of()), "p", createClient(gateway));
  }

  /** Debits each submission's epoch once, unless {@link #nextRefusal} has no debit. */
  private void answerFromLedger(HttpExchange exchange) throws IOException {
    String uri = exchange.getRequestURI().toString();
    if (exchange.getRequestMethod().equals("GET")) {
      sendResponse(
          exchange,
          200,
          uri.equals("/v1/epochs") ? "{\"latest\":" + latestEpoch + "}" : projectDocument);
      return;
    }
    int epoch = Integer.parseInt(uri.replaceAll(".*epoch=", ""));
    if (uri.contains("dry_run=true")) {
      // Like a query id, this one ignores the formatting.
      String identity = new String(exchange.getRequestBody().readAllBytes(), UTF_8).strip();
      sendResponse(
          exchange,
          200,
          "{\"free\":%b,\"query_id\":\"%d-%d\"}"
              .formatted(debitedEpochs.contains(epoch), identity.hashCode(), epoch));
      return;
    }
    String refusal = nextRefusal;
    nextRefusal = "";
    if (refusal.isEmpty() || refusal.contains("\"debited\":true")) {
      debitedEpochs.add(epoch);
    }
    if (refusal.isEmpty()) {
      sendResponse(exchange, 200, "{\"epoch\":" + epoch + "}");
    } else {
      sendResponse(exchange, 503, refusal);
    }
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
