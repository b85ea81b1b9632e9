package org.ruvale.query.result;

import static java.math.BigDecimal.ONE;
import static java.math.BigDecimal.ZERO;
import static org.hipparchus.linear.MatrixUtils.createRealMatrix;
import static org.ruvale.query.result.Estimates.formatExact;

import com.google.common.primitives.Booleans;
import com.google.common.primitives.Ints;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.hipparchus.linear.EigenDecompositionSymmetric;
import org.hipparchus.linear.RealMatrix;
import org.ruvale.query.disclosure.MomentCounts;
import org.ruvale.query.disclosure.RegressionMoments;
import org.ruvale.query.disclosure.RegressionMoments.Contrast;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.measure.BoundedValue;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.RegressionTerm;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Least squares on the released moments. The fit uses contrasts scaled to [-1, 1], where the
 * equations are well conditioned, and the delta method adds the noise to the standard errors.
 */
final class LinearEstimator {
  /** Each eigenvalue of X'X must exceed its noise by this many standard deviations. */
  private static final double MIN_SIGNAL_TO_NOISE = 4;

  private static final double MIN_RELATIVE_EIGENVALUE = 1e-10;

  /** A bias of a fifth of the standard error lowers the coverage by under half a point. */
  private static final double MAX_IGNORED_VARIANCE_RATIO = 1.04;

  private static final double VARIANCE_ROUNDING_RATIO = 1.4;

  /** A column of the design or the outcome; its value is {@code unit * (contrast + shift)}. */
  private record Column(Contrast contrast, double radius, BigDecimal unit, BigDecimal shift) {}

  /** Statistic {@code statistic} adds to the Gram matrix at (row, column) with this coefficient. */
  private record Entry(int row, int column, int statistic, long coefficient) {}

  /** Whether a column has enough units to be fitted, and to show its coefficient. */
  private enum Support {
    NONE,
    ESTIMABLE,
    RELEASABLE
  }

  /**
   * The columns in the fit, and for each column and the outcome whether it may be shown.
   *
   * @param omittedNumber a number's column that is not in the fit, which leaves the rest unadjusted
   */
  private record Selection(List<Integer> fitted, boolean[] isShown, OptionalInt omittedNumber) {}

  private final Measure.LinearRegression measure;
  private final RegressionMoments moments;
  private final List<RegressionTerm> terms;
  private final List<Column> columns = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>();
  private final int size;

  LinearEstimator(Measure.LinearRegression measure) {
    this.measure = measure;
    moments = new RegressionMoments(measure);
    terms = moments.getTerms();
    columns.add(new Column(new Contrast(0, 0), 1, ONE, ZERO));
    for (int index = 1; index < terms.size(); index++) {
      addColumns(index, terms.get(index));
    }
    size = columns.size() - 1;
    for (int row = 0; row <= size; row++) {
      for (int column = 0; column <= size; column++) {
        var product =
            moments.expressProduct(columns.get(row).contrast, columns.get(column).contrast);
        for (var term : product.entrySet()) {
          entries.add(new Entry(row, column, term.getKey(), term.getValue()));
        }
      }
    }
  }

