package org.ruvale.scheduling;

import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/** The reports of one lease's progress. */
final class LeaseProgress {
  private static final double SHARE_STEP = 1 / 16.0;

  private record Report(double share, double seconds) {}

  private @Nullable Report first;
  private @Nullable Report last;
  private double oldestSinceSeconds = Double.POSITIVE_INFINITY;

  void addReport(double share, double nowSeconds) {
    oldestSinceSeconds = Math.min(oldestSinceSeconds, nowSeconds);
    if (share > (last == null ? 0 : last.share())) {
      last = new Report(share, nowSeconds);
      first = first == null ? last : first;
    }
  }

  /** Returns for how long the lease has been its triple's oldest, without evaluating anything. */
  double computeSelectionSeconds(double nowSeconds) {
    return last == null ? Math.max(0, nowSeconds - oldestSinceSeconds) : 0;
  }

  /** For a finished lease: returns about the share at which it has ended, or 1 without a report. */
  double getEndShare() {
    return last == null ? 1 : Math.min(1, last.share() + SHARE_STEP);
  }

  /**
   * Returns the time from the last report to {@code endShare}, at the speed between the reports. A
   * share is a part of estimated bytes, so a query's leases can end well below 1.
   */
  OptionalDouble extrapolateSeconds(double endShare) {
    return first == null || last == null || first.equals(last)
        ? OptionalDouble.empty()
        : OptionalDouble.of(
            Math.max(0, endShare - last.share())
                * (last.seconds() - first.seconds())
                / (last.share() - first.share()));
  }

  /** Returns the time left, at least that since the last report; infinity without two reports. */
  double estimateRemainingSeconds(double endShare, double nowSeconds) {
    double silentSeconds = last == null ? 0 : nowSeconds - last.seconds();
    return extrapolateSeconds(endShare).stream()
        .map(x -> Math.max(x - silentSeconds, silentSeconds))
        .findAny()
        .orElse(Double.POSITIVE_INFINITY);
  }
}
