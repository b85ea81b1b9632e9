package org.ruvale.query.simulation;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Operator;
import org.ruvale.query.fit.FitPass;
import org.ruvale.query.plan.Tabulation;

/**
 * The units of a cohort, on which the passes of a model fit run in plaintext.
 *
 * @param rows each unit's values of {@link Tabulation#listFitColumns}
 * @param frequencies how often each row occurs
 */
public record PlaintextUnits(List<long[]> rows, long[] frequencies) {
  public static PlaintextUnits of(List<long[]> rows) {
    return new PlaintextUnits(rows, rows.stream().mapToLong(_ -> 1).toArray());
  }

  /** Returns the statistics of a pass without noise. */
  public long[] computeStatistics(FitPass pass) {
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
    return pass.computeStatistics(totals);
  }

  /** Returns the statistics of a pass with cube noise. */
  long[] evaluatePass(FitPass pass, RandomGenerator random) {
    long[] statistics = computeStatistics(pass);
    int position = 0;
    for (FitPass.StatisticVector vector : pass.vectors()) {
      long side = 0;
      for (int index = 0; index <= vector.statistics().size(); index++) {
        side += (long) (vector.noiseScale() * random.nextExponential());
      }
      for (int index = 1; index <= vector.statistics().size(); index++) {
        statistics[position++] += random.nextLong(side + index) - (side + index) / 2;
      }
    }
    return statistics;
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
