package org.ruvale.query.compiler;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.ruvale.query.compiler.Variables.Reduction;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.expression.Operator;
import org.ruvale.query.plan.Plan.Aggregate;

/**
 * Derives the range of a person expression from the bounds of the dictionary's number columns. The
 * range of a date or of a record count is a limit of its encoding, and says nothing about the data.
 */
record DeclaredRanges(Variables variables) {
  /**
   * Returns nothing if {@code value} is computed from a date. A sum has the range of one addend.
   */
  Optional<Interval> findRange(Expression value) {
    if (dependsOnDate(value)) {
      return Optional.empty();
    }
    return Optional.of(Expressions.replace(value, this::clampSum).getRange());
  }

  private Optional<Expression> clampSum(Expression node) {
    return variables
        .findReduction(node)
        .filter(x -> x.aggregate() == Aggregate.SUM || x.aggregate() == Aggregate.COUNT)
        .map(x -> Expressions.clamp(node, x.value().getRange().union(new Interval(0, 0))));
  }

  /** A date in a condition does not affect the range. */
  private boolean dependsOnDate(Expression root) {
    Set<Expression> dependents = new HashSet<>();
    for (Expression node : Expression.listNodes(List.of(root))) {
      boolean isDependent =
          node.getOperator() == Operator.INPUT
              ? isDateInput(node)
              : node.getOperands().stream().anyMatch(dependents::contains);
      if (isDependent && !Interval.BOOLEAN.contains(node.getRange())) {
        dependents.add(node);
      }
    }
    return dependents.contains(root);
  }

  private boolean isDateInput(Expression node) {
    return variables
        .findReduction(node)
        .map(Reduction::value)
        .map(this::dependsOnDate)
        .orElseGet(() -> isDateColumn(node.getInput()));
  }

  private boolean isDateColumn(Input input) {
    return switch (input) {
      case Input.OfIndex(Input indexInput) -> isDateColumn(indexInput);
      case Input.ColumnValue(String column) -> variables.isDateColumn(column);
      default -> input instanceof Input.EpisodeEnd;
    };
  }
}
