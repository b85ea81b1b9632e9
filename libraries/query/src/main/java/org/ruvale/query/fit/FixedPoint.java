package org.ruvale.query.fit;

import static org.ruvale.query.expression.Expressions.add;
import static org.ruvale.query.expression.Expressions.clamp;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.divide;
import static org.ruvale.query.expression.Expressions.min;
import static org.ruvale.query.expression.Expressions.multiply;
import static org.ruvale.query.expression.Expressions.remainder;
import static org.ruvale.query.expression.Expressions.step;

import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Interval;

/** The inverse link functions as integer expressions, with a relative error below 0.2%. */
final class FixedPoint {
  /** Represents 1 in a probability or an expected number of events. */
  static final long ONE = 1 << 16;

  /** Represents 1 in a linear predictor. */
  static final long PREDICTOR_ONE = 1 << 12;

  private static final long SEGMENT_LENGTH = PREDICTOR_ONE / 8;
  private static final Interval PREDICTOR_RANGE =
      new Interval(-12 * PREDICTOR_ONE, 12 * PREDICTOR_ONE - 1);

  private FixedPoint() {}

  static Expression applyExponential(Expression predictor) {
    return interpolateFunction(predictor, StrictMath::exp);
  }

  static Expression applyLogistic(Expression predictor) {
    return min(interpolateFunction(predictor, FixedPoint::computeLogistic), constant(ONE));
  }

  /**
   * Returns p(1 - p) at the middle of the predictor's segment, times {@code denominator} and at
   * most {@code max}.
   */
  static Expression applyLogisticVariance(Expression predictor, long denominator, long max) {
    return tabulateFunction(
        divide(clamp(predictor, PREDICTOR_RANGE), SEGMENT_LENGTH),
        segment -> {
          double probability = computeLogistic((segment + 0.5) * SEGMENT_LENGTH / PREDICTOR_ONE);
          return Math.min(max, Math.round(denominator * probability * (1 - probability)));
        });
  }

  static Expression divideRounded(Expression dividend, long divisor) {
    return divide(add(dividend, constant(divisor / 2)), divisor);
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
  private static Expression interpolateFunction(
      Expression predictor, DoubleUnaryOperator function) {
    double length = (double) SEGMENT_LENGTH / PREDICTOR_ONE;
    LongUnaryOperator getKnot =
        index -> {
          double value = function.applyAsDouble(index * length);
          double curvature =
              function.applyAsDouble((index - 1) * length)
                  + function.applyAsDouble((index + 1) * length)
                  - 2 * value;
          return Math.round(ONE * (value - curvature / 12));
        };
    Expression clamped = clamp(predictor, PREDICTOR_RANGE);
    Expression segment = divide(clamped, SEGMENT_LENGTH);
    Expression rise =
        tabulateFunction(segment, x -> getKnot.applyAsLong(x + 1) - getKnot.applyAsLong(x));
    return add(
        tabulateFunction(segment, getKnot),
        divideRounded(multiply(rise, remainder(clamped, SEGMENT_LENGTH)), SEGMENT_LENGTH));
  }

  private static double computeLogistic(double predictor) {
    return 1 / (1 + StrictMath.exp(-predictor));
  }
}
