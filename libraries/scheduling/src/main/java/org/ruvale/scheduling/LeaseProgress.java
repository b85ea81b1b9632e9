package org.ruvale.scheduling;

import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/** The reports of one lease's progress. */
final class LeaseProgress {
  private record Report(double share, double seconds) {}

  private @Nullable Report first;
  private @Nullable Report last;

  void addReport(double share, double nowSeconds) {
    if (last == null || share > last.share()) {
      last = new Report(share, nowSeconds);
      first = first == null ? last : first;
    }
  }

  /** Returns the time from the last report to the end, at the speed between the reports. */
  OptionalDouble extrapolateSeconds() {
    return first == null || last == null || first.equals(last)
        ? OptionalDouble.empty()
        : OptionalDouble.of(
            (1 - last.share())
                * (last.seconds() - first.seconds())
                / (last.share() - first.share()));
  }

  /** Returns the time left, at least that since the last report; infinity without two reports. */
  double estimateRemainingSeconds(double nowSeconds) {
    double silentSeconds = last == null ? 0 : nowSeconds - last.seconds();
    return extrapolateSeconds().stream()
        .map(x -> Math.max(x - silentSeconds, silentSeconds))
        .findAny()
        .orElse(Double.POSITIVE_INFINITY);
  }
}
