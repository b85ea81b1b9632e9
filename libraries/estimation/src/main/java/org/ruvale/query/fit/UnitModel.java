package org.ruvale.query.fit;

import static org.ruvale.query.expression.Expressions.FALSE;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.add;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.clamp;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.less;
import static org.ruvale.query.expression.Expressions.lessOrEqual;
import static org.ruvale.query.expression.Expressions.min;
import static org.ruvale.query.expression.Expressions.multiply;
import static org.ruvale.query.expression.Expressions.select;
import static org.ruvale.query.expression.Expressions.subtract;
import static org.ruvale.query.fit.FixedPoint.divideRounded;
import static org.ruvale.query.fit.FixedPoint.tabulateFunction;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.fit.PassBuilder.BoundedSum;
import org.ruvale.query.plan.ModelFit;
import org.ruvale.query.plan.Tabulation.ProductSum;

/**
 * A unit's observed and expected events at public coefficients, as integer expressions.
 *
 * <p>A cumulative hazard has no bound, so follow-up is censored when it reaches a cap. That time
 * depends on the covariates alone, so the score keeps its mean of zero under the model. With {@link
 * FitSchedule.Method#RARE_EVENTS} the events are not censored, so the cap must bind for few units.
 */
final class UnitModel {
  private static final long NUMBER_PRECISION = ModelFit.MAX_NUMBER_RANGE + 1;
  private static final long MIN_HAZARD_WEIGHT_RANGE = 1 << 13;
  private static final long MIN_LOGISTIC_WEIGHT_RANGE = 1 << 10;

  /** Represents 1 in the sums that only adjust standard errors. */
  private static final long COARSE_ONE = 1 << 7;

  private final ModelFit.Design design;
  private final Precision precision;
  private final FixedPoint fixedPoint;
  private final long one;
  private final Expression predictor;
  private final Expression uncapped;
  private final long cap;
  private final Weight observed;
  private final Weight expected;

  /**
   * Builds the expressions.
   *
   * @param intercept the log odds, or the logarithm of the factor of {@code baselineHazard}, where
   *     all columns are 0
   * @param slopes one for each of {@code columns}
   * @param hazardCap the most expected events of one unit
   */
  UnitModel(
      ModelFit.Design design,
      BaselineHazard baselineHazard,
      List<Column> columns,
      double intercept,
      double[] slopes,
      double hazardCap,
      Precision precision) {
    this.design = design;
    this.precision = precision;
    fixedPoint = precision.chooseFixedPoint(hazardCap);
    one = fixedPoint.one();
    cap = Math.round(hazardCap * one);
    var cumulative = new ArrayList<Expression>();
    if (design.isLogistic()) {
      predictor = buildPredictor(columns, intercept, slopes);
      uncapped = fixedPoint.applyLogistic(predictor);
    } else {
      double[] baseline =
          baselineHazard.accumulateHazard(
              Arrays.copyOfRange(slopes, design.getCovariateCount(), slopes.length));
      double total = baseline[baseline.length - 1];
      predictor = buildPredictor(columns, intercept + StrictMath.log(total), slopes);
      Expression fullHazard = fixedPoint.applyExponential(predictor);
      long fractionOne = chooseFractionOne(fullHazard);
      uncapped =
          divideRounded(
              multiply(fullHazard, buildElapsedFraction(baseline, fractionOne)), fractionOne);
      for (int edge : Iterables.skip(baselineHazard.periodStarts(), 1)) {
        Expression fraction = constant(Math.round(fractionOne * baseline[edge] / total));
        cumulative.add(
            min(
                min(uncapped, constant(cap)),
                divideRounded(multiply(fullHazard, fraction), fractionOne)));
      }
    }
    cumulative.add(min(uncapped, constant(cap)));
    expected = new Weight(cumulative, one);
    observed =
        weighEvents(
            design, baselineHazard, and(design.event(), lessOrEqual(uncapped, constant(cap))));
  }

  /** Returns the weight 1, in the period of exit, for the units with {@code event}. */
  static Weight weighEvents(
      ModelFit.Design design, BaselineHazard baselineHazard, Expression event) {
    var cumulative = new ArrayList<Expression>();
    for (int edge : Iterables.skip(baselineHazard.periodStarts(), 1)) {
      cumulative.add(and(event, less(design.interval(), constant(edge))));
    }
    cumulative.add(event);
    return new Weight(cumulative, 1);
  }

  /** Returns the unit's weight in the Fisher information. */
  Weight weighInformation() {
    if (design.isLogistic()) {
      double maxWeight = Math.min((double) cap / one, 0.25);
      long range = precision.chooseWeightRange(maxWeight, MIN_LOGISTIC_WEIGHT_RANGE);
      long denominator = (long) (range / maxWeight);
      Expression variance = fixedPoint.applyLogisticVariance(predictor, denominator, range);
      return new Weight(List.of(variance), denominator);
    }
    long maxExpected = expected.getTotal().getRange().max();
    long range = precision.chooseWeightRange((double) maxExpected / one, MIN_HAZARD_WEIGHT_RANGE);
    long divisor = LongMath.ceilingPowerOfTwo(1 + maxExpected / range);
    return new Weight(
        expected.cumulative().stream().map(x -> divideRounded(x, divisor)).toList(), one / divisor);
  }

