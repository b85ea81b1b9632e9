package org.ruvale.query.result;

import static org.ruvale.query.result.Estimates.NORMAL_QUANTILE;
import static org.ruvale.query.result.Estimates.formatNumber;
import static org.ruvale.query.result.Estimates.formatNumbers;

import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hipparchus.linear.RealMatrix;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.RegressionTerm;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Fitted coefficients with their covariance, which includes the noise.
 *
 * @param shownIndexes for each of the result's terms, its index in the fit, or -1 to show null
 */
record RegressionFit(double[] coefficients, RealMatrix covariance, int[] shownIndexes) {
  /** Returns the names of a measure's coefficients, or none if it is no regression. */
  static ArrayNode formatTerms(Measure measure) {
    ArrayNode names = Estimates.JSON.arrayNode();
    List<RegressionTerm> covariates = List.of();
    if (measure instanceof Measure.LinearRegression regression) {
      covariates = regression.covariates();
      names.add("intercept");
    } else if (measure instanceof Measure.EventRegression regression) {
      covariates = regression.covariates();
      if (regression.model() != Measure.Model.COX) {
        names.add("intercept");
      }
    }
    covariates.forEach(term -> term.listCoefficientNames().forEach(names::add));
    return names;
  }

  static String getRatioField(Measure.Model model) {
    return switch (model) {
      case LOGISTIC -> "odds_ratios";
      case POISSON -> "rate_ratios";
      case COX -> "hazard_ratios";
    };
  }

  /** {@code ratioField} names the exponentials of the coefficients, if the model has them. */
  static void writeNoFit(ObjectNode cell, @Nullable String ratioField, String reason) {
    cell.putNull("coefficients")
        .putNull("standard_errors")
        .putNull("confidence_intervals")
        .putNull("covariance");
    if (ratioField != null) {
      cell.putNull(ratioField);
    }
    cell.put("warning", reason);
  }

  /** Sets one coefficient of a written fit to null, with all fields that would give it back. */
  static void withholdCoefficient(ObjectNode cell, int index) {
    Stream.concat(
            Stream.of("coefficients", "standard_errors"),
            Stream.of(Measure.Model.values()).map(RegressionFit::getRatioField))
        .filter(cell::hasNonNull)
        .forEach(field -> cell.withArrayProperty(field).setNull(index));
    cell.withArrayProperty("confidence_intervals")
        .set(index, formatNumbers(Double.NaN, Double.NaN));
    JsonNode matrix = cell.path("covariance");
    for (int other = 0; other < matrix.size(); other++) {
      matrix.get(index).asArray().setNull(other);
      matrix.get(other).asArray().setNull(index);
    }
    Stream.of("xtx", "xty", "yty").filter(cell::has).forEach(cell::putNull);
  }

  /**
   * Writes the fit to a {@code cell} that has {@code terms}.
   *
   * @param explainNull returns the cause and remedy of a null, given its index in {@code terms}
   */
  void writeFit(ObjectNode cell, @Nullable String ratioField, IntFunction<String> explainNull) {
    var termsByCause = new LinkedHashMap<String, List<String>>();
    for (int term = 0; term < shownIndexes.length; term++) {
      if (shownIndexes[term] < 0) {
        termsByCause
            .computeIfAbsent(explainNull.apply(term), _ -> new ArrayList<>())
            .add(cell.get("terms").get(term).asString());
      }
    }
    String warning =
        termsByCause.entrySet().stream()
            .map(x -> NullCoefficients.describeNulls(x.getValue(), x.getKey()))
            .collect(Collectors.joining("; "));
    if (IntStream.of(shownIndexes).allMatch(index -> index < 0)) {
      writeNoFit(cell, ratioField, warning);
      return;
    }
    ArrayNode values = cell.putArray("coefficients");
    ArrayNode errors = cell.putArray("standard_errors");
    ArrayNode intervals = cell.putArray("confidence_intervals");
    for (int index : shownIndexes) {
      double value = index < 0 ? Double.NaN : coefficients[index];
      double error =
          index < 0 ? Double.NaN : Math.sqrt(Math.max(0, covariance.getEntry(index, index)));
      values.add(formatNumber(value));
      errors.add(formatNumber(error));
      intervals.add(
          formatNumbers(value - NORMAL_QUANTILE * error, value + NORMAL_QUANTILE * error));
      if (ratioField != null) {
        cell.withArrayProperty(ratioField).add(formatNumber(StrictMath.exp(value)));
      }
    }
    ArrayNode matrix = cell.putArray("covariance");
    for (int row : shownIndexes) {
      matrix.add(
          formatNumbers(
              IntStream.of(shownIndexes).mapToDouble(x -> getCovariance(row, x)).toArray()));
    }
    if (!warning.isEmpty()) {
      cell.put("warning", warning);
    }
  }

  /**
   * Where {@code covariance} is withheld, rounds each standard error to two digits, and adapts its
   * interval. With ten digits, each is one more equation in the counts of the pairs of levels.
   */
  static void roundStandardErrors(ObjectNode cell) {
    JsonNode errors = cell.path("standard_errors");
    for (int index = 0; index < errors.size() && cell.path("covariance").isNull(); index++) {
      if (errors.get(index).isNumber()) {
        JsonNode error = Estimates.formatShare(errors.get(index).asDouble(), RoundingMode.HALF_UP);
        double value = cell.get("coefficients").get(index).asDouble();
        double halfWidth = NORMAL_QUANTILE * error.asDouble();
        errors.asArray().set(index, error);
        cell.withArrayProperty("confidence_intervals")
            .set(index, formatNumbers(value - halfWidth, value + halfWidth));
      }
    }
  }

  /** Reads the upper triangle, so that rounding leaves the matrix symmetric. */
  private double getCovariance(int row, int column) {
    return row < 0 || column < 0
        ? Double.NaN
        : covariance.getEntry(Math.min(row, column), Math.max(row, column));
  }
}
