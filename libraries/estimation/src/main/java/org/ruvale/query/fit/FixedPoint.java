package org.ruvale.query.fit;

import static org.ruvale.query.expression.Expressions.FALSE;
import static org.ruvale.query.expression.Expressions.add;
import static org.ruvale.query.expression.Expressions.clamp;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.divide;
import static org.ruvale.query.expression.Expressions.min;
import static org.ruvale.query.expression.Expressions.multiply;
import static org.ruvale.query.expression.Expressions.remainder;
import static org.ruvale.query.expression.Expressions.step;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Interval;

/**
 * The inverse link functions as integer expressions. {@link Precision} chooses the parameters,
 * which are powers of two.
 *
 * @param one represents 1 in a probability or an expected number of events
 * @param predictorOne represents 1 in a linear predictor
 * @param segmentsPerOne the segments of linear interpolation between two integer predictors
 */
record FixedPoint(long one, long predictorOne, long segmentsPerOne) {
  static final long MAX_LOG_HAZARD = 10;

  Expression applyExponential(Expression predictor) {
    return interpolateFunction(clampLogHazard(predictor), StrictMath::exp);
  }

  Expression clampLogHazard(Expression predictor) {
    return clamp(predictor, new Interval(-getPredictorBound(), MAX_LOG_HAZARD * predictorOne - 1));
  }

  Expression applyLogistic(Expression predictor) {
    return min(
        interpolateFunction(clampPredictor(predictor), FixedPoint::computeLogistic), constant(one));
  }

  /** Returns p(1 - p) at the middle of the predictor's segment, times {@code denominator}. */
  Expression applyLogisticVariance(Expression predictor, long denominator) {
    return tabulateFunction(
        divide(clampPredictor(predictor), getSegmentLength()),
        segment -> {
          double probability = computeLogistic((segment + 0.5) / segmentsPerOne);
          return Math.round(denominator * probability * (1 - probability));
        });
  }

  static Expression divideRounded(Expression dividend, long divisor) {
    return divide(add(dividend, constant(divisor / 2)), divisor);
  }

  /** Returns the sum as a balanced tree, in which the first addends are the deepest. */
  static Expression addAll(List<Expression> addends) {
    var pending = new ArrayDeque<>(addends.stream().filter(x -> !x.equals(FALSE)).toList());
    while (pending.size() > 1) {
      pending.add(add(pending.remove(), pending.remove()));
    }
    return pending.isEmpty() ? FALSE : pending.remove();
  }

  /** Returns a look-up table over the whole range of {@code index}. */
  static Expression tabulateFunction(Expression index, LongUnaryOperator function) {
    List<Long> indexes =
        LongStream.rangeClosed(index.getRange().min(), index.getRange().max()).boxed().toList();
    return step(
        index,
        indexes.subList(1, indexes.size()),
        indexes.stream().map(function::applyAsLong).toList());
  }

  /** Interpolates an increasing function, with knots that make a segment's mean error zero. */
  private Expression interpolateFunction(Expression predictor, DoubleUnaryOperator function) {
    double length = 1.0 / segmentsPerOne;
    LongUnaryOperator getKnot =
        index -> {
          double value = function.applyAsDouble(index * length);
          double curvature =
              function.applyAsDouble((index - 1) * length)
                  + function.applyAsDouble((index + 1) * length)
                  - 2 * value;
          return Math.round(one * (value - curvature / 12));
        };
    Expression segment = divide(predictor, getSegmentLength());
    Expression rise =
        tabulateFunction(segment, x -> getKnot.applyAsLong(x + 1) - getKnot.applyAsLong(x));
    return add(
        tabulateFunction(segment, getKnot),
        divideRounded(
            multiply(rise, remainder(predictor, getSegmentLength())), getSegmentLength()));
  }

  Expression clampPredictor(Expression predictor) {
    return clamp(predictor, new Interval(-getPredictorBound(), getPredictorBound() - 1));
  }

  /** Beyond this magnitude, a probability rounds to 0 or 1. */
  private long getPredictorBound() {
    return predictorOne * (long) Math.ceil(StrictMath.log(2.0 * one));
  }

  private long getSegmentLength() {
    return predictorOne / segmentsPerOne;
  }

  static double computeLogistic(double predictor) {
    return 1 / (1 + StrictMath.exp(-predictor));
  }
}
