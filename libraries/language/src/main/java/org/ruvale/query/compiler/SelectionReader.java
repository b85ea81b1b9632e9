package org.ruvale.query.compiler;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Operator;
import org.ruvale.query.plan.Plan.Aggregate;

/**
 * Finds conditions that every counted person meets and that are cheap to test on all records. Each
 * is a list of site expressions, of which one must hold for one of the person's records.
 */
record SelectionReader(
    EpisodeDefinitions episodes, Optional<IndexDefinition> index, Variables variables) {
  /** Each condition costs a gate for every record of the network. */
  private static final int MAX_CONDITION_COUNT = 3;

  /** Up to this many groups, counting all persons costs less than a selection. */
  private static final int MAX_CHEAP_GROUP_COUNT = 4;

  /** Returns no conditions if {@code filter} implies none, or if the query is cheap without. */
  List<List<Expression>> listConditions(Expression filter, int groupCount) {
    boolean isCheap =
        groupCount <= MAX_CHEAP_GROUP_COUNT
            && variables.areOnlyFlags()
            && index.stream().allMatch(x -> RecordParts.isSiteExpression(x.filter()));
    if (isCheap || index.filter(x -> x.filter().isConstant()).isPresent()) {
      return List.of();
    }
    // Beside an index, only a code is likely to exclude many more persons.
    Stream<List<Expression>> implied =
        listImpliedConditions(filter, new HashSet<>()).stream()
            .filter(condition -> index.isEmpty() || condition.stream().allMatch(x -> hasCode(x)));
    return Stream.concat(
            index.stream().map(x -> List.of(episodes.findSiteCondition(x.filter()))), implied)
        .filter(condition -> condition.stream().noneMatch(Expression::isConstant))
        .distinct()
        .limit(MAX_CONDITION_COUNT)
        .toList();
  }

  /**
   * A required record's own conditions on variables come first: the variable that anchors a window
   * is usually rarer than the records in it.
   */
  private List<List<Expression>> listImpliedConditions(
      Expression root, Set<Expression> visitedFilters) {
    List<List<Expression>> conditions = new ArrayList<>();
    for (Expression conjunct : Expressions.splitOperands(Operator.AND, root)) {
      List<Expression> alternatives = listAlternatives(conjunct);
      List<Expression> filters =
          alternatives.stream().flatMap(x -> findRequiredFilter(x).stream()).toList();
      if (filters.size() == alternatives.size()) {
        if (filters.size() == 1 && visitedFilters.add(filters.getFirst())) {
          conditions.addAll(listImpliedConditions(filters.getFirst(), visitedFilters));
        }
        conditions.add(filters.stream().map(episodes::findSiteCondition).toList());
      }
    }
    return conditions;
  }

  /** SQL's {@code OR} is lowered to the negation of a conjunction. */
  private static List<Expression> listAlternatives(Expression condition) {
    return Expressions.splitOperands(Operator.AND, Expressions.not(condition)).stream()
        .flatMap(x -> Expressions.splitOperands(Operator.OR, Expressions.not(x)).stream())
        .toList();
  }

  /** Returns the filter of a variable without whose records {@code condition} is false. */
  private Optional<Expression> findRequiredFilter(Expression condition) {
    for (Expression input : Expression.listInputs(List.of(condition))) {
      if (input.getInput() instanceof Input.VariableValue(int reductionIndex)) {
        Reduction reduction = variables.getReductions().getReduction(reductionIndex);
        boolean isZeroWithoutRecords =
            reduction.aggregate() == Aggregate.EXISTS || reduction.aggregate() == Aggregate.COUNT;
        if (isZeroWithoutRecords && Expressions.requiresNonZero(condition, input)) {
          return Optional.of(reduction.filter());
        }
      }
    }
    return Optional.empty();
  }

  private static boolean hasCode(Expression expression) {
    return Expression.listInputs(List.of(expression)).stream()
        .anyMatch(input -> input.getInput() instanceof Input.HasCode);
  }
}
