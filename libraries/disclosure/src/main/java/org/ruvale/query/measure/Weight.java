package org.ruvale.query.measure;

import static org.ruvale.query.expression.Expressions.TRUE;

import org.ruvale.query.expression.Expression;

/**
 * The weight {@code steps / stepsPerOne} of a unit.
 *
 * @param squares {@code steps^2 / getRange()}, rounded up
 */
public record Weight(Expression steps, Expression squares, long stepsPerOne) {
  public static final Weight NONE = new Weight(TRUE, TRUE, 1);

  public boolean isPresent() {
    return !equals(NONE);
  }

  /** Returns the largest value of {@code steps}. */
  public long getRange() {
    return steps.getRange().max();
  }

  /** Returns the statistics into which each cell of a table is split. */
  public int getRowsPerCell() {
    return isPresent() ? 3 : 1;
  }
}