  void writeCell(Released released, ObjectNode cell) {
    BigDecimal[][] gram = new BigDecimal[size + 1][size + 1];
    Arrays.stream(gram).forEach(row -> Arrays.fill(row, ZERO));
    RealMatrix scaled = createRealMatrix(size + 1, size + 1);
    for (Entry entry : entries) {
      BigDecimal value =
          BigDecimal.valueOf(released.values()[entry.statistic])
              .multiply(BigDecimal.valueOf(entry.coefficient));
      gram[entry.row][entry.column] = gram[entry.row][entry.column].add(value);
      scaled.addToEntry(entry.row, entry.column, value.doubleValue() / getScale(entry));
    }
    cell.put("count", released.values()[0]).set("terms", RegressionFit.formatTerms(measure));
    Selection selection = selectColumns(Support.ESTIMABLE, released);
    if (!isStable(scaled, selection.fitted, released)) {
      // A level that is barely estimable must not cost the other coefficients.
      selection = selectColumns(Support.RELEASABLE, released);
    }
    boolean[] isShown = selection.isShown;
    List<Integer> fitted = selection.fitted;
    boolean hasLevelPairs = released.flags().getFirst() && Booleans.countTrue(isShown) == size + 1;
    boolean showsMoments = hasLevelPairs && MomentCounts.provesAllMinimums(moments, released);
    cell.putNull("xtx").putNull("xty").putNull("yty");
    if (showsMoments) {
      writeMoments(gram, cell);
    }
    int[] indexes = Ints.toArray(fitted);
    if (!isShown[size] || selection.omittedNumber.isPresent()) {
      int column = isShown[size] ? selection.omittedNumber.getAsInt() : size;
      RegressionFit.writeNoFit(cell, null, explainRareColumn(column, released));
    } else if (released.values()[0] <= size || !isStable(scaled, fitted, released)) {
      RegressionFit.writeNoFit(cell, null, explainInstability(scaled, fitted, released));
    } else {
      // A column outside the fit has the coefficient 0, which merges its few units with the rest.
      RealMatrix inverse = createRealMatrix(size, size);
      RealMatrix partial =
          new EigenDecompositionSymmetric(scaled.getSubMatrix(indexes, indexes))
              .getSolver()
              .getInverse();
      for (int row = 0; row < indexes.length; row++) {
        for (int column = 0; column < indexes.length; column++) {
          inverse.setEntry(indexes[row], indexes[column], partial.getEntry(row, column));
        }
      }
      IntPredicate countsFewUnits = i -> !showsMoments && restsOnFewUnits(i, inverse, released);
      int[] shownIndexes =
          IntStream.range(0, size)
              .map(i -> isShown[i] && fitted.contains(i) && !countsFewUnits.test(i) ? i : -1)
              .toArray();
      fitModel(scaled, inverse, fitted.size(), shownIndexes, released)
          .writeFit(
              cell,
              null,
              column ->
                  isShown[column] && countsFewUnits.test(column)
                      ? NullCoefficients.NEARLY_COLLINEAR
                      : explainRareColumn(column, released));
    }
    double outcomeMean = scaled.getEntry(0, size) / scaled.getEntry(0, 0);
    double variance =
        scaled.getEntry(size, size) / scaled.getEntry(0, 0) - outcomeMean * outcomeMean;
    new ClampedValues(released, cell)
        .writeCovariates(measure.covariates())
        .writeOutcome(measure.outcome(), Math.sqrt(Math.max(0, variance)) * getUnitScale(size));
    if (!showsMoments) {
      // The inverse of the covariance is a multiple of X'X.
      cell.putNull("covariance");
      if (!cell.has("warning")) {
        cell.put(
            "warning",
            "xtx, xty, yty and covariance are null: "
                + (hasLevelPairs
                    ? "they would count the few persons whose number differs from its bound, its"
                        + " usual values or another term; give that number bins"
                    : "some pair of levels has too few persons for this epsilon; merge levels"));
      }
    }
  }

  /**
   * If only k units separate a level from the other columns, its entry of the inverse of X'X is at
   * least 1 / k, and its standard error counts them. A Boolean's contrast spans 2.
   */
  private boolean restsOnFewUnits(int column, RealMatrix inverse, Released released) {
    RegressionTerm term = terms.get(columns.get(column).contrast.term());
    double factor = inverse.getEntry(column, column) * (term.isMultilevel() ? 1 : 4);
    return column > 0 && term.isDiscrete() && factor * (released.getMinUnitCount() - 1) >= 1;
  }

