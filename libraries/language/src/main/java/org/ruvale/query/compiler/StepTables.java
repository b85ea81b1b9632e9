package org.ruvale.query.compiler;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.ExpressionInterpreter;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.expression.Operator;

/**
 * Rewrites a function of one narrow input that contains a division as a step function of that
 * input. A condition on an age in a period thus becomes one comparison of the birth month with a
 * constant. The steps of all periods share their gates, which leaves about one AND for each edge.
 */
final class StepTables {
  private static final int MAX_INPUT_WIDTH = 12;

  /** Enough for each year of age. */
  private static final int MAX_EDGE_COUNT = 100;

  /** A node's value for each value of its only {@code input}, in ascending order. */
  private record Table(Expression input, long[] values, boolean hasDivision) {}

  private final Map<Expression, Optional<Table>> tables = new HashMap<>();

  Expression replaceDivisions(Expression root) {
    List<Expression> nodes = Expression.listNodes(List.of(root));
    if (nodes.stream().noneMatch(node -> node.getOperator() == Operator.DIVIDE)) {
      return root;
    }
    nodes.forEach(node -> tables.computeIfAbsent(node, x -> Optional.ofNullable(computeTable(x))));
    return Expressions.replace(
        root,
        node ->
            requireNonNull(tables.get(node))
                .filter(Table::hasDivision)
                .flatMap(StepTables::toStep));
  }

  private @Nullable Table computeTable(Expression node) {
    Interval range = node.getRange();
    if (node.getOperator() == Operator.INPUT) {
      return range.getWidth() > MAX_INPUT_WIDTH
          ? null
          : new Table(node, LongStream.rangeClosed(range.min(), range.max()).toArray(), false);
    }
    List<Optional<Table>> variableOperands =
        node.getOperands().stream()
            .filter(x -> !x.isConstant())
            .map(x -> requireNonNull(tables.get(x)))
            .toList();
    List<Table> known = variableOperands.stream().flatMap(Optional::stream).toList();
    if (known.size() < variableOperands.size()
        || known.stream().map(Table::input).distinct().count() != 1) {
      return null;
    }
    long[] values = new long[known.getFirst().values.length];
    long[] arguments = new long[node.getOperands().size()];
    for (int row = 0; row < values.length; row++) {
      for (int index = 0, tableIndex = 0; index < arguments.length; index++) {
        Expression operand = node.getOperand(index);
        arguments[index] =
            operand.isConstant() ? operand.getRange().min() : known.get(tableIndex++).values[row];
      }
      values[row] = ExpressionInterpreter.applyOperator(node, arguments);
    }
    return new Table(
        known.getFirst().input,
        values,
        node.getOperator() == Operator.DIVIDE || known.stream().anyMatch(Table::hasDivision));
  }

  private static Optional<Expression> toStep(Table table) {
    List<Long> edges = new ArrayList<>();
    List<Long> values = new ArrayList<>(List.of(table.values[0]));
    for (int row = 1; row < table.values.length; row++) {
      if (table.values[row] != table.values[row - 1]) {
        edges.add(table.input.getRange().min() + row);
        values.add(table.values[row]);
      }
    }
    return edges.size() > MAX_EDGE_COUNT
        ? Optional.empty()
        : Optional.of(Expressions.step(table.input, edges, values));
  }
}
