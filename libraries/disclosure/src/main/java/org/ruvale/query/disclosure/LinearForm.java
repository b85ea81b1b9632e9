package org.ruvale.query.disclosure;

import static org.ruvale.query.expression.Expressions.FALSE;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.divide;
import static org.ruvale.query.expression.Expressions.multiply;
import static org.ruvale.query.expression.Expressions.remainder;
import static org.ruvale.query.expression.Expressions.select;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.plan.Tabulation.Factor;
import org.ruvale.query.plan.Tabulation.Histogram;
import org.ruvale.query.plan.Tabulation.ProductSum;
import org.ruvale.query.plan.Tabulation.Tally;

/** An integer linear combination of one group's totals. */
record LinearForm(Map<Total, Long> coefficients) {
  static final LinearForm ZERO = new LinearForm(Map.of());
  static final LinearForm UNIT_COUNT = of(new Histogram(List.of(), false), 0);

  private static final int DIGIT_BASE = 16;

  record Total(Tally tally, int cell) {}

  static LinearForm of(Tally tally, int cell) {
    return new LinearForm(Map.of(new Total(tally, cell), 1L));
  }

  /** Returns the sum of {@code left * right} over the units. */
  static LinearForm sumProducts(Expression left, Expression right) {
    if (left.equals(FALSE) || right.equals(FALSE)) {
      return ZERO;
    }
    if (left.isConstant()) {
      return right.isConstant()
          ? UNIT_COUNT.times(left.getRange().min()).times(right.getRange().min())
          : sumProducts(right, left);
    }
    if (right.isConstant()) {
      return of(new ProductSum(left, TRUE), 0).times(right.getRange().min());
    }
    boolean idempotent = left.equals(right) && Interval.BOOLEAN.contains(left.getRange());
    return of(new ProductSum(left, idempotent ? TRUE : right), 0);
  }

  /** Returns the same combination over the units for which {@code condition} holds. */
  LinearForm restrictTo(Expression condition) {
    if (condition.equals(TRUE)) {
      return this;
    }
    var restricted = new LinkedHashMap<Total, Long>();
    coefficients.forEach((total, value) -> {
      Total replacement =
          switch (total.tally) {
            case Histogram(List<Factor> factors, boolean countsPersons) ->
                new Total(
                    new Histogram(appendCondition(factors, condition), countsPersons),
                    2 * total.cell + 1);
            case ProductSum(Expression left, Expression right) ->
                new Total(new ProductSum(select(condition, left, FALSE), right), 0);
          };
      restricted.merge(replacement, value, Math::addExact);
    });
    return new LinearForm(restricted);
  }

  /** Returns the same combination, with each unit's addend times the non-negative {@code value}. */
  LinearForm multiplyBy(Expression value) {
    if (value.isConstant()) {
      return times(value.getRange().min());
    }
    LinearForm result = ZERO;
    for (var entry : coefficients.entrySet()) {
      LinearForm product =
          switch (entry.getKey().tally) {
            case Histogram(List<Factor> factors, boolean _) ->
                factors.isEmpty()
                    ? sumProducts(value, TRUE)
                    : sumByDigits(factors, entry.getKey().cell, value);
            case ProductSum(Expression left, Expression right) ->
                sumProducts(left, multiply(right, value));
          };
      result = result.plus(product, entry.getValue());
    }
    return result;
  }

  /** Sums {@code value} in one cell of {@code factors}, by a histogram of each of its digits. */
  private static LinearForm sumByDigits(List<Factor> factors, int cell, Expression value) {
    var sum = new LinkedHashMap<Total, Long>();
    for (long unit = 1; unit <= value.getRange().max(); unit *= DIGIT_BASE) {
      var digit = new Factor(remainder(divide(value, unit), DIGIT_BASE), DIGIT_BASE);
      var histogram =
          new Histogram(Stream.concat(factors.stream(), Stream.of(digit)).toList(), false);
      for (int level = 1; level < DIGIT_BASE; level++) {
        sum.merge(new Total(histogram, cell * DIGIT_BASE + level), level * unit, Math::addExact);
      }
    }
    return new LinearForm(sum);
  }

  /** Cell c of {@code factors} is cell 2c + 1 of the result where {@code condition} holds. */
  static List<Factor> appendCondition(List<Factor> factors, Expression condition) {
    return Stream.concat(factors.stream(), Stream.of(new Factor(condition, 2))).toList();
  }

  LinearForm times(long factor) {
    return ZERO.plus(this, factor);
  }

  /** Returns {@code this + factor * other}. */
  LinearForm plus(LinearForm other, long factor) {
    var sum = new LinkedHashMap<>(coefficients);
    other.coefficients.forEach(
        (total, value) -> sum.merge(total, Math.multiplyExact(value, factor), Math::addExact));
    sum.values().removeIf(value -> value == 0);
    return new LinearForm(sum);
  }
}
