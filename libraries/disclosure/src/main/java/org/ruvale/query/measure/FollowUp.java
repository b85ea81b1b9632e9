package org.ruvale.query.measure;

import static org.ruvale.query.expression.Expressions.andAll;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.equal;
import static org.ruvale.query.expression.Expressions.not;

import java.util.Collections;
import java.util.List;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.plan.Tabulation.Factor;

/**
 * The end of a unit's follow-up: {@code offset} time steps after the start of {@code interval}.
 *
 * @param widths the time steps of each interval; {@code offset} is at most its interval's width
 */
public record FollowUp(Factor interval, Expression offset, List<Long> widths, double daysPerStep) {
  public static final double DAYS_PER_YEAR = 365.25;

  /** A Cox model's time step is that of the query's {@code time} divided by this. */
  public static final long COX_STEP_DIVISOR = 2;

  /** Makes each interval's full width worth at least 63/64 of {@link #getUnitWeight}. */
  private static final long RESOLUTION = 64;

  /** Returns the condition that a unit is followed to the end of the last interval. */
  public Expression isCompleted(Expression event) {
    return andAll(
        List.of(
            not(event),
            equal(interval.level(), constant(widths.size() - 1)),
            equal(offset, constant(widths.getLast()))));
  }

  public double getYearsPerStep() {
    return daysPerStep / DAYS_PER_YEAR;
  }

  /** Returns the sum of one unit's two statistics: its elapsed time, and the rest. */
  public long getUnitWeight() {
    return RESOLUTION * Collections.max(widths);
  }

  /** Returns the weight of one elapsed time step of an interval. */
  public long getStepWeight(int intervalIndex) {
    return getUnitWeight() / widths.get(intervalIndex);
  }
}
