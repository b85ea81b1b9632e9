package org.ruvale.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.javalin.config.JavalinConfig;
import io.javalin.http.BadRequestResponse;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.ruvale.admission.AdmittedPlans;
import org.ruvale.controlclient.AuditEntries;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.EpochNumber;
import org.ruvale.controlclient.ProjectClient;
import org.ruvale.controlclient.QueryId;
import org.ruvale.controlclient.QueryStates;
import org.ruvale.error.RefusedException;
import org.ruvale.gateway.admission.LedgerClient;
import org.ruvale.gateway.admission.QueryRunner;
import org.ruvale.gateway.admission.QueryService;
import org.ruvale.gateway.admission.Submission;
import org.ruvale.gateway.admission.UnknownOutcomeException;
import org.ruvale.node.NodeContext;
import org.ruvale.node.QueryParameters;
import org.ruvale.node.RequestBodies;
import org.ruvale.query.Pricing;
import org.ruvale.query.QueryCompiler;
import org.ruvale.wire.ControlCredential;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlProject;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlResponse;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The routes of the HTTPS API. Each request runs on a virtual thread, so waiting is free. */
public final class GatewayApi {
  private static final String PROJECT_PATH = "/v1/projects/{project}";
  private static final long DEFAULT_TIMEOUT_SECONDS = 60;
  private static final long MAX_TIMEOUT_SECONDS = 3600;
  private static final int DEFAULT_PAGE_SIZE = 50;
  private static final int MAX_PAGE_SIZE = 100;

  /** Progress names unavailable sites only after this long, as probing a paused one takes time. */
  private static final long PROGRESS_PROBE_DELAY_MILLIS = 1000;

  private final NodeContext context;
  private final ControlClient control;
  private final ProjectClient projects;
  private final QueryService queries;
  private final NetworkStatus status;
  private final DryRunPredictions predictions = new DryRunPredictions();
  private final DummyDataQueries dummyDataQueries = new DummyDataQueries();

  public GatewayApi(
      NodeContext context, ControlClient control, QueryService queries, NetworkStatus status) {
    this.context = context;
    this.control = control;
    this.queries = queries;
    this.status = status;
    projects = new ProjectClient(control);
  }

  public void configureServer(JavalinConfig config) {
    config.concurrency.useVirtualThreads = true;
    config.http.prefer405over404 = true;
    config.routes.before(
        "/v1/*",
        http ->
            http.header("Cache-Control", "no-store").header("X-Content-Type-Options", "nosniff"));
    config.routes.post(PROJECT_PATH + "/queries", serveQuery(this::submitQuery));
    config.routes.get(PROJECT_PATH + "/queries/{id}", serveQuery(this::getQuery));
    config.routes.delete(PROJECT_PATH + "/queries/{id}", serveDocument(this::cancelQuery));
    config.routes.get(PROJECT_PATH + "/queries", serveDocument((http, _) -> getHistory(http)));
    config.routes.get(
        PROJECT_PATH, serveDocument((_, project) -> AuditEntries.describeProject(project)));
    config.routes.get("/v1/epochs", serveDocument((_, project) -> listEpochs(project)));
    config.routes.get(
        "/v1/schema",
        serveDocument((_, _) ->
            Documents.describeSchema(context.network(), queries.getQuerySettings().dictionary())));
    config.routes.get("/v1/status", serveDocument((_, _) -> status.describeStatus()));
    config.routes.get("/v1/ping", http -> http.status(HttpStatus.NO_CONTENT));
    config.routes.head("/v1/ping", http -> http.status(HttpStatus.NO_CONTENT));
    config.routes.get(
        "/v1/openapi.json",
        http ->
            sendJson(
                http,
                Resources.toByteArray(Resources.getResource(GatewayApi.class, "openapi.json"))));
    config.routes.get(
        "/v1/query.schema.json",
        http -> sendJson(http, QueryCompiler.getJsonSchema().getBytes(UTF_8)));
    ConsoleRoutes.addRoutes(config);
    config.routes.exception(Exception.class, GatewayApi::sendProblem);
    config.routes.exception(HttpResponseException.class, GatewayApi::sendProblem);
  }

  private static void sendProblem(Exception exception, Context http) {
    RequestBodies.discardBody(http);
    GatewayProblems.describeException(exception).sendResponse(http);
  }

  /**
   * Wraps a handler of a query that can cost budget. If it fails to reach the ledger, this request
   * or the client's earlier one may have been admitted.
   */
  private Handler serveQuery(Handler handler) {
    return http -> {
      try {
        handler.handle(http);
      } catch (RefusedException e) {
        if (!QueryRunner.isInterruption(e)) {
          throw e;
        }
        context
            .metrics()
            .timer("ruvale.gateway.queries", "outcome", e.getError().getCode())
            .record(Duration.ZERO);
        if (Requests.readFlag(http, "dry_run") || Requests.readFlag(http, "dummy_data")) {
          throw e;
        }
        throw new UnknownOutcomeException(e.getError(), null);
      }
    };
  }

