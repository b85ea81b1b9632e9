package org.ruvale.query.expression;

import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Enumerates the values of an expression that has only a few, such as a CASE of literals. */
public final class PossibleValues {
  private static final int MAX_COUNT = 8;

  private PossibleValues() {}

  /** Returns an ascending superset of the values, or an empty list if it would have more than 8. */
  public static List<Long> listValues(Expression root) {
    Map<Expression, List<Long>> values = new HashMap<>();
    for (Expression node : Expression.listNodes(List.of(root))) {
      List<List<Long>> operands =
          node.getOperands().stream().map(x -> values.getOrDefault(x, List.of())).toList();
      List<Long> found = listCandidates(node, operands).distinct().sorted().toList();
      Interval range = node.getRange();
      if (found.isEmpty() && range.max() - range.min() < MAX_COUNT) {
        found = LongStream.rangeClosed(range.min(), range.max()).boxed().toList();
      }
      values.put(node, found.size() <= MAX_COUNT ? found : List.of());
    }
    return values.getOrDefault(root, List.of());
  }

  private static Stream<Long> listCandidates(Expression node, List<List<Long>> operands) {
    List<Long> parameters = node.getParameters();
    if (node.getOperator() == Operator.STEP) {
      return IntStream.rangeClosed(0, parameters.size() / 2).mapToObj(i -> parameters.get(2 * i));
    }
    if (operands.isEmpty()) {
      return Stream.empty();
    }
    return Lists.cartesianProduct(operands).stream()
        .map(x -> Lists.transform(x, Expressions::constant))
        .map(x -> Expressions.apply(node.getOperator(), x, parameters).getRange().min());
  }
}
