package org.ruvale.query.disclosure;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.ruvale.query.plan.Noise;
import org.ruvale.query.plan.Release;

/**
 * The noisy statistics of one measure in one group, which are 0 unless they {@code passed}, and
 * which of its flags passed. Rows of a table may be small counts: an estimator shows a count only
 * if a threshold, a flag or {@link #provesMinimum} proves its minimum size.
 *
 * @param fit the output of the measure's Newton fit, if it has one
 */
public record Released(
    Release release,
    Mechanism.Part part,
    NoisyThresholds thresholds,
    boolean passed,
    long[] values,
    List<Boolean> flags,
    double[] fit) {
  private static final double MIN_NOISE_SCALE = 1e-3;

  /** The steps of one unit in which the margin of a {@link NoisyCount} is computed. */
  private static final double RESOLUTION = 1024;

  /** A count is large enough to fit a parameter if it exceeds the minimum by this much noise. */
  private static final double MIN_SIGNAL_TO_NOISE = 3;

  /**
   * Returns the most units of one person. Their correlation is not released, and at worst
   * multiplies a sampling variance by this factor.
   */
  public int getDesignEffect() {
    return thresholds.getUnitLimit();
  }

  /** Returns the units that prove the minimum cell size without noise. */
  public long getMinUnitCount() {
    return (long) thresholds.getMinCellSize() * thresholds.getUnitLimit();
  }

  /** Whether a count that is only derivable needs no threshold, because its noise hides it. */
  public boolean hidesSmallCount(double noiseVariance) {
    return Math.sqrt(noiseVariance) >= thresholds.getMinCellSize();
  }

  public Noise getNoise(int index) {
    return release.statistics().get(index).noise();
  }

  public double getNoiseVariance(int index) {
    return getNoise(index).computeVariance();
  }

  public long sumValues(int from, int to) {
    return Arrays.stream(values, from, to).sum();
  }

  /** Returns the sum, in units, of statistics of the first vector. */
  public double countUnits(BitSet rows) {
    return (double) sumValues(rows) / part.unitWeight();
  }

  public long sumValues(BitSet rows) {
    return rows.stream().mapToLong(row -> values[row]).sum();
  }

  public Released copyValues() {
    return new Released(release, part, thresholds, passed, values.clone(), flags, fit);
  }

  /** Returns the noise variance, in units, of a sum of statistics of the first vector. */
  public double getCountVariance(int termCount) {
    return termCount * getNoiseVariance(0) / part.unitWeight() / part.unitWeight();
  }

  /** Returns the threshold, in units, of a sum of statistics of the first vector. */
  public double getThreshold(int termCount) {
    return thresholds.getThreshold(
        Collections.nCopies(Math.max(1, termCount), getNoise(0)), (double) part.unitWeight());
  }

  /** Whether a noisy sum of statistics of the first vector, in units, is of enough persons. */
  public boolean provesMinimum(double unitCount, int termCount) {
    return unitCount >= getThreshold(termCount);
  }

  /**
   * Whether the statistic at {@code index}, to which a unit adds at most 1, is of enough persons.
   */
  public boolean provesMinimumAt(int index) {
    return (double) values[index] >= thresholds.getThreshold(List.of(getNoise(index)), 1);
  }

  /**
   * Whether enough persons are above each bound of a centred value. Otherwise its sum would count
   * the few that are not at the bound.
   *
   * @param sumIndex the statistic that sums a value from {@code -radius} to {@code radius}
   * @param direction 1 for the distance from the lower bound, and -1 from the upper one
   * @param countIndexes the statistics that add up to the units
   */
  public boolean provesDistance(int sumIndex, int direction, long radius, int... countIndexes) {
    var addends = new ArrayList<>(List.of(getNoise(sumIndex)));
    double distance = direction * (double) values[sumIndex];
    for (int index : countIndexes) {
      addends.add(getNoise(index).multiplyScale((double) radius));
      distance += radius * (double) values[index];
    }
    return distance / (2 * radius) >= thresholds.getThreshold(addends, 2.0 * radius);
  }

  /**
   * A linear combination of statistics, in units. Each unit adds at most 1 to it.
   *
   * @param threshold the value from which it proves enough persons
   */
  public record NoisyCount(double value, double noiseVariance, double threshold) {
    public boolean provesMinimum() {
      return value >= threshold;
    }
  }

  /** {@code coefficients} maps the index of each statistic to its factor. */
  public NoisyCount combineStatistics(Map<Integer, Double> coefficients) {
    var addends = new ArrayList<Noise>();
    double value = 0;
    double variance = 0;
    for (var entry : new TreeMap<>(coefficients).entrySet()) {
      double factor = entry.getValue();
      value += factor * values[entry.getKey()];
      variance += factor * factor * getNoiseVariance(entry.getKey());
      Noise noise = getNoise(entry.getKey());
      addends.add(noise.withScale(RESOLUTION * Math.abs(factor) * noise.scale() + MIN_NOISE_SCALE));
    }
    double threshold = thresholds.getThreshold(addends, RESOLUTION);
    return new NoisyCount(value, variance, threshold);
  }

  /** Whether a noisy count is distinguishable from zero, which is less than being releasable. */
  public boolean isEstimable(double unitCount, double noiseVariance) {
    return unitCount
        >= thresholds.getMinCellSize() + MIN_SIGNAL_TO_NOISE * Math.sqrt(noiseVariance);
  }

  /** Returns the noisy sum that a threshold has tested, in units or, if it counts them, persons. */
  public double getThresholdedCount(int thresholdIndex) {
    Release.Threshold threshold = release.thresholds().get(thresholdIndex);
    return (double) threshold.sumStatistics(values, 0) / part.unitWeight();
  }

  /** Returns the noise variance of a function with this gradient in the first statistics. */
  public double propagateNoise(double... gradient) {
    return IntStream.range(0, gradient.length)
        .filter(i -> gradient[i] != 0)
        .mapToDouble(i -> gradient[i] * gradient[i] * getNoiseVariance(i))
        .sum();
  }
}
