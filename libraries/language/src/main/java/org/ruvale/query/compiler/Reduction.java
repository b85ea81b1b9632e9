package org.ruvale.query.compiler;

import static org.ruvale.query.expression.Expressions.TRUE;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.plan.Plan.Aggregate;

/** A reduction over a unit's records; its expressions are record expressions. */
record Reduction(
    Aggregate aggregate,
    Expression filter,
    Optional<Window> window,
    boolean excludeIndex,
    Expression value,
    Interval range,
    int spanCount) {
  /** Returns whether there is a record with {@code filter}. */
  static Reduction ofExists(Expression filter, Optional<Window> window, boolean excludeIndex) {
    return new Reduction(Aggregate.EXISTS, filter, window, excludeIndex, TRUE, Interval.BOOLEAN, 0);
  }

  List<Expression> listExpressions() {
    return List.of(filter, value);
  }

  Reduction mapExpressions(UnaryOperator<Expression> mapping) {
    return new Reduction(
        aggregate,
        mapping.apply(filter),
        window,
        excludeIndex,
        mapping.apply(value),
        range,
        spanCount);
  }
}
