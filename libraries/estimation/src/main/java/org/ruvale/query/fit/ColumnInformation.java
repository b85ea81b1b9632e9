package org.ruvale.query.fit;

import static org.ruvale.query.fit.Matrices.invertMatrix;
import static org.ruvale.query.fit.Matrices.square;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;
import org.ruvale.query.fit.ScorePass.Model;
import org.ruvale.query.plan.ModelFit;

/**
 * The last pass's information about combinations of the columns, and what it allows to be shown.
 */
final class ColumnInformation {
  /** A level's expected events must exceed the minimum by this many standard deviations. */
  private static final double MIN_SIGNAL_TO_NOISE = 3;

  /** A rounded number needs a standard deviation of this many steps. */
  private static final double MIN_DEVIATION_STEPS = 4;

  private final Model model;
  private final ModelFit fit;
  private final ScorePass pass;
  private final int knotCount;
  private final int size;

  /** The inverse of the whitening. */
  private final RealMatrix factor;

  ColumnInformation(Model model, ScorePass pass) {
    this.model = model;
    this.pass = pass;
    fit = model.fit();
    knotCount = model.baseline().getKnotCount();
    size = knotCount + model.columns().size();
    factor = invertMatrix(pass.whitening().matrix());
  }

  /** Returns the information's product of two combinations of the columns. */
  private double multiplyColumns(RealVector left, RealVector right) {
    return factor
        .preMultiply(left)
        .dotProduct(pass.information().operate(factor.preMultiply(right)));
  }

  /** Returns the weighted variance of a combination of the columns. */
  double computeVariance(RealVector direction) {
    RealVector one = createReference(-1);
    double total = Math.max(1, multiplyColumns(one, one));
    return multiplyColumns(direction, direction) / total
        - square(multiplyColumns(direction, one) / total);
  }

  /**
   * Tests a level's information, which is at most its events, unless the score's noise exceeds the
   * minimum and so hides a small count. A number counts by its distance from a bound.
   */
  boolean hasEnoughEvents(RealVector level) {
    RealVector one = createReference(-1);
    RealVector other = isIndicator(level) ? level : one;
    double deviation =
        Math.sqrt(2)
            * pass.informationDeviation()
            * factor.preMultiply(level).getNorm()
            * factor.preMultiply(other).getNorm();
    double minimum = getMinimum();
    return multiplyColumns(level, other) >= minimum + MIN_SIGNAL_TO_NOISE * deviation
        || pass.scoreDeviation() * factor.preMultiply(level).getNorm() >= minimum;
  }

  /**
   * Returns whether two of the shown levels or their reference levels have too few events together,
   * and too little noise to hide that. The covariance's inverse would give that sum.
   */
  boolean hasRarePair(BitSet shownColumns) {
    Map<Integer, List<RealVector>> levelsByTerm = new TreeMap<>();
    shownColumns.stream()
        .filter(index -> model.columns().get(index).range() == 1)
        .forEach(index ->
            levelsByTerm
                .computeIfAbsent(
                    model.columns().get(index).termIndex(),
                    term -> new ArrayList<>(List.of(factor.preMultiply(createReference(term)))))
                .add(factor.preMultiply(createUnitVector(knotCount + index))));
    double minimum = getMinimum();
    var earlierLevels = new ArrayList<RealVector>();
    for (List<RealVector> levels : levelsByTerm.values()) {
      for (RealVector level : levels) {
        RealVector products = pass.information().operate(level);
        for (RealVector other : earlierLevels) {
          double deviation = pass.informationDeviation() * level.getNorm() * other.getNorm();
          if (deviation < minimum
              && products.dotProduct(other) < minimum + MIN_SIGNAL_TO_NOISE * deviation) {
            return true;
          }
        }
      }
      earlierLevels.addAll(levels);
    }
    return false;
  }

  /**
   * Returns whether the column is a number of three values, one of which is rare. The count and two
   * standard errors would give each value's units.
   */
  boolean hasRareValue(int index) {
    Column column = model.columns().get(index);
    if (column.range() != 2) {
      return false;
    }
    RealVector one = createReference(-1);
    RealVector x = createUnitVector(knotCount + index);
    RealVector contrast = x.mapMultiply(2).subtract(one);
    // Each product is 1 at one of the values 0, 1/2 and 1, and 0 at the others.
    return isRareSum(x.subtract(one), contrast)
        || isRareSum(x.mapMultiply(4), one.subtract(x))
        || isRareSum(x, contrast);
  }

  /**
   * Returns whether the count and the covariance can give the units with each of a number's four
   * values. The moments do not show whether one is rare, so only their noise protects it.
   */
  boolean revealsFourValues(int index) {
    RealVector x = createUnitVector(knotCount + index);
    // This product is 1 at the two inner values, and 0 at the bounds.
    RealVector scaled = x.mapMultiply(4.5);
    return model.columns().get(index).range() == 3
        && computeNoise(scaled, createReference(-1).subtract(x)) < getMinimum();
  }

  private boolean isRareSum(RealVector left, RealVector right) {
    double deviation = computeNoise(left, right);
    return deviation < getMinimum()
        && multiplyColumns(left, right) < getMinimum() + MIN_SIGNAL_TO_NOISE * deviation;
  }

  /** Returns a lower bound of the noise's standard deviation in {@link #multiplyColumns}. */
  private double computeNoise(RealVector left, RealVector right) {
    return pass.informationDeviation()
        * factor.preMultiply(left).getNorm()
        * factor.preMultiply(right).getNorm();
  }

  private double getMinimum() {
    return (double) fit.minCellSize() * fit.unitLimit();
  }

  private boolean isIndicator(RealVector level) {
    return IntStream.range(knotCount, size)
        .noneMatch(i -> level.getEntry(i) != 0 && model.columns().get(i - knotCount).isNumber());
  }

  /** Rounding such a number leaves the other coefficients partly unadjusted. */
  boolean isTooCoarse(int index) {
    Column column = model.columns().get(index);
    return column.mayBeRounded()
        && computeVariance(createUnitVector(knotCount + index))
            < square(MIN_DEVIATION_STEPS / column.range());
  }

  /** Returns the constant 1 minus the columns of the term at {@code termIndex}, if there is one. */
  RealVector createReference(int termIndex) {
    double[] values = new double[size];
    Arrays.setAll(
        values,
        i ->
            i < knotCount
                ? 1
                : model.columns().get(i - knotCount).termIndex() == termIndex ? -1 : 0);
    return new ArrayRealVector(values);
  }

  RealVector createUnitVector(int index) {
    RealVector vector = new ArrayRealVector(size);
    vector.setEntry(index, 1);
    return vector;
  }
}
