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
   * Returns nothing if {@code value} is computed from dates alone; such a part of it counts as 0. A
   * sum has the range of one addend.
   */
  Optional<Interval> findRange(Expression value) {
    Set<Expression> dateParts = findDependents(value, true);
    dateParts.removeAll(findDependents(value, false));
    if (dateParts.contains(value)) {
      return Optional.empty();
    }
    return Optional.of(
        Expressions.replace(
                value,
                node ->
                    dateParts.contains(node)
                        ? Optional.of(Expressions.FALSE)
                        : isCondition(node) ? Optional.of(node) : clampReduction(node))
            .getRange());
  }

  private Optional<Expression> clampReduction(Expression node) {
    return variables
        .findReduction(node)
        .flatMap(reduction ->
            findRange(reduction.value())
                .map(range ->
                    reduction.aggregate() == Aggregate.SUM
                            || reduction.aggregate() == Aggregate.COUNT
                        ? range.union(new Interval(0, 0))
                        : range))
        .map(range -> Expressions.clamp(node, range));
  }

  /**
   * Returns the nodes that are computed from a date, or else a number column, outside conditions.
   */
  private Set<Expression> findDependents(Expression root, boolean isDate) {
    Set<Expression> dependents = new HashSet<>();
    for (Expression node : Expression.listNodes(List.of(root))) {
      boolean isDependent =
          node.getOperator() == Operator.INPUT
              ? variables
                  .findReduction(node)
                  .map(Reduction::value)
                  .map(value -> findDependents(value, isDate).contains(value))
                  .orElseGet(() -> isDateColumn(node.getInput()) == isDate)
              : node.getOperands().stream().anyMatch(dependents::contains);
      if (isDependent && !isCondition(node)) {
        dependents.add(node);
      }
    }
    return dependents;
  }

  private static boolean isCondition(Expression node) {
    return Interval.BOOLEAN.contains(node.getRange());
  }

  private boolean isDateColumn(Input input) {
    return switch (input) {
      case Input.OfIndex(Input indexInput) -> isDateColumn(indexInput);
      case Input.ColumnValue(String column) -> variables.isDateColumn(column);
      default -> input instanceof Input.EpisodeEnd;
    };
  }
}
