package org.ruvale.gateway.http;

import io.javalin.http.HttpResponseException;
import org.ruvale.controlclient.QueryId;
import org.ruvale.controlclient.QueryStates;
import org.ruvale.error.ErrorCode;
import org.ruvale.error.Problem;
import org.ruvale.error.RefusedException;
import org.ruvale.gateway.admission.UnfinishedQueryException;
import org.ruvale.gateway.admission.UnknownOutcomeException;
import org.ruvale.query.InvalidQueryException;
import org.ruvale.scheduling.OverloadedException;
import org.ruvale.wire.ControlError;
import org.ruvale.wire.ControlQuery;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps a gateway's failures to problem documents. */
final class GatewayProblems {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayProblems.class);

  private GatewayProblems() {}

  /** Describes a query that is refused, or has ended without a result. */
  static Problem describeQuery(ControlQuery query) {
    ControlError error = query.getRefusal();
    if (!QueryStates.isDebited(query)) {
      return describeQueryError(error, QueryId.fromQuery(query), false);
    }
    String detail =
        ("%s. The query stays debited at epoch %d, and sending it again costs nothing. To pay for a"
                + " new answer, name a newer epoch or change the query")
            .formatted(error.getMessage(), query.getEpoch());
    return describeQueryError(
        error.toBuilder().setMessage(detail).build(), QueryId.fromQuery(query), true);
  }

  static Problem describeException(Exception exception) {
    String detail = String.valueOf(exception.getMessage());
    return switch (exception) {
      case RefusedException e -> Problem.fromError(e.getError());
      case UnfinishedQueryException e -> describeQueryError(e.getError(), e.getQueryId(), true);
      case UnknownOutcomeException e -> describeUnknownOutcome(e);
      case OverloadedException e ->
          Problem.fromCode(ErrorCode.OVERLOADED, detail)
              .withField("retry_after", e.getRetryDelay().toSeconds());
      case InvalidQueryException e ->
          Problem.fromCode(ErrorCode.INVALID_QUERY, detail).withField("position", e.getPosition());
      case HttpResponseException e -> Problem.fromHttpException(e);
      default -> {
        LOG.error("A request failed", exception);
        yield Problem.fromCode(
            ErrorCode.INTERNAL_ERROR, "The gateway failed; its log has the cause");
      }
    };
  }

  /** Has {@code debited}, because a client may take any refusal without it as free. */
  private static Problem describeUnknownOutcome(UnknownOutcomeException exception) {
    String detail =
        exception.getMessage()
            + ". The query may have been debited, or may still be; sending it again never adds a"
            + " second debit";
    Problem problem =
        Problem.fromError(exception.getError().toBuilder().setMessage(detail).build())
            .withField("debited", true)
            .withField("outcome_unknown", true);
    return exception
        .findQueryId()
        .map(id -> problem.withField("query_id", id.text()))
        .orElse(problem);
  }

  private static Problem describeQueryError(ControlError error, QueryId queryId, boolean debited) {
    return Problem.fromError(error)
        .withField("query_id", queryId.text())
        .withField("debited", debited);
  }
}
