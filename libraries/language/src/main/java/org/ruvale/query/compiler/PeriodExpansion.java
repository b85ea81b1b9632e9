package org.ruvale.query.compiler;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.query.plan.QueryLimits.MAX_PERIOD_AGGREGATES;
import static org.ruvale.query.plan.QueryLimits.MAX_PERIOD_OPERATIONS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Operator;
import org.ruvale.query.plan.Tabulation;

/**
 * Gives each period a tabulation in which its dates are constants. A record's conditions on a
 * period then become one bit that its site computes, and the period of a unit is public, so no gate
 * decodes it. Whatever does not read the period stays one expression, which is computed once.
 */
final class PeriodExpansion {
  private final Reductions variables;
  private final Tabulation generic;
  private final int periodCount;

  /** All nodes of the tabulation and its variables that read the period, after their operands. */
  private final List<Expression> dependentNodes = new ArrayList<>();

  /** The first group factor of {@code generic} is the period. */
  PeriodExpansion(Tabulation generic, Reductions variables) {
    this.generic = generic;
    this.variables = variables;
    this.periodCount = generic.groups().getFirst().levelCount();
    List<Expression> roots = new ArrayList<>();
    for (Expression input : variables.listRequiredInputs(generic.listExpressions())) {
      roots.addAll(listOperands(input));
      roots.add(input);
    }
    roots.addAll(generic.listExpressions());
    List<Expression> nodes = Expression.listNodes(roots);
    Set<Expression> dependent = new HashSet<>();
    for (Expression node : nodes) {
      if (isPeriodIndex(node) || listOperands(node).stream().anyMatch(dependent::contains)) {
        dependent.add(node);
        dependentNodes.add(node);
      }
    }
    long aggregateCount =
        dependentNodes.stream().filter(x -> variables.findReduction(x).isPresent()).count();
    checkArgument(
        (long) nodes.size() * periodCount <= MAX_PERIOD_OPERATIONS
            && aggregateCount * periodCount <= MAX_PERIOD_AGGREGATES,
        "each of the %s periods has %s operations and %s aggregates, and the limits for all periods are %s and %s; use fewer periods or variables",
        periodCount,
        nodes.size(),
        aggregateCount,
        MAX_PERIOD_OPERATIONS,
        MAX_PERIOD_AGGREGATES);
  }

  Tabulation expandPeriods() {
    var withoutPeriod =
        new Tabulation(
            generic.filter(),
            generic.groups().subList(1, generic.groups().size()),
            generic.tallies(),
            generic.fits());
    if (periodCount == 1) {
      return withoutPeriod;
    }
    List<Tabulation> periods = new ArrayList<>();
    for (int period = 0; period < periodCount; period++) {
      Map<Expression, Expression> values = substitutePeriod(period);
      var tables = new StepTables();
      periods.add(
          withoutPeriod.mapExpressions(x -> tables.replaceDivisions(values.getOrDefault(x, x))));
    }
    Tabulation layout = generic.mapExpressions(_ -> Expressions.FALSE);
    return new Tabulation(
        Expressions.TRUE, layout.groups(), layout.tallies(), List.of(), List.copyOf(periods));
  }

  private Map<Expression, Expression> substitutePeriod(int period) {
    Map<Expression, Expression> values = new HashMap<>();
    for (Expression node : dependentNodes) {
      Expression value;
      if (isPeriodIndex(node)) {
        value = Expressions.constant(period);
      } else if (node.getOperator() == Operator.INPUT) {
        Reduction reduction = variables.findReduction(node).orElseThrow();
        value =
            variables.addNarrowedReduction(
                reduction.mapExpressions(x -> values.getOrDefault(x, x)));
      } else {
        List<Expression> operands =
            node.getOperands().stream().map(x -> values.getOrDefault(x, x)).toList();
        value = Expressions.apply(node.getOperator(), operands, node.getParameters());
      }
      values.put(node, value);
    }
    return values;
  }

  /** The operands of a variable's input are its filter and its value. */
  private List<Expression> listOperands(Expression node) {
    return variables.findReduction(node).map(Reduction::listExpressions).orElse(node.getOperands());
  }

  private static boolean isPeriodIndex(Expression node) {
    return node.getOperator() == Operator.INPUT && node.getInput() instanceof Input.PeriodIndex;
  }
}
