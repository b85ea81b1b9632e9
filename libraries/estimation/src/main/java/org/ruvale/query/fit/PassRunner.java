package org.ruvale.query.fit;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.plan.FitPass;
import org.ruvale.query.plan.FitPass.Shape;
import org.ruvale.query.plan.ModelFit;
import org.ruvale.query.plan.Release.Term;
import org.ruvale.query.plan.Tabulation;
import org.ruvale.query.plan.Tabulation.ProductSum;

/**
 * A fit's only access to noisy sums. It calibrates each vector's noise to a share of the fit's rho,
 * and refuses shares that add up to more than 1. So the passes are rho-zCDP together, however their
 * number, sums and shares depend on earlier noisy results.
 */
final class PassRunner {
  /**
   * Sums that get Gaussian noise for {@code share} of rho.
   *
   * @param sensitivity bounds the L2 or Frobenius norm of one unit's integer statistics
   * @param denominator the integer statistic that represents the real number 1
   */
  record Request(
      Shape shape, List<LinearSum> sums, double sensitivity, double denominator, double share) {}

  /** Real statistics, and the noise's standard deviation; in a matrix, that on the diagonal. */
  record Measurement(double[] values, double deviation) {}

  /** Exceeds the rounding error of a sum of shares, and of a bound's floating-point terms. */
  private static final double ROUNDING_MARGIN = 1e-9;

  private final ModelFit fit;
  private final int groupIndex;
  private final Expression filter;
  private final Function<FitPass, long[]> evaluatePass;
  private int passCount;
  private double remainingShare = 1;

  PassRunner(
      ModelFit fit, int groupIndex, Expression filter, Function<FitPass, long[]> evaluatePass) {
    this.fit = fit;
    this.groupIndex = groupIndex;
    this.filter = filter;
    this.evaluatePass = evaluatePass;
  }

  /** Returns the noise's standard deviation for a sensitivity of 1 in each unit. */
  static double computeDeviation(ModelFit fit, double share) {
    return (1 + ROUNDING_MARGIN) * fit.unitLimit() / Math.sqrt(2 * fit.rho() * share);
  }

  double getRemainingShare() {
    return remainingShare;
  }

  List<Measurement> measureSums(List<List<Long>> whitening, List<Request> requests) {
    Map<ProductSum, Integer> totalIndexes = new LinkedHashMap<>();
    var vectors = new ArrayList<FitPass.StatisticVector>();
    for (Request request : requests) {
      remainingShare -= request.share;
      checkState(
          request.share > 0 && remainingShare > -ROUNDING_MARGIN,
          "share %s leaves %s of rho",
          request.share,
          remainingShare);
      double sensitivity = (1 + ROUNDING_MARGIN) * request.sensitivity;
      vectors.add(
          new FitPass.StatisticVector(
              request.shape,
              request.sums.stream().map(sum -> listTerms(sum, totalIndexes)).toList(),
              sensitivity,
              sensitivity * computeDeviation(fit, request.share)));
    }
    long[] statistics =
        evaluatePass.apply(
            new FitPass(
                List.of(groupIndex, fit.releaseIndex(), passCount++),
                new Tabulation(filter, List.of(), List.copyOf(totalIndexes.keySet())),
                whitening,
                vectors));
    var measurements = new ArrayList<Measurement>();
    int start = 0;
    for (Request request : requests) {
      int end = start + request.sums.size();
      measurements.add(
          new Measurement(
              Arrays.stream(statistics, start, end)
                  .mapToDouble(value -> value / request.denominator)
                  .toArray(),
              vectors.get(measurements.size()).sigma() / request.denominator));
      start = end;
    }
    return measurements;
  }

  private static List<Term> listTerms(LinearSum sum, Map<ProductSum, Integer> totalIndexes) {
    var terms = new ArrayList<Term>();
    sum.coefficients.forEach((total, coefficient) ->
        terms.add(
            new Term(totalIndexes.computeIfAbsent(total, _ -> totalIndexes.size()), coefficient)));
    return terms;
  }
}
