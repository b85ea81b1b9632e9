package org.ruvale.query.fit;

import static org.hipparchus.linear.MatrixUtils.createRealMatrix;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.hipparchus.linear.EigenDecompositionSymmetric;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;
import org.ruvale.query.fit.PassBuilder.BoundedSum;
import org.ruvale.query.fit.PassBuilder.NoisySum;

/**
 * The Fisher information, estimated from noisy sums as the total weight and the columns' weighted
 * means, sums of squares about the means, and correlations. Correlations change little between
 * steps, so they are measured less often, and each measurement updates the earlier ones.
 */
final class Information {
  /** Noisy correlations are shrunk towards 0 under a prior with this variance. */
  private static final double CORRELATION_PRIOR_VARIANCE = 0.02;

  /**
   * The variance of a correlation's change with the weights: constant, and relative to its square.
   */
  private static final double DRIFT_VARIANCE = 0.001;

  private static final double RELATIVE_DRIFT_VARIANCE = 0.1;

  /** A measurement overrides its prior where their squared distance exceeds this many variances. */
  private static final double OUTLIER_VARIANCES = 9;

  private static final double MIN_STRONG_CORRELATION = 0.4;

  /** A covariate's correlation with time is divided among the periods. */
  private static final double MIN_PERIOD_CORRELATION = 0.2;

  private static final double ROUNDING_VARIANCE = 1e-12;
  private static final double MIN_WEIGHT = 0.25;

  enum Correlation {
    NONE,
    BETWEEN_COVARIATES,
    WITH_TIME
  }

  private final List<Column> columns;
  private final int size;
  private final double[] means;
  private final double[] squares;
  private final double[] contrastMeans;
  private final double[][] correlations;

  /** The noise variance of each entry, on the scale of {@link #correlations}. */
  private final double[][] noise;

  /** The change of each correlation in its latest update. */
  private final double[][] drifts;

  /** Each column's variance in the first margins, minus one standard deviation of its noise. */
  private final double[] minInitialVariances;

  /** For each number, the sum over all margins of its variance times that value's precision. */
  private final double[] weightedVariances;

  private final double[] variancePrecisions;

  private double totalWeight;
  private double marginVariance;
  private boolean hasMargins;
  private boolean hasPairs;

  Information(List<Column> columns) {
    this.columns = columns;
    size = columns.size();
    means = new double[size];
    squares = new double[size];
    contrastMeans = new double[size];
    correlations = new double[size][size];
    noise = new double[size][size];
    drifts = new double[size][size];
    minInitialVariances = new double[size];
    weightedVariances = new double[size];
    variancePrecisions = new double[size];
  }

  double getTotalWeight() {
    return totalWeight;
  }

  /** Returns the noise variance of the total weight, which is twice that of one level's weight. */
  double getMarginVariance() {
    return marginVariance;
  }

  double getMean(int column) {
    return means[column];
  }

  double getSumOfSquares(int column) {
    return squares[column];
  }

  /** Returns the sum of squares of a number, from the mean of its variances in all steps. */
  double computePooledSumOfSquares(int column) {
    return totalWeight * weightedVariances[column] / variancePrecisions[column];
  }

  /** Returns the noise variance of the sum of products of two centred columns. */
  double getNoiseVariance(int row, int column) {
    return noise[row][column] * squares[row] * squares[column];
  }

  /** Returns the sum of products of two centred columns of different terms. */
  double getSumOfProducts(int row, int column) {
    return correlations[Math.max(row, column)][Math.min(row, column)]
        * Math.sqrt(squares[row] * squares[column]);
  }

  double getCorrelationDrift(int row, int column) {
    return drifts[Math.max(row, column)][Math.min(row, column)];
  }

  /** Returns the ridge that keeps a step from overshooting if noise has lowered the information. */
  double computeRowNoise(int row) {
    return squares[row] * Math.sqrt(Arrays.stream(noise[row]).reduce(0, Double::sum));
  }

