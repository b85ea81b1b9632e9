package org.ruvale.query.expression;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Evaluates the same expressions on many assignments. It orders their nodes once, and so needs none
 * of the hashing of {@link ExpressionInterpreter}. It is thread-safe.
 */
public final class ExpressionProgram {
  private static final int MAX_OPERAND_COUNT = 3;

  private final List<Expression> nodes;
  private final int[][] operandIndexes;
  private final int[] rootIndexes;

  public ExpressionProgram(List<Expression> roots) {
    nodes = Expression.listNodes(roots);
    Map<Expression, Integer> indexes = new HashMap<>();
    nodes.forEach(node -> indexes.put(node, indexes.size()));
    operandIndexes =
        nodes.stream().map(node -> findIndexes(node.getOperands(), indexes)).toArray(int[][]::new);
    rootIndexes = findIndexes(roots, indexes);
  }

  /**
   * Returns the value of each root. An input outside its range counts as the nearest value inside.
   */
  public long[] evaluateRoots(ToLongFunction<Input> inputs) {
    long[] values = new long[nodes.size()];
    long[] operands = new long[MAX_OPERAND_COUNT];
    for (int index = 0; index < values.length; index++) {
      Expression node = nodes.get(index);
      for (int operand = 0; operand < operandIndexes[index].length; operand++) {
        operands[operand] = values[operandIndexes[index][operand]];
      }
      values[index] =
          node.getOperator() == Operator.INPUT
              ? ExpressionInterpreter.readInput(node, inputs)
              : ExpressionInterpreter.applyOperator(node, operands);
    }
    long[] results = new long[rootIndexes.length];
    Arrays.setAll(results, root -> values[rootIndexes[root]]);
    return results;
  }

  private static int[] findIndexes(List<Expression> expressions, Map<Expression, Integer> indexes) {
    return expressions.stream().mapToInt(x -> requireNonNull(indexes.get(x))).toArray();
  }
}
