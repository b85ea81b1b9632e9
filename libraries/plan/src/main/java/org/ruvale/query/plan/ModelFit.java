package org.ruvale.query.plan;

import static org.ruvale.query.expression.Expressions.FALSE;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.equal;
import static org.ruvale.query.expression.Expressions.subtract;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.plan.Tabulation.Factor;

/**
 * A logistic, Poisson or Cox model that the aggregators fit in each group, by Newton steps on noisy
 * sums. For each coefficient, its output has the estimate and then its row of the covariance up to
 * the diagonal, as the bits of doubles. They are NaN if withheld, except that the variance then
 * gives the cause. The entries outside the diagonal are also NaN if a pair of levels is rare.
 *
 * @param releaseIndex the release that must pass first; its statistics start with the non-events,
 *     the events and, in a Poisson model, the time steps. An exact flag for each of {@link
 *     Design#listLevels} follows it. Those flags have no noise, so they are cleared in the output.
 * @param rho for all passes together, without that release
 * @param levelDelta the probability with which the flag of a level of at most {@code minCellSize}
 *     persons may be opened
 * @param unitLimit the most units of one person
 * @param tableIndex -1 if the steps sum over the units. Otherwise they sum over the histogram of
 *     {@link Design#listFactors} whose totals start at this index, and the inputs of {@code design}
 *     are the levels of its factors.
 */
public record ModelFit(
    Design design,
    int releaseIndex,
    double rho,
    double levelDelta,
    int unitLimit,
    int minCellSize,
    int tableIndex) {
  /** The variance of a coefficient whose level or reference level has too few persons or events. */
  public static final double RARE_LEVEL_VARIANCE = -1;

  /** The variance of a coefficient that the noise hides. */
  public static final double UNRESOLVED_VARIANCE = -2;

  /** The variance of each coefficient, if rounding hides the variation of a number. */
  public static final double COARSE_NUMBER_VARIANCE = -3;

  /** The same, if the other terms explain most of the term. */
  public static final double COLLINEAR_VARIANCE = -4;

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

    private Term withSteps(Expression newSteps) {
      return new Term(newSteps, range, isNumber, origin, stepSize);
    }
  }

  /**
   * The model's inputs for the units with {@code included}.
   *
   * @param time the time steps of follow-up, at most {@code horizon}
   * @param horizon 0 in a logistic model
   * @param showsIntercept false for a Cox model
   */
  public record Design(
      Expression included,
      List<Term> terms,
      Expression event,
      Expression time,
      long horizon,
      double yearsPerStep,
      boolean showsIntercept) {
    public boolean isLogistic() {
      return horizon == 0;
    }

    public boolean isCox() {
      return !showsIntercept;
    }

    /** Counts the coefficients of the terms, without the intercept. */
    public int getCovariateCount() {
      return terms.stream().mapToInt(Term::getCoefficientCount).sum();
    }

    /** Returns the level of each coefficient, and then the reference level of each term. */
    public List<Level> listLevels() {
      var levels = new ArrayList<Level>();
      for (Term term : terms) {
        for (int level = 1; level <= term.getCoefficientCount(); level++) {
          levels.add(
              term.isNumber
                  ? new Level(term.steps, term.range)
                  : new Level(equal(term.steps, constant(level)), 1));
        }
      }
      for (Term term : terms) {
        levels.add(
            term.isNumber
                ? new Level(subtract(constant(term.range), term.steps), term.range)
                : new Level(equal(term.steps, FALSE), 1));
      }
      return levels;
    }

    /** Returns the factors that determine a unit's sums in a logistic model. */
    public List<Factor> listFactors() {
      var factors = new ArrayList<Factor>();
      terms.forEach(term -> factors.add(new Factor(term.steps, Math.toIntExact(term.range + 1))));
      factors.add(new Factor(event, 2));
      if (!included.equals(TRUE)) {
        factors.add(new Factor(included, 2));
      }
      return factors;
    }

    /** Returns this logistic design with the input i in place of the level of factor i. */
    public Design bindToTable() {
      var inputs = new ArrayList<Expression>();
      for (Factor factor : listFactors()) {
        var input = new Input.VariableValue(inputs.size());
        inputs.add(Expressions.input(input, new Interval(0, factor.levelCount() - 1)));
      }
      var boundTerms = new ArrayList<Term>();
      terms.forEach(term -> boundTerms.add(term.withSteps(inputs.get(boundTerms.size()))));
      return new Design(
          included.equals(TRUE) ? TRUE : inputs.getLast(),
          List.copyOf(boundTerms),
          inputs.get(terms.size()),
          time,
          horizon,
          yearsPerStep,
          showsIntercept);
    }
  }

  /**
   * The indicator of a level, or a number's distance from one of its bounds.
   *
   * @param membership from 0 to {@code range}
   */
  public record Level(Expression membership, long range) {}

  public boolean usesTable() {
    return tableIndex >= 0;
  }

  public int getOutputLength() {
    int count = design.getCovariateCount() + (design.showsIntercept ? 1 : 0);
    return count * (count + 3) / 2;
  }

  ModelFit mapExpressions(UnaryOperator<Expression> mapping) {
    if (usesTable()) {
      return this;
    }
    var mapped =
        new Design(
            mapping.apply(design.included),
            design.terms.stream().map(x -> x.withSteps(mapping.apply(x.steps))).toList(),
            mapping.apply(design.event),
            mapping.apply(design.time),
            design.horizon,
            design.yearsPerStep,
            design.showsIntercept);
    return new ModelFit(mapped, releaseIndex, rho, levelDelta, unitLimit, minCellSize, tableIndex);
  }
}
