package org.ruvale.query.fit;

import java.util.function.DoubleUnaryOperator;
import org.hipparchus.linear.CholeskyDecomposition;
import org.hipparchus.linear.EigenDecompositionSymmetric;
import org.hipparchus.linear.LUDecomposition;
import org.hipparchus.linear.MatrixUtils;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;

/** Operations on a fit's public matrices. The results are the same on every JVM. */
final class Matrices {
  private Matrices() {}

  static RealMatrix createIdentity(int size, double factor) {
    return MatrixUtils.createRealIdentityMatrix(size).scalarMultiply(factor);
  }

  static RealMatrix invertMatrix(RealMatrix matrix) {
    return new LUDecomposition(matrix, Double.MIN_NORMAL).getSolver().getInverse();
  }

  /** Returns the lower triangular L with {@code L L' = matrix}. */
  static RealMatrix factorMatrix(RealMatrix matrix) {
    return new CholeskyDecomposition(symmetrizeMatrix(matrix), 1, 0).getL();
  }

  /** Returns {@code map * matrix * map'}. */
  static RealMatrix transformMatrix(RealMatrix map, RealMatrix matrix) {
    return symmetrizeMatrix(map.multiply(matrix).multiplyTransposed(map));
  }

  static double computeQuadraticForm(RealMatrix matrix, RealVector vector) {
    return vector.dotProduct(matrix.operate(vector));
  }

  static double[] listEigenvalues(RealMatrix matrix) {
    return new EigenDecompositionSymmetric(symmetrizeMatrix(matrix)).getEigenvalues();
  }

  static RealMatrix mapEigenvalues(RealMatrix matrix, DoubleUnaryOperator function) {
    var decomposition = new EigenDecompositionSymmetric(symmetrizeMatrix(matrix));
    double[] values = decomposition.getEigenvalues();
    for (int index = 0; index < values.length; index++) {
      values[index] = function.applyAsDouble(values[index]);
    }
    return transformMatrix(decomposition.getV(), MatrixUtils.createRealDiagonalMatrix(values));
  }

  static double square(double value) {
    return value * value;
  }

  private static RealMatrix symmetrizeMatrix(RealMatrix matrix) {
    return matrix.add(matrix.transpose()).scalarMultiply(0.5);
  }
}
