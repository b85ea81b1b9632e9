package org.ruvale.query.fit;

import static org.ruvale.query.expression.Expressions.FALSE;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.add;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.clamp;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.divide;
import static org.ruvale.query.expression.Expressions.less;
import static org.ruvale.query.expression.Expressions.lessOrEqual;
import static org.ruvale.query.expression.Expressions.max;
import static org.ruvale.query.expression.Expressions.min;
import static org.ruvale.query.expression.Expressions.multiply;
import static org.ruvale.query.expression.Expressions.select;
import static org.ruvale.query.expression.Expressions.subtract;
import static org.ruvale.query.fit.FixedPoint.addAll;
import static org.ruvale.query.fit.FixedPoint.computeLogistic;
import static org.ruvale.query.fit.FixedPoint.divideRounded;
import static org.ruvale.query.fit.FixedPoint.tabulateFunction;
import static org.ruvale.query.fit.NormBound.LOG_STEP_COUNT;
import static org.ruvale.query.fit.NormBound.computeLogIndex;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.fit.CumulativeHazard.Exit;
import org.ruvale.query.plan.ModelFit;

/**
 * A unit's weighted residual and information at public coefficients, as integer expressions.
 *
 * <p>A unit's Mallows weight is at most 1, and so small that no outcome exceeds the {@link Bounds}.
 * A cumulative hazard has no bound, so follow-up also stops before it would exceed them. The weight
 * and that time depend on the covariates alone, so the score keeps its mean of zero.
 *
 * <p>Privacy rests on none of that. The last operation on each value is a minimum with a cap, which
 * is the bound divided by the unit's {@link NormBound}.
 */
final class UnitModel {
  /** Represents a Mallows weight of 1. */
  static final long MALLOWS_ONE = 1 << 8;

  /** Represents 1 in a squared residual. */
  static final long SQUARE_ONE = 1 << 8;

  /**
   * A stop shifts a Poisson model's estimand if the hazard changes with time, and a weight does
   * not. So a weight alone bounds a unit with up to this many expected events in a full follow-up.
   */
  private static final double MAX_WEIGHTED_POISSON_HAZARD = 8;

  private static final long NUMBER_PRECISION = ModelFit.MAX_NUMBER_RANGE + 1;

  /**
   * One unit's values. Its score is {@code gain * gainFactor - loss} times its row at the exit,
   * plus {@code earlierLoss} times the difference of its rows at and before the exit.
   *
   * @param cell the {@link Baseline}'s cell of the exit
   * @param loss with {@link FixedPoint#one}, like {@code earlierLoss}, which is at most that
   * @param information with {@link Precision#getWeightOne}
   * @param removedGain what the weight and the stop remove of a positive residual, with {@link
   *     #MALLOWS_ONE} and at most that; {@code removedLoss} is the same of a negative one
   * @param isRemovalFollowed whether {@code removedLoss} has not reached its bound
   * @param squaredResidual with {@link #SQUARE_ONE}
   */
  record Values(
      Expression cell,
      Expression gain,
      long gainFactor,
      Expression loss,
      Expression earlierLoss,
      Expression information,
      Expression removedGain,
      Expression removedLoss,
      Expression isRemovalFollowed,
      Expression squaredResidual) {}

  private final ModelFit.Design design;
  private final List<Column> columns;
  private final double[] slopes;
  private final NormBound.Indexes norms;
  private final FixedPoint fixedPoint;
  private final long one;
  private final long weightOne;

  /** The information's bound, relative to the square of the score's. */
  private final double boundRatio;

  UnitModel(
      ModelFit.Design design,
      List<Column> columns,
      double[] slopes,
      NormBound.Indexes norms,
      Bounds bounds,
      Precision precision) {
    this.design = design;
    this.columns = columns;
    this.slopes = slopes;
    this.norms = norms;
    fixedPoint = precision.chooseFixedPoint();
    one = fixedPoint.one();
    weightOne = precision.getWeightOne();
    boundRatio = bounds.information() / Matrices.square(bounds.score());
  }

