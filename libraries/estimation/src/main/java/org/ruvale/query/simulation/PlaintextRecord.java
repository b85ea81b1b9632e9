package org.ruvale.query.simulation;

import java.util.List;
import java.util.Map;
import org.ruvale.query.expression.ExpressionInterpreter;
import org.ruvale.query.expression.Input;
import org.ruvale.query.plan.Plan;

/**
 * A record as a site stores it. A null cell has no entry.
 *
 * @param values the encoded dates, categories and numbers, by column
 * @param codes the stored codes, by column
 */
public record PlaintextRecord(Map<String, Long> values, Map<String, List<String>> codes) {
  /** Returns the value of each of the plan's columns. */
  public long[] evaluateColumns(Plan plan) {
    var interpreter = new ExpressionInterpreter(this::readInput);
    return plan.columns().stream()
        .mapToLong(column -> interpreter.evaluateExpression(column.expression()))
        .toArray();
  }

  /** Returns the value of an input of a site's expression. */
  public long readInput(Input input) {
    return switch (input) {
      case Input.ColumnValue(String name) ->
          values.getOrDefault(
              name.equals("end_date") && !values.containsKey(name) ? "start_date" : name,
              Long.MIN_VALUE);
      case Input.ColumnPresent(String name) ->
          values.containsKey(name) || codes.containsKey(name) ? 1 : 0;
      case Input.HasCode(String name, var patterns) ->
          codes.getOrDefault(name, List.of()).stream()
                  .anyMatch(code -> patterns.stream().anyMatch(pattern -> pattern.matches(code)))
              ? 1
              : 0;
      default -> throw new IllegalArgumentException(input + " is not an input of a site");
    };
  }
}
