package org.ruvale.query.measure;

import org.ruvale.query.expression.Expression;

/**
 * What clamping removes from a value at one bound. The sensitivity of its sum is bounded by {@code
 * cap}, so the units with a larger excess are counted separately.
 *
 * @param sign 1 for {@code max}, and -1 for {@code min}
 * @param steps the excess, rounded up to a multiple of {@code cap / stepCount}; 0 above the cap
 * @param exceedsCap constant false if the value's type allows no larger excess than the cap
 * @param maxExcess the largest excess that the type allows; like {@code bound} and {@code cap}, in
 *     the value's own unit
 * @param declaredExcess the largest excess that the bounds of the dictionary's number columns allow
 *     for one record of the cohort; 0 for a duration or a record count
 */
public record Excess(
    int sign,
    double bound,
    Expression steps,
    long stepCount,
    Expression exceedsCap,
    double cap,
    double maxExcess,
    double declaredExcess) {
  /** The sensitivity of the statistics of one value's excess, at both bounds together. */
  public static final long SENSITIVITY = 1 << 16;

  /** Returns what a unit at the cap adds to a statistic. */
  public long getCapWeight() {
    return SENSITIVITY / stepCount * stepCount;
  }

  /** The statistics are the sum of {@code steps} and, if it can hold, of {@code exceedsCap}. */
  public int getStatisticCount() {
    return exceedsCap.isConstant() ? 1 : 2;
  }
}
