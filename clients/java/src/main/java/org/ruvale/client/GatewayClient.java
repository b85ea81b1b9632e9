package org.ruvale.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A researcher's client for one project. It is thread-safe and fails over between gateways, which
 * is safe because a repeated query is never debited twice. A refusal is a {@link RefusalException}.
 */
public final class GatewayClient {
  private static final int WAIT_SECONDS = 5;

  /** The time that a gateway gets to report a query's own timeout, and that a read may take. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(20);

  private final FailoverTransport transport;
  private final String projectPath;
  private final String token;

  public GatewayClient(HttpClient http, List<URI> gateways, String project, String token) {
    transport = new FailoverTransport(http, gateways);
    projectPath = "/v1/projects/" + URLEncoder.encode(project, UTF_8);
    this.token = token;
  }

  public static GatewayClient create(Profile profile, String project) throws IOException {
    return create(HttpsClients.create(profile), profile, project);
  }

  public static GatewayClient create(HttpClient http, Profile profile, String project)
      throws IOException {
    return new GatewayClient(http, profile.gateways(), project, profile.readProjectToken(project));
  }

  /** Submits a YAML or JSON query with default options and waits for its result. */
  public QueryResponse runQuery(String query) throws IOException, InterruptedException {
    return runQuery(query, QueryOptions.DEFAULT, _ -> {});
  }

  /**
   * Submits a YAML or JSON query and waits. {@code reportProgress} gets each progress document, and
   * each {@code overloaded} refusal that is retried.
   */
  public QueryResponse runQuery(
      String query, QueryOptions options, Consumer<JsonNode> reportProgress)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(options.timeout());
    Duration timeout = options.timeout();
    boolean isOutcomeUnknown = false;
    while (true) {
      try {
        return submitQuery(query, options.withTimeout(timeout), reportProgress);
      } catch (RefusalException refusal) {
        Duration delay = refusal.getRetryDelay();
        timeout = Duration.between(Instant.now(), deadline).minus(delay);
        isOutcomeUnknown |= refusal.isOutcomeUnknown();
        boolean isOverloaded = refusal.isOverloaded() && delay.isPositive();
        if (!isOverloaded || !options.retryOverloaded() || !timeout.isPositive()) {
          throw isOutcomeUnknown ? refusal.markOutcomeUnknown() : refusal;
        }
        reportProgress.accept(refusal.getProblem());
        Thread.sleep(delay);
      }
    }
  }

  private QueryResponse submitQuery(
      String query, QueryOptions options, Consumer<JsonNode> reportProgress)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(options.timeout()).plus(RESPONSE_TIMEOUT);
    String submitPath =
        projectPath
            + "/queries?timeout="
            + Math.max(1, options.timeout().toSeconds())
            + (options.dryRun() ? "&dry_run=true" : "")
            + (options.assumptions() == null
                ? ""
                : "&assume=" + URLEncoder.encode(options.assumptions(), UTF_8))
            + (options.epoch() == null ? "" : "&epoch=" + options.epoch());
    HttpRequest.Builder submission =
        createRequest()
            .header(
                "Content-Type",
                query.stripLeading().startsWith("{") ? "application/json" : "application/yaml")
            .POST(HttpRequest.BodyPublishers.ofString(query));
    String queryId = null;
    try {
      HttpResponse<byte[]> response = transport.send(submitPath, submission, deadline);
      while (response.statusCode() == 202) {
        JsonNode progress = JsonMapper.shared().readTree(response.body());
        queryId = progress.path("query_id").asString("");
        reportProgress.accept(progress);
        response =
            transport.send(
                response.headers().firstValue("Location").orElseThrow(), createRequest(), deadline);
      }
      return new QueryResponse(
          response.body(), response.headers().firstValueAsLong("Ruvale-Newer-Epoch"));
    } catch (RefusalException refusal) {
      // Such a refusal says nothing of an earlier attempt, which a gateway may have admitted.
      boolean isOutcomeUnknown =
          !options.dryRun()
              && !refusal.getProblem().has("debited")
              && (queryId != null
                  || FailoverTransport.SERVER_FAILURE_CODES.contains(refusal.getCode()));
      throw isOutcomeUnknown ? refusal.markOutcomeUnknown() : refusal;
    } catch (IOException failure) {
      if (options.dryRun()) {
        throw failure;
      }
      String cause =
          queryId != null && Instant.now().isAfter(deadline)
              ? "query " + queryId + " did not finish within its timeout"
              : failure.getMessage();
      throw new IOException(cause + RefusalException.UNKNOWN_OUTCOME_SUFFIX, failure);
    }
  }

  /**
   * Returns a stored result with its table: {@code columns}, {@code rows}, {@code all_warnings}.
   */
  public JsonNode fetchResultRows(String queryId) throws IOException, InterruptedException {
    return fetchDocument(projectPath + "/queries/" + queryId + "?format=rows");
  }

  /** Returns the project's budget. */
  public JsonNode fetchProject() throws IOException, InterruptedException {
    return fetchDocument(projectPath);
  }

  /** Returns the project's most recent queries. */
  public JsonNode fetchHistory() throws IOException, InterruptedException {
    return fetchDocument(projectPath + "/queries");
  }

  /** Returns the page after the one whose {@code next_before} is {@code before}. */
  public JsonNode fetchHistory(long before) throws IOException, InterruptedException {
    return fetchDocument(projectPath + "/queries?before=" + before);
  }

  /** Ends the query if it is open, and returns its history entry. */
  public JsonNode cancelQuery(String queryId) throws IOException, InterruptedException {
    return sendRequest(
        projectPath + "/queries/" + URLEncoder.encode(queryId, UTF_8), createRequest().DELETE());
  }

  public long fetchLatestEpoch() throws IOException, InterruptedException {
    return fetchDocument("/v1/epochs").path("latest").asLong(0);
  }

  /** Returns the document at {@code path}, such as {@code /v1/schema} or {@code /v1/status}. */
  public JsonNode fetchDocument(String path) throws IOException, InterruptedException {
    return sendRequest(path, createRequest());
  }

  private JsonNode sendRequest(String path, HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return JsonMapper.shared()
        .readTree(transport.send(path, request, Instant.now().plus(RESPONSE_TIMEOUT)).body());
  }

  private HttpRequest.Builder createRequest() {
    return HttpRequest.newBuilder()
        .header("Authorization", "Bearer " + token)
        .header("Idempotency-Key", UUID.randomUUID().toString())
        .header("Prefer", "wait=" + WAIT_SECONDS)
        .timeout(RESPONSE_TIMEOUT);
  }
}
