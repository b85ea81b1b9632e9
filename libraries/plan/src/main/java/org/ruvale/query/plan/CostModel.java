package org.ruvale.query.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.RecordExpression;

/** A rough price of a plan, from its text alone, for limits and for choosing a queue. */
public final class CostModel {
  private static final int CALENDAR_GATE_COUNT = 600;
  private static final int LOGISTIC_GATE_COUNT = 2_500;
  private static final int HAZARD_GATE_COUNT = 8_000;
  private static final int FIT_GATES_PER_BIT = 200;

  /** Sorting and merging one record of a person with four. */
  private static final int EPISODE_GATE_COUNT = 150;

  /** A site evaluates about this many plaintext gates for the price of one gate on shares. */
  private static final int PLAINTEXT_GATES_PER_SHARED_GATE = 50;

  /** The clamps of 256 means retain 64 bytes for each estimated gate, and products 230. */
  private static final int CONSTANT_FOLDING_RATIO = 4;

  private CostModel() {}

  public static int countSharedPlanes(Plan plan) {
    return plan.columns().stream().mapToInt(RecordExpression::getWidth).sum();
  }

  /** Estimates the AND gates for each record, as if each record were a person of its own. */
  public static long estimateGatesPerRecord(Plan plan) {
    int unitCount = plan.index() == null ? 1 : plan.index().limit();
    long siteGates =
        plan.columns().stream().mapToLong(x -> countGates(List.of(x.expression()))).sum();
    return (estimateUnitGates(plan, CostModel::countNodeGates)
                + plan.tabulation().listParts().stream()
                    .mapToLong(part -> estimateTallyGates(part, unitCount))
                    .sum())
            * unitCount
        + (long) EPISODE_GATE_COUNT * plan.episodes().size()
        + countSharedPlanes(plan)
        + siteGates / PLAINTEXT_GATES_PER_SHARED_GATE;
  }

  /**
   * Estimates the size, in AND gates, of the circuit from one record to one unit, which a worker
   * compiles for each bucket. Most gates of an operation with a constant fold away.
   */
  public static long estimateCompiledGates(Plan plan) {
    return estimateUnitGates(
        plan,
        node ->
            countNodeGates(node)
                / (node.getOperands().stream().anyMatch(Expression::isConstant)
                    ? CONSTANT_FOLDING_RATIO
                    : 1));
  }

  private static long estimateUnitGates(Plan plan, ToLongFunction<Expression> countNodeGates) {
    Plan.Index index = plan.index();
    var expressions = new ArrayList<>(plan.tabulation().listExpressions());
    long unitGates = 0;
    if (index != null) {
      expressions.add(index.filter());
      unitGates += 2L * getWidth(index.orderKey());
      unitGates += index.values().stream().mapToInt(CostModel::getWidth).sum();
    }
    for (Plan.Variable variable : plan.variables()) {
      expressions.addAll(List.of(variable.filter(), variable.value()));
      unitGates += 1 + 2L * (getWidth(variable.value()) + getWidth(variable.orderKey()));
      unitGates += variable.spanCount() > 0 ? EPISODE_GATE_COUNT : 0;
    }
    return unitGates + Expression.listNodes(expressions).stream().mapToLong(countNodeGates).sum();
  }

  /** Estimates the AND gates of all Newton steps for one unit. */
  public static long estimateFitGates(Tabulation tabulation) {
    long gates = 0;
    for (ModelFit fit : tabulation.listUnitFits()) {
      gates += fit.design().isLogistic() ? LOGISTIC_GATE_COUNT : HAZARD_GATE_COUNT;
      for (ModelFit.Term term : fit.design().terms()) {
        gates += FIT_GATES_PER_BIT * (term.isNumber() ? getWidth(term.steps()) : term.range());
      }
    }
    return gates * tabulation.getGroupCount();
  }

  private static long estimateTallyGates(Tabulation tabulation, int unitCount) {
    long gates = estimateFitGates(tabulation);
    for (Tabulation.Tally tally : tabulation.tallies()) {
      gates +=
          switch (tally) {
            case Tabulation.ProductSum(Expression left, Expression right) ->
                (1L + getWidth(left) + getWidth(right)) * tabulation.getGroupCount();
            case Tabulation.Histogram histogram -> {
              long cellCount = (long) histogram.getCellCount() * tabulation.getGroupCount();
              int width = Long.SIZE - Long.numberOfLeadingZeros(cellCount);
              // To count persons, a unit is compared with the person's earlier units.
              yield estimateCountGates(cellCount, width)
                  + width * (histogram.countsPersons() ? 1L + unitCount / 2 : 1);
            }
          };
    }
    return gates;
  }

  /** Carries of weight 2 and 4 are sent for few cells, and the higher ones for all. */
  private static long estimateCountGates(long cellCount, long width) {
    long pairCount = width * (width + 1) / 2;
    return Math.min(cellCount, pairCount) / 2
        + Math.min(cellCount, pairCount * pairCount / 8) / 4
        + Math.ceilDiv(cellCount, 4);
  }

  private static long countGates(List<Expression> roots) {
    return Expression.listNodes(roots).stream().mapToLong(CostModel::countNodeGates).sum();
  }

  private static long countNodeGates(Expression node) {
    long width = node.getOperands().stream().mapToInt(CostModel::getWidth).max().orElse(0);
    return switch (node.getOperator()) {
      case CONSTANT, INPUT, NOT, WRAP -> 0;
      case ADD -> node.getOperand(1).isConstant() ? 0 : width;
      case AND, OR, SUBTRACT, LESS, EQUAL, SELECT -> width;
      case MIN, MAX -> 3 * width;
      case STEP -> width + node.getParameters().size();
      case MULTIPLY, DIVIDE, REMAINDER -> width * getWidth(node);
      case YEAR, MONTH -> CALENDAR_GATE_COUNT;
    };
  }

  private static int getWidth(Expression expression) {
    return expression.getRange().getWidth();
  }
}
