package org.ruvale.query.compiler;

import static org.ruvale.query.expression.Expressions.FALSE;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.replace;
import static org.ruvale.query.expression.Expressions.splitOperands;
import static org.ruvale.query.expression.Implications.provesImplication;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
        listReductions(List.of(hasTime, event)).stream()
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
                    .getReductions()
                    .findReduction(node)
                    .filter(x -> x.aggregate() == Aggregate.EXISTS && requiredRecords.contains(x))
                    .map(_ -> TRUE));
    return !event.isConstant()
        && (provesImplication(hasTime, eventGivenTime)
            || requiredRecords.stream().anyMatch(records -> requiresRecord(event, records))
            || requiresOverlappingRecords(hasTime, event));
  }

  /**
   * Returns whether {@code hasTime} and {@code event} are both false for a unit of the cohort that
   * has none of the records whose filters overlap between them. This covers filters of which
   * neither implies the other, and composite events.
   */
  private boolean requiresOverlappingRecords(Expression hasTime, Expression event) {
    var absentRecords = new ArrayList<Reduction>();
    for (Reduction timeRecords : listReductions(List.of(hasTime))) {
      for (Reduction eventRecords : listReductions(List.of(event))) {
        if (sharesCondition(timeRecords, eventRecords)) {
          absentRecords.addAll(List.of(timeRecords, eventRecords));
        }
      }
    }
    absentRecords.removeIf(x -> requiresRecord(cohort, x) || selectsIndexRecord(x));
    return requiresAnyRecord(hasTime, absentRecords)
        && requiresAnyRecord(event, absentRecords)
        && !requiresAnyRecord(cohort, absentRecords);
  }

  /**
   * Returns whether both filters have a conjunct that selects a kind of record. Date bounds do not
   * count, nor does a conjunct that the index record meets if {@code timeRecords} may include it.
   */
  private boolean sharesCondition(Reduction timeRecords, Reduction eventRecords) {
    return splitOperands(Operator.AND, timeRecords.filter()).stream()
        .filter(x -> !x.equals(TRUE) && !variables.readsDate(x))
        .filter(x -> !(allowsIndexRecord(timeRecords) && provesImplication(cohort, x)))
        .anyMatch(conjunct -> provesImplication(eventRecords.filter(), conjunct));
  }

  private List<Reduction> listReductions(List<Expression> roots) {
    return Expression.listInputs(roots).stream()
        .flatMap(input -> variables.getReductions().findReduction(input).stream())
        .toList();
  }

  /** Returns whether {@code condition} is false for a unit without any of {@code records}. */
  private boolean requiresRecord(Expression condition, Reduction records) {
    return requiresAnyRecord(condition, List.of(records));
  }

  private boolean requiresAnyRecord(Expression condition, List<Reduction> records) {
    return replace(condition, node -> substituteEmptyReduction(node, records)).equals(FALSE);
  }

  private Optional<Expression> substituteEmptyReduction(Expression node, List<Reduction> records) {
    return variables
        .getReductions()
        .findReduction(node)
        .filter(x -> x.aggregate() == Aggregate.EXISTS || x.aggregate() == Aggregate.COUNT)
        .filter(x -> records.stream().anyMatch(superset -> selectsSubset(x, superset)))
        .map(_ -> FALSE);
  }

  private boolean selectsSubset(Reduction subset, Reduction superset) {
    return impliesFilter(subset.filter(), superset)
        && (subset.excludeIndex() || !superset.excludeIndex())
        && superset.window().stream()
            .allMatch(outer -> subset.window().filter(outer::containsWindow).isPresent());
  }

  private boolean selectsIndexRecord(Reduction records) {
    return impliesFilter(cohort, records) && allowsIndexRecord(records);
  }

  private static boolean allowsIndexRecord(Reduction records) {
    return !records.excludeIndex()
        && records.window().stream().allMatch(window -> window.from() <= 0 && window.to() >= 0);
  }

  /** Ignores the tests of the dates for null, which aggregates add to a filter. */
  private boolean impliesFilter(Expression condition, Reduction records) {
    return splitOperands(Operator.AND, records.filter()).stream()
        .filter(x -> !x.equals(TRUE) && !variables.isDatePresence(x))
        .allMatch(conjunct -> provesImplication(condition, conjunct));
  }
}
