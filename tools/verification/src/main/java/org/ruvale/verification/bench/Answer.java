package org.ruvale.verification.bench;

import org.ruvale.verification.timing.SpanCollector;
import org.ruvale.verification.timing.TimedQuery;
import tools.jackson.databind.json.JsonMapper;

/**
 * The outcome of one request.
 *
 * @param startNanos the scheduled submission, on {@link System#nanoTime}
 * @param seconds the time from the scheduled submission to the result or the refusal
 * @param epoch the result's epoch; 0 for a refusal
 * @param body the result document, or the refusal's code
 * @param operatorBytes what the busiest operator sent for this query; NaN if it did not run alone
 */
record Answer(
    Traffic.Request request,
    long startNanos,
    double seconds,
    long epoch,
    String body,
    double operatorBytes) {
  Answer withOperatorBytes(double bytes) {
    return new Answer(request, startNanos, seconds, epoch, body, bytes);
  }

  TimedQuery toTimedQuery(SpanCollector spans) {
    return new TimedQuery(
        isReleased() ? JsonMapper.shared().readTree(body).path("query_id").asString() : "",
        request.queryClass().getLabel(),
        spans.convertTime(startNanos),
        seconds);
  }

  double getOffsetSeconds() {
    return request.offset().toMillis() / 1e3;
  }

  /** Returns the time to the result, which is infinite for a refusal. */
  double getWaitSeconds() {
    return isReleased() ? seconds : Double.POSITIVE_INFINITY;
  }

  String formatWait() {
    return "%s at %.1f s: %.2f s"
        .formatted(request.queryClass().getLabel(), getOffsetSeconds(), getWaitSeconds());
  }

  boolean isReleased() {
    return epoch > 0;
  }

  boolean isInSweep() {
    return request.projectIndex() == Traffic.SWEEP_PROJECT_INDEX;
  }
}
