package org.ruvale.verification.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.math.BigDecimal;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.HttpsClients;
import org.ruvale.client.IngestOptions;
import org.ruvale.client.Profile;
import org.ruvale.client.QueryOptions;
import org.ruvale.client.QueryResponse;
import org.ruvale.client.RefusalException;
import org.ruvale.client.SiteClient;
import org.ruvale.cluster.AdminClient;
import org.ruvale.controlclient.Budget;
import org.ruvale.node.TaskGroup;
import tools.jackson.databind.JsonNode;

/** The benchmark's researchers and site staff, as clients of the HTTPS APIs. */
final class ClusterDriver {
  static final Duration LOAD_TIMEOUT = Duration.ofHours(2);
  static final Duration BATCH_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration PUBLICATION_POLL_INTERVAL = Duration.ofMillis(500);

  private final Map<String, SiteClient> sites = new HashMap<>();
  private final List<GatewayClient> projects;

  /** Creates new projects, each with just the budget of its {@code requests}. */
  ClusterDriver(Profile profile, List<Traffic.Request> requests)
      throws IOException, InterruptedException {
    HttpClient http = HttpsClients.create(profile);
    for (String site : profile.sites().keySet()) {
      sites.put(site, SiteClient.create(http, profile, site));
    }
    String prefix =
        "bench-" + Long.toString(Instant.now().toEpochMilli(), Character.MAX_RADIX) + "-";
    try (AdminClient admin = new AdminClient(profile)) {
      BigDecimal delta = admin.getNetwork().privacy().queryDelta();
      projects =
          TaskGroup.mapConcurrently(
              IntStream.rangeClosed(0, Traffic.SWEEP_PROJECT_INDEX).boxed().toList(),
              16,
              index -> {
                Budget budget =
                    requests.stream()
                        .filter(request -> request.projectIndex() == index)
                        .map(request -> new Budget(request.epsilon(), delta))
                        .reduce(Budget::add)
                        .orElse(new Budget(new BigDecimal("0.001"), delta));
                admin.getProjects().createProject(prefix + index, budget);
                return new GatewayClient(
                    http,
                    profile.gateways(),
                    prefix + index,
                    admin.getProjects().createToken(prefix + index, "bench"));
              });
    }
  }

  /** Submits a query whose wait began at {@code startNanos}. */
  Answer submitQuery(Traffic.Request request, long startNanos) throws InterruptedException {
    try {
      QueryResponse response =
          projects
              .get(request.projectIndex())
              .runQuery(request.query(), QueryOptions.DEFAULT.withoutOverloadRetries(), _ -> {});
      return new Answer(
          request,
          startNanos,
          BenchReport.getSecondsSince(startNanos),
          response.parseBody().path("epoch").asLong(),
          new String(response.body(), UTF_8),
          Double.NaN);
    } catch (IOException e) {
      String code = e instanceof RefusalException refusal ? refusal.getCode() : "no_answer";
      if (!code.equals("overloaded")) {
        System.err.println("refused: " + request.queryClass().getLabel() + ": " + e.getMessage());
      }
      return new Answer(
          request, startNanos, BenchReport.getSecondsSince(startNanos), 0, code, Double.NaN);
    }
  }

  /** Ingests a file until it is committed, through outages of the site. A repeat is harmless. */
  JsonNode commitBatch(String site, Path file, Duration timeout)
      throws IOException, InterruptedException {
    IngestOptions options =
        new IngestOptions("bench-" + file.getFileName(), false, false, timeout, List.of());
    Instant deadline = Instant.now().plus(timeout);
    while (true) {
      try {
        return getSiteClient(site).ingestBatch(HttpRequest.BodyPublishers.ofFile(file), options);
      } catch (IOException e) {
        waitBeforeRetry(e, deadline);
      }
    }
  }

  JsonNode waitUntilAcknowledged(String site, JsonNode batch, Duration timeout)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(timeout);
    while (true) {
      try {
        return getSiteClient(site).waitUntilAcknowledged(batch, deadline);
      } catch (IOException e) {
        waitBeforeRetry(e, deadline);
      }
    }
  }

  /** Waits until an epoch has the batch, which may be later than its acknowledgement. */
  void waitUntilPublished(String site, JsonNode batch, Duration timeout)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(timeout);
    JsonNode receipt = waitUntilAcknowledged(site, batch, timeout);
    while (!receipt.path("status").asString().equals("published")) {
      if (Instant.now().isAfter(deadline)) {
        throw new IOException("no epoch has the batch of %s after %s".formatted(site, timeout));
      }
      Thread.sleep(PUBLICATION_POLL_INTERVAL);
      receipt = getSiteClient(site).fetchBatch(batch.path("batch_id").asString());
    }
  }

  private SiteClient getSiteClient(String site) {
    return requireNonNull(sites.get(site), site);
  }

  private static void waitBeforeRetry(IOException failure, Instant deadline)
      throws IOException, InterruptedException {
    if ((failure instanceof RefusalException refusal && !refusal.isRetryable())
        || Instant.now().isAfter(deadline)) {
      throw failure;
    }
    System.err.println("retrying a batch: " + failure.getMessage());
    Thread.sleep(Duration.ofSeconds(1));
  }
}
