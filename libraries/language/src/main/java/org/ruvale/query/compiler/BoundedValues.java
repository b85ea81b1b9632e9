package org.ruvale.query.compiler;

import static org.ruvale.query.expression.Expressions.add;
import static org.ruvale.query.expression.Expressions.clamp;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.divide;
import static org.ruvale.query.expression.Expressions.subtract;

import java.math.BigDecimal;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.measure.BoundedValue;

/** Clamps a number to {@code min} and {@code max}. */
final class BoundedValues {
  /** The widest range, in steps, whose centred squares fit 64 bits for a million persons. */
  private static final long MAX_EXACT_RANGE = 1 << 23;

  /** The range to which a wider one is rounded; it fits 67 million persons. */
  private static final long MAX_ROUNDED_RANGE = 1 << 20;

  private BoundedValues() {}

  /** Rounds a value whose squares would overflow to a multiple of a power of ten, half up. */
  static BoundedValue limitPrecision(BoundedValue value) {
    if (value.range() <= MAX_EXACT_RANGE) {
      return value;
    }
    long divisor = 1;
    int scale = value.scale();
    for (; value.range() / divisor > MAX_ROUNDED_RANGE; divisor *= 10) {
      scale--;
    }
    long shift = value.offset() + divisor / 2;
    var range =
        new Interval(Math.floorDiv(shift, divisor), Math.floorDiv(shift + value.range(), divisor));
    return toBoundedValue(divide(add(value.steps(), constant(shift)), divisor), range, scale);
  }

  /** Where the value's own range is narrower than {@code min} to {@code max}, so is the noise. */
  static BoundedValue bound(SqlValue value, BigDecimal min, BigDecimal max) {
    int scale = Math.max(value.scale(), Math.max(min.scale(), max.scale()));
    var bounds =
        new Interval(
            min.movePointRight(scale).longValueExact(), max.movePointRight(scale).longValueExact());
    Expression clamped = clamp(value.withScale(scale).value(), bounds);
    return toBoundedValue(clamped, clamped.isConstant() ? bounds : clamped.getRange(), scale);
  }

  private static BoundedValue toBoundedValue(Expression value, Interval range, int scale) {
    return new BoundedValue(
        subtract(value, constant(range.min())), range.max() - range.min(), range.min(), scale);
  }
}