  Values buildLogisticValues(double intercept) {
    Expression predictor = buildPredictor(intercept);
    Expression segment =
        divide(fixedPoint.clampPredictor(predictor), fixedPoint.predictorOne() / 4);
    Expression logResidual =
        tabulateFunction(
            segment, x -> computeLogIndex(computeLogistic((Math.abs(x + 0.5) + 0.5) / 4)));
    Expression logVariance =
        tabulateFunction(
            segment,
            x -> {
              double probability = computeLogistic((Math.abs(x + 0.5) - 0.5) / 4);
              return computeLogIndex(probability * (1 - probability) / boundRatio);
            });
    Expression weight = buildWeight(buildWeightIndex(logResidual, logVariance));
    Expression probability = fixedPoint.applyLogistic(predictor);
    Expression event = design.event();
    Expression residual = select(event, subtract(constant(one), probability), probability);
    Expression weighted =
        min(applyWeight(weight, residual), tabulateCap(x -> computeScoreCap(x, one)));
    Expression information =
        min(
            applyWeight(weight, fixedPoint.applyLogisticVariance(predictor, weightOne)),
            buildInformationCap(FALSE));
    Expression removed =
        applyWeight(
            subtract(constant(MALLOWS_ONE), weight), divideRounded(residual, one / MALLOWS_ONE));
    return new Values(
        FALSE,
        select(event, weighted, FALSE),
        1,
        select(event, FALSE, weighted),
        FALSE,
        information,
        select(event, removed, FALSE),
        select(event, FALSE, removed),
        TRUE,
        FALSE);
  }

  /** {@code rates} are those of {@link Baseline#computeRates}. */
  Values buildHazardValues(Baseline baseline, double[] rates, double typicalHazard) {
    double total = CumulativeHazard.sumHazard(baseline, rates);
    Expression predictor = buildPredictor(StrictMath.log(total));
    Expression fullHazard = fixedPoint.applyExponential(predictor);
    long fractionOne =
        Math.min(
            16 * fixedPoint.predictorOne(),
            Long.highestOneBit(Interval.MAX_MAGNITUDE / 4 / (1 + fullHazard.getRange().max())));
    var cumulative =
        new CumulativeHazard(design, baseline, rates, fractionOne, norms.cellOffsets());
    Expression logHazard =
        add(
            divide(
                fixedPoint.clampLogHazard(predictor), fixedPoint.predictorOne() / LOG_STEP_COUNT),
            TRUE);
    long logRatio = computeLogIndex(1 / boundRatio);
    // The weight alone bounds a Cox model's typical follow-up. Few units reach a later stop.
    Expression coveredHazard =
        min(
            logHazard,
            constant(
                computeLogIndex(design.isCox() ? typicalHazard : MAX_WEIGHTED_POISSON_HAZARD)));
    Expression weightIndex =
        buildWeightIndex(max(coveredHazard, FALSE), add(coveredHazard, constant(logRatio)));
    Expression weight = buildWeight(weightIndex);
    // The logarithm of the weighted hazard of a full follow-up, relative to its cap.
    Expression excess =
        subtract(
            add(logHazard, buildWeightIndex(FALSE, constant(logRatio))), max(weightIndex, FALSE));
    Exit exit = cumulative.buildExit(design.time());
    Exit stop = cumulative.buildStop(excess);
    Expression isFollowed = lessOrEqual(exit.time(), stop.time());
    // A unit whose hazard exceeds the fixed point's range has no weight.
    Expression usedWeight =
        select(
            less(logHazard, constant(FixedPoint.MAX_LOG_HAZARD * LOG_STEP_COUNT)), weight, FALSE);
    Expression risk = applyWeight(usedWeight, fullHazard);
    long divisor = one / weightOne;
    Expression cap = tabulateCap(x -> computeScoreCap(x, one));
    Function<Function<Exit, Expression>, Expression> buildMass =
        getFraction ->
            divideRounded(
                multiply(
                    risk, select(isFollowed, getFraction.apply(exit), getFraction.apply(stop))),
                fractionOne);
    Expression loss = min(buildMass.apply(Exit::fraction), cap);
    Expression gain =
        select(
            and(design.event(), isFollowed),
            min(usedWeight, tabulateCap(x -> computeScoreCap(x, MALLOWS_ONE))),
            FALSE);
    Expression coarseLoss = divideRounded(loss, one / MALLOWS_ONE);
    Expression unweightedLoss =
        divideRounded(multiply(fullHazard, exit.fraction()), fractionOne * (one / MALLOWS_ONE));
    Expression residual = subtract(gain, coarseLoss);
    Expression square =
        divideRounded(multiply(residual, residual), MALLOWS_ONE * MALLOWS_ONE / SQUARE_ONE);
    Expression cell = select(isFollowed, exit.cell(), stop.cell());
    Expression removedLoss = subtract(unweightedLoss, coarseLoss);
    return new Values(
        cell,
        gain,
        one / MALLOWS_ONE,
        loss,
        min(buildMass.apply(Exit::earlierFraction), cap),
        min(divideRounded(buildMass.apply(Exit::fraction), divisor), buildInformationCap(cell)),
        select(design.event(), subtract(constant(MALLOWS_ONE), gain), FALSE),
        clamp(removedLoss, new Interval(0, MALLOWS_ONE)),
        lessOrEqual(removedLoss, constant(MALLOWS_ONE)),
        min(max(square, FALSE), tabulateCap(x -> (long) (SQUARE_ONE * computeFactor(2 * x)))));
  }

