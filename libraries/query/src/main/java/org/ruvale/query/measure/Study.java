package org.ruvale.query.measure;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;

/**
 * Everything that a query releases about its cohort.
 *
 * @param usesNames whether the query has {@code measures} rather than {@code measure}
 */
public record Study(
    List<Entry> entries,
    boolean usesNames,
    List<AttritionStep> attrition,
    @Nullable Truncation truncation) {

  /** Returns the condition for a unit to remain after all steps of {@code attrition}. */
  public Expression getRetainedCondition() {
    return Expressions.andAll(attrition.stream().map(AttritionStep::condition).toList());
  }

  /**
   * One measure.
   *
   * @param complete false for the tabulated units that the measure leaves out because of a null
   */
  public record Entry(String name, Measure measure, Expression complete) {}

  public record AttritionStep(String name, Expression condition) {}

  /**
   * The index records that {@code limit} leaves out.
   *
   * @param excess the number of such records of the unit's person, at most {@code maxExcess}
   */
  public record Truncation(Expression excess, int maxExcess) {}
}
