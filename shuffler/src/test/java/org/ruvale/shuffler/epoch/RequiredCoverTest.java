package org.ruvale.shuffler.epoch;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.ruvale.protocol.wire.ShufflerPlan;
import org.ruvale.shuffler.epoch.PendingRecords.Counts;
import org.ruvale.shuffler.epoch.SimulatedNetwork.Batch;

/** {@link EpochPlanner} under the default policy. Every epoch is checked for the minimum cover. */
class RequiredCoverTest {
  private static final List<String> SITES = List.of("registry", "north", "south");

  private SimulatedNetwork network = new SimulatedNetwork(SITES);

  @Test
  void loneBatchWaitsUntilItsSiteSetsAMixDelay() throws Exception {
    publishInitialLoad();
    network.commitBatch("registry", 1);
    assertThat(publishAfter(ofDays(365))).isEmpty();
    network.setMixDelay("registry", ofHours(24));
    assertThat(publishAfter(Duration.ZERO)).containsExactly("registry");
  }

  @Test
  void loneWithdrawalWaits() throws Exception {
    publishInitialLoad();
    network.commitBatch("registry", new Counts(0, 0, 1));
    assertThat(publishAfter(ofDays(365))).isEmpty();
  }

  @Test
  void siteThatWasUnavailableForItsCoverPeriodStillNeedsHalfItsRecords() throws Exception {
    publishInitialLoad();
    network.commitBatch("registry", 1000);
    network.unavailableSites.add("registry");
    assertThat(publishAfter(ofHours(25))).isEmpty();
    network.unavailableSites.clear();
    network.commitBatch("north", 499);
    assertThat(publishAfter(ofHours(1))).isEmpty();
    network.commitBatch("north", 1);
    assertThat(publishAfter(Duration.ZERO)).containsExactly("registry", "north", "north");
  }

  @Test
  void largeBatchDoesNotLeaveWithAnOldSmallOne() throws Exception {
    publishInitialLoad();
    network.commitBatch("registry", 10);
    assertThat(publishAfter(ofHours(30))).isEmpty();
    network.commitBatch("registry", 50_000);
    network.commitBatch("north", 100);
    network.commitBatch("south", 100);
    assertThat(publishAfter(ofHours(24))).containsExactly("registry", "north", "south");
    assertThat(network.pendingBatches).map(Batch::countRows).containsExactly(50_000L);
  }

  @Test
  void firstSiteWithRowsWaitsForAnEncodingOfAnother() throws Exception {
    network = new SimulatedNetwork(List.of("registry", "north"));
    network.commitBatch("registry", 1000);
    assertThat(publishAfter(ofDays(30))).isEmpty();
    network.commitBatch("north", 1);
    assertThat(publishAfter(Duration.ZERO)).containsExactly("registry", "north");
  }

  @Test
  void oneRowDoesNotCoverTheFirstLoadWhileASiteHasNoRows() throws Exception {
    network.commitBatch("registry", 750_000);
    network.commitBatch("north", 1);
    assertThat(publishAfter(ofDays(30))).isEmpty();
  }

  @Test
  void firstEpochWaitsAWholeCoverPeriodForALateSite() throws Exception {
    network.commitBatch("north", 1_000_000);
    network.commitBatch("south", 1_000_000);
    assertThat(publishAfter(ofHours(23))).isEmpty();
    network.commitBatch("registry", 1_000_000);
    assertThat(publishAfter(Duration.ZERO)).isEqualTo(SITES);
  }

  @Test
  void initialLoadIsOneEpochAlthoughOneSiteHasMostRows() throws Exception {
    network.commitBatch("north", 200);
    network.commitBatch("south", 200);
    network.commitBatch("registry", 60_000);
    assertThat(publishAfter(ofHours(1))).isEqualTo(SITES);
  }

  @Test
  void onlySiteOfANetworkNeverWaits() throws Exception {
    network = new SimulatedNetwork(List.of("registry"));
    network.commitBatch("registry", 1000);
    assertThat(network.publishEpoch()).hasSize(1);
  }

  @Test
  void coveredSitesAccumulateCoverForAnOverdueSite() throws Exception {
    publishInitialLoad();
    network.commitBatch("registry", 4000);
    network.advanceClock(ofHours(24));
    for (int round = 0; round < 10; round++) {
      assertThat(publishAfter(ofHours(2))).isEmpty();
      network.commitBatch("north", 100);
      network.commitBatch("south", 100);
    }
    assertThat(publishAfter(Duration.ZERO)).hasSize(21).contains("registry");
  }

