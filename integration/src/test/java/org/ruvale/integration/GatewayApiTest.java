package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_RELEASED;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.client.HttpsClients;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.Role;
import org.ruvale.controlclient.Budget;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.Credentials;
import org.ruvale.controlclient.ProjectClient;
import org.ruvale.controlclient.QueryId;
import org.ruvale.error.ErrorCode;
import org.ruvale.error.RefusedException;
import org.ruvale.gateway.GatewayNode;
import org.ruvale.node.Node;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlCredential;
import org.ruvale.wire.ControlEpoch;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Two gateways on real control processes, with a scripted executor in place of the aggregators.
 * Every response is validated against the OpenAPI document that the gateway serves.
 */
@Tag("cluster")
class GatewayApiTest {
  private static final List<String> GATEWAYS = List.of("gateway-1", "gateway-2");
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private record Reply(HttpResponse<String> response, JsonNode json) {
    String getCode() {
      return response.statusCode()
          + " "
          + json.path("code").asString(json.path("status").asString(""));
    }

    String getHeader(String name) {
      return response.headers().firstValue(name).orElse("");
    }
  }

  private static final Node[] NODES = new Node[2];
  private static final ScriptedExecutor[] EXECUTORS = new ScriptedExecutor[2];

  @TempDir static Path directory;
  private static ControlTestCluster cluster;
  private static ControlClient shuffler;
  private static HttpClient http;
  private static JsonNode openApi;
  private String project;
  private String token;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new ControlTestCluster(directory.resolve("cluster"));
    shuffler = cluster.connectAs("shuffler-1");
    http = HttpsClients.create(cluster.local.getProfile());
    for (String site : TestCluster.SITES) {
      cluster
          .connectAs(site + "-1")
          .commitBatch(
              ControlBatch.newBuilder()
                  .setSite(site)
                  .setIdempotencyKey("first")
                  .setDigest(ByteString.copyFromUtf8(site))
                  .setRowCount(1)
                  .build());
    }
    publishEpoch();
    startGateway(0);
    startGateway(1);
    openApi =
        JsonMapper.shared()
            .readTree(
                http.send(
                        HttpRequest.newBuilder(resolvePath(0, "/v1/openapi.json")).build(),
                        HttpResponse.BodyHandlers.ofString())
                    .body());
  }

  @AfterAll
  static void stopCluster() throws Exception {
    for (Node node : NODES) {
      if (node != null) {
        node.close();
      }
    }
    cluster.close();
  }

  @BeforeEach
  void createProject() {
    project = "project-" + UUID.randomUUID();
    cluster
        .admin
        .getProjects()
        .createProject(project, new Budget(BigDecimal.ONE, new BigDecimal("1e-6")));
    token = cluster.admin.getProjects().createToken(project, "ada");
    for (ScriptedExecutor executor : EXECUTORS) {
      executor.beforeDebit = () -> {};
      executor.afterDebit = () -> {};
      executor.overloaded = false;
    }
  }

  @Test
  void retryReturnsTheSameBytesAndNamesTheNewerEpoch() throws Exception {
    Reply first = submitQuery(0, createQuery(1, "0.25"), "", 20);
    assertThat(first.getCode()).isEqualTo("200 released");
    long newest = publishEpoch();
    String reformatted =
        "{\"epsilon\": 0.250, \"cohort\": \"n>=1\", \"measure\": {\"type\": \"count\"},"
            + " \"variables\": {\"n\": {\"aggregate\": \"count\"}}}";
    Reply retry = submitQuery(1, reformatted, "", 0);
    assertThat(retry.response().body()).isEqualTo(first.response().body());
    assertThat(retry.getHeader("Ruvale-Newer-Epoch")).isEqualTo(Long.toString(newest));
    assertBudget("0.25", "0");

    Reply refreshed = submitQuery(1, reformatted, "?epoch=" + newest, 20);
    assertThat(refreshed.json().path("epoch").asLong()).isEqualTo(newest);
    assertThat(refreshed.getHeader("Ruvale-Newer-Epoch")).isEmpty();
    assertBudget("0.5", "0");

    JsonNode page = getPath(0, getProjectPath() + "/queries?limit=1", 0).json();
    assertThat(page.at("/queries/0/query_id")).isEqualTo(refreshed.json().path("query_id"));
    String next = getProjectPath() + "/queries?before=" + page.path("next_before");
    assertThat(getPath(1, next, 0).json().path("queries").findValues("query_id"))
        .containsExactly(first.json().path("query_id"));
  }

  @Test
  void concurrentQueriesNeverOverspendAndConcurrentRetriesAreDebitedOnce() throws Exception {
    List<Callable<Reply>> submissions =
        IntStream.range(0, 120)
            .<Callable<Reply>>mapToObj(
                index -> () -> submitQuery(index % 2, createQuery(index / 4, "0.1"), "", 20))
            .toList();
    List<Reply> replies;
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      replies = executor.invokeAll(submissions).stream().map(Future::resultNow).toList();
    }
    assertThat(replies)
        .extracting(Reply::getCode)
        .containsOnly("200 released", "403 budget_exceeded");
    List<String> results =
        replies.stream()
            .map(Reply::response)
            .filter(response -> response.statusCode() == 200)
            .map(HttpResponse::body)
            .toList();
    assertThat(results).hasSize(40);
    assertThat(Set.copyOf(results)).hasSize(10);
    assertBudget("1", "0");
  }

  @Test
  void overloadRefusesOnlyNewQueriesAndLeavesNoLedgerEntry() throws Exception {
    Reply stored = submitQuery(0, createQuery(1, "0.25"), "", 20);
    EXECUTORS[0].overloaded = true;

    Reply refused = submitQuery(0, createQuery(2, "0.25"), "", 20);

    assertThat(refused.getCode()).isEqualTo("429 overloaded");
    assertThat(refused.getHeader("Retry-After")).isEqualTo("7");
    assertThat(getPath(0, getProjectPath() + "/queries", 0).json().path("queries")).hasSize(1);
    assertThat(submitQuery(0, createQuery(1, "0.25"), "", 20).response().body())
        .isEqualTo(stored.response().body());
    assertBudget("0.25", "0");
  }

  @Test
  void locationWorksAtAnotherGateway() throws Exception {
    CompletableFuture<Void> released = new CompletableFuture<>();
    EXECUTORS[0].beforeDebit = released::join;
    EXECUTORS[1].beforeDebit = released::join;
    Reply accepted = submitQuery(0, createQuery(1, "0.5"), "", 0);
    assertThat(accepted.getCode()).isEqualTo("202 running");
    assertBudget("0", "0.5");
    Reply progress = getPath(1, accepted.getHeader("Location"), 2);
    assertThat(progress.json().path("unavailable_sites")).hasSize(TestCluster.SITES.size());
    assertThat(getPath(1, "/v1/status", 0).json().path("blocking_sites"))
        .hasSize(TestCluster.SITES.size());
    released.complete(null);
    assertThat(getPath(1, accepted.getHeader("Location"), 20).getCode()).isEqualTo("200 released");

    String path = "/queries/" + accepted.json().path("query_id").asString();
    createProject();
    assertThat(getPath(0, getProjectPath() + path, 0).getCode()).isEqualTo("404 not_found");
    assertThat(getPath(0, accepted.getHeader("Location"), 0).getCode())
        .isEqualTo("401 unauthenticated");
  }

  @Test
  void refusalIsRefundedAndNotStored() throws Exception {
    EXECUTORS[0].beforeDebit = GatewayApiTest::failSite;
    EXECUTORS[1].beforeDebit = GatewayApiTest::failSite;
    Reply refused = submitQuery(0, createQuery(1, "1"), "", 20);
    assertThat(refused.getCode()).isEqualTo("503 site_unavailable");
    assertThat(refused.json().path("site").asString()).isEqualTo("hospital-02");
    assertThat(refused.json().path("debited").asBoolean()).isFalse();
    assertBudget("0", "0");
    EXECUTORS[1].beforeDebit = () -> {};
    EXECUTORS[0].beforeDebit = () -> {};
    assertThat(submitQuery(1, createQuery(1, "1"), "", 20).getCode()).isEqualTo("200 released");
  }

  @Test
  void failureAfterDebitIsFinishedWithoutSecondDebit() throws Exception {
    EXECUTORS[0].afterDebit = GatewayApiTest::failSite;
    EXECUTORS[1].afterDebit = GatewayApiTest::failSite;
    assertThat(submitQuery(0, createQuery(1, "1"), "", 20).json().path("debited").asBoolean())
        .isTrue();
    EXECUTORS[0].afterDebit = () -> {};
    EXECUTORS[1].afterDebit = () -> {};
    assertThat(submitQuery(1, createQuery(1, "1"), "", 20).getCode()).isEqualTo("200 released");
    assertBudget("1", "0");
  }

  @Test
  void refusalThatADebitCanFollowDoesNotLookFree() throws Exception {
    EXECUTORS[0].beforeDebit =
        () -> {
          EXECUTORS[0].beforeDebit = () -> {};
          throw new RefusedException(ErrorCode.CONTROL_UNAVAILABLE, "scripted");
        };

    JsonNode refusal = submitQuery(0, createQuery(1, "1"), "", 20).json();

    assertThat(refusal.path("code").asString()).isEqualTo("control_unavailable");
    assertThat(refusal.path("debited").asBoolean()).isTrue();
    assertThat(refusal.path("outcome_unknown").asBoolean()).isTrue();
    QueryId queryId = new QueryId(refusal.required("query_id").asString());
    TestCluster.waitUntil(
        "a gateway adopts and releases the query",
        TIMEOUT,
        () -> cluster.admin.getControl().getQuery(queryId).getState() == CONTROL_QUERY_RELEASED);
    assertBudget("1", "0");
  }

  @Test
  void gatewayIsNotReadyWhileControlDoesNotAnswer() throws Exception {
    List<NodeProcess> members = cluster.local.getNodes(Role.CONTROL);
    try {
      for (NodeProcess member : members) {
        member.pause();
      }
      TestCluster.waitUntil(
          "the gateway is not ready", TIMEOUT.multipliedBy(3), () -> !NODES[0].isReady());
    } finally {
      for (NodeProcess member : members) {
        member.resume();
      }
    }
    TestCluster.waitUntil(
        "both gateways are ready", TIMEOUT, () -> NODES[0].isReady() && NODES[1].isReady());
  }

  @Test
  void queryOfStoppedGatewayIsFinishedWithoutClient() throws Exception {
    EXECUTORS[0].beforeDebit = new CompletableFuture<Void>()::join;
    String queryId = submitQuery(0, createQuery(1, "1"), "", 0).json().path("query_id").asString();
    NODES[0].close();
    TestCluster.waitUntil(
        "the other gateway releases the query",
        TIMEOUT,
        () ->
            cluster.admin.getControl().getQuery(new QueryId(queryId)).getState()
                == CONTROL_QUERY_RELEASED);
    startGateway(0);
    assertBudget("1", "0");
  }

  @Test
  void cancellationEndsTheWaitAtAnotherGateway() throws Exception {
    EXECUTORS[0].afterDebit = new CompletableFuture<Void>()::join;
    String location = submitQuery(0, createQuery(1, "1"), "", 1).getHeader("Location");

    assertThat(sendRequest(createRequest(1, location, 0).DELETE()).getCode())
        .isEqualTo("200 query_cancelled");

    assertThat(getPath(0, location, 20).getCode()).isEqualTo("410 query_cancelled");
    EXECUTORS[0].afterDebit = () -> {};
    assertThat(submitQuery(0, createQuery(1, "1"), "", 20).getCode()).isEqualTo("200 released");
    assertBudget("1", "0");
  }

  @Test
  void lateCopyOfARefusedSubmissionCostsNothing() throws Exception {
    String query = createQuery(1, "0.25");
    EXECUTORS[0].beforeDebit = GatewayApiTest::failSite;
    assertThat(submitCopy(0, query, "first").getCode()).isEqualTo("503 site_unavailable");

    assertThat(submitCopy(1, query, "first").getCode()).isEqualTo("503 site_unavailable");

    assertBudget("0", "0");
    assertThat(submitCopy(1, createQuery(2, "0.5"), "first").getCode()).isEqualTo("200 released");
    assertThat(submitCopy(1, query, "second").getCode()).isEqualTo("200 released");
    assertThat(submitCopy(0, query, "first").getCode()).isEqualTo("200 released");
    assertBudget("0.75", "0");
  }

  @Test
  void lateCopiesNeitherRestartACancelledQueryNorCancelARestartedOne() throws Exception {
    String query = createQuery(1, "1");
    var inputs = new CompletableFuture<Void>();
    EXECUTORS[0].beforeDebit = inputs::join;
    String location = submitCopy(0, query, "submission", 1).getHeader("Location");
    HttpRequest.Builder cancellation =
        createRequest(1, location, 0).header("Idempotency-Key", "cancellation").DELETE();
    assertThat(formatFields(submitQuery(1, query, "?dry_run=true", 0).json(), "free", "debited"))
        .isEqualTo("free=true debited=false");
    assertThat(sendRequest(cancellation).getCode()).isEqualTo("200 query_cancelled");

    assertThat(submitCopy(1, query, "submission").getCode()).isEqualTo("410 query_cancelled");
    assertBudget("0", "0");

    assertThat(submitCopy(0, query, "restart", 1).getCode()).isEqualTo("202 running");
    sendRequest(cancellation);
    inputs.complete(null);
    assertThat(getPath(0, location, 20).getCode()).isEqualTo("200 released");
    assertThat(submitQuery(1, query, "?dry_run=true", 0).json().path("debited").asBoolean())
        .isTrue();
  }

  @Test
  void defectAfterDebitEndsTheQuery() throws Exception {
    EXECUTORS[0].afterDebit =
        () -> {
          throw new IllegalStateException("A defect that every rerun would repeat");
        };

    assertThat(submitQuery(0, createQuery(1, "1"), "", 20).getCode())
        .isEqualTo("500 internal_error");

    assertThat(
            getPath(1, getProjectPath() + "/queries", 0).json().at("/queries/0/status").asString())
        .isEqualTo("failed");
  }

  @Test
  void dryRunAndHistoryTellFreeFromRefusedAndSpent() throws Exception {
    String query = createQuery(1, "0.75");
    assertThat(previewQuery(query)).isEqualTo("stored=false free=false within_budget=true");
    submitQuery(0, query, "", 20);
    assertThat(previewQuery(query)).isEqualTo("stored=true free=true within_budget=true");
    String second = createQuery(2, "0.75");
    assertThat(previewQuery(second)).isEqualTo("stored=false free=false within_budget=false");
    assertThat(submitQuery(0, second, "", 20).getCode()).isEqualTo("403 budget_exceeded");
    assertThat(submitQuery(0, query + "unknown_field:", "", 0).getCode())
        .isEqualTo("400 invalid_query");

    JsonNode page = getPath(1, getProjectPath() + "/queries?limit=2", 0).json();
    assertThat(page.has("next_before")).isFalse();
    assertThat(page.path("queries"))
        .map(entry -> formatFields(entry, "name", "status", "epsilon_spent"))
        .containsExactly(
            "name=count where n >= 2 status=refused epsilon_spent=0",
            "name=count where n >= 1 status=released epsilon_spent=0.75");
  }

  @Test
  void nothingThatControlStoresOrReceivesIsABearerToken() throws Exception {
    ControlCredential credential = Credentials.fromToken(project, token);
    ProjectClient gateway = new ProjectClient(cluster.connectAs("gateway-1"));
    assertThat(gateway.authenticateCredential(credential).getName()).isEqualTo(project);

    assertThatThrownBy(() -> gateway.authenticateCredential(Credentials.hashSecret(credential)))
        .hasMessageContaining("unknown");
    token = credential.getSecret();
    assertThat(getPath(0, getProjectPath(), 0).getCode()).isEqualTo("401 unauthenticated");
  }

  @Test
  void oversizedResultIsRefusedBeforeTheDebit() throws Exception {
    for (int labelLength : List.of(40_000, 200_000)) {
      String query =
          """
          variables: {n: {aggregate: count}}
          group_by:
            n: {value: n, bins: %s}
            label: CASE WHEN n > 1 THEN '%s' ELSE 'other' END
          measure: {type: count}
          epsilon: 1
          """
              .formatted(IntStream.range(0, 2048).boxed().toList(), "x".repeat(labelLength));
      Reply refused = submitQuery(0, query, "", 20);
      assertThat(refused.getCode()).isEqualTo("400 invalid_query");
      assertThat(refused.json().path("detail").asString()).contains("256");
    }
    assertBudget("0", "0");
  }

  @Test
  void badRequestsAndDryRunsCostNothing() throws Exception {
    String query = createQuery(1, "1");
    assertThat(submitQuery(0, query, "?dry_run=true", 0).response().statusCode()).isEqualTo(200);
    for (String parameters :
        List.of(
            "?assume=persons%3D99",
            "?dry_run=true&assume=",
            "?dry_run=true&assume=people%3D99",
            "?dryrun=true",
            "?dry_run=yes",
            "?epoch=0",
            "?timeout=9999")) {
      assertThat(submitQuery(0, query, parameters, 0).getCode()).isEqualTo("400 invalid_request");
    }
    assertThat(submitQuery(0, query, "?epoch=999", 0).getCode()).isEqualTo("409 epoch_unavailable");
    Reply invalid = submitQuery(0, query.replace("n >=", "m >="), "", 0);
    assertThat(invalid.getCode()).isEqualTo("400 invalid_query");
    assertThat(invalid.json().path("position").asString()).startsWith("cohort");
    assertThat(submitQuery(0, "", "", 0).getCode()).isEqualTo("400 invalid_query");
    assertThat(submitQuery(0, query + " ".repeat(256 << 10), "", 0).getCode())
        .isEqualTo("413 request_too_large");
    HttpRequest.Builder form =
        createRequest(0, getProjectPath() + "/queries", 0)
            .POST(HttpRequest.BodyPublishers.ofString(query));
    assertThat(sendRequest(form).getCode()).isEqualTo("415 unsupported_media_type");
    assertThat(getPath(0, "/v1/unknown", 0).getCode()).isEqualTo("404 not_found");
    assertBudget("0", "0");

    cluster.admin.getProjects().revokeTokens(project, "ada");
    assertThat(submitQuery(0, query, "?dry_run=true", 0).getCode())
        .isEqualTo("401 unauthenticated");
    assertThat(sendRequest(HttpRequest.newBuilder(resolvePath(0, "/v1/status"))).getCode())
        .isEqualTo("401 unauthenticated");
  }

  @Test
  void dummyDataCostsNothingAndRefusesBadRequests() throws Exception {
    String study = Files.readString(Path.of("src/test/resources/client-study.yaml"));
    String parameters = "?dummy_data=true&people=3000";

    JsonNode result = submitQuery(0, study, parameters, 0).json();

    assertThat(result.path("dummy_data").asBoolean()).isTrue();
    assertThat(result.at("/attrition/0/count").asInt()).isBetween(2000, 3000);
    assertThat(submitQuery(1, study, parameters, 0).json()).isEqualTo(result);
    assertThat(result.at("/measures/hazard/0/coefficients/1").isNumber()).isTrue();
    // Many persons have over 4 visits, so the result has their share, or withholds the slope.
    String clamped = study.replace("'GREATEST(LEAST(visits, 4), 1)'", "visits");
    JsonNode hazard = submitQuery(0, clamped, parameters, 0).json().at("/measures/hazard/0");
    assertThat(hazard.path("estimand").asString("")).contains("'visits' is clamped to [1, 4]");
    if (hazard.at("/coefficients/1").isNull()) {
      assertThat(hazard.path("warning").asString("")).contains("'visits' above max");
    } else {
      assertThat(hazard.at("/confidence_intervals/1/1").asDouble())
          .isLessThan(
              hazard.at("/coefficients/1").asDouble()
                  + 2 * hazard.at("/standard_errors/1").asDouble());
    }
    for (String invalid :
        List.of("&people=200001", "&people=0", "&epoch=1", "&dry_run=true", "&timeout=61")) {
      assertThat(submitQuery(0, study, "?dummy_data=true" + invalid, 0).getCode())
          .isEqualTo("400 invalid_request");
    }
    assertThat(submitQuery(0, study, "?people=3000", 0).getCode()).isEqualTo("400 invalid_request");
    assertThat(submitQuery(0, study + "cohort: agee", parameters, 0).getCode())
        .isEqualTo("400 invalid_query");
    assertBudget("0", "0");
    assertThat(getPath(0, getProjectPath() + "/queries", 0).json().get("queries")).isEmpty();
    cluster.admin.getProjects().revokeTokens(project, "ada");
    assertThat(submitQuery(0, study, parameters, 0).getCode()).isEqualTo("401 unauthenticated");
  }

  @Test
  void gatewayRunsOneDummyDataQueryAtATimeUntilItsTimeout() throws Exception {
    String slowQuery =
        IntStream.range(2, 50)
            .mapToObj("n * %1$d - 1 <> (n + %1$d) * 7 + LEAST(n, %1$d) * 9"::formatted)
            .collect(
                Collectors.joining(
                    " AND ",
                    "variables: {n: {aggregate: count}}\nmeasure: {type: count}\nepsilon: 1\ncohort: ",
                    ""));
    Callable<Reply> request =
        () -> submitQuery(0, slowQuery, "?dummy_data=true&people=200000&timeout=1", 0);

    try (var executor = Executors.newCachedThreadPool()) {
      assertThat(executor.invokeAll(List.of(request, request)))
          .extracting(reply -> reply.get().getCode())
          .containsExactlyInAnyOrder("400 invalid_request", "429 overloaded");
    }
    assertThat(
            submitQuery(0, createQuery(1, "1"), "?dummy_data=true&people=100", 0)
                .response()
                .statusCode())
        .isEqualTo(200);
  }

  @Test
  void everyDocumentedPathIsServed() throws Exception {
    String queryId = submitQuery(0, createQuery(1, "1"), "", 20).json().path("query_id").asString();
    for (String template : openApi.path("paths").propertyNames()) {
      String path = template.replace("{project}", project).replace("{id}", queryId);
      assertThat(getPath(0, path, 0).response().statusCode()).as(template).isIn(200, 204);
    }
    JsonNode canonical = getPath(0, getProjectPath() + "/queries", 0).json().at("/queries/0/query");
    var querySchema =
        OpenApiValidator.SCHEMAS.getSchema(getPath(0, "/v1/query.schema.json", 0).json());
    assertThat(querySchema.validate(canonical)).isEmpty();
    assertThat(querySchema.validate(((ObjectNode) canonical).put("epsilom", 1))).isNotEmpty();
  }

  private static void startGateway(int index) throws Exception {
    EXECUTORS[index] = new ScriptedExecutor();
    NODES[index] =
        new Node(
            cluster.local.getNode(GATEWAYS.get(index)).getDirectory().getConfigFile(),
            context -> new GatewayNode(context, EXECUTORS[index]),
            _ -> {});
    TestCluster.waitUntil("the gateway is ready", TIMEOUT, NODES[index]::isReady);
  }

  private static long publishEpoch() {
    long number = shuffler.readState().latestEpoch().getNumber() + 1;
    long leaseToken = shuffler.acquireLease(Duration.ofSeconds(1)).getToken();
    ControlEpoch.Builder epoch = ControlEpoch.newBuilder().setNumber(number);
    TestCluster.SITES.forEach(site -> epoch.addWatermarksBuilder().setSite(site).setBatchCount(1));
    return shuffler.publishEpoch(leaseToken, epoch.build(), List.of()).getNumber();
  }

  private static void failSite() {
    throw new RefusedException(
        ErrorCode.SITE_UNAVAILABLE, "No replica answered", List.of("hospital-02"));
  }

  private static String createQuery(int minRecordCount, String epsilon) {
    return "variables: {n: {aggregate: count}}\ncohort: n >= %d\nmeasure: {type: count}\nepsilon: %s\n"
        .formatted(minRecordCount, epsilon);
  }

  private String previewQuery(String query) throws Exception {
    return formatFields(
        submitQuery(1, query, "?dry_run=true", 0).json(), "stored", "free", "within_budget");
  }

  private static String formatFields(JsonNode document, String... names) {
    return Stream.of(names)
        .map(name -> name + "=" + document.path(name).asString())
        .collect(Collectors.joining(" "));
  }

  private void assertBudget(String spent, String reserved) throws Exception {
    JsonNode budget = getPath(1, getProjectPath(), 0).json();
    assertThat(budget.path("epsilon_spent").asDecimal()).isEqualByComparingTo(spent);
    assertThat(budget.path("epsilon_reserved").asDecimal()).isEqualByComparingTo(reserved);
  }

  private String getProjectPath() {
    return "/v1/projects/" + project;
  }

  private Reply submitQuery(int gateway, String query, String parameters, int waitSeconds)
      throws Exception {
    return sendRequest(
        createRequest(gateway, getProjectPath() + "/queries" + parameters, waitSeconds)
            .header("Content-Type", query.startsWith("{") ? "application/json" : "application/yaml")
            .POST(HttpRequest.BodyPublishers.ofString(query)));
  }

  private Reply submitCopy(int gateway, String query, String idempotencyKey) throws Exception {
    return submitCopy(gateway, query, idempotencyKey, 20);
  }

  private Reply submitCopy(int gateway, String query, String idempotencyKey, int waitSeconds)
      throws Exception {
    return sendRequest(
        createRequest(gateway, getProjectPath() + "/queries", waitSeconds)
            .header("Content-Type", "application/yaml")
            .header("Idempotency-Key", idempotencyKey)
            .POST(HttpRequest.BodyPublishers.ofString(query)));
  }

  private Reply getPath(int gateway, String path, int waitSeconds) throws Exception {
    return sendRequest(createRequest(gateway, path, waitSeconds));
  }

  private HttpRequest.Builder createRequest(int gateway, String path, int waitSeconds) {
    return HttpRequest.newBuilder(resolvePath(gateway, path))
        .header("Authorization", "Bearer " + token)
        .header("Prefer", "wait=" + waitSeconds);
  }

  private static URI resolvePath(int gateway, String path) {
    return cluster.local.getNetwork().getNode(GATEWAYS.get(gateway)).getHttpsUri().resolve(path);
  }

  private static Reply sendRequest(HttpRequest.Builder request) throws Exception {
    HttpResponse<String> response =
        http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    Reply reply = new Reply(response, JsonMapper.shared().readTree(response.body()));
    new OpenApiValidator(openApi).validateResponse(response, reply.json());
    return reply;
  }
}
