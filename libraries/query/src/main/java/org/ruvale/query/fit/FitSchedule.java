package org.ruvale.query.fit;

import java.util.ArrayList;
import java.util.List;

/**
 * Divides a fit's epsilon among its steps; the shares add up to 1. Early steps only approach the
 * optimum, and the noise of the last score stays in the result, so that score gets the most.
 *
 * @param weighsByEvents whether the information is summed over the events, once, instead of over
 *     the expected events in each step. The two agree at the optimum of a Poisson or Cox model.
 */
record FitSchedule(List<Step> steps, boolean weighsByEvents) {
  /** Events times epsilon from which a fit affords one more step. */
  private static final List<Double> SIGNALS_OF_FURTHER_STEPS =
      List.of(2e4, 1e5, 1e7, 1e8, 1e8, 1e8);

  private static final int MIN_STEP_COUNT = 5;
  private static final double MIN_SIGNAL_OF_EXPECTED_EVENTS = 1e5;

  /**
   * The shares of one step's vectors; a vector with the share 0 is not measured.
   *
   * @param margins the weighted sum of each column, and of each number's square
   * @param pairs the weighted sum of each product of two columns
   */
  record Step(double score, double margins, double pairs) {}

  /** {@code signal} is the noisy number of events times the epsilon of one unit. */
  static FitSchedule create(boolean isLogistic, double signal) {
    int stepCount =
        MIN_STEP_COUNT + (int) SIGNALS_OF_FURTHER_STEPS.stream().filter(x -> signal >= x).count();
    boolean weighsByEvents = !isLogistic && signal < MIN_SIGNAL_OF_EXPECTED_EVENTS;
    var steps = new ArrayList<Step>();
    for (int remaining = stepCount - 1; remaining >= 0; remaining--) {
      double growth = StrictMath.pow(0.27, remaining);
      double score = 0.02 + 0.43 * growth;
      if (weighsByEvents) {
        steps.add(steps.isEmpty() ? new Step(score, 0.14, 0.16) : new Step(score, 0, 0));
      } else {
        double pairs = remaining == 1 ? 0.1 : steps.isEmpty() || remaining == 4 ? 0.04 : 0;
        steps.add(new Step(score, 0.02 + 0.05 * growth, pairs));
      }
    }
    double total =
        steps.stream().mapToDouble(x -> x.score + x.margins + x.pairs).reduce(0, Double::sum);
    return new FitSchedule(
        steps.stream()
            .map(x -> new Step(x.score / total, x.margins / total, x.pairs / total))
            .toList(),
        weighsByEvents);
  }
}
