package org.ruvale.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The client of a site's staff. It is thread-safe and fails over between replicas, which is safe
 * because a repeated batch is ingested once. A refusal is a {@link RefusalException}.
 */
public final class SiteClient {
  private static final Duration AUDIT_TIMEOUT = Duration.ofMinutes(5);
  private static final int WAIT_SECONDS = 10;
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(30);
  private static final Pattern NON_ASCII = Pattern.compile("\\P{ASCII}+");
  private static final List<String> PROGRESS_FIELDS =
      List.of("status", "epoch", "next_epoch_at", "deferred", "detail");

  private final FailoverTransport transport;
  private final String token;

  public SiteClient(HttpClient http, List<URI> replicas, String token) {
    transport = new FailoverTransport(http, replicas);
    this.token = token;
  }

  public static SiteClient create(Profile profile, String site) throws IOException {
    return create(HttpsClients.create(profile), profile, site);
  }

  public static SiteClient create(HttpClient http, Profile profile, String site)
      throws IOException {
    return new SiteClient(http, profile.getSiteReplicas(site), profile.readSiteToken(site));
  }

  /** Ingests {@code file} and returns the batch's status once it is acknowledged. */
  public JsonNode ingestFile(Path file) throws IOException, InterruptedException {
    return ingestBatch(HttpRequest.BodyPublishers.ofFile(file), IngestOptions.DEFAULT);
  }

