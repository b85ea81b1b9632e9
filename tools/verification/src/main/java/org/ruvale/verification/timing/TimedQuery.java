package org.ruvale.verification.timing;

/**
 * A query as its client saw it.
 *
 * @param id empty for a refusal
 * @param start the scheduled submission, on the clock of a {@link Recording}
 * @param seconds the time to the result or the refusal
 */
public record TimedQuery(String id, String queryClass, double start, double seconds) {
  boolean isReleased() {
    return !id.isEmpty();
  }

  /** A refusal counts as an infinite wait. */
  double getWaitSeconds() {
    return isReleased() ? seconds : Double.POSITIVE_INFINITY;
  }

  double getEnd() {
    return start + seconds;
  }
}
