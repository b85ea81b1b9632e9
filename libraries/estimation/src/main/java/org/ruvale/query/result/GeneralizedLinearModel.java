package org.ruvale.query.result;

import static org.hipparchus.linear.MatrixUtils.createRealMatrix;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import org.hipparchus.exception.MathIllegalArgumentException;
import org.hipparchus.linear.CholeskyDecomposition;
import org.hipparchus.linear.RealMatrix;
import org.ruvale.query.result.PatternTable.Cell;

/**
 * Maximum likelihood for events with a logit or a log link, by Newton's method.
 *
 * @param rows the cells of a {@link PatternTable} in its order, each with its row of the design
 *     matrix; the first column is the intercept, and a row of zeros leaves its cell out
 */
record GeneralizedLinearModel(List<Row> rows, boolean isLogistic) {
  private static final int MAX_ITERATIONS = 100;
  private static final double TOLERANCE = 1e-9;
  private static final double MIN_PIVOT = 1e-7;
  private static final double MAX_PREDICTOR = 30;

  record Row(Cell cell, double[] design) {}

  /** The estimate, and the inverse of the information matrix there. */
  record Solution(double[] coefficients, RealMatrix inverseInformation) {}

  /**
   * Returns nothing if the information matrix is not positive definite or there is no maximum.
   *
   * @param modelAt returns the model whose score and information apply at given coefficients
   */
  Optional<Solution> fitCoefficients(Function<double[], GeneralizedLinearModel> modelAt) {
    int size = rows.getFirst().design.length;
    double[] coefficients = new double[size];
    double events = rows.stream().mapToDouble(x -> x.design[0] * x.cell.countUnits(1)).sum();
    double exposure = rows.stream().mapToDouble(x -> x.design[0] * x.cell.exposure()).sum();
    coefficients[0] = StrictMath.log(events / (isLogistic ? exposure - events : exposure));
    for (int iteration = 0;
        iteration < MAX_ITERATIONS && Double.isFinite(coefficients[0]);
        iteration++) {
      double[][] information = new double[size][size];
      double[] score = new double[size];
      for (Row row : modelAt.apply(coefficients).rows) {
        double mean = computeMean(row, coefficients);
        addOuterProduct(information, row.design, row.cell.exposure() * computeSlope(mean));
        addMultiple(score, row.design, row.cell.countUnits(1) - row.cell.exposure() * mean);
      }
      Optional<RealMatrix> inverse = invertPositiveDefinite(information);
      if (inverse.isEmpty()) {
        break;
      }
      double[] step = inverse.get().operate(score);
      double length = Arrays.stream(step).map(Math::abs).max().orElseThrow();
      addMultiple(coefficients, step, 1 / Math.max(1, length));
      if (length < TOLERANCE) {
        return Optional.of(new Solution(coefficients, inverse.get()));
      }
    }
    return Optional.empty();
  }

  /** Returns the covariance of the score under noise of variance 1 on each statistic. */
  RealMatrix computeScoreNoise(double[] coefficients) {
    double[][] covariance = new double[coefficients.length][coefficients.length];
    visitStatistics(
        coefficients,
        Row::design,
        mean -> -mean,
        true,
        gradient -> addOuterProduct(covariance, gradient, 1));
    return createRealMatrix(covariance);
  }

  /** Returns the variance of the information along each column of its inverse, likewise. */
  double[] computeInformationNoise(Solution solution) {
    double[] variances = new double[solution.coefficients.length];
    visitStatistics(
        solution.coefficients,
        row ->
            Arrays.stream(solution.inverseInformation.operate(row.design))
                .map(x -> x * x)
                .toArray(),
        this::computeSlope,
        false,
        gradient -> Arrays.setAll(variances, i -> variances[i] + gradient[i] * gradient[i]));
    return variances;
  }

  /**
   * Visits the gradient, in each statistic, of the sum over the cells of {@code vector * (exposure
   * * weight(mean) + events)}; without the events unless {@code addsEvents}.
   */
  private void visitStatistics(
      double[] coefficients,
      Function<Row, double[]> vectorOfRow,
      DoubleUnaryOperator weightOfMean,
      boolean addsEvents,
      Consumer<double[]> visitor) {
    double[] earlier = new double[coefficients.length];
    for (Row row : rows) {
      Cell cell = row.cell;
      if (cell.levels()[cell.levels().length - 1] == 0) {
        Arrays.fill(earlier, 0);
      }
      double[] vector = vectorOfRow.apply(row);
      double weight = weightOfMean.applyAsDouble(computeMean(row, coefficients));
      for (int event = 0; event < 2; event++) {
        for (int part = 0; part < cell.exitCounts()[event].length; part++) {
          double[] gradient = earlier.clone();
          addMultiple(
              gradient, vector, (addsEvents ? event : 0) + weight * cell.getExitExposure(part));
          visitor.accept(gradient);
        }
      }
      addMultiple(earlier, vector, weight * cell.fullExposure());
      if (cell.completedRows().length > 0) {
        visitor.accept(earlier);
      }
    }
  }

  private double computeMean(Row row, double[] coefficients) {
    double predictor = 0;
    for (int i = 0; i < coefficients.length; i++) {
      predictor += row.design[i] * coefficients[i];
    }
    double rate = StrictMath.exp(Math.clamp(predictor, -MAX_PREDICTOR, MAX_PREDICTOR));
    return isLogistic ? rate / (1 + rate) : rate;
  }

  private double computeSlope(double mean) {
    return isLogistic ? mean * (1 - mean) : mean;
  }

  static Optional<RealMatrix> invertPositiveDefinite(double[][] matrix) {
    try {
      var decomposition = new CholeskyDecomposition(createRealMatrix(matrix), 1, MIN_PIVOT);
      return Optional.of(decomposition.getSolver().getInverse());
    } catch (MathIllegalArgumentException notPositiveDefinite) {
      return Optional.empty();
    }
  }

  private static void addOuterProduct(double[][] matrix, double[] vector, double weight) {
    for (int i = 0; i < vector.length; i++) {
      if (vector[i] != 0) {
        addMultiple(matrix[i], vector, weight * vector[i]);
      }
    }
  }

  private static void addMultiple(double[] target, double[] vector, double factor) {
    for (int i = 0; i < target.length; i++) {
      target[i] += factor * vector[i];
    }
  }
}