  /** Returns why {@code column} may not be shown. The intercept depends on all references. */
  private String explainRareColumn(int column, Released released) {
    Optional<RegressionTerm> rareReference =
        IntStream.range(1, terms.size())
            .filter(term -> column == 0 || term == columns.get(column).contrast.term())
            .filter(
                term -> measureSupport(new Contrast(term, 0), true, released) != Support.RELEASABLE)
            .mapToObj(terms::get)
            .findFirst();
    RegressionTerm term = rareReference.orElse(terms.get(columns.get(column).contrast.term()));
    if (term.isNumber()) {
      return ("the cohort is too small for this epsilon: too few values of '%s' are far from its %s;"
              + " narrow its min and max")
          .formatted(term.name(), rareReference.isPresent() ? "max" : "min");
    }
    return "%s of '%s' has too few persons for this epsilon; merge levels, or raise epsilon"
        .formatted(rareReference.isPresent() ? "the reference level" : "a level", term.name());
  }

  private String explainInstability(RealMatrix gram, List<Integer> fitted, Released released) {
    var termNames = new ArrayList<String>();
    for (int column : fitted.subList(1, fitted.size())) {
      RegressionTerm term = terms.get(columns.get(column).contrast.term());
      if (!term.isDiscrete() && !isStable(gram, List.of(0, column), released)) {
        return NullCoefficients.describeHiddenNumber(term.name());
      }
      termNames.add(term.name());
    }
    int[] indexes = Ints.toArray(fitted);
    return NullCoefficients.explainInstability(gram.getSubMatrix(indexes, indexes), termNames);
  }

  /** A level with less than {@code minSupport} is merged with its term's reference. */
  private Selection selectColumns(Support minSupport, Released released) {
    boolean[] isShown = new boolean[size + 1];
    var fitted = new ArrayList<>(List.of(0));
    boolean hasReferences = true;
    OptionalInt omittedNumber = OptionalInt.empty();
    for (int first = 1, end; first <= size; first = end) {
      int term = columns.get(first).contrast.term();
      end = first + (terms.get(term).isMultilevel() ? terms.get(term).levels().size() - 1 : 1);
      Support required = terms.get(term).isDiscrete() ? minSupport : Support.ESTIMABLE;
      Support reference = measureSupport(new Contrast(term, 0), true, released);
      hasReferences &= reference == Support.RELEASABLE;
      boolean needsReference = reference.compareTo(required) < 0;
      for (int column = first; column < end; column++) {
        Support support = measureSupport(columns.get(column).contrast, false, released);
        boolean isSupported = support.compareTo(required) >= 0;
        isShown[column] = reference == Support.RELEASABLE && support == Support.RELEASABLE;
        if (isSupported && !needsReference && column < size) {
          fitted.add(column);
        }
        // Only an indicator's sum bounds how much the fit changes without its column.
        if (!terms.get(term).isDiscrete() && !fitted.contains(column) && column < size) {
          omittedNumber = OptionalInt.of(column);
        }
        needsReference &= !isSupported;
      }
    }
    isShown[0] = hasReferences;
    return new Selection(fitted, isShown, omittedNumber);
  }

  /** Judges a level's units, or the distance of a number's values from one of its bounds. */
  private Support measureSupport(Contrast contrast, boolean isReference, Released released) {
    RegressionTerm term = terms.get(contrast.term());
    int row = moments.getRowIndex(new Contrast(0, 0), contrast);
    double count = (double) released.values()[row];
    double noise = released.getNoiseVariance(row);
    boolean isReleasable;
    if (term.isMultilevel()) {
      isReleasable = released.provesMinimumAt(row);
    } else {
      long radius = term.value().getRadius();
      int direction = isReference ? -1 : 1;
      count = (released.values()[0] + direction * count / radius) / 2;
      noise = (released.getNoiseVariance(0) + noise / radius / radius) / 4;
      isReleasable = released.provesDistance(row, direction, radius, 0);
    }
    return isReleasable
        ? Support.RELEASABLE
        : released.isEstimable(count, noise) ? Support.ESTIMABLE : Support.NONE;
  }

