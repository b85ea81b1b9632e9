package org.ruvale.query.plan;

import com.google.common.hash.HashCode;
import java.util.List;
import org.ruvale.query.plan.Release.Term;

/**
 * The noisy sums of one Newton step.
 *
 * @param position the indexes of the group, the fit and the step
 * @param tabulation product sums in one group; {@code VariableValue(i)} is the unit's value of
 *     {@link Tabulation#listFitColumns} at index i, or its level of a pattern table's factor i
 */
public record FitPass(
    List<Integer> position, Tabulation tabulation, List<StatisticVector> vectors) {
  /**
   * Linear combinations of the totals that get one sample of cube noise. Its side is the sum of
   * {@code statistics.size() + 1} geometric variables of scale {@code noiseScale}.
   */
  public record StatisticVector(List<List<Term>> statistics, double noiseScale) {}

  /** Returns the seed of the noise, so that two different passes never share noise. */
  public HashCode computeDigest() {
    return PlanDigest.hashFitPass(this);
  }

  public int countStatistics() {
    return vectors.stream().mapToInt(vector -> vector.statistics.size()).sum();
  }

  /** Returns the statistics of all vectors in order. It is linear, so it applies to shares too. */
  public long[] computeStatistics(long[] totals) {
    return vectors.stream()
        .flatMap(vector -> vector.statistics.stream())
        .mapToLong(
            terms -> terms.stream().mapToLong(x -> x.coefficient() * totals[x.totalIndex()]).sum())
        .toArray();
  }
}