  /**
   * A sum of squares counts as at least its noise.
   *
   * @param contrasts the total weight, and then the sum of each column's contrast
   * @param numberSquares the sum of each number's squared contrast
   */
  void readMargins(List<NoisySum> contrasts, Iterator<NoisySum> numberSquares) {
    NoisySum total = contrasts.getFirst();
    marginVariance = total.variance();
    double minWeight = Math.max(MIN_WEIGHT, Math.sqrt(marginVariance / 2));
    totalWeight = Math.max(total.value(), 2 * minWeight);
    for (int row = 0; row < size; row++) {
      double contrast = Math.clamp(contrasts.get(1 + row).value() / totalWeight, -1, 1);
      double square = contrast * contrast;
      contrastMeans[row] = contrast;
      means[row] = (1 + contrast) / 2;
      double variance = marginVariance * (1 + 6 * square + square * square) / 16;
      if (columns.get(row).isNumber()) {
        double minimum =
            Math.max(
                Math.sqrt(variance),
                MIN_WEIGHT / columns.get(row).range() / columns.get(row).range());
        double sumOfSquares = (numberSquares.next().value() - totalWeight * square) / 4;
        squares[row] = Math.max(minimum, sumOfSquares);
        weightedVariances[row] += sumOfSquares * totalWeight / variance;
        variancePrecisions[row] += totalWeight * totalWeight / variance;
      } else {
        means[row] = Math.clamp(means[row], minWeight / totalWeight, 1 - minWeight / totalWeight);
        squares[row] = totalWeight * means[row] * (1 - means[row]);
      }
      setEntry(row, row, squares[row], variance);
      if (!hasMargins) {
        minInitialVariances[row] = (squares[row] - Math.sqrt(variance)) / totalWeight;
      }
      for (int column = 0; column < row; column++) {
        if (isSameTerm(row, column)) {
          setEntry(
              row,
              column,
              -totalWeight * means[row] * means[column],
              marginVariance / 2 * (means[row] * means[row] + means[column] * means[column]));
        }
      }
    }
    hasMargins = true;
  }

  /**
   * Returns the share of the variance of {@code column} that the first margins, whose weights
   * ignore the covariates, do not show. It is near 1 if few units in a long tail have many events.
   */
  double computeTailShare(int column) {
    return Math.clamp(1 - minInitialVariances[column] * totalWeight / squares[column], 0, 1);
  }

  /** Returns the products of each column from {@code from} to {@code to} with the earlier terms. */
  List<BoundedSum> listPairs(Weight weight, int from, int to) {
    var sums = new ArrayList<BoundedSum>();
    for (int row = from; row < to; row++) {
      for (int column = 0; !isSameTerm(row, column); column++) {
        sums.add(weight.sumContrasts(columns.get(row), columns.get(column)));
      }
    }
    return sums;
  }

  /** Takes the sums of {@link #listPairs} for all columns, after the margins of the same weight. */
  void readPairs(Iterator<NoisySum> sums) {
    for (int row = 0; row < size; row++) {
      for (int column = 0; !isSameTerm(row, column); column++) {
        NoisySum sum = sums.next();
        double left = contrastMeans[row];
        double right = contrastMeans[column];
        double product = (sum.value() - totalWeight * left * right) / 4;
        double variance =
            (sum.variance() + marginVariance * ((1 + left * left) * (1 + right * right) - 1)) / 16;
        double scale = squares[row] * squares[column];
        double priorMean = correlations[row][column] * Math.sqrt(scale);
        double priorVariance =
            scale * (hasPairs ? computeDriftedVariance(row, column) : getPriorVariance(row));
        double innovation = product - priorMean;
        priorVariance =
            Math.max(priorVariance, innovation * innovation - OUTLIER_VARIANCES * variance);
        double gain = priorVariance / (priorVariance + variance);
        setEntry(row, column, priorMean + gain * innovation, gain * variance);
        drifts[row][column] = hasPairs ? gain * innovation / Math.sqrt(scale) : 0;
      }
    }
    hasPairs = true;
  }

