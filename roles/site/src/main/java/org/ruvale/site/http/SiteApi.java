package org.ruvale.site.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.ruvale.error.ErrorCode.INVALID_REQUEST;
import static org.ruvale.error.ErrorCode.UNAUTHENTICATED;
import static org.ruvale.error.ErrorCode.UNAVAILABLE;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Maps;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpResponseException;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.NetworkConfig;
import org.ruvale.controlclient.BatchState;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.SitePolicies;
import org.ruvale.error.RefusedException;
import org.ruvale.node.ConnectionLimit;
import org.ruvale.node.QueryParameters;
import org.ruvale.node.RequestBodies;
import org.ruvale.site.PeerHistoryCheck;
import org.ruvale.site.ingest.BatchReceipt;
import org.ruvale.site.ingest.Ingester;
import org.ruvale.site.ingest.RejectedRows;
import org.ruvale.site.ingest.UploadOptions;
import org.ruvale.site.input.Header;
import org.ruvale.site.input.InputFormat;
import org.ruvale.site.linkage.LinkageKeys;
import org.ruvale.wire.SitePolicy;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The routes of a site's HTTPS API.
 *
 * @param token the bearer token of the site's staff
 * @param defaultFormat the configured format, which query parameters override for one upload
 */
public record SiteApi(
    String site,
    Supplier<String> token,
    InputFormat defaultFormat,
    BooleanSupplier isTokenCurrent,
    BooleanSupplier isReady,
    PeerHistoryCheck peerCheck,
    Ingester ingester,
    LinkageKeys keys,
    Supplier<NetworkConfig> network,
    ControlClient control,
    InstantSource clock) {
  private static final Pattern WAIT = Pattern.compile("\\bwait\\s*=\\s*(\\d{1,9})");
  private static final long MAX_WAIT_SECONDS = 240;
  private static final List<String> UPLOAD_PARAMETERS =
      List.of(
          "dry_run",
          "reject_rows",
          "snapshot",
          "snapshot_prefix",
          "max_withdrawals",
          "resolve_patients",
          "replace_lost_batch",
          "date_format",
          "charset",
          "decimal_separator",
          "time_zone",
          "ignore_column",
          "column");
  static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .changeDefaultPropertyInclusion(
              inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
          .build();

  public void configureRoutes(JavalinConfig config) {
    config.http.prefer405over404 = true;
    config.routes.before(this::authenticateRequest);
    config.routes.post("/v1/batches", this::postBatch);
    config.routes.get("/v1/batches/{id}", this::getBatch);
    config.routes.get("/v1/policy", this::getPolicy);
    config.routes.put("/v1/policy", this::putPolicy);
    config.routes.post("/v1/keys/rotate", this::postRotation);
    config.routes.exception(Exception.class, SiteApi::sendProblem);
    // Javalin has a handler of its own for this type, which takes precedence over the one above.
    config.routes.exception(HttpResponseException.class, SiteApi::sendProblem);
  }

  private void authenticateRequest(Context request) {
    checkAvailable(isTokenCurrent.getAsBoolean());
    String authorization = requireNonNullElse(request.header("Authorization"), "");
    if (!MessageDigest.isEqual(
        ("Bearer " + token.get()).getBytes(UTF_8), authorization.getBytes(UTF_8))) {
      request.header("WWW-Authenticate", "Bearer");
      throw new RefusedException(UNAUTHENTICATED, "Expected the bearer token of site " + site);
    }
    boolean isUpload =
        request.method().equals(HandlerType.POST) && request.path().equals("/v1/batches");
    checkAvailable(isReady.getAsBoolean() || (isUpload && ingester.hasMissingBatch()));
  }

  private static void checkAvailable(boolean isAvailable) {
    if (!isAvailable) {
      throw new RefusedException(UNAVAILABLE, "This replica is still catching up");
    }
  }

  private void postBatch(Context request) throws IOException, InterruptedException {
    QueryParameters parameters = QueryParameters.parseRequest(request);
    parameters.checkNames(UPLOAD_PARAMETERS);

    boolean isDryRun = parseFlag(parameters, "dry_run");
    RejectedRows rejects = parseFlag(parameters, "reject_rows") ? new RejectedRows() : null;
    var options =
        new UploadOptions(
            parseFormat(parameters, defaultFormat),
            rejects,
            parseSnapshot(parameters),
            parameters.getValue("resolve_patients"));
    String idempotencyKey = parseIdempotencyKey(request);
    ConnectionLimit.exemptConnection(request);
    InputStream body = request.bodyInputStream();
    String lostBatchId = parameters.getValue("replace_lost_batch");
    BatchReceipt receipt;
    if (lostBatchId != null) {
      checkRequest(idempotencyKey == null, "replace_lost_batch takes no Idempotency-Key");
      receipt = ingester.replaceRecords(body, options, lostBatchId, isDryRun);
    } else if (!isReady.getAsBoolean()) {
      checkAvailable(!isDryRun);
      receipt = ingester.recreateBatch(body, options);
    } else if (isDryRun) {
      receipt = ingester.validateUpload(body, options, idempotencyKey);
    } else {
      receipt = ingester.ingestUpload(body, options, idempotencyKey, parseWait(request));
    }
    sendReceipt(request, receipt);
    if (rejects != null) {
      ObjectNode document = JSON.valueToTree(receipt);
      sendJson(
          request,
          document
              .put("row_count", receipt.summary().rowCount() + rejects.listRows().size())
              .put("rejected", rejects.listRows().size())
              .putPOJO("header", rejects.getHeader())
              .putPOJO("rejected_rows", rejects.listRows()));
    }
  }

  private static UploadOptions.@Nullable Snapshot parseSnapshot(QueryParameters parameters) {
    List<String> prefixes = List.copyOf(parameters.values().get("snapshot_prefix"));
    String maxCount = parameters.getValue("max_withdrawals");
    if (!parseFlag(parameters, "snapshot")) {
      checkRequest(
          prefixes.isEmpty() && maxCount == null,
          "snapshot_prefix and max_withdrawals need snapshot=true");
      return null;
    }
    checkRequest(
        maxCount == null || maxCount.matches("\\d{1,18}"),
        "max_withdrawals must be a number from 0");
    return new UploadOptions.Snapshot(prefixes, maxCount == null ? null : Long.valueOf(maxCount));
  }

  static boolean parseFlag(QueryParameters parameters, String name) {
    String value = requireNonNullElse(parameters.getValue(name), "false");
    checkRequest(value.matches("true|false"), name + " must be true or false");
    return value.equals("true");
  }

  private void getBatch(Context request) {
    sendReceipt(request, ingester.getReceipt(request.pathParam("id"), parseWait(request)));
  }

  private void postRotation(Context request) {
    QueryParameters.parseRequest(request).checkNames(List.of());
    String idempotencyKey =
        requireNonNullElse(parseIdempotencyKey(request), UUID.randomUUID().toString());
    sendJson(request, Map.of("key_version", keys.rotateKeys(idempotencyKey)));
  }

  private static @Nullable String parseIdempotencyKey(Context request) {
    String idempotencyKey = request.header("Idempotency-Key");
    checkRequest(idempotencyKey == null || !idempotencyKey.isBlank(), "Idempotency-Key is empty");
    return idempotencyKey;
  }

  private void getPolicy(Context request) {
    sendPolicy(request, SitePolicies.getPolicy(network.get(), control.readState(), site));
  }

  private void putPolicy(Context request) {
    QueryParameters.parseRequest(request).checkNames(List.of());
    PolicyDocument document;
    SitePolicy policy;
    try {
      document = JSON.readValue(request.bodyAsBytes(), PolicyDocument.class);
      checkRequest(document != null, "The policy must be a JSON object");
      policy = document.toMessage();
    } catch (JacksonException | IllegalArgumentException e) {
      throw new RefusedException(INVALID_REQUEST, "Invalid policy: " + e.getMessage());
    }
    sendPolicy(
        request,
        SitePolicies.writePolicy(
            control,
            site,
            policy,
            document.version(),
            peerCheck.confirmHistory(),
            clock.instant()));
  }

  private void sendPolicy(Context request, SitePolicy policy) {
    sendJson(request, PolicyDocument.fromMessage(policy, network.get()));
  }

  static InputFormat parseFormat(QueryParameters parameters, InputFormat defaultFormat) {
    Map<String, String> columnNames = new HashMap<>();
    for (String mapping : parameters.values().get("column")) {
      int separator = mapping.lastIndexOf('=');
      checkRequest(separator > 0, "column is '" + mapping + "'; expected HEADER_NAME=COLUMN");
      columnNames.put(mapping.substring(0, separator), mapping.substring(separator + 1));
    }
    List<String> ignoredColumns = new ArrayList<>(parameters.values().get("ignore_column"));
    List<String> requestedNames =
        Stream.concat(columnNames.keySet().stream(), ignoredColumns.stream()).toList();
    Predicate<String> isNotOverridden =
        name ->
            requestedNames.stream().noneMatch(requested -> Header.isSimilarName(requested, name));
    columnNames.putAll(Maps.filterKeys(defaultFormat.columnNames(), isNotOverridden::test));
    defaultFormat.ignoredColumns().stream().filter(isNotOverridden).forEach(ignoredColumns::add);
    String dateFormat = parameters.getValue("date_format");
    String decimalSeparator = parameters.getValue("decimal_separator");
    String timeZone = parameters.getValue("time_zone");
    try {
      return new InputFormat(
          columnNames,
          ignoredColumns,
          dateFormat == null ? defaultFormat.dateFormat() : dateFormat,
          requireNonNullElse(parameters.getValue("charset"), defaultFormat.charset()),
          decimalSeparator == null ? defaultFormat.decimalSeparator() : decimalSeparator,
          timeZone == null ? defaultFormat.timeZone() : timeZone);
    } catch (IllegalArgumentException e) {
      throw new RefusedException(INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
  }

  private static Duration parseWait(Context request) {
    Matcher wait = WAIT.matcher(requireNonNullElse(request.header("Prefer"), ""));
    return Duration.ofSeconds(
        wait.find() ? Math.min(Long.parseLong(wait.group(1)), MAX_WAIT_SECONDS) : 0);
  }

  private static void checkRequest(boolean isValid, String cause) {
    if (!isValid) {
      throw new RefusedException(INVALID_REQUEST, cause);
    }
  }

  private static void sendReceipt(Context request, BatchReceipt receipt) {
    if (receipt.progress().hasState(BatchState.COMMITTED)) {
      request.status(202).header("Location", "/v1/batches/" + receipt.batchId());
    }
    sendJson(request, receipt);
  }

  private static void sendProblem(Exception exception, Context request) {
    RequestBodies.discardBody(request);
    SiteProblems.describeException(exception).sendResponse(request);
  }

  static void sendJson(Context request, Object body) {
    request.contentType("application/json").result(JSON.writeValueAsBytes(body));
  }

  @Override
  public String toString() {
    return "SiteApi[" + site + "]";
  }
}
