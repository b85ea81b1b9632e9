package org.ruvale.query.compiler;

import static org.ruvale.query.expression.Expressions.FALSE;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.add;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.clamp;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.divide;
import static org.ruvale.query.expression.Expressions.less;
import static org.ruvale.query.expression.Expressions.lessOrEqual;
import static org.ruvale.query.expression.Expressions.select;
import static org.ruvale.query.expression.Expressions.subtract;
import static org.ruvale.query.expression.Implications.provesImplication;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.expression.TruthTables;
import org.ruvale.query.measure.BoundedValue;
import org.ruvale.query.measure.Excess;

/** Derives what {@code min} and {@code max} can remove from a value. */
final class Excesses {
  /** The excess is rounded up to at most this many steps, which keeps its circuit narrow. */
  private static final long MAX_STEP_COUNT = 32;

  private Excesses() {}

  /** Returns the bounds of {@code clamped} that the type and {@code cohort} let a unit exceed. */
  static List<Excess> listExcesses(
      SqlValue value, BoundedValue clamped, Expression cohort, DeclaredRanges declaredRanges) {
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
      long maxExcess = excess.getRange().max();
      long minCap = Math.min(maxExcess, Math.ceilDiv(clamped.range(), 2));
      long divisor = LongMath.ceilingPowerOfTwo(Math.ceilDiv(minCap, MAX_STEP_COUNT));
      long stepCount = Math.ceilDiv(minCap, divisor);
      long cap = stepCount * divisor;
      Expression exceedsCap = less(constant(cap), excess);
      Expression steps =
          divide(add(clamp(excess, new Interval(0, cap)), constant(divisor - 1)), divisor);
      double stepSize = clamped.getStepSize();
      excesses.add(
          new Excess(
              sign,
              bound * stepSize,
              select(exceedsCap, FALSE, steps),
              stepCount,
              exceedsCap,
              cap * stepSize,
              maxExcess * stepSize,
              findDeclaredExcess(exact, sign, bound, premise, declaredRanges) * stepSize));
    }
    return List.copyOf(excesses);
  }

  /**
   * Returns {@link Excess#declaredExcess} in steps, or less if {@code premise} bounds the value.
   */
  private static long findDeclaredExcess(
      Expression value, int sign, long bound, Expression premise, DeclaredRanges declaredRanges) {
    var truthTables = new TruthTables(premise);
    long low = 0;
    long high =
        declaredRanges
            .findRange(value)
            // The part from dates can shift the range, so the excess is limited to its width.
            .map(range ->
                Math.min(
                    range.max() - range.min(),
                    sign > 0 ? range.max() - bound : bound - range.min()))
            .orElse(0L);
    while (low < high) {
      long middle = low + (high - low) / 2;
      Expression limit = constant(bound + sign * middle);
      Expression isOutside = sign > 0 ? less(limit, value) : less(value, limit);
      if (truthTables.listRows(List.of(isOutside)).filter(rows -> !rows.contains(1)).isPresent()) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
