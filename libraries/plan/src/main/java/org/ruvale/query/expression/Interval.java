package org.ruvale.query.expression;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.stream.LongStream;

/**
 * An inclusive range of integers. Its values are stored as {@code value - min} in {@link
 * #getWidth()} bits. Construction and arithmetic throw {@link ArithmeticException} when a bound
 * exceeds {@link #MAX_MAGNITUDE}.
 */
public record Interval(long min, long max) {
  public static final long MAX_MAGNITUDE = 1L << 60;
  public static final Interval BOOLEAN = new Interval(0, 1);

  public Interval {
    checkArgument(min <= max, "min %s exceeds max %s", min, max);
    if (min < -MAX_MAGNITUDE || max > MAX_MAGNITUDE) {
      throw new ArithmeticException("interval [" + min + ", " + max + "] exceeds 60 bits");
    }
  }

  public static Interval enclose(long... values) {
    var statistics = LongStream.of(values).summaryStatistics();
    return new Interval(statistics.getMin(), statistics.getMax());
  }

  /** Returns the bit length of {@code max - min}: 0 for a single value. */
  public int getWidth() {
    return Long.SIZE - Long.numberOfLeadingZeros(max - min);
  }

  public boolean contains(Interval other) {
    return min <= other.min && other.max <= max;
  }

  public Interval union(Interval other) {
    return new Interval(Math.min(min, other.min), Math.max(max, other.max));
  }

  public Interval add(Interval other) {
    return new Interval(min + other.min, max + other.max);
  }

  public Interval subtract(Interval other) {
    return new Interval(min - other.max, max - other.min);
  }

  public Interval multiply(Interval other) {
    return enclose(
        Math.multiplyExact(min, other.min),
        Math.multiplyExact(min, other.max),
        Math.multiplyExact(max, other.min),
        Math.multiplyExact(max, other.max));
  }
}
