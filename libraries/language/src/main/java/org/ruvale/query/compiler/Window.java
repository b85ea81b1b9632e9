package org.ruvale.query.compiler;

import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.lessOrEqual;
import static org.ruvale.query.expression.Expressions.subtract;
import static org.ruvale.query.plan.QueryLimits.MAX_WINDOW_DAYS;

import java.util.Optional;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.syntax.DocumentNode;

/**
 * A variable's {@code window}: {@code from} to {@code to} days after its anchor.
 *
 * @param anchor in a {@link Reduction}, the site expression of the index record's {@code
 *     start_date} or {@code end_date}; the window of any other date is part of the filter
 */
record Window(Expression anchor, long from, long to) {
  /** Stands for an omitted bound: it exceeds the distance between any two dates. */
  private static final long UNBOUNDED = 2L * MAX_WINDOW_DAYS;

  /** Reads the bounds of {@code node}; {@code anchor} is the value of its field of that name. */
  static Window read(DocumentNode node, Expression anchor) {
    long from = node.findField("from").map(Window::readDays).orElse(-UNBOUNDED);
    long to = node.findField("to").map(Window::readDays).orElse(UNBOUNDED);
    if (from > to) {
      throw node.createError("from (" + from + ") is after to (" + to + ")");
    }
    return new Window(anchor, from, to);
  }

  /**
   * Returns whether {@code date} is in the window, by comparisons if the anchor is a calendar date.
   */
  Expression contains(Expression date, boolean isCalendarDate) {
    return isCalendarDate
        ? and(
            lessOrEqual(Expressions.add(anchor, constant(from)), date),
            lessOrEqual(date, Expressions.add(anchor, constant(to))))
        : contains(date, anchor, Optional.empty());
  }

  /**
   * Returns whether {@code date} is in the window, modulo 2^width. The result depends on this
   * window and the width alone, so that aggregators can cache it. The top bit of {@code a - b}
   * tells whether {@code a > b} at no cost, which decides the direction of the subtraction.
   *
   * @param width that of a {@link WindowModulus}, or nothing for the exact difference
   */
  Expression contains(Expression date, Expression anchorDate, Optional<Integer> width) {
    return from == 0 || to == -1
        ? testRange(subtract(anchorDate, date), -to, -from, width)
        : testRange(subtract(date, anchorDate), from, to, width);
  }

  private static Expression testRange(
      Expression days, long min, long max, Optional<Integer> width) {
    Expression wrapped = width.map(x -> wrapDays(days, min, max, x)).orElse(days);
    return and(lessOrEqual(constant(min), wrapped), lessOrEqual(wrapped, constant(max)));
  }

  /** The low bits of a difference start at 1, so a base of 1 modulo half the span costs no gate. */
  private static Expression wrapDays(Expression days, long min, long max, int width) {
    long span = 1L << width;
    long base = min - Math.floorMod(min - 1, span / 2);
    return Expressions.wrap(days, max < base + span ? base : min, width);
  }

  /** Returns whether no record is in its own window. Sites reject an end before the start. */
  boolean excludesAnchorRecord(Expression startDate) {
    return from > 0 || (to < 0 && anchor.equals(startDate));
  }

  boolean containsWindow(Window other) {
    return anchor.equals(other.anchor) && from <= other.from && other.to <= to;
  }

  private static long readDays(DocumentNode node) {
    return node.readInteger(-MAX_WINDOW_DAYS, MAX_WINDOW_DAYS);
  }
}
