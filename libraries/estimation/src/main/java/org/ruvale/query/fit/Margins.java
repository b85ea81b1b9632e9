package org.ruvale.query.fit;

import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.equal;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.fit.PassRunner.Measurement;
import org.ruvale.query.fit.PassRunner.Request;
import org.ruvale.query.plan.FitPass.Shape;
import org.ruvale.query.plan.ModelFit;

/**
 * The noisy size of each of {@link ModelFit.Design#listLevels}, and the variance of each number.
 * They give the first whitening, and are the noisy half of the levels' thresholds.
 *
 * <p>The statistics are the count of units, each level of a factor with more than two, and each
 * other column and each number's square as a contrast from -1 to 1, which halves its noise.
 */
final class Margins {
  /** The share of rho. At epsilon 1, a level of ten covariates then needs about 500 persons. */
  static final double SHARE = 0.04;

  /** Represents 1; it is over the square of any number's range. */
  private static final long ONE = 1 << 24;

  /** The factor of the count, whose noise is in each size that comes from a contrast. */
  private static final long COUNT_WEIGHT = 2;

  private final ModelFit fit;
  private final List<Column> columns;
  private final double unitCount;
  private final double sizeDeviation;
  private final double[] sizes;
  private final double[] squares;

  /** Reads the result of {@link #requestSums}. */
  Margins(ModelFit fit, List<Column> columns, Measurement measurement) {
    this.fit = fit;
    this.columns = columns;
    List<ModelFit.Term> terms = fit.design().terms();
    var values = Arrays.stream(measurement.values()).iterator();
    unitCount = values.nextDouble() / COUNT_WEIGHT;
    sizeDeviation = computeSizeDeviation(fit);
    sizes = new double[columns.size() + terms.size()];
    squares = new double[columns.size()];
    for (int index = 0, column = 0; index < terms.size(); index++) {
      ModelFit.Term term = terms.get(index);
      int reference = columns.size() + index;
      if (isMultilevel(term)) {
        sizes[reference] = values.nextDouble() / 2;
        for (int level = 1; level <= term.range(); level++) {
          sizes[column++] = values.nextDouble() / 2;
        }
        continue;
      }
      long range = term.range();
      sizes[column] = (unitCount + values.nextDouble() * computeCorrection(range)) / 2;
      sizes[reference] = unitCount - sizes[column];
      if (term.isNumber()) {
        squares[column] = (unitCount + values.nextDouble() * computeCorrection(range * range)) / 8;
      }
      column++;
    }
  }

  static Request requestSums(ModelFit.Design design) {
    var sums = new ArrayList<>(List.of(LinearSum.createProduct(COUNT_WEIGHT * ONE, TRUE, TRUE)));
    for (ModelFit.Term term : design.terms()) {
      Expression steps = term.steps();
      long range = term.range();
      if (isMultilevel(term)) {
        for (int level = 0; level <= range; level++) {
          sums.add(LinearSum.createProduct(2 * ONE, equal(steps, constant(level)), TRUE));
        }
        continue;
      }
      long factor = ONE / range;
      sums.add(
          LinearSum.createProduct(2 * factor, steps, TRUE).addProduct(-range * factor, TRUE, TRUE));
      if (term.isNumber()) {
        // 2 (2 steps - range)^2 - range^2
        long squareFactor = ONE / (range * range);
        sums.add(
            LinearSum.createProduct(8 * squareFactor, steps, steps)
                .addProduct(-8 * range * squareFactor, steps, TRUE)
                .addProduct(range * range * squareFactor, TRUE, TRUE));
      }
    }
    return new Request(Shape.PLAIN, sums, ONE * computeSensitivity(design), ONE, SHARE);
  }

  /** Returns the size, in units, from which a level passes its noisy test. */
  static double computeThreshold(ModelFit fit) {
    return (double) fit.minCellSize() * fit.unitLimit()
        + computeSizeDeviation(fit) * Math.sqrt(-2 * StrictMath.log(fit.levelDelta()));
  }

  /** Bounds the subgaussian parameter of the noise in any level's size. */
  static double computeSizeDeviation(ModelFit fit) {
    double contrastWeight = 1 + (double) (2 * ModelFit.MAX_NUMBER_RANGE) / ONE;
    return PassRunner.computeDeviation(fit, SHARE)
        * computeSensitivity(fit.design())
        * StrictMath.hypot(contrastWeight, 1.0 / COUNT_WEIGHT)
        / 2;
  }

  /** Too few persons pass with a probability of at most {@link ModelFit#levelDelta}. */
  BitSet selectLargeLevels() {
    double threshold = computeThreshold(fit);
    var levels = new BitSet();
    for (int level = 0; level < sizes.length; level++) {
      levels.set(level, getSize(level) >= threshold);
    }
    return levels;
  }

  /** Returns the noisy units of one of {@link ModelFit.Design#listLevels}. */
  double getSize(int level) {
    return sizes[level];
  }

  double getMean(int column) {
    return Math.clamp(sizes[column] / Math.max(1, unitCount), getFloor(), 1 - getFloor());
  }

  double getVariance(int column) {
    double mean = getMean(column);
    return columns.get(column).isNumber()
        ? Math.max(
            getFloor(), squares[column] / Math.max(1, unitCount) - Matrices.square(mean - 0.5))
        : mean * (1 - mean);
  }

  /** Returns the share of the units that the noise hides; at least one unit. */
  private double getFloor() {
    return Math.min(0.25, Math.max(1, sizeDeviation) / Math.max(1, unitCount));
  }

  /** Undoes the rounding of a contrast's integer factor. */
  private static double computeCorrection(long range) {
    return (double) ONE / (ONE - ONE % range);
  }

  private static double computeSensitivity(ModelFit.Design design) {
    return Math.sqrt(
        (double) (COUNT_WEIGHT * COUNT_WEIGHT)
            + design.terms().stream()
                .mapToInt(term -> isMultilevel(term) ? 4 : term.isNumber() ? 2 : 1)
                .sum());
  }

  private static boolean isMultilevel(ModelFit.Term term) {
    return term.getCoefficientCount() > 1;
  }
}
