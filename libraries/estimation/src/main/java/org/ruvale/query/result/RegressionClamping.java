package org.ruvale.query.result;

import static org.ruvale.query.result.Estimates.NORMAL_QUANTILE;
import static org.ruvale.query.result.Estimates.formatNumbers;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Stream;
import org.ruvale.query.disclosure.Mechanism;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.fit.PlanFits;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.RegressionTerm;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Widens a regression's intervals by what clamping has removed, and withholds a coefficient for
 * which that is much. To first order, clamping changes a unit's residual by its excess in the
 * outcome, or by its excess in a covariate times the coefficient. No statistic shows which units
 * those are, so each coefficient allows for their being the ones with the most influence on it.
 */
final class RegressionClamping {
  /** A coefficient is withheld if its allowance exceeds this multiple of its half-width, */
  private static final double MAX_WIDTH_RATIO = 3;

  /**
   * and half of its column's range times the allowance exceeds this part of the outcome's scale.
   */
  private static final double MAX_RELATIVE_BIAS = 0.25;

  /** A note explains an interval that the allowances widen by more than this factor. */
  private static final double MAX_UNNOTED_WIDENING = 2;

  private static final double MARGIN_DEVIATIONS = 0.5;

  /** The distance of a number's mean from its farther bound, relative to its range, if unknown. */
  private static final double ASSUMED_DISTANCE = 0.75;

  /** The effect of half of a number's range, in {@link Fit#outcomeScale}s, if it is not shown. */
  private static final double ASSUMED_EFFECT = 1;

  /**
   * A column of the design other than the intercept, in its own unit.
   *
   * @param inverseInformation the column's diagonal element of the inverse of X'WX
   * @param distance the largest distance of a unit's value from the column's mean
   * @param meanMagnitude the absolute value of that mean
   */
  record Column(double inverseInformation, double range, double distance, double meanMagnitude) {
    /** Returns the most by which a unit's weighted residual of 1 changes the coefficient. */
    double getInfluence() {
      return inverseInformation * distance;
    }
  }

  /**
   * A fit to the clamped values.
   *
   * @param totalWeight the sum of the units' weights in X'WX
   * @param outcomeScale the outcome's standard deviation; 1 on a logarithmic scale
   * @param unitWeight the weight of a unit whose linear predictor is this far above the mean
   */
  record Fit(
      List<Column> columns,
      double totalWeight,
      double outcomeScale,
      DoubleUnaryOperator unitWeight) {}

  private final Fit fit;
  private final ObjectNode cell;
  private final int firstColumn;

  /** For each coefficient, the allowance for a suspected excess, and the square of the others. */
  private final double[] biases;

  private final double[] hiddenVariances;

  /** For each coefficient, the allowance for a linear outcome's {@link ExcessBound#outlierSum}. */
  private final double[] outlierBiases;

  private String outlierCause = "";
  private String cause = "";
  private double largestShift;

  private RegressionClamping(Fit fit, ObjectNode cell) {
    this.fit = fit;
    this.cell = cell;
    biases = new double[cell.get("coefficients").size()];
    hiddenVariances = new double[biases.length];
    outlierBiases = new double[biases.length];
    firstColumn = biases.length - fit.columns.size();
  }

  /** Adjusts the fit in {@code cell}; {@code terms} are the covariates and any linear outcome. */
  static void adjustCell(List<RegressionTerm> terms, Fit fit, Released released, ObjectNode cell) {
    List<ExcessBound> bounds =
        ExcessBound.readBounds(
            terms.stream().flatMap(term -> term.excesses().stream()).toList(),
            MARGIN_DEVIATIONS,
            released);
    if (bounds.isEmpty() || !cell.hasNonNull("coefficients")) {
      return;
    }
    var clamping = new RegressionClamping(fit, cell);
    Iterator<ExcessBound> remaining = bounds.iterator();
    int column = 0;
    for (RegressionTerm term : terms) {
      for (int index = 0; index < term.excesses().size(); index++) {
        clamping.addExcess(term.name(), column, remaining.next());
      }
      column += term.listCoefficientNames().size();
    }
    clamping.writeIntervals();
  }