  /** Most covariates do not affect the length of follow-up. */
  private double getPriorVariance(int row) {
    return CORRELATION_PRIOR_VARIANCE / (columns.get(row).interval() > 0 ? 2 : 1);
  }

  /** Returns the kind of the first strong correlation of two terms; covariates precede periods. */
  Correlation findStrongCorrelation() {
    for (int row = 0; row < size; row++) {
      boolean isPeriod = columns.get(row).interval() > 0;
      for (int column = 0; !isSameTerm(row, column); column++) {
        if (Math.abs(correlations[row][column])
            >= (isPeriod ? MIN_PERIOD_CORRELATION : MIN_STRONG_CORRELATION)) {
          return isPeriod ? Correlation.WITH_TIME : Correlation.BETWEEN_COVARIATES;
        }
      }
    }
    return Correlation.NONE;
  }

  /** Replaces {@link #readPairs} for a new weight whose pairs are not measured. */
  void reusePairs() {
    for (int row = 0; row < size; row++) {
      for (int column = 0; !isSameTerm(row, column); column++) {
        noise[row][column] = computeDriftedVariance(row, column);
        noise[column][row] = noise[row][column];
      }
    }
  }

  private double computeDriftedVariance(int row, int column) {
    double correlation = correlations[row][column];
    return noise[row][column]
        + DRIFT_VARIANCE
        + RELATIVE_DRIFT_VARIANCE * correlation * correlation;
  }

  /**
   * Inverts the information of the centred columns, with {@code ridges} added to its diagonal. An
   * eigenvalue counts as at least its noise, so the result is positive definite.
   */
  RealMatrix computeInverse(double[] ridges) {
    double[] scales = new double[size];
    RealMatrix scaled = createRealMatrix(size, size);
    for (int row = 0; row < size; row++) {
      scales[row] = 1 / Math.sqrt(squares[row] + ridges[row]);
      scaled.setEntry(row, row, 1);
      for (int column = 0; column < row; column++) {
        double entry =
            correlations[row][column]
                * Math.sqrt(squares[row] * squares[column])
                * scales[row]
                * scales[column];
        scaled.setEntry(row, column, entry);
        scaled.setEntry(/* row= */ column, /* column= */ row, entry);
      }
    }
    var decomposition = new EigenDecompositionSymmetric(scaled);
    RealMatrix inverse = createRealMatrix(size, size);
    for (int index = 0; index < size; index++) {
      RealVector direction = decomposition.getEigenvector(index);
      for (int row = 0; row < size; row++) {
        direction.setEntry(row, direction.getEntry(row) * scales[row]);
      }
      double eigenvalue =
          Math.max(decomposition.getEigenvalue(index), computeNoiseDeviation(direction));
      inverse = inverse.add(direction.outerProduct(direction.mapDivide(eigenvalue)));
    }
    return inverse;
  }

  /** Returns the standard deviation of the noise in the quadratic form of {@code direction}. */
  double computeNoiseDeviation(RealVector direction) {
    double variance = 0;
    for (int row = 0; row < size; row++) {
      for (int column = 0; column <= row; column++) {
        double weight =
            (row == column ? 1 : 2) * direction.getEntry(row) * direction.getEntry(column);
        variance += weight * weight * getNoiseVariance(row, column);
      }
    }
    return Math.sqrt(variance);
  }

  private void setEntry(int row, int column, double product, double variance) {
    double scale = squares[row] * squares[column];
    correlations[row][column] = Math.clamp(product / Math.sqrt(scale), -1, 1);
    noise[row][column] = variance / scale + ROUNDING_VARIANCE;
    noise[column][row] = noise[row][column];
  }

  private boolean isSameTerm(int row, int column) {
    return columns.get(row).termIndex() == columns.get(column).termIndex();
  }
}
