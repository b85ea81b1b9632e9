package org.ruvale.query.fit;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.query.plan.ModelFit.UNIT_SENSITIVITY;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.plan.Release;
import org.ruvale.query.plan.Release.Term;
import org.ruvale.query.plan.Tabulation;
import org.ruvale.query.plan.Tabulation.ProductSum;

/**
 * Calibrates the noise of a pass. Each sum is scaled so that one unit changes it by at most {@code
 * UNIT_SENSITIVITY}. A vector's cube noise is then private for that bound in the maximum norm.
 */
final class PassBuilder {

  /**
   * An integer combination of product sums.
   *
   * @param bound the largest absolute contribution of one unit
   * @param denominator the integer that represents the real number 1
   */
  record BoundedSum(Map<ProductSum, Long> coefficients, long bound, double denominator) {}

  /** A sum as a real number, with the variance of its noise. */
  record NoisySum(double value, double variance) {}

  private final Map<ProductSum, Integer> totalIndexes = new LinkedHashMap<>();
  private final List<FitPass.StatisticVector> vectors = new ArrayList<>();
  private final List<Double> denominators = new ArrayList<>();

  /** Adds sums that together cost {@code unitEpsilon} for one unit. */
  void addVector(List<BoundedSum> sums, double unitEpsilon) {
    var statistics = new ArrayList<List<Term>>();
    for (BoundedSum sum : sums) {
      checkArgument(sum.bound <= UNIT_SENSITIVITY, "bound %s exceeds the sensitivity", sum.bound);
      long multiplier = UNIT_SENSITIVITY / Math.max(1, sum.bound);
      var terms = new ArrayList<Term>();
      sum.coefficients.forEach((total, coefficient) ->
          terms.add(
              new Term(
                  totalIndexes.computeIfAbsent(total, _ -> totalIndexes.size()),
                  multiplier * coefficient)));
      statistics.add(terms);
      denominators.add(multiplier * sum.denominator);
    }
    if (!sums.isEmpty()) {
      vectors.add(
          new FitPass.StatisticVector(
              statistics, Release.SCALE_ROUNDING_FACTOR * 2 * UNIT_SENSITIVITY / unitEpsilon));
    }
  }

  FitPass buildPass(List<Integer> position, Expression filter) {
    return new FitPass(
        position, new Tabulation(filter, List.of(), List.copyOf(totalIndexes.keySet())), vectors);
  }

  /** Returns the sums of all vectors in order, given the pass's noisy statistics. */
  List<NoisySum> readSums(long[] statistics) {
    var sums = new ArrayList<NoisySum>();
    for (FitPass.StatisticVector vector : vectors) {
      double variance = computeVariance(vector.statistics().size(), vector.noiseScale());
      for (int index = 0; index < vector.statistics().size(); index++) {
        double denominator = denominators.get(sums.size());
        sums.add(
            new NoisySum(
                statistics[sums.size()] / denominator, variance / denominator / denominator));
      }
    }
    return sums;
  }

  /** Returns the variance of one coordinate of cube noise. The coordinates are uncorrelated. */
  static double computeVariance(int dimension, double noiseScale) {
    return (dimension + 1.0) * (dimension + 2.0) * noiseScale * noiseScale / 12;
  }
}
