package org.ruvale.query.result;

import static org.ruvale.query.result.Estimates.computeHalfWidth;
import static org.ruvale.query.result.Estimates.formatPercent;
import static org.ruvale.query.result.Estimates.formatShare;

import java.math.RoundingMode;
import java.util.Map;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.measure.Study;
import tools.jackson.databind.node.ObjectNode;

/** Writes the share of the cohort's index records that {@code limit} leaves out. */
final class TruncatedShare {
  private static final double MIN_REPORTED_SHARE = 0.01;

  /** Noise alone passes this many standard deviations on one side in under 0.4% of results. */
  private static final double MIN_SIGNAL_TO_NOISE = 3.5;

  /** A number of records past the limit; {@code value} is NaN if only the bounds are known. */
  private record Estimate(double value, double lower, double upper) {}

  private TruncatedShare() {}

  static void writeShare(Study.Truncation truncation, Released released, ObjectNode result) {
    int limit = truncation.limit();
    double unitWeight = (double) Study.Truncation.WIDE_RATIO * limit;
    double unitCount = Math.max(1, released.values()[1] / unitWeight);
    double unitError = computeHalfWidth(released, 0, released.getNoiseVariance(1)) / unitWeight;
    // The section's own threshold also counts the units that the cohort's conditions exclude.
    boolean hasEnoughUnits =
        released.passed() && released.combineStatistics(Map.of(1, 1 / unitWeight)).provesMinimum();
    Estimate excess =
        hasEnoughUnits
            ? estimateExcess(truncation, released)
            : new Estimate(Double.NaN, 0, Double.POSITIVE_INFINITY);
    double share = excess.value / (unitCount + excess.value);
    double lower = excess.lower / (unitCount + unitError + excess.lower);
    double upper = 1 / (1 + Math.max(0, unitCount - unitError) / excess.upper);
    result.set("truncated_share", formatShare(share, RoundingMode.HALF_UP));
    result
        .putArray("truncated_share_interval")
        .add(formatShare(lower, RoundingMode.FLOOR))
        .add(formatShare(upper, RoundingMode.CEILING));
    if (upper < MIN_REPORTED_SHARE) {
      return;
    }
    if (lower > 0) {
      String amount =
          Double.isNaN(share)
              ? formatPercent(result.at("/truncated_share_interval/0")) + " or more"
              : "about " + formatPercent(result.get("truncated_share"));
      result.put(
          "warning",
          ("%s of the index records are past limit: %d and left out, so the result describes only"
                  + " each person's first %2$d; raise limit")
              .formatted(amount, limit));
    } else {
      result.put(
          "warning",
          ("the result describes only each person's first %d index records; the noise hides whether"
                  + " any are past that limit%s; a larger epsilon would measure their share")
              .formatted(
                  limit,
                  upper < 1
                      ? " (0 to " + formatPercent(result.at("/truncated_share_interval/1")) + ")"
                      : ""));
    }
  }

  private static Estimate estimateExcess(Study.Truncation truncation, Released released) {
    double limit = truncation.limit();
    double narrowCap = (double) truncation.getNarrowCap();
    double wideCap = (double) truncation.getWideCap();
    // The noise variance of one row, in records, if the row is not scaled by the wide ratio.
    double wideNoise = released.getNoiseVariance(2) / limit / limit;
    double narrowNoise = wideNoise * narrowCap * narrowCap / wideCap / wideCap;
    double narrow = released.values()[2] / limit / Study.Truncation.WIDE_RATIO;
    double frequentCount = released.sumValues(3, 5) / limit / wideCap;
    double countNoise = Math.sqrt(2 * wideNoise) / wideCap;
    double detectionLimit =
        released.thresholds().getMinCellSize() + MIN_SIGNAL_TO_NOISE * countNoise;
    double capped = narrow + frequentCount * narrowCap;
    double cappedError =
        computeHalfWidth(released, Math.max(0, capped) * narrowCap, 3 * narrowNoise);
    if (!released.flags().getFirst()) {
      double threshold = released.getThreshold(3) * released.part().unitWeight() / wideCap;
      // The bound is the same for all counts under the minimum and the noise, and coarse above.
      double floor =
          Math.max(released.thresholds().getMinCellSize() * narrowCap, Math.sqrt(3 * narrowNoise));
      double bound =
          Math.max(floor, capped)
              + computeHalfWidth(released, Math.max(floor, capped) * narrowCap, 3 * narrowNoise);
      return new Estimate(
          Double.NaN,
          0,
          frequentCount < detectionLimit
              ? Math.min(threshold * narrowCap / limit, roundUpBound(bound))
              : Double.POSITIVE_INFINITY);
    }
    if (frequentCount < detectionLimit) {
      // Too few persons to measure may have twice the records that are counted of them.
      return new Estimate(
          capped,
          Math.max(0, capped - cappedError),
          capped + cappedError + 2 * detectionLimit * narrowCap);
    }
    double wide = Math.max(0, released.values()[3] / limit);
    double floor = narrow + frequentCount * (narrowCap - limit);
    double total = Math.max(floor, narrow + wide);
    double error =
        computeHalfWidth(
            released,
            Math.max(0, narrow) * narrowCap + wide * wide / frequentCount,
            narrowNoise + wideNoise);
    double lower = Math.max(0, Math.max(floor - cappedError, total - error));
    if (wide - error > frequentCount * wideCap / 4) {
      // With such a mean, many of these persons may be past the wide cap too.
      return new Estimate(Double.NaN, lower, Double.POSITIVE_INFINITY);
    }
    return new Estimate(error <= total / 2 ? total : Double.NaN, lower, total + error);
  }

  /** Rounds up to a power of the square root of 2. */
  private static double roundUpBound(double recordCount) {
    return StrictMath.pow(2, Math.ceil(2 * StrictMath.log(recordCount) / StrictMath.log(2)) / 2);
  }
}