  private void submitQuery(Context http) throws IOException {
    ControlCredential credential = Requests.readCredential(http);
    Pricing pricing = AdmittedPlans.getPricing(projects.authenticateCredential(credential));
    String text = Requests.readQueryText(http);
    if (Requests.readFlag(http, "dummy_data")) {
      dummyDataQueries.answerQuery(
          http,
          text,
          queries.getQuerySettings(),
          pricing,
          queries.getModels(credential.getProject()));
      return;
    }
    Requests.checkParameters(
        http, List.of("epoch", "timeout", "dry_run", "assume", "dummy_data", "format"));
    ResultFormat format = ResultFormat.readFrom(http);
    Submission submission =
        new Submission(
            credential,
            pricing,
            text,
            new EpochNumber(Requests.readNumber(http, "epoch", 0, Long.MAX_VALUE)),
            Duration.ofSeconds(
                Requests.readNumber(http, "timeout", DEFAULT_TIMEOUT_SECONDS, MAX_TIMEOUT_SECONDS)),
            Requests.readIdempotencyKey(http));
    String assumed = QueryParameters.parseRequest(http).getValue("assume");
    if (Requests.readFlag(http, "dry_run")) {
      ObjectNode report = queries.previewQuery(submission);
      if (assumed != null) {

        report.set(
            "predictions",
            predictions.predictReleases(
                queries.compileQuery(submission, queries.getQuerySettings()),
                DryRunPredictions.parseAssumptions(assumed)));
      }
      sendJson(http, Documents.toBytes(report));
    } else if (assumed != null) {
      throw new BadRequestResponse("Parameter assume requires dry_run=true");
    } else {
      sendQuery(http, format, queries.submitQuery(submission, Requests.readWait(http)));
    }
  }

  private JsonNode cancelQuery(Context http, ControlProject project) {
    return AuditEntries.describeQuery(
        projects.cancelQuery(
            project.getName(),
            new QueryId(http.pathParam("id")),
            Requests.readIdempotencyKey(http)));
  }

  private JsonNode listEpochs(ControlProject project) {
    List<ControlEpoch> epochs = new ArrayList<>(control.listEpochs());
    if (project.hasPin() && project.getPin().getEpoch() < epochs.getFirst().getNumber()) {
      epochs.addFirst(control.getEpoch(new EpochNumber(project.getPin().getEpoch())));
    }
    return Documents.describeEpochs(epochs);
  }

  private void getQuery(Context http) throws IOException {
    ControlProject project = projects.authenticateCredential(Requests.readCredential(http));
    sendQuery(
        http,
        ResultFormat.readFrom(http),
        queries.awaitQuery(
            project.getName(), new QueryId(http.pathParam("id")), Requests.readWait(http)));
  }

  private JsonNode getHistory(Context http) {
    Requests.checkParameters(http, List.of("limit", "before"));
    int limit = (int) Requests.readNumber(http, "limit", DEFAULT_PAGE_SIZE, MAX_PAGE_SIZE);
    long before = Requests.readNumber(http, "before", 0, Long.MAX_VALUE);
    return Documents.describeHistory(
        projects.listQueries(http.pathParam("project"), before, limit));
  }

  private void sendQuery(Context http, ResultFormat format, ControlResponse response)
      throws IOException {
    ControlQuery query = response.getQueries(0);
    http.header("Ruvale-Epoch", Long.toString(query.getEpoch()));
    if (response.getLatestEpoch() > query.getEpoch()) {
      http.header("Ruvale-Newer-Epoch", Long.toString(response.getLatestEpoch()));
    }
    if (QueryStates.isOpen(query)) {
      boolean late =
          context.clock().millis() - query.getSubmittedAtMillis() >= PROGRESS_PROBE_DELAY_MILLIS;
      List<String> sites = late ? status.listUnavailableSites(query.getSitesList()) : List.of();
      http.status(HttpStatus.ACCEPTED)
          .header("Location", "/v1/projects/" + query.getProject() + "/queries/" + query.getId());
      sendJson(http, Documents.toBytes(Documents.describeProgress(query, sites)));
    } else if (query.hasRefusal()) {
      GatewayProblems.describeQuery(query).sendResponse(http);
    } else {
      format.sendResult(http, LedgerClient.decodeResult(response), query.getText());
    }
  }

  /**
   * Returns a handler that authenticates the caller and passes its project to {@code describer}.
   */
  private Handler serveDocument(BiFunction<Context, ControlProject, JsonNode> describer) {
    return http -> {
      ControlProject project = projects.authenticateCredential(Requests.readCredential(http));
      sendJson(http, Documents.toBytes(describer.apply(http, project)));
    };
  }

  private static void sendJson(Context http, byte[] body) {
    http.contentType(ContentType.APPLICATION_JSON).result(body);
  }
}