  private void writeMoments(BigDecimal[][] gram, ObjectNode cell) {
    ArrayNode xtx = cell.putArray("xtx");
    ArrayNode xty = cell.putArray("xty");
    for (int row = 0; row < size; row++) {
      ArrayNode values = xtx.addArray();
      for (int column = 0; column < size; column++) {
        values.add(formatExact(restoreProduct(gram, row, column)));
      }
      xty.add(formatExact(restoreProduct(gram, row, size)));
    }
    cell.set("yty", formatExact(restoreProduct(gram, size, size)));
  }

  private void addColumns(int index, RegressionTerm term) {
    if (term.isMultilevel()) {
      for (int level = 1; level < term.levels().size(); level++) {
        columns.add(new Column(new Contrast(index, level), 1, ONE, ZERO));
      }
      return;
    }
    BoundedValue value = term.value();
    columns.add(
        new Column(
            new Contrast(index, 0),
            (double) value.getRadius(),
            BigDecimal.valueOf(10 / value.getSlope(), value.scale() + 1),
            BigDecimal.valueOf(value.getRadius() + value.getSlope() * value.offset())));
  }

  /** Returns a sum of products in the variables' own units, exactly. */
  private BigDecimal restoreProduct(BigDecimal[][] gram, int row, int column) {
    Column left = columns.get(row);
    Column right = columns.get(column);
    return gram[row][column]
        .add(left.shift.multiply(gram[0][column]))
        .add(right.shift.multiply(gram[row][0]))
        .add(left.shift.multiply(right.shift).multiply(gram[0][0]))
        .multiply(left.unit.multiply(right.unit));
  }

  private boolean isStable(RealMatrix gram, List<Integer> fitted, Released released) {
    int[] indexes = Ints.toArray(fitted);
    var decomposition = new EigenDecompositionSymmetric(gram.getSubMatrix(indexes, indexes));
    for (int i = 0; i < indexes.length; i++) {
      double[] direction = new double[size + 1];
      for (int position = 0; position < indexes.length; position++) {
        direction[indexes[position]] = decomposition.getEigenvector(i).getEntry(position);
      }
      double[] gradient = new double[released.values().length];
      for (Entry entry : entries) {
        gradient[entry.statistic] +=
            direction[entry.row] * direction[entry.column] * entry.coefficient / getScale(entry);
      }
      double noise = Math.sqrt(released.propagateNoise(gradient));
      if (decomposition.getEigenvalue(i)
          <= MIN_SIGNAL_TO_NOISE * noise + MIN_RELATIVE_EIGENVALUE * released.values()[0]) {
        return false;
      }
    }
    return true;
  }

  private RegressionFit fitModel(
      RealMatrix gram, RealMatrix inverse, int rank, int[] shownIndexes, Released released) {
    double[] xty = Arrays.copyOf(gram.getColumn(size), size);
    double[] coefficients = inverse.operate(xty);
    double residualSum = gram.getEntry(size, size);
    for (int i = 0; i < size; i++) {
      residualSum -= coefficients[i] * xty[i];
    }
    // The derivative of X'y - X'X b in each statistic, times the statistic's noise.
    RealMatrix scoreNoise = createRealMatrix(size, released.values().length);
    for (Entry entry : entries) {
      if (entry.row < size) {
        double weight = entry.column == size ? 1 : -coefficients[entry.column];
        double deviation = Math.sqrt(released.getNoiseVariance(entry.statistic));
        scoreNoise.addToEntry(
            entry.row, entry.statistic, weight * deviation * entry.coefficient / getScale(entry));
      }
    }
    RealMatrix coefficientNoise = inverse.multiply(scoreNoise);
    RealMatrix covariance =
        inverse
            .scalarMultiply(
                released.getDesignEffect()
                    * Math.max(0, residualSum)
                    / (released.values()[0] - rank))
            .add(coefficientNoise.multiplyTransposed(coefficientNoise));
    RegressionFit fit = restoreUnits(coefficients, covariance, shownIndexes);
    allowForMergedLevels(gram, inverse, coefficients, fit);
    return fit;
  }

