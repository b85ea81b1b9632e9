package org.ruvale.query.plan;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Noisy statistics of one group that are output together, and only if all {@code thresholds} pass.
 * Only the conjunction of the thresholds is output. A release without statistics is a <i>flag</i>:
 * its thresholds test the statistics of the last release before it that has some.
 *
 * @param pooled whether the first group's release has the totals of all groups together; the other
 *     groups' totals are then zero
 * @param secretNoiseScale if not null, the release is a flag whose noisy tests read no statistic,
 *     but add one secret sample to each {@link Threshold#exactValue}. The samples of a group's
 *     flags are the coordinates of one vector of cube noise, so all such flags have the same scale.
 */
public record Release(
    List<Statistic> statistics,
    List<Threshold> thresholds,
    boolean pooled,
    @Nullable Double secretNoiseScale) {
  /** Multiplies every noise scale, so that floating-point rounding never makes one too small. */
  public static final double SCALE_ROUNDING_FACTOR = 1 + 1e-12;

  public Release(List<Statistic> statistics, List<Threshold> thresholds) {
    this(statistics, thresholds, false);
  }

  public Release(List<Statistic> statistics, List<Threshold> thresholds, boolean pooled) {
    this(statistics, thresholds, pooled, null);
  }

  /** Returns the {@link #secretNoiseScale} of each of {@code releases} that has one. */
  public static List<Double> listSecretNoiseScales(List<Release> releases) {
    return releases.stream().flatMap(x -> Stream.ofNullable(x.secretNoiseScale)).toList();
  }

  /** The total at {@code totalIndex} of the group's totals, times {@code coefficient}. */
  public record Term(int totalIndex, long coefficient) {}

  /** The sum of {@code terms} modulo 2^64, plus an independent sample of {@code noise}. */
  public record Statistic(List<Term> terms, Noise noise) {}

  /**
   * Passes if {@code exactValue >= exactThreshold} and the sum of the noisy statistics at {@code
   * statisticIndexes}, minus those at {@code subtractedIndexes}, is at least {@code
   * noisyThreshold}.
   *
   * @param exactValue a sum without noise; too few persons cannot reach {@code exactThreshold}
   */
  public record Threshold(
      List<Term> exactValue,
      long exactThreshold,
      List<Integer> statisticIndexes,
      List<Integer> subtractedIndexes,
      long noisyThreshold) {
    /** Returns the tested sum, given the statistics in {@code values} from {@code offset} on. */
    public long sumStatistics(long[] values, int offset) {
      return statisticIndexes.stream().mapToLong(index -> values[offset + index]).sum()
          - subtractedIndexes.stream().mapToLong(index -> values[offset + index]).sum();
    }
  }

  /**
   * Returns the value of {@code terms} in {@code group}. It is linear, so it applies to shares too.
   *
   * @param totals in (group, total) order, with {@code totalCount} totals in each group
   */
  public long sumTerms(List<Term> terms, long[] totals, int totalCount, int group) {
    int end = !pooled ? (group + 1) * totalCount : group == 0 ? totals.length : 0;
    long sum = 0;
    for (int offset = group * totalCount; offset < end; offset += totalCount) {
      for (Term term : terms) {
        sum += term.coefficient * totals[offset + term.totalIndex];
      }
    }
    return sum;
  }
}
