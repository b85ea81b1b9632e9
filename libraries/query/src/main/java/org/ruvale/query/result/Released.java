package org.ruvale.query.result;

import com.google.common.collect.ImmutableSortedMultiset;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.query.plan.Release;
import org.ruvale.query.privacy.LaplaceTail;
import org.ruvale.query.privacy.Mechanism;
import org.ruvale.query.privacy.NoisyThresholds;

/**
 * The noisy statistics of one measure in one group, which are 0 unless they {@code passed}, and
 * which of its flags passed. Rows of a table may be small counts: an estimator shows a count only
 * if a threshold, a flag or {@link #provesMinimum} proves its minimum size.
 *
 * @param fit the output of the measure's Newton fit, if it has one
 */
record Released(
    Release release,
    Mechanism.Part part,
    NoisyThresholds thresholds,
    boolean passed,
    long[] values,
    List<Boolean> flags,
    double[] fit) {
  /** Noise that passes a threshold exceeds it by this many scales in 2.5% of cases: ln(40). */
  private static final double MAX_OVERSHOOT_SCALES = 3.689;

  /** A count is large enough to fit a parameter if it exceeds the minimum by this much noise. */
  private static final double MIN_SIGNAL_TO_NOISE = 3;

  /**
   * Returns the most units of one person. Their correlation is not released, and at worst
   * multiplies a sampling variance by this factor.
   */
  int getDesignEffect() {
    return thresholds.getUnitLimit();
  }

  double getNoiseScale(int index) {
    return release.statistics().get(index).noiseScale();
  }

  double getNoiseVariance(int index) {
    return LaplaceTail.getVariance(getNoiseScale(index));
  }

  long sumValues(int from, int to) {
    return Arrays.stream(values, from, to).sum();
  }

  /** Returns the sum, in units, of statistics of the first vector. */
  double countUnits(BitSet rows) {
    return (double) sumValues(rows) / part.unitWeight();
  }

  long sumValues(BitSet rows) {
    return rows.stream().mapToLong(row -> values[row]).sum();
  }

  Released copyValues() {
    return new Released(release, part, thresholds, passed, values.clone(), flags, fit);
  }

  /** Returns the noise variance, in units, of a sum of statistics of the first vector. */
  double getCountVariance(int termCount) {
    return termCount * getNoiseVariance(0) / part.unitWeight() / part.unitWeight();
  }

  /** Returns the threshold, in units, of a sum of statistics of the first vector. */
  double getThreshold(int termCount) {
    var scales = ImmutableSortedMultiset.<Double>naturalOrder();
    scales.addCopies(getNoiseScale(0), Math.max(1, termCount));
    return thresholds.getThreshold(scales.build(), (double) part.unitWeight());
  }

  /** Whether a noisy sum of statistics of the first vector, in units, is of enough persons. */
  boolean provesMinimum(double unitCount, int termCount) {
    return unitCount >= getThreshold(termCount);
  }

  /**
   * Whether enough persons are above each bound of a centred value. Otherwise its sum would count
   * the few that are not at the bound.
   *
   * @param sumIndex the statistic that sums a value from {@code -radius} to {@code radius}
   * @param direction 1 for the distance from the lower bound, and -1 from the upper one
   * @param countIndexes the statistics that add up to the units
   */
  boolean provesDistance(int sumIndex, int direction, long radius, int... countIndexes) {
    var scales = ImmutableSortedMultiset.<Double>naturalOrder().add(getNoiseScale(sumIndex));
    double distance = direction * (double) values[sumIndex];
    for (int index : countIndexes) {
      scales.add(radius * getNoiseScale(index));
      distance += radius * (double) values[index];
    }
    return distance / (2 * radius) >= thresholds.getThreshold(scales.build(), 2.0 * radius);
  }

  /** Whether a noisy count is distinguishable from zero, which is less than being releasable. */
  boolean isEstimable(double unitCount, double noiseVariance) {
    return unitCount
        >= thresholds.getMinCellSize() + MIN_SIGNAL_TO_NOISE * Math.sqrt(noiseVariance);
  }

  /**
   * Returns a thresholded count, or the minimum cell size if noise alone may have carried the count
   * past its threshold. The overshoot is then independent of the true count, so it gives no lower
   * bound.
   */
  long getLowestPlausibleCount(int index) {
    double overshoot = MAX_OVERSHOOT_SCALES * getNoiseScale(index);
    boolean isMarginal =
        release.thresholds().stream()
            .filter(threshold -> threshold.statisticIndexes().equals(List.of(index)))
            .anyMatch(threshold ->
                values[index] - threshold.noisyThreshold() + 1 < (long) Math.ceil(overshoot));
    return isMarginal ? thresholds.getMinCellSize() : values[index];
  }

  /** Returns the noise variance of a function with this gradient in the first statistics. */
  double propagateNoise(double... gradient) {
    return IntStream.range(0, gradient.length)
        .filter(i -> gradient[i] != 0)
        .mapToDouble(i -> gradient[i] * gradient[i] * getNoiseVariance(i))
        .sum();
  }
}
