package org.ruvale.query.fit;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.query.plan.ModelFit.UNIT_SENSITIVITY;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.plan.FitPass;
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

  /** A sum as a real number, with the variance of its noise and one unit's largest addend. */
  record NoisySum(double value, double variance, double unitBound) {
    static final NoisySum ZERO = new NoisySum(0, 0, 0);

    /** The noise of {@code other} must be independent. */
    NoisySum subtractSum(NoisySum other) {
      return new NoisySum(
          value - other.value, variance + other.variance, unitBound + other.unitBound);
    }
  }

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
    vectors.add(
        new FitPass.StatisticVector(
            statistics, Release.SCALE_ROUNDING_FACTOR * 2 * UNIT_SENSITIVITY / unitEpsilon));
  }

  FitPass buildPass(List<Integer> position, Expression filter) {
    return new FitPass(
        position,
        new Tabulation(filter, List.of(), List.copyOf(totalIndexes.keySet())),
        vectors.stream().filter(vector -> !vector.statistics().isEmpty()).toList());
  }

  /** Returns the sums of each added vector, given the pass's noisy statistics. */
  List<List<NoisySum>> readSums(long[] statistics) {
    var result = new ArrayList<List<NoisySum>>();
    int position = 0;
    for (FitPass.StatisticVector vector : vectors) {
      double variance = computeVariance(vector.statistics().size(), vector.noiseScale());
      var sums = new ArrayList<NoisySum>();
      while (sums.size() < vector.statistics().size()) {
        double denominator = denominators.get(position);
        sums.add(
            new NoisySum(
                statistics[position++] / denominator,
                variance / denominator / denominator,
                UNIT_SENSITIVITY / denominator));
      }
      result.add(sums);
    }
    return result;
  }

  /** Returns the variance of one coordinate of cube noise. The coordinates are uncorrelated. */
  static double computeVariance(int dimension, double noiseScale) {
    return (dimension + 1.0) * (dimension + 2.0) * noiseScale * noiseScale / 12;
  }
}