  /**
   * Adds to each variance the square of the bias that the merged levels can cause. A level's own
   * coefficient would absorb the sum of its units' residuals, which the moments give.
   */
  private void allowForMergedLevels(
      RealMatrix gram, RealMatrix inverse, double[] coefficients, RegressionFit fit) {
    double residualSum = 0;
    for (int column = 1; column < size; column++) {
      if (inverse.getEntry(column, column) == 0) {
        double score = gram.getEntry(column, size);
        for (int other = 0; other < size; other++) {
          score -= gram.getEntry(column, other) * coefficients[other];
        }
        residualSum += Math.abs(score) / (isIndicator(column) ? 1 : 2);
      }
    }
    residualSum *= getUnitScale(size);
    double count = gram.getEntry(0, 0);
    double interceptBias = residualSum / count;
    for (int index = 1; index < size; index++) {
      Column column = columns.get(index);
      double scale = getUnitScale(index);
      double low = isIndicator(index) ? 0 : -1;
      double mean = Math.clamp(gram.getEntry(0, index) / count, low, 1);
      // The residuals may all be those of the units that are farthest from the column's mean.
      double bias =
          inverse.getEntry(index, index) * Math.max(mean - low, 1 - mean) / scale * residualSum;
      widenVariance(fit.covariance(), index, bias);
      interceptBias +=
          bias * Math.abs(mean * scale + column.unit.multiply(column.shift).doubleValue());
    }
    widenVariance(fit.covariance(), 0, interceptBias);
  }

  /** The widening is rounded up to coarse steps, as the residuals can count a level's few units. */
  private static void widenVariance(RealMatrix covariance, int index, double bias) {
    double variance = covariance.getEntry(index, index);
    double ratio = 1 + bias * bias / variance;
    if (variance > 0 && ratio > MAX_IGNORED_VARIANCE_RATIO) {
      double exponent = Math.ceil(StrictMath.log(ratio) / StrictMath.log(VARIANCE_ROUNDING_RATIO));
      covariance.multiplyEntry(index, index, StrictMath.pow(VARIANCE_ROUNDING_RATIO, exponent));
    }
  }

  /** Whether a column's scaled values are 0 and 1, rather than from -1 to 1. */
  private boolean isIndicator(int index) {
    return terms.get(columns.get(index).contrast.term()).isMultilevel();
  }

  /** Returns the change of a column's value, in its own unit, when its scaled value grows by 1. */
  private double getUnitScale(int index) {
    return columns.get(index).unit.doubleValue() * columns.get(index).radius;
  }

  private RegressionFit restoreUnits(
      double[] coefficients, RealMatrix covariance, int[] shownIndexes) {
    Column outcome = columns.getLast();
    double outcomeScale = outcome.unit.doubleValue() * outcome.radius;
    RealMatrix jacobian = createRealMatrix(size, size);
    for (int i = 0; i < size; i++) {
      Column column = columns.get(i);
      jacobian.setEntry(0, i, -outcomeScale * column.shift.doubleValue() / column.radius);
      jacobian.setEntry(i, i, outcomeScale / (column.unit.doubleValue() * column.radius));
    }
    double[] restored = jacobian.operate(coefficients);
    restored[0] += outcome.unit.multiply(outcome.shift).doubleValue();
    return new RegressionFit(
        restored, jacobian.multiply(covariance).multiplyTransposed(jacobian), shownIndexes);
  }

  private double getScale(Entry entry) {
    return columns.get(entry.row).radius * columns.get(entry.column).radius;
  }
}
