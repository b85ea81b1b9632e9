package org.ruvale.query.disclosure;

import java.util.BitSet;
import java.util.List;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.plan.ModelFit;
import org.ruvale.query.plan.Noise;
import org.ruvale.query.plan.Release;
import org.ruvale.query.plan.Tabulation.Tally;

/**
 * A study with its noise and thresholds.
 *
 * @param releases for each of {@code parts}, its statistics followed by any noisy person counts,
 *     and then its flags; last, the flags of {@code separation}
 * @param parts one for each measure, then one for any attrition table, then one for any truncation
 * @param maxPersonCount the largest power of two of persons for which no statistic overflows
 */
public record Mechanism(
    DisclosureControl.Parameters parameters,
    List<Tally> tallies,
    List<Release> releases,
    List<ModelFit> fits,
    List<Part> parts,
    List<Allocation> allocations,
    Separation separation,
    long maxPersonCount) {

  /** Returns the index in {@code releases} of a part's statistics. */
  public int getReleaseIndex(int partIndex) {
    return parts.stream().limit(partIndex).mapToInt(part -> 1 + part.flagCount).sum();
  }

  /**
   * The layout of one section's releases.
   *
   * @param firstExcessRow the first statistic of what clamping removes, if the measure has any
   * @param unitWeight what one unit adds to a count in the section's first vector
   * @param likelyReleasedCount the smallest thresholded count that passes its threshold in 95% of
   *     runs
   * @param groupRows the statistics that add up to all units, times {@code unitWeight}
   */
  public record Part(
      int statisticCount,
      int firstExcessRow,
      int flagCount,
      long unitWeight,
      long likelyReleasedCount,
      BitSet groupRows,
      List<CountedSet> countedSets) {}

  /**
   * The flags of {@link SeparationFlags}, and their part of epsilon.
   *
   * @param flaggedSets each flag's {@link CountedSet#members}
   * @param combinations the flag of a combination's last set also tests the combination
   */
  public record Separation(
      List<Expression> flaggedSets, List<CountCombination> combinations, double epsilon) {}

  /**
   * A vector of statistics and its part of epsilon.
   *
   * @param epsilon with Gaussian noise, its part of the epsilon that was converted to rho
   * @param rho 0 with Laplace noise
   * @param unitSensitivity the L1 bound of one unit's contribution
   */
  public record Allocation(
      String name, double epsilon, double rho, long unitSensitivity, Noise noise) {}
}
