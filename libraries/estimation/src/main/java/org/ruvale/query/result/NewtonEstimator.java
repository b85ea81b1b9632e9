package org.ruvale.query.result;

import java.util.ArrayList;
import java.util.Collections;
import java.util.stream.IntStream;
import org.hipparchus.linear.MatrixUtils;
import org.hipparchus.linear.RealMatrix;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.plan.ModelFit;
import tools.jackson.databind.node.ObjectNode;

/** Writes a model that the aggregators have fitted, from the output that {@link ModelFit} gives. */
final class NewtonEstimator {
  private NewtonEstimator() {}

  static void writeFit(Measure.NewtonRegression measure, Released released, ObjectNode cell) {
    cell.put("count", released.sumValues(0, 2)).set("terms", RegressionFit.formatTerms(measure));
    var isNumber = new ArrayList<Boolean>();
    if (measure.model() != Measure.Model.COX) {
      isNumber.add(false);
    }
    measure
        .covariates()
        .forEach(x ->
            isNumber.addAll(Collections.nCopies(x.listCoefficientNames().size(), x.isNumber())));
    int size = isNumber.size();
    RealMatrix covariance = MatrixUtils.createRealMatrix(size, size);
    var fit = new RegressionFit(new double[size], covariance, new int[size]);
    for (int row = 0, index = 0; row < size; row++) {
      fit.coefficients()[row] = released.fit()[index++];
      fit.shownIndexes()[row] = Double.isNaN(fit.coefficients()[row]) ? -1 : row;
      for (int column = 0; column <= row; column++) {
        covariance.setEntry(column, row, released.fit()[index++]);
      }
    }
    fit.writeFit(
        cell,
        RegressionFit.getRatioField(measure.model()),
        term -> explainNull(covariance.getEntry(term, term), isNumber.get(term)));
    int[] shown = IntStream.of(fit.shownIndexes()).filter(index -> index >= 0).toArray();
    if (shown.length > 1 && Double.isNaN(covariance.getEntry(shown[0], shown[1]))) {
      cell.putNull("covariance");
      Estimates.appendNote(
          cell,
          "covariance is null: it could count the few persons with some pair of levels or value of a number; merge levels, or give the number bins");
    }
  }

  private static String explainNull(double variance, boolean isNumber) {
    if (variance == ModelFit.COARSE_NUMBER_VARIANCE) {
      return "a number's min and max are so far apart that rounding hides its variation; narrow them"
          + " to its usual values, or give it bins";
    }
    if (variance == ModelFit.COLLINEAR_VARIANCE) {
      return "the term is collinear with others; drop one of them, or combine them";
    }
    if (variance == ModelFit.UNRESOLVED_VARIANCE) {
      return "the cohort is too small for this epsilon: the noise hides the term; use fewer covariates, or raise epsilon";
    }
    return isNumber
        ? "the cohort is too small for this epsilon: too few persons are away from a bound, or have one of three values; narrow a"
            + " number's min and max to its usual values, or give it bins"
        : "the cohort is too small for this epsilon: a level or its reference level is too rare;"
            + " combine levels, or raise epsilon";
  }
}