  @Test
  void batchThatNothingCoversHoldsOtherSitesOneDayInSevenAfterAWeek() throws Exception {
    publishInitialLoad();
    network.commitBatch("registry", 10_000_000);
    network.advanceClock(ofDays(2));
    network.commitBatch("north", 1000);
    network.commitBatch("south", 1000);
    assertThat(publishAfter(ofHours(23))).isEmpty();
    assertThat(publishAfter(ofHours(1))).containsExactly("north", "south");
    network.advanceClock(ofDays(4));
    for (int day = 7; day < 30; day++) {
      network.commitBatch("north", 1000);
      network.commitBatch("south", 1000);
      assertThat(publishAfter(ofHours(1))).as("day %d", day).hasSize(day % 7 == 0 ? 0 : 2);
      publishAfter(ofHours(23));
    }
  }

  @Test
  void smallSitesWaitForALargerOneInsteadOfCoveringEachOther() throws Exception {
    network.commitBatch("north", 14_000_000);
    network.commitBatch("registry", 1_000_000);
    network.commitBatch("south", 1_000_000);
    assertThat(publishAfter(ofHours(1))).hasSize(3);
    network.commitBatch("registry", 1000);
    network.commitBatch("south", 1000);
    assertThat(publishAfter(ofHours(11))).isEmpty();
    assertThat(publishAfter(ofHours(1))).containsExactly("registry", "south");
  }

  @Test
  void recordedPlanWaitsForItsSiteUntilThatIsAbandoned() throws Exception {
    ShufflerPlan plan = recordPlanOfAllSites();
    network.unavailableSites.add("registry");
    assertThat(publishAfter(ofDays(365))).isEmpty();
    assertThat(network.createPlanner().listBlockingSites()).containsExactly("registry");
    network.abandonedSites.add("registry");
    network.unavailableSites.clear();
    assertThat(network.recordPlan()).contains(plan);
    network.unavailableSites.add("registry");
    assertThat(network.createPlanner().listBlockingSites()).isEmpty();
    assertThat(publishAfter(Duration.ZERO)).containsExactly("north", "south");
  }

  @Test
  void recordedPlanIsRepeatedAfterARelink() throws Exception {
    ShufflerPlan plan = recordPlanOfAllSites();
    network.publishRelink();
    network.commitBatch("north", 10);
    assertThat(network.recordPlan())
        .contains(plan.toBuilder().setEpochNumber(plan.getEpochNumber() + 1).build());
  }

  @Test
  void randomBatchesAndOutagesKeepTheMinimumCoverAndEndOnceCoverArrives() throws Exception {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<String> sites =
          IntStream.range(0, random.nextInt(2, 8)).mapToObj(index -> "site-" + index).toList();
      network = new SimulatedNetwork(sites).skipInitialLoad();
      for (String site : sites) {
        if (random.nextInt(5) == 0) {
          network.setMixDelay(site, ofHours(random.nextInt(4) * 10L));
        }
      }
      for (int step = 0; step < 300; step++) {
        String site = sites.get(random.nextInt(sites.size()));
        int bound = 2 << random.nextInt(16);
        if (random.nextInt(4) == 0) {
          network.commitBatch(
              site,
              new Counts(random.nextInt(bound), random.nextInt(bound), random.nextInt(1, bound)));
        } else if (!network.unavailableSites.remove(site) && random.nextInt(20) == 0) {
          network.unavailableSites.add(site);
        }
        publishAfter(ofMinutes(random.nextInt(240)));
      }
      network.unavailableSites.clear();
      for (String site : sites) {
        network.commitBatch(site, 10_000_000);
      }
      publishAfter(ofHours(24));
      assertThat(network.pendingBatches).as("seed %d", seed).isEmpty();
    }
  }

  private ShufflerPlan recordPlanOfAllSites() throws Exception {
    publishInitialLoad();
    SITES.forEach(site -> network.commitBatch(site, 1000));
    return network.recordPlan().orElseThrow();
  }

  private void publishInitialLoad() throws Exception {
    SITES.forEach(site -> network.commitBatch(site, 1_000_000));
    assertThat(publishAfter(Duration.ZERO)).isEqualTo(SITES);
  }

  /** Returns the site of each batch that is published after {@code duration}. */
  private List<String> publishAfter(Duration duration) throws Exception {
    network.advanceClock(duration);
    List<Batch> epoch = network.publishEpoch();
    network.assertMinimumCover(epoch);
    return epoch.stream().map(Batch::site).toList();
  }
}
