package org.ruvale.verification.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.MatrixUtils;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;
import tools.jackson.databind.JsonNode;

/**
 * {@code {type: linear_regression}}. Strata are the combinations of all factors, and the sums are
 * the pairwise products of 1 and the numeric terms.
 *
 * @param terms the outcome, then the covariates
 */
record LinearRegressionMeasure(List<Term> terms) implements Measure {
  LinearRegressionMeasure(JsonNode definition, ExpressionTranslator expressions) {
    this(
        Stream.concat(
                Stream.of(Term.createTerm("", definition.path("outcome"), expressions)),
                Term.createCovariates(definition, expressions).stream())
            .toList());
  }

  @Override
  public List<String> listKeys() {
    return terms.stream().filter(term -> !term.numeric()).map(Term::sql).toList();
  }

  @Override
  public List<String> listSums() {
    List<String> numbers =
        Stream.concat(Stream.of("1"), terms.stream().filter(Term::numeric).map(Term::sql)).toList();
    List<String> products = new ArrayList<>();
    for (int high = 0; high < numbers.size(); high++) {
      for (int low = 0; low <= high; low++) {
        products.add(numbers.get(high) + " * " + numbers.get(low));
      }
    }
    return products;
  }

  @Override
  public List<String> listRequiredValues() {
    return terms.stream().map(Term::sql).toList();
  }

  @Override
  public void checkCell(CellCheck wholeCell, Strata strata) {
    // The count gets at least this part of epsilon, as each other pair of terms does.
    CellCheck cell = wholeCell.splitEpsilon((terms.size() + 4) * (terms.size() + 4) / 2.0);
    if (!cell.checkSuppression(1, strata.countPersons(), (double) strata.countPersons())) {
      return;
    }
    var columns = new ArrayList<>(DesignColumn.readColumns(cell, terms, strata, true));
    int size = columns.size();
    columns.add(DesignColumn.createColumn(terms.getFirst(), "true", terms));
    cell.getField("count").expectCount(strata.countUnits(), 1);
    boolean hasMoments = !cell.node().path("xtx").isNull();
    long smallestCount = findSmallestTableCell(columns, strata);
    boolean hasOtherThresholds = terms.stream().anyMatch(Term::numeric) || cell.node().has("note");
    cell.getField("xtx")
        .checkThreshold(
            hasMoments, 4, smallestCount, hasOtherThresholds ? 0 : (double) smallestCount);
    RealMatrix moments = MatrixUtils.createRealMatrix(size + 1, size + 1);
    double largestMagnitude = 1;
    for (int row = 0; row <= size; row++) {
      for (int column = 0; column <= size; column++) {
        DesignColumn left = columns.get(row);
        DesignColumn right = columns.get(column);
        moments.setEntry(row, column, sumProducts(left, right, strata));
        CellCheck entry =
            row < size && column < size
                ? cell.getField("xtx").getElement(row).getElement(column)
                : row == column
                    ? cell.getField("yty")
                    : cell.getField("xty").getElement(Math.min(row, column));
        double magnitude = left.magnitude() * right.magnitude();
        largestMagnitude = Math.max(largestMagnitude, magnitude);
        if (hasMoments) {
          entry.expectNumber(
              moments.getEntry(row, column), 4 * magnitude * cell.noise().getTolerance(4));
        }
      }
    }
    boolean isExact = hasMoments && cell.noise().isExact(1e-3 * largestMagnitude);
    checkFit(cell, moments, size, strata.countUnits(), isExact);
  }

  /** Compares with ordinary least squares, where that is well conditioned. */
  private static void checkFit(
      CellCheck cell, RealMatrix moments, int size, long count, boolean isExact) {
    RealVector xty = new ArrayRealVector(moments.getColumn(size), 0, size);
    Fits.invertIfWellConditioned(moments.getSubMatrix(0, size - 1, 0, size - 1))
        .ifPresent(inverse -> {
          RealVector coefficients = inverse.operate(xty);
          double yty = moments.getEntry(size, size);
          double residualSum = yty - coefficients.dotProduct(xty);
          Fits.checkCoverage(cell, coefficients);
          if (isExact && count > size && residualSum > 1e-9 * yty) {
            Fits.checkEstimates(
                cell,
                IntStream.range(0, size).boxed().toList(),
                coefficients,
                inverse.scalarMultiply(residualSum / (count - size)),
                1,
                0,
                1e-3);
          }
        });
  }

  private static double sumProducts(DesignColumn left, DesignColumn right, Strata strata) {
    int high = Math.max(left.numberIndex(), right.numberIndex());
    int low = Math.min(left.numberIndex(), right.numberIndex());
    return strata
        .selectStrata(stratum -> left.isActive(stratum) && right.isActive(stratum))
        .getSum(high * (high + 1) / 2 + low);
  }

  /** Returns the fewest persons in the group or in a cell of a one-way or two-way factor table. */
  private long findSmallestTableCell(List<DesignColumn> columns, Strata strata) {
    long smallest = strata.countPersons();
    int factorCount = listKeys().size();
    for (int first = 0; first < factorCount; first++) {
      for (Predicate<Stratum> firstLevel : DesignColumn.listLevels(first, columns)) {
        Strata row = strata.selectStrata(firstLevel);
        smallest = Math.min(smallest, row.countPersons());
        for (int second = 0; second < first; second++) {
          for (Predicate<Stratum> secondLevel : DesignColumn.listLevels(second, columns)) {
            smallest = Math.min(smallest, row.selectStrata(secondLevel).countPersons());
          }
        }
      }
    }
    return smallest;
  }
}
