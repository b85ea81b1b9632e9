package org.ruvale.query.disclosure;

import com.google.common.math.LongMath;
import java.util.List;
import java.util.function.UnaryOperator;
import org.ruvale.query.measure.BoundedValue;

/**
 * Finds the small counts that a mean and its standard deviation would give. The values lie on a
 * grid, so the squared distance from one value, and half the product of the distances from two
 * adjacent ones, are at least 1 for each unit that has another value. A small sum of those
 * therefore counts the exceptions. As for a study's counts, a noise of the minimum cell size hides
 * such a sum.
 */
public final class MeanExceptions {
  /**
   * A small count exceeds this margin with a probability under 1%. It also passes if its noisy sum
   * is under 0.5, which shows no positive count. A margin of delta withholds usual means.
   */
  private static final double MARGIN_DEVIATIONS = 3;

  /** A bound of the relative rounding error of the moments. */
  private static final double ROUNDING_ERROR = 1e-14;

  private final Released released;
  private final UnaryOperator<double[]> expressMoments;
  private final boolean thresholdsEachValue;
  private final double origin;
  private final double gridStep;
  private final double mean;
  private final double count;

  /**
   * @param expressMoments maps the coefficients of the sums of 1, x and x^2, for x = steps / range,
   *     to those of the first statistics
   */
  public MeanExceptions(
      BoundedValue value, Released released, UnaryOperator<double[]> expressMoments) {
    this.released = released;
    this.expressMoments = expressMoments;
    List<Long> values = MeasureStatistics.listCountedValues(value);
    thresholdsEachValue = !values.isEmpty() && values.size() <= MeasureStatistics.MOMENT_COUNT;
    long first = values.isEmpty() ? 0 : values.getFirst();
    origin = (double) first / value.range();
    gridStep =
        (double) values.stream().mapToLong(x -> x - first).reduce(LongMath::gcd).orElse(1)
            / value.range();
    count = Math.max(1, sumStatistics(expressMoments.apply(new double[] {1, 0, 0})));
    mean = sumStatistics(expressMoments.apply(new double[] {0, 1, 0})) / count;
  }

  /** Whether the mean would count the units that lack its nearest value. */
  public boolean isMeanDisclosive() {
    double nearest = origin + gridStep * Math.rint((mean - origin) / gridStep);
    return isSmallCount(multiplyDistances(nearest, nearest, 1));
  }

  /** Whether the variance would count the units that lack both values beside the mean. */
  public boolean isVarianceDisclosive() {
    return isSmallCount(expressPairExceptions());
  }

  /** Returns a bound of a disclosive variance of x, which is the same for all those counts. */
  public double boundVariance() {
    return gridStep * gridStep * (0.25 + 2 * getLimit(expressPairExceptions()) / count);
  }

  private double[] expressPairExceptions() {
    double lower = origin + gridStep * Math.floor((mean - origin) / gridStep);
    return multiplyDistances(lower, lower + gridStep, 0.5);
  }

  private double[] multiplyDistances(double left, double right, double factor) {
    double scale = factor / (gridStep * gridStep);
    return expressMoments.apply(
        new double[] {scale * left * right, -scale * (left + right), scale});
  }

  /** A sum of 0 counts nobody, so constant values have a mean. */
  private boolean isSmallCount(double[] coefficients) {
    double sum = sumStatistics(coefficients);
    return !thresholdsEachValue
        && !released.hidesSmallCount(released.propagateNoise(coefficients))
        && sum >= 0.5 + ROUNDING_ERROR * count / (gridStep * gridStep)
        && sum < getLimit(coefficients);
  }

  private double getLimit(double[] coefficients) {
    return released.getMinUnitCount()
        - 0.5
        + MARGIN_DEVIATIONS * Math.sqrt(released.propagateNoise(coefficients));
  }

  private double sumStatistics(double[] coefficients) {
    double sum = 0;
    for (int row = 0; row < coefficients.length; row++) {
      sum += coefficients[row] * released.values()[row];
    }
    return sum;
  }
}
