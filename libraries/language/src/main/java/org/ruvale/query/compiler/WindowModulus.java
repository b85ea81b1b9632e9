package org.ruvale.query.compiler;

import static org.ruvale.query.expression.ColumnEncoding.DATE_RANGE;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.lessOrEqual;

import java.util.List;
import java.util.Optional;
import org.ruvale.query.expression.Expression;

/**
 * Lets windows compare days modulo 2^width. That is exact for every record that starts in {@code
 * dates}, and no other record is in a window of any index record. Sites share one flag for {@code
 * dates}, and the aggregators move and subtract only the low bits of the stored dates.
 */
record WindowModulus(DateBounds dates, int width) {
  /** Each width has its own cached matrices, and this one covers a study of three years. */
  private static final int MIN_WIDTH = 11;

  /** The flag costs about as much as one bit of the dates. */
  private static final int MAX_WIDTH = DATE_RANGE.getWidth() - 2;

  /**
   * Returns the narrowest modulus for all of {@code windows}, if any pays.
   *
   * @param anchorDates bounds of the windows' anchor on every index record
   */
  static Optional<WindowModulus> find(DateBounds anchorDates, List<Window> windows) {
    long from = windows.stream().mapToLong(Window::from).min().orElse(0);
    long to = windows.stream().mapToLong(Window::to).max().orElse(0);
    for (int width = MIN_WIDTH; width <= MAX_WIDTH; width++) {
      long modulus = 1L << width;
      // Coarse bounds let queries of different periods share the flag's cached column.
      for (long alignment : List.of(modulus / 2, modulus / 4)) {
        long min = Math.floorDiv(anchorDates.min() + from, alignment) * alignment;
        long max = Math.ceilDiv(anchorDates.max() + to + 1, alignment) * alignment - 1;
        if (max - anchorDates.min() < from + modulus && min - anchorDates.max() > to - modulus) {
          return Optional.of(new WindowModulus(new DateBounds(min, max), width));
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the site expression of the flag. */
  Expression testDate(Expression startDate) {
    return and(
        lessOrEqual(constant(dates.min()), startDate),
        lessOrEqual(startDate, constant(dates.max())));
  }
}
