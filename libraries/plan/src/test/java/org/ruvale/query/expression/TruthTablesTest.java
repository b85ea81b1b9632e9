package org.ruvale.query.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.query.expression.Expressions.constant;

import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A row that a table lacks would exempt a sum of counts from its threshold. */
class TruthTablesTest {
  private static final int MAX_VALUE = 19;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void tableHasEveryRowThatSomeInputsGive() {
    int exactCount = 0;
    for (int run = 0; run < 3_000; run++) {
      Expression premise = createCondition(1);
      List<Expression> conditions = Stream.generate(() -> createCondition(2)).limit(3).toList();
      var expected = new HashSet<Integer>();
      for (int pair = 0; pair < (MAX_VALUE + 1) * (MAX_VALUE + 1); pair++) {
        long[] values = {pair / (MAX_VALUE + 1), pair % (MAX_VALUE + 1)};
        var interpreter = new ExpressionInterpreter(x -> values[((Input.VariableValue) x).index()]);
        if (interpreter.evaluateExpression(premise) == 1) {
          expected.add(
              IntStream.range(0, conditions.size())
                  .map(i -> (int) interpreter.evaluateExpression(conditions.get(i)) << i)
                  .sum());
        }
      }

      var rows = new TruthTables(premise).listRows(conditions);

      rows.ifPresent(x -> assertThat(x.containsAll(expected)).as("run with %s", expected).isTrue());
      exactCount += rows.filter(expected::equals).isPresent() ? 1 : 0;
    }
    assertThat(exactCount).isGreaterThan(1_000);
  }

  private Expression createCondition(int depth) {
    return switch (random.nextInt(depth == 0 ? 3 : 7)) {
      case 0 -> Expressions.less(createNumber(2), createConstant());
      case 1 -> Expressions.equal(createNumber(2), createConstant());
      case 2 ->
          Expressions.step(
              createNumber(1), List.of(3L, 8L + random.nextInt(9)), List.of(0L, 1L, 0L));
      case 3 -> Expressions.not(createCondition(depth - 1));
      case 4 -> Expressions.and(createCondition(depth - 1), createCondition(depth - 1));
      case 5 -> Expressions.or(createCondition(depth - 1), createCondition(depth - 1));
      default -> Expressions.select(createCondition(0), createCondition(0), createCondition(0));
    };
  }

  private Expression createNumber(int depth) {
    return switch (depth == 0 ? 0 : random.nextInt(9)) {
      case 1 -> Expressions.add(createNumber(depth - 1), createConstant());
      case 2 -> Expressions.subtract(createNumber(depth - 1), createConstant());
      case 3 -> Expressions.subtract(createConstant(), createNumber(depth - 1));
      case 4 -> Expressions.min(createNumber(depth - 1), createConstant());
      case 5 -> Expressions.max(createNumber(depth - 1), createConstant());
      case 6 -> Expressions.add(createNumber(depth - 1), createCondition(0));
      default ->
          Expressions.input(new Input.VariableValue(random.nextInt(2)), new Interval(0, MAX_VALUE));
    };
  }

  private Expression createConstant() {
    return constant(random.nextInt(MAX_VALUE + 1));
  }
}
