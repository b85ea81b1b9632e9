package org.ruvale.verification.bench;

/**
 * The outcome of one request.
 *
 * @param waitSeconds the time from the scheduled submission to the result; infinite for a refusal
 * @param epoch the result's epoch; 0 for a refusal
 * @param body the result document, or the refusal's code
 * @param operatorBytes what the busiest operator sent for this query; NaN if it did not run alone
 */
record Answer(
    Traffic.Request request, double waitSeconds, long epoch, String body, double operatorBytes) {
  Answer(Traffic.Request request, double waitSeconds, long epoch, String body) {
    this(request, waitSeconds, epoch, body, Double.NaN);
  }

  Answer withOperatorBytes(double bytes) {
    return new Answer(request, waitSeconds, epoch, body, bytes);
  }

  double getOffsetSeconds() {
    return request.offset().toMillis() / 1e3;
  }

  String formatWait() {
    return "%s at %.1f s: %.2f s"
        .formatted(request.queryClass().getLabel(), getOffsetSeconds(), waitSeconds);
  }

  boolean isReleased() {
    return Double.isFinite(waitSeconds);
  }
}
