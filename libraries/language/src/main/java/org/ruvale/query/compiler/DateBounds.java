package org.ruvale.query.compiler;

import static org.ruvale.query.expression.ColumnEncoding.DATE_RANGE;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;

/**
 * Inclusive bounds that a date column is known to satisfy on the records that matter. Circuits then
 * use only the low bits of the column, while the shared column itself stays the same for all
 * queries, so that aggregators can cache it.
 */
record DateBounds(long min, long max) {
  static final DateBounds ALL = new DateBounds(DATE_RANGE.min(), DATE_RANGE.max());

  /** The bounds of a condition that is true and of one that is false. */
  private record Implication(DateBounds ifTrue, DateBounds ifFalse) {}

  /** Returns bounds that {@code column} satisfies wherever {@code condition} is true. */
  static DateBounds infer(Expression condition, Expression column) {
    var unknown = new Implication(ALL, ALL);
    Map<Expression, Implication> known = new HashMap<>();
    for (Expression node : Expression.listNodes(List.of(condition))) {
      List<Implication> operands =
          node.getOperands().stream().map(x -> known.getOrDefault(x, unknown)).toList();
      boolean comparesColumn =
          operands.size() == 2
              && node.getOperand(0).equals(column)
              && node.getOperand(1).isConstant();
      long day = comparesColumn ? node.getOperand(1).getRange().min() : 0;
      known.put(
          node,
          switch (node.getOperator()) {
            case NOT ->
                new Implication(
                    /* ifTrue= */ operands.getFirst().ifFalse,
                    /* ifFalse= */ operands.getFirst().ifTrue);
            case AND ->
                new Implication(
                    operands.get(0).ifTrue.intersect(operands.get(1).ifTrue),
                    operands.get(0).ifFalse.union(operands.get(1).ifFalse));
            case OR ->
                new Implication(
                    operands.get(0).ifTrue.union(operands.get(1).ifTrue),
                    operands.get(0).ifFalse.intersect(operands.get(1).ifFalse));
            case LESS ->
                comparesColumn
                    ? new Implication(
                        new DateBounds(ALL.min, day - 1), new DateBounds(day, ALL.max))
                    : unknown;
            case EQUAL -> comparesColumn ? new Implication(new DateBounds(day, day), ALL) : unknown;
            default -> unknown;
          });
    }
    return known.getOrDefault(condition, unknown).ifTrue;
  }

  /** Returns the intersection, or a single day in place of an empty one. */
  DateBounds intersect(DateBounds other) {
    long start = Math.clamp(Math.max(min, other.min), ALL.min, ALL.max);
    return new DateBounds(start, Math.clamp(Math.min(max, other.max), start, ALL.max));
  }

  DateBounds union(DateBounds other) {
    return new DateBounds(Math.min(min, other.min), Math.max(max, other.max));
  }

  /** Returns the days that lie {@code from} to {@code to} days after any day in these bounds. */
  DateBounds shift(long from, long to) {
    return ALL.intersect(new DateBounds(min + from, max + to));
  }

  /**
   * Returns an expression that equals {@code column} inside these bounds and has few bits. Its base
   * is aligned to half its span, so that it costs no gate: at most the top bit is inverted.
   */
  Expression narrow(Expression column) {
    for (int width = 0; width < DATE_RANGE.getWidth(); width++) {
      long alignment = 1L << Math.max(0, width - 1);
      long base = min - (min - ALL.min) % alignment;
      if (max < base + (1L << width)) {
        return Expressions.wrap(column, base, width);
      }
    }
    return column;
  }
}
