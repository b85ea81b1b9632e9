package org.ruvale.query.fit;

import java.util.ArrayList;
import java.util.List;
import org.ruvale.query.plan.ModelFit;

/**
 * Divides a fit's epsilon among its steps; the shares add up to 1. Early steps only approach the
 * optimum, so the sums whose noise stays in the result get the most.
 */
record FitSchedule(List<Step> steps, Method method) {
  /** Events times epsilon from which a fit affords one more step. */
  private static final List<Double> SIGNALS_OF_FURTHER_STEPS =
      List.of(2e4, 1e5, 1e7, 1e8, 1e8, 1e8);

  private static final int MIN_STEP_COUNT = 5;

  /** Damped steps converge slowly along a correlation with time, so it gets this many more. */
  private static final int CORRELATED_COX_STEP_COUNT = 3;

  private static final double MIN_SIGNAL_OF_EXPECTED_EVENTS = 1e5;
  private static final double MAX_RARE_EVENT_SHARE = 0.04;

  /** With more, residuals have little noise, and need no low cap on a high-risk unit. */
  private static final double MAX_SIGNAL_OF_RARE_EVENTS = 3_000;

  /** The share of pairs that are too many to measure well, or that need no more. */
  private static final double MIN_PAIR_SHARE = 0.025;

  /** Unequal follow-up correlates a covariate with the periods, which slows the steps. */
  private static final double MAX_PERIOD_PAIR_SHARE = 0.2;

  /** A Cox model's scores have larger shares before the normalization; this offsets them. */
  private static final double COX_SHARE_FACTOR = 1.25;

  /** How the score and the information are measured. */
  enum Method {
    /** Each step sums the residuals, and the information at its coefficients. */
    MODEL_WEIGHTS,

    /**
     * Each step sums the residuals. From the second step on, the information is summed over the
     * events, once; at the optimum of a Poisson or Cox model, they agree with the expected events.
     */
    EVENT_WEIGHTS,

    /**
     * The events are summed once, and each step sums only the expected events. A unit adds far less
     * than 1 to those, so the steps need little epsilon.
     */
    RARE_EVENTS
  }

  /**
   * The shares of one step's vectors; a vector with the share 0 is not measured.
   *
   * @param margins the weighted sum of each column, and of each number's square
   * @param pairs the weighted sum of each product of two columns
   * @param events the sum of each column over the events
   * @param periodPairs the weighted sum of each product of a covariate and a period's indicator,
   *     which {@code pairs} then leaves out
   */
  record Step(double score, double margins, double pairs, double events, double periodPairs) {
    Step(double score, double margins, double pairs, double events) {
      this(score, margins, pairs, events, 0);
    }

    private double sumShares() {
      return score + margins + pairs + events + periodPairs;
    }

    private Step divideShares(double total) {
      return new Step(
          score / total, margins / total, pairs / total, events / total, periodPairs / total);
    }
  }

  /**
   * Chooses the steps from the noisy counts that the fit starts from.
   *
   * @param signal the number of events times the epsilon of one unit
   * @param eventShare the share of the units that have an event
   * @param columnCount the columns of the design without the intercept
   * @param correlation what the first step has found. That step's shares do not depend on it, so a
   *     fit may choose the other steps afterwards.
   */
  static FitSchedule create(
      ModelFit.Design design,
      double signal,
      double eventShare,
      int columnCount,
      Information.Correlation correlation) {
    boolean isCorrelated = correlation == Information.Correlation.BETWEEN_COVARIATES;
    Method method = chooseMethod(design.isLogistic(), signal, eventShare);
    int stepCount =
        MIN_STEP_COUNT + (int) SIGNALS_OF_FURTHER_STEPS.stream().filter(x -> signal >= x).count();
    int extraCount =
        correlation == Information.Correlation.WITH_TIME && method == Method.EVENT_WEIGHTS
            ? CORRELATED_COX_STEP_COUNT
            : 0;
    var steps = new ArrayList<Step>();
    for (int index = 0; index < stepCount + extraCount; index++) {
      // The first step's epsilon is spent before the correlation is known.
      int remaining = stepCount - 1 - index + (index == 0 ? 0 : extraCount);
      steps.add(
          switch (method) {
            case MODEL_WEIGHTS -> planModelWeights(index, remaining);
            case EVENT_WEIGHTS ->
                planEventWeights(
                    design.isCox(),
                    index,
                    remaining,
                    chooseEventMarginShare(design, columnCount, signal),
                    (design.isCox() ? COX_SHARE_FACTOR : 1)
                        * chooseEventPairShare(columnCount, signal, isCorrelated));
            // A unit's weight is a few times the share of events, which lowers the pairs' noise.
            case RARE_EVENTS ->
                planRareEvents(
                    index, remaining, choosePairShare(columnCount, signal / (3 * eventShare)));
          });
    }
    int periodPairCount = (columnCount - design.getCovariateCount()) * design.getCovariateCount();
    if (periodPairCount > 0) {
      Step first = steps.getFirst();
      // The noise grows with the hazard cap, and that with the share of events.
      double share =
          method == Method.RARE_EVENTS
              ? MIN_PAIR_SHARE
              : Math.clamp(
                  (2 + 70 * eventShare) * (periodPairCount + 2) / signal,
                  MIN_PAIR_SHARE,
                  MAX_PERIOD_PAIR_SHARE);
      steps.set(0, new Step(first.score, first.margins, first.pairs, first.events, share));
    }
    if (method == Method.EVENT_WEIGHTS) {
      normalizeShares(steps.subList(1, steps.size()), 1 - steps.getFirst().sumShares());
    } else {
      normalizeShares(steps, 1);
    }
    return new FitSchedule(List.copyOf(steps), method);
  }

