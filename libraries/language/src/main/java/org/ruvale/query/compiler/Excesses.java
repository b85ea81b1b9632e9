package org.ruvale.query.compiler;

import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.clamp;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.divide;
import static org.ruvale.query.expression.Expressions.lessOrEqual;
import static org.ruvale.query.expression.Expressions.not;
import static org.ruvale.query.expression.Expressions.subtract;
import static org.ruvale.query.expression.Implications.provesImplication;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.measure.BoundedValue;
import org.ruvale.query.measure.Excess;

/** Derives what {@code min} and {@code max} can remove from a value. */
final class Excesses {
  /** The excess has at most this many steps, which keeps its circuit narrow. */
  private static final long MAX_STEP_COUNT = 32;

  private Excesses() {}

  /**
   * Returns the bounds of {@code clamped} that the type and {@code cohort} let a unit exceed. A
   * unit's excess counts up to about half of the range.
   */
  static List<Excess> listExcesses(SqlValue value, BoundedValue clamped, Expression cohort) {
    Expression exact = value.withScale(clamped.scale()).value();
    Expression premise = and(cohort, value.present());
    var excesses = new ArrayList<Excess>();
    for (int sign : List.of(-1, 1)) {
      long bound = clamped.offset() + (sign > 0 ? clamped.range() : 0);
      Expression excess =
          sign > 0 ? subtract(exact, constant(bound)) : subtract(constant(bound), exact);
      Expression isInside =
          sign > 0 ? lessOrEqual(exact, constant(bound)) : lessOrEqual(constant(bound), exact);
      if (isInside.equals(TRUE) || provesImplication(premise, isInside)) {
        continue;
      }
      long minCap = Math.min(excess.getRange().max(), Math.ceilDiv(clamped.range(), 2));
      long divisor = LongMath.ceilingPowerOfTwo(Math.ceilDiv(minCap, MAX_STEP_COUNT));
      long stepCount = Math.ceilDiv(minCap, divisor);
      excesses.add(
          new Excess(
              sign,
              not(isInside),
              divide(clamp(excess, new Interval(0, stepCount * divisor)), divisor),
              stepCount,
              divisor * clamped.getStepSize()));
    }
    return List.copyOf(excesses);
  }
}
