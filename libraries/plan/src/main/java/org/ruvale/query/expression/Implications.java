package org.ruvale.query.expression;

import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.andAll;
import static org.ruvale.query.expression.Expressions.not;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.stream.LongStream;

/** Proves that one condition implies another. */
public final class Implications {
  /** The most assignments times expression nodes that one proof evaluates. */
  private static final int MAX_EVALUATION_COUNT = 20_000;

  private Implications() {}

  /**
   * Returns false if {@code premise} does not imply {@code consequence}, or the proof is too long.
   */
  public static boolean provesImplication(Expression premise, Expression consequence) {
    if (Expressions.requiresNonZero(premise, consequence)) {
      return true;
    }
    List<Expression> leaves = Expression.listInputs(List.of(consequence));
    List<Expression> conjuncts =
        Expressions.splitOperands(Operator.AND, premise).stream()
            .filter(x -> leaves.containsAll(Expression.listInputs(List.of(x))))
            .toList();
    Expression counterexample = and(andAll(conjuncts), not(consequence));
    List<Interval> ranges = leaves.stream().map(Expression::getRange).toList();
    double evaluationCount =
        ranges.stream()
            .mapToDouble(x -> x.max() - x.min() + 1.0)
            .reduce(Expression.listNodes(List.of(counterexample)).size(), (a, b) -> a * b);
    if (evaluationCount > MAX_EVALUATION_COUNT) {
      return false;
    }
    List<Input> inputs = leaves.stream().map(Expression::getInput).toList();
    return Lists.cartesianProduct(
            ranges.stream()
                .map(x -> LongStream.rangeClosed(x.min(), x.max()).boxed().toList())
                .toList())
        .stream()
        .map(values -> new ExpressionInterpreter(input -> values.get(inputs.indexOf(input))))
        .allMatch(interpreter -> interpreter.evaluateExpression(counterexample) == 0);
  }
}
