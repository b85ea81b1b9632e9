package org.ruvale.query.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.ruvale.query.expression.Expression;

/**
 * A logistic, Poisson or Cox model that the aggregators fit in each group, by Newton steps on noisy
 * sums. Its output is each shown coefficient and its standard error, as the bits of doubles; they
 * are NaN if withheld.
 *
 * @param releaseIndex the release that must pass first; its statistics are the non-events, the
 *     events and, with follow-up, the time steps
 * @param epsilon for all steps together, without that release
 * @param unitLimit the most units of one person
 */
public record ModelFit(
    Design design, int releaseIndex, double epsilon, int unitLimit, int minCellSize) {
  /** The most by which one unit changes any statistic of a Newton step. */
  public static final long UNIT_SENSITIVITY = 1L << 34;

  /** The largest {@link Term#range} of a number. */
  public static final long MAX_NUMBER_RANGE = 1_023;

  /**
   * A covariate: the level {@code steps} of a factor, or the number {@code origin + stepSize *
   * steps}.
   *
   * @param steps from 0 to {@code range}
   */
  public record Term(
      Expression steps, long range, boolean isNumber, double origin, double stepSize) {
    public int getCoefficientCount() {
      return isNumber ? 1 : Math.toIntExact(range);
    }
  }

  /**
   * The model's inputs for the units with {@code included}.
   *
   * @param offset the time steps from the start of {@code interval} to the end of follow-up
   * @param widths the time steps of each interval of constant hazard; none in a logistic model
   * @param showsIntercept false for a Cox model
   */
  public record Design(
      Expression included,
      List<Term> terms,
      Expression event,
      Expression interval,
      Expression offset,
      List<Long> widths,
      double yearsPerStep,
      boolean showsIntercept) {
    public boolean isLogistic() {
      return widths.isEmpty();
    }

    /** Counts the coefficients of the terms, without the intercept. */
    public int getCovariateCount() {
      return terms.stream().mapToInt(Term::getCoefficientCount).sum();
    }
  }

  public int getOutputLength() {
    return 2 * (design.getCovariateCount() + (design.showsIntercept ? 1 : 0));
  }

  ModelFit mapExpressions(UnaryOperator<Expression> mapping) {
    var mapped =
        new Design(
            mapping.apply(design.included),
            design.terms.stream()
                .map(x ->
                    new Term(mapping.apply(x.steps), x.range, x.isNumber, x.origin, x.stepSize))
                .toList(),
            mapping.apply(design.event),
            mapping.apply(design.interval),
            mapping.apply(design.offset),
            design.widths,
            design.yearsPerStep,
            design.showsIntercept);
    return new ModelFit(mapped, releaseIndex, epsilon, unitLimit, minCellSize);
  }
}
