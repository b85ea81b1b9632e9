package org.ruvale.query.disclosure;

import org.ruvale.accounting.ConcentratedPrivacy;
import org.ruvale.query.plan.CapacityNoise;
import org.ruvale.query.plan.Release;

/**
 * The part of a query's epsilon and delta that pays for what the aggregators see of its cohort: one
 * capacity for each chunk of persons, and whether a compaction overflowed. A person is in one
 * chunk, so the chunks compose in parallel.
 */
public record CapacityBudget(double epsilon, double delta) {
  public static final CapacityBudget NONE = new CapacityBudget(0, 0);

  private static final double EPSILON_SHARE = 0.01;

  /** The padding grows with 1 / epsilon, so a small epsilon gives more, up to this share. */
  private static final double MAX_EPSILON_SHARE = 0.05;

  private static final double PREFERRED_MIN_EPSILON = 0.025;
  private static final double MAX_EPSILON = 1;
  private static final double DELTA_SHARE = 0.1;

  /** Of {@link #delta}, for the padding's ends and for overflows. The sampler needs the rest. */
  private static final double END_DELTA_SHARE = 0.25;

  private static final double OVERFLOW_DELTA_SHARE = 0.73;

  /** Returns the part of a query's whole budget. */
  public static CapacityBudget allocate(double queryEpsilon, double queryDelta) {
    double epsilon =
        Math.max(
            EPSILON_SHARE * queryEpsilon,
            Math.min(MAX_EPSILON_SHARE * queryEpsilon, PREFERRED_MIN_EPSILON));
    return new CapacityBudget(Math.min(epsilon, MAX_EPSILON), DELTA_SHARE * queryDelta);
  }

  /** Returns what the capacities cost in a project that accounts in zCDP, beside {@link #delta}. */
  public double getRho() {
    return ConcentratedPrivacy.computePureRho(epsilon);
  }

  /**
   * Returns the noise. Adjacent paddings are within a factor of e^epsilon of each other, also where
   * the modulus wraps the tails. So only the smallest and the largest padding tell two neighbouring
   * counts apart, and each has a probability below {@code epsilon / (exp(epsilon * offset) - 1)}
   * times 2.
   */
  public CapacityNoise createNoise() {
    double endDelta = END_DELTA_SHARE * delta;
    long offset = (long) Math.ceil(StrictMath.log1p(2 * epsilon / endDelta) / epsilon);
    return new CapacityNoise(
        Release.SCALE_ROUNDING_FACTOR / epsilon,
        offset,
        Long.SIZE - Long.numberOfLeadingZeros(2 * offset),
        OVERFLOW_DELTA_SHARE * delta / (1 + StrictMath.exp(epsilon)));
  }
}
