package org.ruvale.query.measure;

import java.math.BigDecimal;
import org.ruvale.query.expression.Expression;

/**
 * The clamped number {@code (offset + steps) / 10^scale}.
 *
 * @param steps an integer from 0 to {@code range}
 * @param range at least 1
 */
public record BoundedValue(Expression steps, long range, long offset, int scale) {
  /** Returns the distance between two consecutive values. */
  public double getStepSize() {
    return BigDecimal.ONE.movePointLeft(scale).doubleValue();
  }

  /** The centred value {@code slope * steps - radius} is an integer from -radius to radius. */
  public long getSlope() {
    return range % 2 == 0 ? 1 : 2;
  }

  /** See {@link #getSlope}. */
  public long getRadius() {
    return getSlope() * range / 2;
  }

  /** Returns the middle of the range of the centred value's square, rounded down. */
  public long getSquareCentre() {
    return Math.multiplyExact(getRadius(), getRadius()) / 2;
  }
}
