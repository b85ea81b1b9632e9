package org.ruvale.query.fit;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.ExpressionInterpreter;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.expression.Operator;
import org.ruvale.query.plan.Tabulation;

/** Sums a tabulation's products over public rows, with one loop for each node and block of rows. */
final class BlockEvaluator {
  private static final int BLOCK_SIZE = 256;

  /** A step function over a wider range is searched, not tabulated. */
  private static final int MAX_TABLE_WIDTH = 12;

  /** Computes a node's values in a block of rows. */
  private final List<Consumer<List<long[]>>> operations = new ArrayList<>();

  private final Map<Expression, long[]> values = new HashMap<>();

  /** The totals by their narrower operand, whose rows with a zero are skipped. */
  private final Map<Expression, List<Product>> productsByOperand = new LinkedHashMap<>();

  private final Tabulation tabulation;

  private record Product(int totalIndex, long[] factors) {}

  BlockEvaluator(Tabulation tabulation) {
    this.tabulation = tabulation;
    for (Expression node : Expression.listNodes(tabulation.listExpressions())) {
      values.put(node, new long[BLOCK_SIZE]);
      if (node.isConstant()) {
        Arrays.fill(getValues(node), node.getRange().min());
      } else {
        operations.add(compileNode(node));
      }
    }
    for (int index = 0; index < tabulation.tallies().size(); index++) {
      var sum = (Tabulation.ProductSum) tabulation.tallies().get(index);
      boolean isLeftNarrower = sum.left().getRange().max() < sum.right().getRange().max();
      productsByOperand
          .computeIfAbsent(isLeftNarrower ? sum.left() : sum.right(), _ -> new ArrayList<>())
          .add(new Product(index, getValues(isLeftNarrower ? sum.right() : sum.left())));
    }
  }

  long[] sumRows(List<long[]> rows, long[] frequencies) {
    long[] totals = new long[tabulation.tallies().size()];
    long[] filter = getValues(tabulation.filter());
    int[] indexes = new int[BLOCK_SIZE];
    long[] weights = new long[BLOCK_SIZE];
    for (int from = 0; from < rows.size(); from += BLOCK_SIZE) {
      if (Thread.currentThread().isInterrupted()) {
        throw new CancellationException("the plaintext pass was interrupted");
      }
      List<long[]> block = rows.subList(from, Math.min(rows.size(), from + BLOCK_SIZE));
      operations.forEach(operation -> operation.accept(block));
      for (var entry : productsByOperand.entrySet()) {
        long[] operand = getValues(entry.getKey());
        int count = 0;
        for (int row = 0, rowCount = block.size(); row < rowCount; row++) {
          indexes[count] = row;
          weights[count] = frequencies[from + row] * filter[row] * operand[row];
          count += operand[row] == 0 ? 0 : 1;
        }
        for (Product product : entry.getValue()) {
          long sum = 0;
          for (int index = 0; index < count; index++) {
            sum += weights[index] * product.factors[indexes[index]];
          }
          totals[product.totalIndex] += sum;
        }
      }
    }
    return totals;
  }

  /** The frequent operators have loops of their own, which the JIT compiler can vectorize. */
  private Consumer<List<long[]>> compileNode(Expression node) {
    long[] out = getValues(node);
    if (node.getOperator() == Operator.INPUT) {
      int column = ((Input.VariableValue) node.getInput()).index();
      // The last row fills the block, so that each value is within its range.
      return rows -> Arrays.setAll(out, i -> rows.get(Math.min(i, rows.size() - 1))[column]);
    }
    long[][] operands = node.getOperands().stream().map(this::getValues).toArray(long[][]::new);
    long[] x = operands[0];
    long[] y = operands[Math.min(1, operands.length - 1)];
    long[] z = operands[operands.length - 1];
    long parameter = node.getParameters().isEmpty() ? 0 : node.getParameters().getFirst();
    int shift = Long.numberOfTrailingZeros(parameter);
    return switch (node.getOperator()) {
      case ADD ->
          _ -> {
            for (int i = 0; i < BLOCK_SIZE; i++) {
              out[i] = x[i] + y[i];
            }
          };
      case SUBTRACT ->
          _ -> {
            for (int i = 0; i < BLOCK_SIZE; i++) {
              out[i] = x[i] - y[i];
            }
          };
      case MULTIPLY, AND ->
          _ -> {
            for (int i = 0; i < BLOCK_SIZE; i++) {
              out[i] = x[i] * y[i];
            }
          };
      case EQUAL ->
          _ -> {
            for (int i = 0; i < BLOCK_SIZE; i++) {
              out[i] = x[i] == y[i] ? 1 : 0;
            }
          };
      case SELECT ->
          _ -> {
            for (int i = 0; i < BLOCK_SIZE; i++) {
              out[i] = z[i] + x[i] * (y[i] - z[i]);
            }
          };
      case MIN ->
          _ -> {
            for (int i = 0; i < BLOCK_SIZE; i++) {
              out[i] = Math.min(x[i], y[i]);
            }
          };
      case MAX ->
          _ -> {
            for (int i = 0; i < BLOCK_SIZE; i++) {
              out[i] = Math.max(x[i], y[i]);
            }
          };
      case STEP -> compileStep(node, x, out);
      default -> {
        if (node.getOperator() == Operator.DIVIDE && parameter == 1L << shift) {
          yield _ -> {
            for (int i = 0; i < BLOCK_SIZE; i++) {
              out[i] = x[i] >> shift;
            }
          };
        }
        long[] arguments = new long[2];
        yield _ -> {
          for (int i = 0; i < BLOCK_SIZE; i++) {
            arguments[0] = x[i];
            arguments[1] = y[i];
            out[i] = ExpressionInterpreter.applyOperator(node, arguments);
          }
        };
      }
    };
  }

  private static Consumer<List<long[]>> compileStep(Expression node, long[] x, long[] out) {
    Interval range = node.getOperand(0).getRange();
    long[] parameters = Longs.toArray(node.getParameters());
    long[] edges = new long[parameters.length / 2];
    Arrays.setAll(edges, index -> parameters[2 * index + 1]);
    if (range.getWidth() > MAX_TABLE_WIDTH) {
      return _ -> {
        for (int i = 0; i < BLOCK_SIZE; i++) {
          out[i] = parameters[2 * Math.abs(Arrays.binarySearch(edges, x[i]) + 1)];
        }
      };
    }
    long min = range.min();
    long[] table = new long[(int) (range.max() - min + 1)];
    for (int index = 0; index <= edges.length; index++) {
      int from = index == 0 ? 0 : (int) (edges[index - 1] - min);
      int to = index == edges.length ? table.length : (int) (edges[index] - min);
      Arrays.fill(table, from, to, parameters[2 * index]);
    }
    return _ -> {
      for (int i = 0; i < BLOCK_SIZE; i++) {
        out[i] = table[(int) (x[i] - min)];
      }
    };
  }

  private long[] getValues(Expression node) {
    return requireNonNull(values.get(node));
  }
}
