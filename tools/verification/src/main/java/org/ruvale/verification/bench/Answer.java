package org.ruvale.verification.bench;

/**
 * The outcome of one request.
 *
 * @param seconds the time from the scheduled submission to the result or the refusal
 * @param epoch the result's epoch; 0 for a refusal
 * @param body the result document, or the refusal's code
 * @param operatorBytes what the busiest operator sent for this query; NaN if it did not run alone
 */
record Answer(
    Traffic.Request request, double seconds, long epoch, String body, double operatorBytes) {
  Answer(Traffic.Request request, double seconds, long epoch, String body) {
    this(request, seconds, epoch, body, Double.NaN);
  }

  Answer withOperatorBytes(double bytes) {
    return new Answer(request, seconds, epoch, body, bytes);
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
