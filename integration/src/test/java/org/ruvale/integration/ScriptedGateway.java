package org.ruvale.integration;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.provision.NodeDirectory;
import org.ruvale.security.PemFiles;

/**
 * A mock gateway on loopback that refuses each request with the next code, and repeats the last.
 */
final class ScriptedGateway implements AutoCloseable {
  static final Duration RETRY_AFTER = Duration.ofSeconds(2);

  /** In place of a code: close the connection without a response. */
  static final String DISCONNECT = "disconnect";

  /** In place of a code: answer 202 after 200 ms. */
  static final String RUNNING = "running";

  /** A code whose refusal takes 14 s to send. */
  static final String SLOW_TRANSFER = "slow_transfer";

  private final List<Long> requestNanos = new CopyOnWriteArrayList<>();
  private final List<String> idempotencyKeys = new CopyOnWriteArrayList<>();
  private final HttpsServer server;
  private final List<String> codes;

  /** Serves with the certificate of the node {@code gateway}. */
  ScriptedGateway(NodeProcess gateway, String... codes) throws Exception {
    this.codes = List.of(codes);
    KeyStore keyStore = KeyStore.getInstance("JKS");
    keyStore.load(null, null);
    keyStore.setKeyEntry(
        "gateway",
        PemFiles.readPrivateKey(
            gateway.getDirectory().path().resolve(NodeDirectory.PRIVATE_KEY_FILE)),
        new char[0],
        new Certificate[] {PemFiles.readCertificate(gateway.getDirectory().getCertificateFile())});
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(keyStore, new char[0]);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(keys.getKeyManagers(), null, null);
    server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    server.createContext("/v1/ping", exchange -> exchange.sendResponseHeaders(204, -1));
    server.createContext("/", this::refuseRequest);
    server.start();
  }

  URI getUri() {
    return URI.create("https://127.0.0.1:" + server.getAddress().getPort());
  }

  /** Lists the times between consecutive requests. */
  List<Duration> listRequestIntervals() {
    return IntStream.range(1, requestNanos.size())
        .mapToObj(index -> Duration.ofNanos(requestNanos.get(index) - requestNanos.get(index - 1)))
        .toList();
  }

  List<String> listIdempotencyKeys() {
    return idempotencyKeys;
  }

  private void refuseRequest(HttpExchange exchange) throws IOException {
    exchange.getRequestBody().readAllBytes();
    String code = codes.get(Math.min(requestNanos.size(), codes.size() - 1));
    requestNanos.add(System.nanoTime());
    idempotencyKeys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
    if (code.equals(DISCONNECT)) {
      throw new IOException("the script closes the connection");
    }
    byte[] problem = "{\"code\": \"%s\", \"detail\": \"scripted\"}".formatted(code).getBytes(UTF_8);
    try (exchange) {
      if (code.equals(RUNNING)) {
        sleepUninterruptibly(Duration.ofMillis(200));
        exchange.getResponseHeaders().set("Location", "/v1/projects/p/queries/q");
        exchange.sendResponseHeaders(202, 0);
        exchange.getResponseBody().write("{\"query_id\": \"q\"}".getBytes(UTF_8));
        return;
      }
      int paddingCount = code.equals(SLOW_TRANSFER) ? 140 : 0;
      exchange.getResponseHeaders().set("Retry-After", Long.toString(RETRY_AFTER.toSeconds()));
      exchange.sendResponseHeaders(
          code.equals("overloaded") ? 429 : 503, paddingCount + problem.length);
      for (int index = 0; index < paddingCount; index++) {
        exchange.getResponseBody().write(' ');
        exchange.getResponseBody().flush();
        sleepUninterruptibly(Duration.ofMillis(100));
      }
      exchange.getResponseBody().write(problem);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
