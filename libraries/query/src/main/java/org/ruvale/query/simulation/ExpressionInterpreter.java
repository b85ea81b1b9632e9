package org.ruvale.query.simulation;

import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Input;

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
      value = applyOperator(node);
      values.put(node, value);
    }
    return value;
  }

  private long applyOperator(Expression node) {
    long[] x = new long[node.getOperands().size()];
    for (int index = 0; index < x.length; index++) {
      x[index] = evaluateExpression(node.getOperand(index));
    }
    List<Long> parameters = node.getParameters();
    return switch (node.getOperator()) {
      case CONSTANT -> node.getRange().min();
      case INPUT ->
          Math.clamp(
              inputs.applyAsLong(node.getInput()), node.getRange().min(), node.getRange().max());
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
        int index = 0;
        while (index + 1 < parameters.size() && parameters.get(index + 1) <= x[0]) {
          index += 2;
        }
        yield parameters.get(index);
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
