package org.ruvale.query.fit;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.ExpressionInterpreter;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Operator;
import org.ruvale.query.plan.FitPass;
import org.ruvale.query.plan.Tabulation;

/**
 * Public rows on which a pass runs: the patterns of a table, or the units of a plaintext cohort.
 *
 * @param rows the inputs of {@link FitPass#tabulation}
 * @param frequencies how often each row occurs, or additive shares of that
 */
public record WeightedRows(List<long[]> rows, long[] frequencies) {
  public static WeightedRows of(List<long[]> rows) {
    return new WeightedRows(rows, rows.stream().mapToLong(_ -> 1).toArray());
  }

  /** Returns the totals of a pass. They are linear in the frequencies. */
  public long[] computeTotals(FitPass pass) {
    Map<Expression, long[]> values = new HashMap<>();
    for (Expression node : Expression.listNodes(pass.tabulation().listExpressions())) {
      values.put(node, evaluateNode(node, values));
    }
    long[] filter = requireNonNull(values.get(pass.tabulation().filter()));
    long[] totals = new long[pass.tabulation().getTotalCount()];
    for (int index = 0; index < totals.length; index++) {
      var sum = (Tabulation.ProductSum) pass.tabulation().tallies().get(index);
      long[] left = requireNonNull(values.get(sum.left()));
      long[] right = requireNonNull(values.get(sum.right()));
      for (int row = 0; row < filter.length; row++) {
        totals[index] += frequencies[row] * filter[row] * left[row] * right[row];
      }
    }
    return totals;
  }

  /**
   * Returns the cells of a table in row-major order.
   *
   * @param totals has the count of each cell, from {@code offset} on
   */
  static WeightedRows readTable(List<Tabulation.Factor> factors, long[] totals, int offset) {
    List<long[]> rows = Tabulation.listCells(factors);
    return new WeightedRows(rows, Arrays.copyOfRange(totals, offset, offset + rows.size()));
  }

  private long[] evaluateNode(Expression node, Map<Expression, long[]> values) {
    long[] results = new long[rows.size()];
    if (node.getOperator() == Operator.INPUT) {
      int column = ((Input.VariableValue) node.getInput()).index();
      Arrays.setAll(results, row -> rows.get(row)[column]);
      return results;
    }
    long[][] columns = node.getOperands().stream().map(values::get).toArray(long[][]::new);
    long[] operands = new long[columns.length];
    for (int row = 0; row < results.length; row++) {
      for (int index = 0; index < operands.length; index++) {
        operands[index] = columns[index][row];
      }
      results[row] = ExpressionInterpreter.applyOperator(node, operands);
    }
    return results;
  }
}
