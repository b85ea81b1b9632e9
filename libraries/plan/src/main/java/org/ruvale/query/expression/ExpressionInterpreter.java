package org.ruvale.query.expression;

import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Evaluates expressions on one assignment of their inputs, each shared subexpression once. */
public final class ExpressionInterpreter {
  private final ToLongFunction<Input> inputs;
  private final Map<Expression, Long> values = new HashMap<>();

  /** An input outside its range, such as a null cell's, counts as the nearest value inside. */
  public ExpressionInterpreter(ToLongFunction<Input> inputs) {
    this.inputs = inputs;
  }

  public long evaluateExpression(Expression node) {
    Long value = values.get(node);
    if (value == null) {
      value = computeValue(node);
      values.put(node, value);
    }
    return value;
  }

  private long computeValue(Expression node) {
    if (node.getOperator() == Operator.INPUT) {
      return readInput(node, inputs);
    }
    long[] x = new long[node.getOperands().size()];
    for (int index = 0; index < x.length; index++) {
      x[index] = evaluateExpression(node.getOperand(index));
    }
    return applyOperator(node, x);
  }

  static long readInput(Expression node, ToLongFunction<Input> inputs) {
    return Math.clamp(
        inputs.applyAsLong(node.getInput()), node.getRange().min(), node.getRange().max());
  }

  /** Returns the value of a node that is no input, given its operands' values {@code x}. */
  public static long applyOperator(Expression node, long[] x) {
    List<Long> parameters = node.getParameters();
    return switch (node.getOperator()) {
      case CONSTANT -> node.getRange().min();
      case INPUT -> throw new IllegalArgumentException("node is an input");
      case NOT -> 1 - x[0];
      case AND, MIN -> Math.min(x[0], x[1]);
      case OR, MAX -> Math.max(x[0], x[1]);
      case ADD -> x[0] + x[1];
      case SUBTRACT -> x[0] - x[1];
      case MULTIPLY -> x[0] * x[1];
      case LESS -> x[0] < x[1] ? 1 : 0;
      case EQUAL -> x[0] == x[1] ? 1 : 0;
      case SELECT -> x[0] == 1 ? x[1] : x[2];
      case STEP -> {
        int reachedCount = 0;
        for (int span = Integer.highestOneBit(parameters.size()); span > 0; span /= 2) {
          int edge = 2 * (reachedCount + span) - 1;
          reachedCount += edge < parameters.size() && parameters.get(edge) <= x[0] ? span : 0;
        }
        yield parameters.get(2 * reachedCount);
      }
      case WRAP ->
          parameters.get(0) + Math.floorMod(x[0] - parameters.get(0), 1L << parameters.get(1));
      case DIVIDE -> Math.floorDiv(x[0], parameters.getFirst());
      case REMAINDER -> Math.floorMod(x[0], parameters.getFirst());
      case YEAR -> LocalDate.ofEpochDay(x[0]).getYear();
      case MONTH -> LocalDate.ofEpochDay(x[0]).getMonthValue();
    };
  }
}