  /** Returns the sum of observed minus expected events, times the column's contrast. */
  BoundedSum sumScore(Column column) {
    BoundedSum gain = observed.sumContrasts(column, Column.INTERCEPT);
    BoundedSum loss = expected.sumContrasts(column, Column.INTERCEPT);
    var coefficients = new LinkedHashMap<ProductSum, Long>();
    gain.coefficients().forEach((total, value) -> coefficients.put(total, one * value));
    loss.coefficients().forEach((total, value) -> coefficients.merge(total, -value, Long::sum));
    // The two parts have the same sign, unless the contrast changes during follow-up.
    long bound =
        column.interval() > 0
            ? one * gain.bound() + loss.bound()
            : Math.max(one * gain.bound(), loss.bound());
    return new BoundedSum(coefficients, bound, loss.denominator());
  }

  BoundedSum sumExpectedEvents(Column column) {
    return expected.sumContrasts(column, Column.INTERCEPT);
  }

  BoundedSum countCappedUnits() {
    return sumValue(less(constant(cap), uncapped), 1);
  }

  /** Returns the expected events after the cap, counting at most the cap for each unit. */
  BoundedSum sumCensoredHazard() {
    Expression excess = clamp(subtract(uncapped, constant(cap)), new Interval(0, cap));
    long divisor = Long.highestOneBit(Math.max(1, cap / COARSE_ONE));
    return sumValue(divideRounded(excess, divisor), one / divisor);
  }

  BoundedSum sumSquaredResiduals() {
    Expression mean = divideRounded(expected.getTotal(), one / COARSE_ONE);
    var coefficients = new LinkedHashMap<ProductSum, Long>();
    coefficients.put(new ProductSum(observed.getTotal(), TRUE), COARSE_ONE * COARSE_ONE);
    coefficients.merge(new ProductSum(observed.getTotal(), mean), -2 * COARSE_ONE, Long::sum);
    coefficients.merge(new ProductSum(mean, mean), 1L, Long::sum);
    long maxResidual = Math.max(COARSE_ONE, mean.getRange().max());
    return new BoundedSum(
        coefficients, maxResidual * maxResidual, (double) COARSE_ONE * COARSE_ONE);
  }

  private static BoundedSum sumValue(Expression value, long denominator) {
    return new BoundedSum(
        Map.of(new ProductSum(value, TRUE), 1L), value.getRange().max(), (double) denominator);
  }

  private Expression buildPredictor(List<Column> columns, double intercept, double[] slopes) {
    var addends = new ArrayDeque<Expression>();
    for (int index = 0; index < columns.size() && columns.get(index).interval() == 0; index++) {
      Column column = columns.get(index);
      double slope = slopes[index] * fixedPoint.predictorOne() / column.range();
      addends.add(
          column.isNumber()
              ? divideRounded(
                  multiply(column.steps(), constant(Math.round(slope * NUMBER_PRECISION))),
                  NUMBER_PRECISION)
              : select(column.steps(), constant(Math.round(slope)), FALSE));
    }
    while (addends.size() > 1) {
      addends.add(add(addends.remove(), addends.remove()));
    }
    return add(addends.remove(), constant(Math.round(intercept * fixedPoint.predictorOne())));
  }

  /** Returns the integer that represents the whole baseline hazard; its products fit in 60 bits. */
  private long chooseFractionOne(Expression fullHazard) {
    long maxWidth = LongMath.ceilingPowerOfTwo(Collections.max(design.widths()));
    long maxFactor =
        Math.max(
            fullHazard.getRange().max(), maxWidth * maxWidth / Collections.min(design.widths()));
    return Math.min(
        16 * fixedPoint.predictorOne(), Long.highestOneBit(Interval.MAX_MAGNITUDE / 2 / maxFactor));
  }

  /** Returns the part of the whole baseline hazard that has accrued when follow-up ends. */
  private Expression buildElapsedFraction(double[] baseline, long fractionOne) {
    double scale = fractionOne / baseline[baseline.length - 1];
    long slopeOne = LongMath.ceilingPowerOfTwo(Collections.max(design.widths()));
    Expression start =
        tabulateFunction(design.interval(), x -> Math.round(scale * baseline[(int) x]));
    Expression slope =
        tabulateFunction(
            design.interval(),
            x ->
                Math.round(
                    slopeOne
                        * scale
                        * (baseline[(int) x + 1] - baseline[(int) x])
                        / design.widths().get((int) x)));
    return min(
        add(start, divideRounded(multiply(slope, design.offset()), slopeOne)),
        constant(fractionOne - 1));
  }
}
