package org.ruvale.mix;

import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.ruvale.wire.SiteCollisionCounts;

/**
 * How many persons of a small network would share a coarse block with someone else, from the counts
 * of its sites. All sites follow one estimate, since a site's own choice would mark its records.
 *
 * @param collisionShare the share of such persons; above 1 if most collide with several others
 * @param relativeShare the share of persons who would share one with a relative, at most 1
 */
public record CollisionEstimate(double personCount, double collisionShare, double relativeShare) {
  /** See "Small networks" in journal/decisions/linkage-blocking.md. */
  private static final double MAX_COLLISION_SHARE = 0.25;

  /** Keeps one family in a handful of rows from deciding. */
  private static final double TOLERATED_PERSON_COUNT = 20;

  /**
   * Extrapolates as if sites drew their persons independently, so that pairs grow with the square
   * of the persons. That overestimates where relatives attend one site.
   *
   * @return nothing if no site has counted a person
   */
  public static Optional<CollisionEstimate> extrapolateCounts(
      List<SiteCollisionCounts> sites, long networkRowCount) {
    double squareSum = sumCounts(sites, site -> site.getPersonCount() * site.getPersonCount());
    if (squareSum == 0) {
      return Optional.empty();
    }
    double personCount =
        sumCounts(sites, SiteCollisionCounts::getPersonCount)
            * networkRowCount
            / sumCounts(sites, SiteCollisionCounts::getRowCount);
    double scale = personCount / squareSum;
    return Optional.of(
        new CollisionEstimate(
            personCount,
            scale * sumCounts(sites, SiteCollisionCounts::getPersonsWithCollision),
            Math.min(1, scale * sumCounts(sites, SiteCollisionCounts::getPersonsWithRelative))));
  }

  public boolean requiresNarrowBlocks() {
    return collisionShare > MAX_COLLISION_SHARE + TOLERATED_PERSON_COUNT / personCount;
  }

  private static double sumCounts(
      List<SiteCollisionCounts> sites, ToLongFunction<SiteCollisionCounts> getCount) {
    return (double) sites.stream().mapToLong(getCount).sum();
  }
}
