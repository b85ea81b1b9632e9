package org.ruvale.query.measure;

import java.util.Collections;
import java.util.List;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.plan.Tabulation.Factor;

/**
 * A unit's time at risk in each interval. It may begin late, and its covariates may change.
 *
 * @param widths the time steps of each interval
 * @param exitInterval the interval of the unit's event
 * @param segments disjoint in time, so their steps in one interval add up to at most its width
 */
public record PersonTime(
    List<Long> widths, double daysPerStep, Factor exitInterval, List<Segment> segments) {
  /** Makes each interval's full width worth at least 63/64 of {@link #getIntervalWeight}. */
  private static final long RESOLUTION = 64;

  /**
   * A part of the follow-up with constant covariates.
   *
   * @param levels the level of each covariate
   * @param steps the time steps in each interval
   */
  public record Segment(List<Factor> levels, List<Expression> steps) {}

  /** Returns the most that a unit of weight 1 adds to the statistics of one interval. */
  public long getIntervalWeight() {
    return RESOLUTION * Collections.max(widths);
  }

  public long getStepWeight(int intervalIndex) {
    return getIntervalWeight() / widths.get(intervalIndex);
  }
}