  /** Returns the logarithmic index of the larger of a unit's two norms, relative to its bound. */
  private Expression buildWeightIndex(Expression logResidual, Expression logInformation) {
    return max(
        add(norms.score(), logResidual),
        add(multiply(norms.information(), constant(2)), logInformation));
  }

  private static Expression buildWeight(Expression weightIndex) {
    return tabulateFunction(weightIndex, x -> (long) (MALLOWS_ONE * computeFactor(Math.max(0, x))));
  }

  private static Expression applyWeight(Expression weight, Expression value) {
    return divideRounded(multiply(weight, value), MALLOWS_ONE);
  }

  private Expression tabulateCap(LongUnaryOperator computeCap) {
    return tabulateFunction(
        norms.score(), x -> x == NormBound.UNBOUNDED_INDEX ? 0 : computeCap.applyAsLong(x));
  }

  private static long computeScoreCap(long index, long denominator) {
    return (long) (denominator * computeFactor(index));
  }

  /** No unit has more than e^4 expected events, which limits the width of the cap. */
  private Expression buildInformationCap(Expression cell) {
    long unbounded = 2 * NormBound.UNBOUNDED_INDEX;
    Expression index =
        add(
            multiply(norms.information(), constant(2)),
            tabulateFunction(cell, x -> Math.max(0, norms.cellOffsets().get((int) x))));
    return tabulateFunction(
        index,
        x -> x >= unbounded ? 0 : (long) (weightOne * Math.min(64, boundRatio * computeFactor(x))));
  }

  private static double computeFactor(long index) {
    return StrictMath.exp((double) -index / LOG_STEP_COUNT);
  }

  private Expression buildPredictor(double intercept) {
    var addends = new ArrayList<Expression>();
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      double slope = slopes[index] * fixedPoint.predictorOne() / column.range();
      addends.add(
          column.isNumber()
              ? divideRounded(
                  multiply(column.steps(), constant(Math.round(slope * NUMBER_PRECISION))),
                  NUMBER_PRECISION)
              : select(column.steps(), constant(Math.round(slope)), FALSE));
    }
    return add(addAll(addends), constant(Math.round(intercept * fixedPoint.predictorOne())));
  }
}
