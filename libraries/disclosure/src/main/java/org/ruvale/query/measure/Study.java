package org.ruvale.query.measure;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;

/**
 * Everything that a query releases about its cohort.
 *
 * @param usesNames whether the query has {@code measures} rather than {@code measure}
 * @param cohort the conditions of the cohort that the tabulation's filter lacks, so that {@code
 *     truncation} sees all units of a person
 * @param facts holds for each unit that remains after {@code attrition}
 */
public record Study(
    List<Entry> entries,
    boolean usesNames,
    Expression cohort,
    Expression facts,
    List<AttritionStep> attrition,
    @Nullable Truncation truncation) {

  /** Returns the condition for a unit to remain after all steps of {@code attrition}. */
  public Expression getRetainedCondition() {
    return Expressions.and(
        cohort, Expressions.andAll(attrition.stream().map(AttritionStep::condition).toList()));
  }

  /**
   * One measure.
   *
   * @param budgetWeight its part of the study's cost, relative to the attrition table's 1
   * @param complete false for the tabulated units that the measure leaves out because of a null
   * @param nullTime null unless the measure has a {@code time} that can be null in the cohort
   */
  public record Entry(
      String name,
      Measure measure,
      double budgetWeight,
      Expression complete,
      @Nullable NullTime nullTime) {
    /** Returns the condition for a unit of the cohort to add to the measure's own statistics. */
    public Expression getIncludedCondition() {
      return nullTime == null ? complete : Expressions.and(complete, nullTime.hasTime);
    }

    /** Counts the last rows of the measure's section, which are of the units that it leaves out. */
    public int countExcludedRows() {
      return (nullTime == null ? 0 : 2) + (complete.equals(Expressions.TRUE) ? 0 : 1);
    }
  }

  /** The units without {@code hasTime} are counted by {@code event}, which shows a selection. */
  public record NullTime(Expression hasTime, Expression event) {}

  public record AttritionStep(String name, Expression condition) {}

  /**
   * The index records that {@code limit} leaves out.
   *
   * @param qualifies the conditions of the cohort that read the index record alone
   * @param isTruncated whether the unit's person has more than {@code limit} index records
   * @param recordCount the person's index records with {@code qualifies}, also past {@code limit}
   */
  public record Truncation(
      Expression qualifies, Expression isTruncated, Expression recordCount, int limit) {
    /** Persons with more records than this multiple of the limit are counted separately. */
    public static final int NARROW_RATIO = 4;

    /** Those persons' records are counted up to this multiple of that. */
    public static final int WIDE_RATIO = 64;

    public long getNarrowCap() {
      return (long) NARROW_RATIO * limit;
    }

    public long getWideCap() {
      return WIDE_RATIO * getNarrowCap();
    }
  }
}
