package org.ruvale.verification.oracle;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.hipparchus.linear.DiagonalMatrix;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;
import org.hipparchus.linear.SingularValueDecomposition;

/** Linear algebra and assertions that the regressions use. */
final class Fits {
  /** Noise exceeds this many of a result's own standard errors with a probability below 1e-6. */
  static final double MAX_DEVIATIONS = 10;

  static final int MAX_STATISTICS = 32_768;

  private static final double MAX_CONDITION_NUMBER = 1e7;

  /** The gradient of a log-likelihood, and its negative Hessian. */
  record Derivatives(RealVector score, RealMatrix information) {}

  private Fits() {}

  /** Inverts a positive semidefinite matrix, unless it is nearly singular at unit diagonal. */
  static Optional<RealMatrix> invertIfWellConditioned(RealMatrix matrix) {
    RealMatrix scaling = new DiagonalMatrix(matrix.getRowDimension());
    for (int index = 0; index < matrix.getRowDimension(); index++) {
      if (!(matrix.getEntry(index, index) > 0)) {
        return Optional.empty();
      }
      scaling.setEntry(index, index, 1 / Math.sqrt(matrix.getEntry(index, index)));
    }
    var decomposition = new SingularValueDecomposition(scaling.multiply(matrix).multiply(scaling));
    return decomposition.getConditionNumber() < MAX_CONDITION_NUMBER
        ? Optional.of(scaling.multiply(decomposition.getSolver().getInverse()).multiply(scaling))
        : Optional.empty();
  }

  /** Expects each coefficient that is not null near the fit on the whole cohort. */
  static void checkCoverage(CellCheck cell, RealVector coefficients) {
    for (int index = 0; index < coefficients.getDimension(); index++) {
      CellCheck coefficient = cell.getField("coefficients").getElement(index);
      if (coefficient.node().isNumber()) {
        double standardError = cell.node().path("standard_errors").path(index).asDouble(0);
        coefficient.expectNumber(
            coefficients.getEntry(index), MAX_DEVIATIONS * standardError + 1e-6);
      } else if (!cell.node().has("warning")) {
        coefficient.reportMismatch("is null without a warning");
      }
    }
  }

  /**
   * Returns the indexes of all coefficients but the null ones that at most 9 persons may separate
   * from the other terms. {@code unitInformation} is the most that one unit adds to the
   * information.
   */
  static List<Integer> listExpectedIndexes(
      CellCheck cell, RealMatrix inverse, double unitInformation) {
    double minUnitCount = CellCheck.MIN_CELL_SIZE * cell.noise().unitLimit();
    return IntStream.range(0, inverse.getRowDimension())
        .filter(index ->
            cell.node().path("coefficients").path(index).isNumber()
                || inverse.getEntry(index, index) * unitInformation * minUnitCount < 1)
        .boxed()
        .toList();
  }

  /** Without a covariance, a standard error is rounded to two digits, by at most this factor. */
  static double getMaxErrorRounding(CellCheck cell) {
    return cell.node().path("covariance").isNull() ? 1.05 : 1;
  }

  /** Expects the coefficients at {@code indexes} to within {@code tolerance} standard errors. */
  static void checkCoefficients(
      CellCheck cell,
      List<Integer> indexes,
      RealVector coefficients,
      RealMatrix covariance,
      double tolerance) {
    for (int index : indexes) {
      double standardError =
          Math.sqrt(cell.noise().unitLimit() * covariance.getEntry(index, index));
      cell.getField("coefficients")
          .getElement(index)
          .expectEstimate(coefficients.getEntry(index), tolerance * standardError);
    }
  }

  /**
   * Expects coefficients and standard errors to within {@code tolerance} standard errors. A
   * person's units count as fully correlated.
   *
   * @param maxDispersion the most by which the result may multiply {@code covariance}
   * @param maxRelativeBias the largest share of a coefficient that its error may allow for
   */
  static void checkEstimates(
      CellCheck cell,
      List<Integer> indexes,
      RealVector coefficients,
      RealMatrix covariance,
      double maxDispersion,
      double maxRelativeBias,
      double tolerance) {
    checkCoefficients(cell, indexes, coefficients, covariance, tolerance);
    for (int index : indexes) {
      double standardError =
          Math.sqrt(cell.noise().unitLimit() * covariance.getEntry(index, index));
      cell.getField("standard_errors")
          .getElement(index)
          .expectRange(
              (1 - tolerance) * standardError / getMaxErrorRounding(cell) - 1e-9,
              (1 + tolerance)
                      * getMaxErrorRounding(cell)
                      * Math.hypot(
                          standardError * Math.sqrt(maxDispersion),
                          maxRelativeBias * coefficients.getEntry(index))
                  + 1e-9);
    }
  }
}