  private static void normalizeShares(List<Step> steps, double total) {
    double divisor = steps.stream().mapToDouble(Step::sumShares).reduce(0, Double::sum) / total;
    steps.replaceAll(step -> step.divideShares(divisor));
  }

  private static Method chooseMethod(boolean isLogistic, double signal, double eventShare) {
    if (signal >= MIN_SIGNAL_OF_EXPECTED_EVENTS) {
      return Method.MODEL_WEIGHTS;
    }
    if (eventShare < MAX_RARE_EVENT_SHARE && signal < MAX_SIGNAL_OF_RARE_EVENTS) {
      return Method.RARE_EVENTS;
    }
    return isLogistic ? Method.MODEL_WEIGHTS : Method.EVENT_WEIGHTS;
  }

  // The shares below were tuned in simulations: see journal/decisions/newton-fits.md.
  private static Step planModelWeights(int index, int remaining) {
    double growth = StrictMath.pow(0.27, remaining);
    double pairs = remaining == 1 ? 0.1 : index == 0 || remaining == 4 ? 0.04 : 0;
    return new Step(0.02 + 0.43 * growth, 0.02 + 0.05 * growth, pairs, 0);
  }

  private static Step planEventWeights(
      boolean isCox, int index, int remaining, double marginShare, double pairShare) {
    double score =
        0.005 + 0.11 * marginShare + 0.43 * StrictMath.pow(isCox ? 0.35 : 0.28, remaining);
    return switch (index) {
      case 0 -> new Step(score, 0.035, isCox ? 0.065 : 0.055, 0);
      case 1 -> new Step(score, marginShare, pairShare, 0);
      default -> new Step(score, 0, 0, 0);
    };
  }

  private static Step planRareEvents(int index, int remaining, double pairShare) {
    double growth = StrictMath.pow(0.4, remaining);
    double score = 0.012 + 0.08 * growth;
    return index == 0
        ? new Step(score, 0.02, 0.02, 0.5)
        : new Step(
            score,
            remaining == 0 ? 0.08 : 0.01 + 0.025 * growth,
            remaining == 1 ? pairShare : 0,
            0);
  }

  /**
   * Returns the share that measures correlations to about 0.03. If that is far out of reach, the
   * first step's correlations stay in use.
   */
  private static double choosePairShare(int columnCount, double signal) {
    double required = computeRequiredPairShare(columnCount, signal);
    double max = columnCount <= 6 ? 0.18 : 0.09;
    return required > 0.5 ? MIN_PAIR_SHARE : Math.clamp(required, MIN_PAIR_SHARE, max);
  }

  /** Returns the share with which a level of about 250 events is shown, within bounds. */
  private static double chooseEventMarginShare(
      ModelFit.Design design, int columnCount, double signal) {
    double factor = design.isCox() ? COX_SHARE_FACTOR : 1;
    return factor * Math.clamp(40 * (columnCount + 3) / signal, 0.1, 0.22);
  }

  /**
   * Returns 0 if the pairs over the events would add little to the first step's. A strong
   * correlation changes most with the weights, and the inverse is most sensitive to it.
   */
  private static double chooseEventPairShare(int columnCount, double signal, boolean isCorrelated) {
    double required = computeRequiredPairShare(columnCount, signal);
    if (required > (isCorrelated ? 0.7 : 0.1)) {
      return 0;
    }
    return Math.clamp((isCorrelated ? 2 : 0.8) * required, MIN_PAIR_SHARE, 0.3);
  }

  private static double computeRequiredPairShare(int columnCount, double signal) {
    return 12 * (columnCount * (columnCount - 1.0) + 3) / signal;
  }

  /** Counts the vectors that have a weighted sum of each level. */
  int countLevelVectors() {
    return steps.stream().mapToInt(x -> (x.margins > 0 ? 1 : 0) + (x.events > 0 ? 1 : 0)).sum();
  }
}
