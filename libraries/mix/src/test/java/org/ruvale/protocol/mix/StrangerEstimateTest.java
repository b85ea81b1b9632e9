package org.ruvale.protocol.mix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.ruvale.protocol.wire.SiteStrangerCounts;

class StrangerEstimateTest {
  @Test
  void countsThePairsBetweenSitesThatNoSiteSees() {
    List<SiteStrangerCounts> sites = Collections.nCopies(10, createCounts(1000, 50, 20));
    StrangerEstimate estimate = StrangerEstimate.extrapolateCounts(sites, 20_000).orElseThrow();
    assertThat(estimate.strangerShare()).isCloseTo(0.5, within(1e-9));
    assertThat(estimate.requiresNarrowBlocks()).isTrue();
    assertThat(estimate.relativeShare()).isCloseTo(0.2, within(1e-9));
  }

  @Test
  void countsTheRowsOfSitesThatWereNotSurveyed() {
    List<SiteStrangerCounts> sites = List.of(createCounts(1000, 50, 20));
    StrangerEstimate alone = StrangerEstimate.extrapolateCounts(sites, 2000).orElseThrow();
    assertThat(alone.requiresNarrowBlocks()).isFalse();
    assertThat(StrangerEstimate.extrapolateCounts(sites, 20_000).orElseThrow().strangerShare())
        .isCloseTo(0.5, within(1e-9));
  }

  @Test
  void needsMoreThanOneFamilyAndAtLeastOnePerson() {
    assertThat(StrangerEstimate.extrapolateCounts(List.of(createCounts(6, 6, 6)), 12))
        .hasValueSatisfying(estimate -> assertThat(estimate.requiresNarrowBlocks()).isFalse());
    assertThat(StrangerEstimate.extrapolateCounts(List.of(createCounts(0, 0, 0)), 1_000_000))
        .isEmpty();
  }

  /** Each person has two rows. */
  private static SiteStrangerCounts createCounts(
      int personCount, int withStranger, int withRelative) {
    return SiteStrangerCounts.newBuilder()
        .setRowCount(2L * personCount)
        .setPersonCount(personCount)
        .setPersonsWithStranger(withStranger)
        .setPersonsWithRelative(withRelative)
        .build();
  }
}
