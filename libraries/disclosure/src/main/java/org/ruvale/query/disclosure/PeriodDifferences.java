package org.ruvale.query.disclosure;

import static com.google.common.base.Preconditions.checkArgument;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/**
 * Periods share persons, and no {@link SeparationFlags} compare their counts. So the noise of a
 * difference between two periods must {@linkplain Released#hidesSmallCount hide a small count}.
 */
public final class PeriodDifferences {
  /**
   * The largest epsilon for which the samplers' error is within delta. A network that permits more
   * verifies exact results, and any two of its queries give their exact difference.
   */
  private static final double MAX_PRIVATE_EPSILON = 25;

  private PeriodDifferences() {}

  /**
   * Checks the noise of a query with several periods.
   *
   * @param maxQueryEpsilon the network's limit for one query
   * @throws IllegalArgumentException with the fix, if the noise is too small
   */
  public static void checkNoise(Mechanism mechanism, double maxQueryEpsilon) {
    DisclosureControl.Parameters parameters = mechanism.parameters();
    if (parameters.periodCount() == 1 || maxQueryEpsilon > MAX_PRIVATE_EPSILON) {
      return;
    }
    // A person can add to every vector, so the vectors' inverse variances add up.
    double precision =
        mechanism.allocations().stream()
            .mapToDouble(
                x -> Math.pow((double) x.unitSensitivity(), 2) / x.noise().computeVariance())
            .sum();
    double deviation = Math.sqrt(2 / precision);
    checkArgument(
        deviation >= parameters.minCellSize(),
        "the difference between two periods' counts has no threshold, so its noise needs a standard deviation of at least %s persons, but has %s; lower epsilon or budget_share, or raise the count of periods",
        parameters.minCellSize(),
        new BigDecimal(deviation, new MathContext(2, RoundingMode.DOWN)));
  }
}
