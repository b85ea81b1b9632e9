package org.ruvale.query.measure;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.expression.Expression;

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
