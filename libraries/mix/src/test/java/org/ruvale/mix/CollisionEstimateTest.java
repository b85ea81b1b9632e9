package org.ruvale.mix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.ruvale.wire.SiteCollisionCounts;

class CollisionEstimateTest {
  @Test
  void countsThePairsBetweenSitesThatNoSiteSees() {
    List<SiteCollisionCounts> sites = Collections.nCopies(10, createCounts(1000, 50, 20));
    CollisionEstimate estimate = CollisionEstimate.extrapolateCounts(sites, 20_000).orElseThrow();
    assertThat(estimate.collisionShare()).isCloseTo(0.5, within(1e-9));
    assertThat(estimate.requiresNarrowBlocks()).isTrue();
    assertThat(estimate.relativeShare()).isCloseTo(0.2, within(1e-9));
  }

  @Test
  void countsTheRowsOfSitesThatWereNotCounted() {
    List<SiteCollisionCounts> sites = List.of(createCounts(1000, 50, 20));
    CollisionEstimate alone = CollisionEstimate.extrapolateCounts(sites, 2000).orElseThrow();
    assertThat(alone.requiresNarrowBlocks()).isFalse();
    assertThat(CollisionEstimate.extrapolateCounts(sites, 20_000).orElseThrow().collisionShare())
        .isCloseTo(0.5, within(1e-9));
  }

  @Test
  void needsMoreThanOneFamilyAndAtLeastOnePerson() {
    assertThat(CollisionEstimate.extrapolateCounts(List.of(createCounts(6, 6, 6)), 12))
        .hasValueSatisfying(estimate -> assertThat(estimate.requiresNarrowBlocks()).isFalse());
    assertThat(CollisionEstimate.extrapolateCounts(List.of(createCounts(0, 0, 0)), 1_000_000))
        .isEmpty();
  }

  /** Each person has two rows. */
  private static SiteCollisionCounts createCounts(
      int personCount, int withCollision, int withRelative) {
    return SiteCollisionCounts.newBuilder()
        .setRowCount(2L * personCount)
        .setPersonCount(personCount)
        .setPersonsWithCollision(withCollision)
        .setPersonsWithRelative(withRelative)
        .build();
  }
}