  /** Adjusts a logistic, Poisson or Cox fit, whose information follows from its standard errors. */
  static void adjustEventModel(
      Measure.EventRegression model, Mechanism mechanism, Released released, ObjectNode cell) {
    if (!cell.hasNonNull("coefficients")) {
      return;
    }
    double scoreNoise =
        mechanism.fits().stream()
            .filter(x -> mechanism.releases().get(x.releaseIndex()).equals(released.release()))
            .mapToDouble(PlanFits::estimateScoreDeviation)
            .min()
            .orElse(0);
    double count = Math.max(2, cell.get("count").asDouble());
    double eventShare =
        Math.clamp(
            released.getThresholdedCount(released.release().thresholds().size() - 1) / count,
            1 / count,
            1 - 1 / count);
    DoubleUnaryOperator unitWeight =
        shift -> {
          if (model.model() != Measure.Model.LOGISTIC) {
            return Math.min(1, eventShare * StrictMath.exp(Math.max(0, shift)));
          }
          double towardsEvenOdds = Math.max(0, eventShare < 0.5 ? shift : -shift);
          return Math.min(0.25, eventShare * (1 - eventShare) * StrictMath.exp(towardsEvenOdds));
        };
    double totalWeight = count * unitWeight.applyAsDouble(0);
    var columns = new ArrayList<Column>();
    int first = model.model() == Measure.Model.COX ? 0 : 1;
    for (RegressionTerm term : model.covariates()) {
      double stepSize = term.value().getStepSize();
      double range = term.isNumber() ? term.value().range() * stepSize : 1;
      double centre = term.isNumber() ? term.value().offset() * stepSize + range / 2 : 0.5;
      for (int level = 0; level < term.listCoefficientNames().size(); level++) {
        double error = cell.get("standard_errors").get(first + columns.size()).asDouble(0);
        // The squared error is v + (noise * v)^2, for the inverse information v.
        double noise = scoreNoise * range / 2;
        double variance = 2 * error * error / (1 + StrictMath.hypot(1, 2 * noise * error));
        columns.add(
            new Column(
                Math.max(variance, 4 / (totalWeight * range * range)),
                range,
                term.isNumber() ? ASSUMED_DISTANCE * range : 1,
                Math.abs(centre)));
      }
    }
    adjustCell(model.covariates(), new Fit(columns, totalWeight, 1, unitWeight), released, cell);
  }

  /** {@code ownColumn} is past the last column for the outcome. */
  private void addExcess(String name, int ownColumn, ExcessBound bound) {
    double residualSum = bound.sum();
    if (ownColumn < fit.columns.size()) {
      JsonNode coefficient = cell.get("coefficients").get(firstColumn + ownColumn);
      if (coefficient.isNull()) {
        double slope = 2 * ASSUMED_EFFECT * fit.outcomeScale / fit.columns.get(ownColumn).range;
        residualSum *=
            bound.isCertain() ? Double.POSITIVE_INFINITY : slope * fit.unitWeight.applyAsDouble(0);
      } else {
        double slope = coefficient.asDouble();
        double error = getStandardError(firstColumn + ownColumn);
        double shift = bound.excess().sign() * slope * fit.columns.get(ownColumn).range / 2;
        residualSum *= (Math.abs(slope) + error) * fit.unitWeight.applyAsDouble(shift);
      }
    }
    if (bound.isCertain() && residualSum > largestShift) {
      largestShift = residualSum;
      cause = bound.describeCause("values of '" + name + "'");
    }
    double outlierSum = ownColumn < fit.columns.size() ? 0 : bound.outlierSum();
    if (outlierSum > 0) {
      outlierCause = bound.describeCause("values of '" + name + "'");
    }
    double influenceSum = 0;
    double maxRelativeInfluence = 0;
    for (int index = 0; index < fit.columns.size(); index++) {
      Column column = fit.columns.get(index);
      double influence =
          column.getInfluence()
              + (index == ownColumn ? column.inverseInformation * bound.excess().cap() : 0);
      addAllowance(firstColumn + index, influence * residualSum, bound);
      outlierBiases[firstColumn + index] += influence * outlierSum;
      influenceSum += influence * column.meanMagnitude;
      if (influence > 0) {
        maxRelativeInfluence =
            Math.max(maxRelativeInfluence, influence / getStandardError(firstColumn + index));
      }
    }
    if (firstColumn > 0) {
      // The intercept moves with the other coefficients, but by no more standard errors than they.
      double influence = Math.min(influenceSum, maxRelativeInfluence * getStandardError(0));
      addAllowance(0, (1 / fit.totalWeight + influence) * residualSum, bound);
      outlierBiases[0] += (1 / fit.totalWeight + influence) * outlierSum;
    }
  }

