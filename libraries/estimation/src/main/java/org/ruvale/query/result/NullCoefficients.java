package org.ruvale.query.result;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hipparchus.linear.EigenDecompositionSymmetric;
import org.hipparchus.linear.MatrixUtils;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.measure.Measure.Model;

/** Finds and words the one cause of a null coefficient, with its remedy. */
final class NullCoefficients {
  static final String NOISY_FIT =
      "the cohort is too small for this epsilon and this many terms; raise epsilon, or use fewer"
          + " covariates or levels";

  /** For two terms, this eigenvalue is 1 minus their canonical correlation: here 0.8. */
  private static final double MAX_COLLINEAR_EIGENVALUE = 0.2;

  /** A term is named if it has this share of the collinear direction's squared length. */
  private static final double MIN_NAMED_SHARE = 0.05;

  static final String NEARLY_COLLINEAR =
      "too few persons separate the term from the others, so its standard error would count them; drop or combine correlated covariates";

  private NullCoefficients() {}

  /**
   * Whether the information of a level, given the other terms, can be that of too few units. A unit
   * adds at most a quarter to it in a logistic model, and about one event in the others.
   */
  static boolean restsOnFewUnits(double inverseInformation, Model model, Released released) {
    return inverseInformation * (released.getMinUnitCount() - 1)
        >= (model == Model.LOGISTIC ? 4 : 1);
  }

  /** Returns the warning for the coefficients of {@code termNames}. */
  static String describeNulls(List<String> termNames, String cause) {
    return "null coefficient for %s: %s".formatted(quoteNames(termNames), cause);
  }

  static String describeHiddenNumber(String name) {
    return ("the cohort is too small for this epsilon: the noise hides the variation of '%s';"
            + " narrow its min and max to its usual values, or give it bins")
        .formatted(name);
  }

  /**
   * Returns the cause of an unstable fit whose terms each have enough units: collinear terms if
   * there are any, and otherwise the noise.
   *
   * @param gram the noisy X'X, whose first column is the intercept
   * @param termNames the term of each further column; a term's columns are consecutive
   */
  static String explainInstability(RealMatrix gram, List<String> termNames) {
    List<String> names = termNames.stream().distinct().toList();
    return names.size() < 2
        ? NOISY_FIT
        : whitenTerms(gram, termNames)
            .map(correlations -> listCollinearTerms(correlations, termNames))
            .filter(collinear -> collinear.size() > 1)
            .map(x -> quoteNames(x) + " are collinear; drop one of them, or combine them")
            .orElse(NOISY_FIT);
  }

  /** Returns the covariance with each term's block scaled to the identity, if that is possible. */
  private static Optional<RealMatrix> whitenTerms(RealMatrix gram, List<String> termNames) {
    int size = termNames.size();
    RealVector sums = gram.getRowVector(0).getSubVector(1, size);
    RealMatrix covariance =
        gram.getSubMatrix(1, size, 1, size)
            .subtract(sums.outerProduct(sums).scalarMultiply(1 / Math.max(1, gram.getEntry(0, 0))));
    RealMatrix whitening = MatrixUtils.createRealMatrix(size, size);
    for (int first = 0, last; first < size; first = last + 1) {
      last = termNames.lastIndexOf(termNames.get(first));
      var block = decomposeMatrix(covariance.getSubMatrix(first, last, first, last));
      for (int index = 0; index <= last - first; index++) {
        if (!(block.getEigenvalue(index) > 0)) {
          return Optional.empty();
        }
        RealVector row =
            block.getEigenvector(index).mapDivide(Math.sqrt(block.getEigenvalue(index)));
        whitening.setSubMatrix(new double[][] {row.toArray()}, first + index, first);
      }
    }
    return Optional.of(whitening.multiply(covariance).multiplyTransposed(whitening));
  }

  private static List<String> listCollinearTerms(RealMatrix correlations, List<String> termNames) {
    var decomposition = decomposeMatrix(correlations);
    int last = termNames.size() - 1;
    var collinear = new ArrayList<String>();
    if (decomposition.getEigenvalue(last) < MAX_COLLINEAR_EIGENVALUE) {
      RealVector direction = decomposition.getEigenvector(last);
      for (String name : termNames.stream().distinct().toList()) {
        double share =
            IntStream.rangeClosed(termNames.indexOf(name), termNames.lastIndexOf(name))
                .mapToDouble(index -> direction.getEntry(index) * direction.getEntry(index))
                .sum();
        if (share >= MIN_NAMED_SHARE) {
          collinear.add(name);
        }
      }
    }
    return collinear;
  }

  /** Removes the asymmetry of rounding first. The eigenvalues decrease. */
  private static EigenDecompositionSymmetric decomposeMatrix(RealMatrix matrix) {
    return new EigenDecompositionSymmetric(matrix.add(matrix.transpose()).scalarMultiply(0.5));
  }

  private static String quoteNames(List<String> names) {
    return names.stream().collect(Collectors.joining("', '", "'", "'"));
  }
}
