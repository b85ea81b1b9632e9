package org.ruvale.query.result;

import java.util.Optional;
import java.util.function.Function;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.MatrixUtils;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;

/**
 * A model's score at given coefficients, as sums that its terms are added to.
 *
 * @param scoreVariance the score's covariance from sampling
 * @param noiseVariance the score's covariance from the noise
 */
record EstimatingEquations(
    RealVector score, RealMatrix information, RealMatrix scoreVariance, RealMatrix noiseVariance) {
  private static final int MAX_ITERATIONS = 50;
  private static final double TOLERANCE = 1e-9;

  /** The root of the equations, the inverse of their information, and the sandwich covariances. */
  record Root(RealVector coefficients, RealMatrix inverse, RealMatrix sampling, RealMatrix noise) {}

  static EstimatingEquations createEmpty(int size) {
    return new EstimatingEquations(
        new ArrayRealVector(size),
        MatrixUtils.createRealMatrix(size, size),
        MatrixUtils.createRealMatrix(size, size),
        MatrixUtils.createRealMatrix(size, size));
  }

  /** Returns nothing if Newton's method finds no root with a positive definite information. */
  static Optional<Root> findRoot(int size, Function<RealVector, EstimatingEquations> evaluate) {
    RealVector coefficients = new ArrayRealVector(size);
    for (int iteration = 0; iteration < MAX_ITERATIONS; iteration++) {
      EstimatingEquations equations = evaluate.apply(coefficients);
      Optional<RealMatrix> inverse =
          GeneralizedLinearModel.invertPositiveDefinite(equations.information.getData());
      if (inverse.isEmpty() || equations.score.isNaN()) {
        break;
      }
      RealMatrix bread = inverse.get();
      RealVector step = bread.operate(equations.score);
      if (step.getLInfNorm() < TOLERANCE) {
        return Optional.of(
            new Root(
                coefficients,
                bread,
                bread.multiply(equations.scoreVariance).multiply(bread),
                bread.multiply(equations.noiseVariance).multiply(bread)));
      }
      coefficients = coefficients.add(step.mapDivide(Math.max(1, step.getLInfNorm())));
    }
    return Optional.empty();
  }

  /** Adds a statistic's noise, which moves the score by {@code gradient}. */
  void addNoise(RealVector gradient, double variance) {
    addOuterProduct(noiseVariance, gradient, variance);
  }

  /** {@code varianceFactor} is the ratio of the term's sampling variance to its information. */
  void addInformation(RealVector design, double weight, double varianceFactor) {
    addOuterProduct(information, design, weight);
    addOuterProduct(scoreVariance, design, weight * varianceFactor);
  }

  void addScore(RealVector design, double residual) {
    score.combineToSelf(1, residual, design);
  }

  private static void addOuterProduct(RealMatrix matrix, RealVector vector, double weight) {
    double[] values = vector.toArray();
    for (int row = 0; row < values.length; row++) {
      for (int column = 0; column < values.length; column++) {
        matrix.addToEntry(row, column, weight * values[row] * values[column]);
      }
    }
  }
}
