package org.ruvale.query.compiler;

import static org.ruvale.query.expression.Expressions.FALSE;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.replace;
import static org.ruvale.query.expression.Expressions.splitOperands;
import static org.ruvale.query.expression.Implications.provesImplication;

import java.util.List;
import java.util.Optional;
import org.ruvale.query.compiler.Variables.Reduction;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Operator;
import org.ruvale.query.plan.Plan.Aggregate;

/**
 * Detects a measure's {@code time} that is null for censored units.
 *
 * @param cohort true for every unit; it includes the filter of the index record
 */
record NullTimes(Variables variables, Expression cohort) {
  /**
   * Returns whether {@code hasTime} implies {@code event}, or both require a kind of record that
   * {@code cohort} does not. The units without such a record have no event, so their exclusion
   * would raise the hazard.
   */
  boolean excludesCensoredUnits(Expression hasTime, Expression event) {
    List<Reduction> requiredRecords =
        Expression.listInputs(List.of(hasTime, event)).stream()
            .flatMap(input -> variables.findReduction(input).stream())
            .filter(records ->
                requiresRecord(hasTime, records)
                    && !requiresRecord(cohort, records)
                    && !selectsIndexRecord(records))
            .toList();
    Expression eventGivenTime =
        replace(
            event,
            node ->
                variables
                    .findReduction(node)
                    .filter(x -> x.aggregate() == Aggregate.EXISTS && requiredRecords.contains(x))
                    .map(_ -> TRUE));
    return !event.isConstant()
        && (provesImplication(hasTime, eventGivenTime)
            || requiredRecords.stream().anyMatch(records -> requiresRecord(event, records)));
  }

  /** Returns whether {@code condition} is false for a unit without any of {@code records}. */
  private boolean requiresRecord(Expression condition, Reduction records) {
    return replace(condition, node -> substituteEmptyReduction(node, records)).equals(FALSE);
  }

  private Optional<Expression> substituteEmptyReduction(Expression node, Reduction records) {
    return variables
        .findReduction(node)
        .filter(x -> x.aggregate() == Aggregate.EXISTS || x.aggregate() == Aggregate.COUNT)
        .filter(x -> selectsSubset(x, records))
        .map(_ -> FALSE);
  }

  private boolean selectsSubset(Reduction subset, Reduction superset) {
    return impliesFilter(subset.filter(), superset)
        && (subset.excludeIndex() || !superset.excludeIndex())
        && superset.window().stream()
            .allMatch(outer -> subset.window().filter(outer::containsWindow).isPresent());
  }

  private boolean selectsIndexRecord(Reduction records) {
    return impliesFilter(cohort, records)
        && !records.excludeIndex()
        && records.window().stream().allMatch(window -> window.from() <= 0 && window.to() >= 0);
  }

  /** Ignores the tests of the dates for null, which aggregates add to a filter. */
  private boolean impliesFilter(Expression condition, Reduction records) {
    return splitOperands(Operator.AND, records.filter()).stream()
        .filter(x -> !x.equals(TRUE) && !variables.isDatePresence(x))
        .allMatch(conjunct -> provesImplication(condition, conjunct));
  }
}
