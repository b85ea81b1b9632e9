package org.ruvale.site.http;

import io.javalin.http.HttpResponseException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.ruvale.controlclient.ControlException;
import org.ruvale.error.ErrorCode;
import org.ruvale.error.Problem;
import org.ruvale.error.RefusedException;
import org.ruvale.site.ingest.AmbiguousRetryException;
import org.ruvale.site.ingest.ConfirmationRequiredException;
import org.ruvale.site.input.InvalidBatchException;
import org.ruvale.storage.DiskFullException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps a site's failures to problem documents. */
final class SiteProblems {
  private static final Logger LOGGER = LoggerFactory.getLogger(SiteProblems.class);

  private SiteProblems() {}

  static Problem describeException(Exception exception) {
    String detail = String.valueOf(exception.getMessage());
    return switch (exception) {
      case InvalidBatchException e ->
          Problem.fromCode(ErrorCode.INVALID_BATCH, detail)
              .withField("error_count", e.getErrorCount())
              .withField("errors", SiteApi.JSON.valueToTree(e.getErrors()));

      case AmbiguousRetryException e ->
          Problem.fromError(e.getError())
              .withField("batch_id", e.getBatchId())
              .withField("later_batch_ids", e.getLaterBatchIds())
              .withField("read_differently", e.isReadDifferently());
      case ConfirmationRequiredException e ->
          Problem.fromError(e.getError()).withField("withdrawal_count", e.getWithdrawalCount());
      case HttpResponseException e -> Problem.fromHttpException(e);
      case DiskFullException _ -> Problem.fromCode(ErrorCode.DISK_FULL, detail);
      case ControlException e when e.hasCode(ErrorCode.INVALID_REQUEST) ->
          Problem.fromCode(ErrorCode.INVALID_REQUEST, detail);
      case ControlException _, IOException _, UncheckedIOException _, InterruptedException _ -> {
        LOGGER.warn("A request failed: {}", exception.toString());
        yield Problem.fromCode(ErrorCode.UNAVAILABLE, detail);
      }
      case RefusedException e -> Problem.fromError(e.getError());
      default -> {
        // The message is left out of the log, as it could quote a cell.
        LOGGER.error(
            "A request failed with {} at {}",
            exception.getClass().getName(),
            List.of(exception.getStackTrace()));
        yield Problem.fromCode(ErrorCode.INTERNAL_ERROR, detail);
      }
    };
  }
}