  /** Ingests {@code body}, which must give the same bytes each time that it is sent. */
  public JsonNode ingestBatch(HttpRequest.BodyPublisher body, IngestOptions options)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(options.timeout());
    HttpRequest.Builder request = createRequest().header("Content-Type", "text/csv").POST(body);
    if (options.idempotencyKey() != null) {
      request.header("Idempotency-Key", encodeKey(options.idempotencyKey()));
    }
    String path = formatPath("/v1/batches?dry_run=" + options.dryRun(), options.formatParameters());
    JsonNode batch = parseBody(transport.send(path, request, deadline));
    return options.waitForAcknowledgement()
        ? waitUntilAcknowledged(batch, Instant.now().plus(options.timeout()))
        : batch;
  }

  private static String formatPath(String prefix, List<Map.Entry<String, String>> parameters) {
    return parameters.stream()
        .map(parameter ->
            "&" + parameter.getKey() + "=" + URLEncoder.encode(parameter.getValue(), UTF_8))
        .collect(Collectors.joining("", prefix, ""));
  }

  /** Withdraws the records of a list of patients, and keeps their later ones out. */
  public JsonNode optOutPatients(byte[] list, IngestOptions options)
      throws IOException, InterruptedException {
    return sendPatientList("/v1/opt-outs?undo=false&", list, options);
  }

  /** Accepts later records of a list of patients again. */
  public JsonNode undoOptOuts(byte[] list, IngestOptions options)
      throws IOException, InterruptedException {
    return sendPatientList("/v1/opt-outs?undo=true&", list, options);
  }

  /** As {@link #optOutPatients}, and erases their rows once no retained epoch has them. */
  public JsonNode erasePatients(byte[] list, IngestOptions options)
      throws IOException, InterruptedException {
    return sendPatientList("/v1/erasures?", list, options);
  }

  /** Returns the receipts of the site's erasures, under {@code erasures}. */
  public JsonNode fetchErasures() throws IOException, InterruptedException {
    return sendRequest("/v1/erasures", createRequest());
  }

  private JsonNode sendPatientList(String prefix, byte[] list, IngestOptions options)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(options.timeout());
    HttpRequest.Builder request =
        createRequest()
            .header("Content-Type", "text/csv")
            .POST(HttpRequest.BodyPublishers.ofByteArray(list));
    String path = formatPath(prefix + "dry_run=" + options.dryRun(), options.formatParameters());
    JsonNode receipt = parseBody(transport.send(path, request, deadline));
    return options.waitForAcknowledgement() ? waitUntilAcknowledged(receipt, deadline) : receipt;
  }

  /** Percent-encodes non-ASCII characters, for each of which {@link HttpClient} would send "?". */
  private static String encodeKey(String idempotencyKey) {
    if (idempotencyKey.indexOf('\uFFFD') >= 0) {
      throw new IllegalArgumentException(
          "the idempotency key has bytes that the locale cannot decode; use ASCII or a UTF-8 locale");
    }
    return NON_ASCII
        .matcher(idempotencyKey)
        .replaceAll(match -> URLEncoder.encode(match.group(), UTF_8));
  }

  /**
   * Returns {@code batch}, a document from {@link #ingestBatch}, once it is acknowledged or
   * published.
   */
  public JsonNode waitUntilAcknowledged(JsonNode batch, Instant deadline)
      throws IOException, InterruptedException {
    return pollReceipt(batch, deadline, _ -> false);
  }

  /**
   * Waits likewise, but returns a committed receipt as soon as it has the field {@code deferred}.
   */
  public JsonNode waitUntilAcknowledgedOrDeferred(JsonNode batch, Instant deadline)
      throws IOException, InterruptedException {
    return pollReceipt(batch, deadline, receipt -> receipt.has("deferred"));
  }

  private JsonNode pollReceipt(JsonNode batch, Instant deadline, Predicate<JsonNode> isFinal)
      throws IOException, InterruptedException {
    JsonNode receipt = batch;
    while (receipt.path("status").asString("").equals("committed") && !isFinal.test(receipt)) {
      if (Instant.now().isAfter(deadline)) {
        throw new IOException(
            "timeout: batch "
                + receipt.path("batch_id").asString("")
                + " is committed, but not acknowledged yet"
                + (receipt.has("detail") ? ". " + receipt.path("detail").asString() : ""));
      }
      receipt = updateReceipt(receipt, deadline);
    }
    return receipt;
  }

  /** Returns the receipt of the upload with {@code batchId}. */
  public JsonNode fetchBatch(String batchId) throws IOException, InterruptedException {
    return sendRequest("/v1/batches/" + URLEncoder.encode(batchId, UTF_8), createRequest());
  }

  /** Returns the current receipt of {@code batch}, a document from {@link #ingestBatch}. */
  public JsonNode fetchReceipt(JsonNode batch) throws IOException, InterruptedException {
    return updateReceipt(batch, Instant.now());
  }

  /** The site holds the request of a committed batch, but not beyond {@code deadline}. */
  private JsonNode updateReceipt(JsonNode receipt, Instant deadline)
      throws IOException, InterruptedException {
    long waitSeconds =
        Math.clamp(
            Math.ceilDiv(Duration.between(Instant.now(), deadline).toMillis(), 1000),
            0,
            WAIT_SECONDS);
    HttpRequest.Builder request =
        createRequest().header("Prefer", "wait=" + waitSeconds).timeout(RESPONSE_TIMEOUT);
    JsonNode update =
        parseBody(
            transport.send(
                "/v1/batches/" + receipt.path("batch_id").asString(""),
                request,
                deadline.plus(RESPONSE_TIMEOUT)));
    return receipt
        .deepCopy()
        .asObject()
        .remove(PROGRESS_FIELDS)
        .setAll(update.asObject().retain(PROGRESS_FIELDS));
  }

  public JsonNode fetchPolicy() throws IOException, InterruptedException {
    return sendRequest("/v1/policy", createRequest());
  }

  /**
   * Applies {@code edit} to the current policy and stores it. After a concurrent change, it does so
   * again with the newer policy.
   */
  public JsonNode updatePolicy(Consumer<ObjectNode> edit) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(RESPONSE_TIMEOUT);
    while (true) {
      ObjectNode policy = fetchPolicy().asObject();
      edit.accept(policy);
      try {
        return replacePolicy(policy);
      } catch (RefusalException e) {
        if (!e.getCode().equals("policy_changed") || Instant.now().isAfter(deadline)) {
          throw e;
        }
      }
    }
  }

  /**
   * Replaces the policy. It is refused if its {@code version} is outdated, or if it has none and
   * would allow a project that the site declines.
   */
  public JsonNode replacePolicy(JsonNode policy) throws IOException, InterruptedException {
    return sendRequest(
        "/v1/policy",
        createRequest()
            .header("Content-Type", "application/json")
            .PUT(HttpRequest.BodyPublishers.ofString(policy.toString())));
  }

  /** Returns the JSON lines of {@code /v1/audit/<kind>} from the UTC day {@code since} on. */
  public String fetchAuditLines(String kind, LocalDate since)
      throws IOException, InterruptedException {
    String path = "/v1/audit/" + kind + "?since=" + since;
    return new String(
        transport.send(path, createRequest(), Instant.now().plus(AUDIT_TIMEOUT)).body(), UTF_8);
  }

  /** Starts a rotation of the network's linkage key. */
  public JsonNode rotateLinkageKey() throws IOException, InterruptedException {
    return sendRequest(
        "/v1/keys/rotate",
        createRequest()
            .header("Idempotency-Key", UUID.randomUUID().toString())
            .POST(HttpRequest.BodyPublishers.noBody()));
  }

  private JsonNode sendRequest(String path, HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return parseBody(transport.send(path, request, Instant.now().plus(RESPONSE_TIMEOUT)));
  }

  private HttpRequest.Builder createRequest() {
    return HttpRequest.newBuilder().header("Authorization", "Bearer " + token);
  }

  private static JsonNode parseBody(HttpResponse<byte[]> response) {
    return JsonMapper.shared().readTree(response.body());
  }
}
