package org.ruvale.circuit.expression;

import static org.ruvale.query.expression.Expressions.add;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.divide;
import static org.ruvale.query.expression.Expressions.lessOrEqual;
import static org.ruvale.query.expression.Expressions.multiply;
import static org.ruvale.query.expression.Expressions.remainder;
import static org.ruvale.query.expression.Expressions.step;

import java.util.List;
import org.ruvale.query.expression.Expression;

/**
 * The Gregorian calendar as integer arithmetic. Years start on 1 March, which puts the leap day
 * last, and lengths are in quarter days, which makes the mean year and century integers.
 */
final class Calendar {
  private static final long DAYS_FROM_MARCH_OF_YEAR_ZERO_TO_EPOCH = 719_468;
  private static final long QUARTER_DAYS_PER_CENTURY = 146_097;
  private static final long QUARTER_DAYS_PER_YEAR = 1_461;
  private static final long FIRST_DAY_OF_JANUARY = 306;
  private static final List<Long> FIRST_DAYS_FROM_APRIL =
      List.of(31L, 61L, 92L, 122L, 153L, 184L, 214L, 245L, 275L, FIRST_DAY_OF_JANUARY, 337L);
  private static final List<Long> MONTHS_FROM_MARCH =
      List.of(3L, 4L, 5L, 6L, 7L, 8L, 9L, 10L, 11L, 12L, 1L, 2L);

  private Calendar() {}

  static Expression expandYear(Expression date) {
    Expression century = divide(getTimeInEra(date), QUARTER_DAYS_PER_CENTURY);
    Expression yearOfCentury = divide(getTimeInCentury(date), QUARTER_DAYS_PER_YEAR);
    Expression afterDecember = lessOrEqual(constant(FIRST_DAY_OF_JANUARY), getDayOfYear(date));
    return add(add(multiply(century, constant(100)), yearOfCentury), afterDecember);
  }

  static Expression expandMonth(Expression date) {
    return step(getDayOfYear(date), FIRST_DAYS_FROM_APRIL, MONTHS_FROM_MARCH);
  }

  private static Expression getTimeInEra(Expression date) {
    return toLastQuarter(add(date, constant(DAYS_FROM_MARCH_OF_YEAR_ZERO_TO_EPOCH)));
  }

  private static Expression getTimeInCentury(Expression date) {
    return toLastQuarter(divide(remainder(getTimeInEra(date), QUARTER_DAYS_PER_CENTURY), 4));
  }

  private static Expression getDayOfYear(Expression date) {
    return divide(remainder(getTimeInCentury(date), QUARTER_DAYS_PER_YEAR), 4);
  }

  private static Expression toLastQuarter(Expression day) {
    return add(multiply(day, constant(4)), constant(3));
  }
}