  /** Returns infinity for a null coefficient. */
  private double getStandardError(int index) {
    JsonNode error = cell.get("standard_errors").get(index);
    return error.isNumber()
        ? Math.max(Double.MIN_NORMAL, error.asDouble())
        : Double.POSITIVE_INFINITY;
  }

  private void addAllowance(int index, double allowance, ExcessBound bound) {
    if (bound.isSuspected()) {
      biases[index] += allowance;
    } else {
      hiddenVariances[index] += allowance * allowance;
    }
  }

  /** The intercept comes last, as it is withheld with any other coefficient. */
  private void writeIntervals() {
    boolean withholdsAny = false;
    boolean isDominatedByOutliers = false;
    boolean isDominatedByAllowances = false;
    for (int index = biases.length - 1; index >= 0; index--) {
      if (cell.get("coefficients").get(index).isNull()) {
        continue;
      }
      double value = cell.get("coefficients").get(index).asDouble();
      double error = NORMAL_QUANTILE * getStandardError(index);
      double halfWidth = Math.sqrt(error * error + hiddenVariances[index]) + biases[index];
      isDominatedByOutliers |= outlierBiases[index] > halfWidth;
      halfWidth += outlierBiases[index];
      isDominatedByAllowances |= halfWidth > MAX_UNNOTED_WIDENING * error;
      boolean isBiased =
          index < firstColumn
              ? withholdsAny
              : !cause.isEmpty()
                  && biases[index] > MAX_WIDTH_RATIO * error
                  && biases[index] * fit.columns.get(index - firstColumn).range / 2
                      > MAX_RELATIVE_BIAS * fit.outcomeScale;
      if (isBiased || !Double.isFinite(halfWidth)) {
        withholdCoefficient(index);
        withholdsAny = true;
        halfWidth = Double.NaN;
      }
      cell.withArrayProperty("confidence_intervals")
          .set(index, formatNumbers(value - halfWidth, value + halfWidth));
    }
    if (withholdsAny) {
      Stream.of("xtx", "xty", "yty").filter(cell::has).forEach(cell::putNull);
      String reason = "a coefficient is null, because clamping biases it: there are " + cause;
      cell.put(
          "warning", cell.has("warning") ? reason + "; " + cell.get("warning").asString() : reason);
    } else if (!cause.isEmpty()) {
      Estimates.appendNote(cell, "confidence_intervals are widened, as there are " + cause);
    } else if (isDominatedByOutliers) {
      Estimates.appendNote(
          cell,
          "most of confidence_intervals allows for a few undetectable "
              + outlierCause
              + ", bound the value in cohort, or winsorize");
    } else if (isDominatedByAllowances) {
      Estimates.appendNote(
          cell,
          "most of some confidence_intervals allows for values outside min and max that the noise"
              + " can hide; bound each number in cohort, or winsorize it");
    }
  }

  private void withholdCoefficient(int index) {
    Stream.concat(
            Stream.of("coefficients", "standard_errors"),
            Stream.of(Measure.Model.values()).map(RegressionFit::getRatioField))
        .filter(cell::hasNonNull)
        .forEach(field -> cell.withArrayProperty(field).setNull(index));
  }
}
