package org.ruvale.query.measure;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.plan.Tabulation.Factor;

/** A checked {@code measure}. Units with a null that the measure leaves out are filtered before. */
public sealed interface Measure {
  record Count() implements Measure {}

  record Rate(Expression event) implements Measure {}

  /** {@code weights} has one positive element for each cell of {@code strata}, and sums to 1. */
  record StandardizedRate(Expression event, List<Factor> strata, List<Double> weights)
      implements Measure {}

  /** {@code excesses} has the bounds that the value can exceed. */
  record Mean(BoundedValue value, List<Excess> excesses) implements Measure {}

  /**
   * Quantiles of a histogram that covers the value's whole range.
   *
   * @param ranges one for each level of {@code bin}
   * @param scale a range's values are integer multiples of 10^-scale
   */
  record Quantiles(Factor bin, List<BinRange> ranges, int scale, List<BigDecimal> probabilities)
      implements Measure {}

  /** The inclusive values of a bin. An end is open if it lies outside the query's bins. */
  record BinRange(long min, long max, boolean openBelow, boolean openAbove) {}

  record Incidence(BoundedValue days, Expression event) implements Measure {}

  /**
   * A life table on subintervals of the query's intervals.
   *
   * @param slot for each interval, one level for each subinterval and one for the interval's last
   *     time step; then one level for all later times
   * @param widths for each interval, the time steps of each subinterval
   */
  record Survival(Factor slot, List<List<Long>> widths, List<BigDecimal> edges, Expression event)
      implements Measure {}

  /**
   * A life table with competing events, delayed entry or weights.
   *
   * @param entry 0 before the first edge, and 1 at it; else 1 plus the subinterval of the unit's
   *     first time step at risk. The first subinterval is then the time of the first edge alone.
   */
  record RiskCurve(
      Survival table, @Nullable Expression competingEvent, @Nullable Factor entry, Weight weight)
      implements Measure {}

  /** A weighted mean, or a rate as that of its event. */
  record WeightedMean(BoundedValue value, boolean isRate, Weight weight) implements Measure {}

  record LinearRegression(List<RegressionTerm> covariates, RegressionTerm outcome)
      implements Measure {}

  /** A logistic, Poisson or Cox model. */
  sealed interface EventRegression extends Measure {
    Model model();

    List<RegressionTerm> covariates();
  }

  /** A model with few covariate patterns. Their table is sufficient, and needs one pass. */
  record PatternRegression(
      Model model, List<RegressionTerm> covariates, Expression event, @Nullable FollowUp followUp)
      implements EventRegression {}

  /**
   * A model that the aggregators fit by Newton steps.
   *
   * @param usesTable whether the steps sum over the secret table of patterns, and not the units
   */
  record NewtonRegression(
      Model model,
      List<RegressionTerm> covariates,
      Expression event,
      @Nullable FollowUp followUp,
      boolean usesTable)
      implements EventRegression {
    public NewtonRegression withFollowUp(FollowUp newFollowUp) {
      return new NewtonRegression(model, covariates, event, newFollowUp, usesTable);
    }
  }

  /**
   * A model with weights, strata, covariates that change or, in a Cox model, delayed entry.
   *
   * @param covariates with their values at the unit's exit
   * @param time null for a logistic model
   */
  record SegmentRegression(
      Model model,
      List<RegressionTerm> covariates,
      List<Factor> strata,
      Expression event,
      @Nullable PersonTime time,
      Weight weight)
      implements EventRegression {}

  enum Model {
    LOGISTIC,
    POISSON,
    COX
  }
}
