package org.ruvale.gateway.http;

import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import org.ruvale.gateway.admission.UnfinishedQueryException;
import org.ruvale.gateway.execution.OverloadedException;
import org.ruvale.protocol.control.ControlException;
import org.ruvale.protocol.control.QueryStates;
import org.ruvale.protocol.wire.ControlError;
import org.ruvale.protocol.wire.ControlQuery;
import org.ruvale.query.InvalidQueryException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/** An RFC 9457 problem document with a stable {@code code}. */
record Problem(ObjectNode document) {
  private static final Logger LOG = LoggerFactory.getLogger(Problem.class);

  static Problem create(String code, String detail) {
    return create(getStatus(code), code, detail);
  }

  static Problem fromError(ControlError error) {
    Problem problem = create(error.getCode(), error.getMessage());
    if (error.getSitesCount() > 0) {
      problem.document.put("site", error.getSites(0)).putPOJO("sites", error.getSitesList());
    }
    return problem;
  }

  /** Describes a query that is refused, or has ended without a result. */
  static Problem fromQuery(ControlQuery query) {
    ControlError error = query.getRefusal();
    if (!QueryStates.isDebited(query)) {
      return fromError(error).addQuery(query.getId(), false);
    }
    String detail =
        ("%s. The query stays debited at epoch %d, and sending it again costs nothing. To pay for a"
                + " new answer, name a newer epoch or change the query")
            .formatted(error.getMessage(), query.getEpoch());
    return fromError(error.toBuilder().setMessage(detail).build()).addQuery(query.getId(), true);
  }

  static Problem fromException(Exception exception) {
    String detail = String.valueOf(exception.getMessage());
    return switch (exception) {
      case ControlException e -> fromError(e.getError());
      case UnfinishedQueryException e -> fromError(e.getError()).addQuery(e.getQueryId(), true);
      case OverloadedException e ->
          new Problem(
              create("overloaded", detail)
                  .document
                  .put("retry_after", e.getRetryDelay().toSeconds()));
      case InvalidQueryException e ->
          new Problem(create("invalid_query", detail).document.put("position", e.getPosition()));
      case HttpResponseException e -> create(e.getStatus(), getCode(e.getStatus()), detail);
      default -> {
        LOG.error("A request failed", exception);
        yield create("internal_error", "The gateway failed; its log has the cause");
      }
    };
  }

  private Problem addQuery(String queryId, boolean debited) {
    document.put("query_id", queryId).put("debited", debited);
    return this;
  }

  void sendTo(Context http) {
    int status = document.required("status").asInt();
    if (status == HttpStatus.UNAUTHORIZED.getCode()) {
      http.header("WWW-Authenticate", "Bearer");
    }
    if (document.required("retryable").asBoolean()) {
      http.header("Retry-After", document.path("retry_after").asString("1"));
    }
    http.status(status).contentType("application/problem+json").result(Documents.toBytes(document));
  }

  private static Problem create(int status, String code, String detail) {
    return new Problem(
        Documents.createObject()
            .put("type", "urn:ruvale:problem:" + code)
            .put("title", HttpStatus.forStatus(status).getMessage())
            .put("status", status)
            .put("code", code)
            .put("retryable", status == 409 || status == 429 || status == 503)
            .put("detail", detail));
  }

  private static int getStatus(String code) {
    return switch (code) {
      case "invalid_query", ControlException.INVALID_REQUEST -> 400;
      case ControlException.UNAUTHENTICATED -> 401;
      case ControlException.BUDGET_EXCEEDED, ControlException.SITE_DECLINED -> 403;
      case ControlException.NOT_FOUND -> 404;
      case ControlException.EPOCH_UNAVAILABLE -> 409;
      case ControlException.EPOCH_EXPIRED,
          ControlException.QUERY_CANCELLED,
          ControlException.QUERY_ABANDONED,
          ControlException.PLAN_CHANGED ->
          410;
      case ControlException.SITE_WITHOUT_DATA -> 422;
      case "overloaded" -> 429;
      case "site_unavailable",
          "aggregator_unavailable",
          "unavailable",
          ControlException.UNAVAILABLE,
          ControlException.RESERVATION_EXPIRED ->
          503;
      default -> 500;
    };
  }

  private static String getCode(int status) {
    return switch (status) {
      case 401 -> ControlException.UNAUTHENTICATED;
      case 404 -> ControlException.NOT_FOUND;
      case 405 -> "method_not_allowed";
      case 413 -> "request_too_large";
      case 415 -> "unsupported_media_type";
      default -> ControlException.INVALID_REQUEST;
    };
  }
}
