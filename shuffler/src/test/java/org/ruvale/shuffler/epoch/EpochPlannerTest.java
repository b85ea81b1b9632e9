package org.ruvale.shuffler.epoch;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.ruvale.protocol.wire.ShufflerPlan;
import org.ruvale.shuffler.epoch.PendingRecords.Counts;
import org.ruvale.shuffler.epoch.SimulatedNetwork.Batch;

/** The network's mix delay is 24 hours. */
class EpochPlannerTest {
  private static final Duration DELAY = ofHours(24);

  private SimulatedNetwork network =
      new SimulatedNetwork(List.of("registry", "north", "south"), DELAY).skipInitialLoad();

  @Test
  void rowsGoAloneAtTheDeadlineOfTheOldestBatch() throws Exception {
    network.commitBatch("registry", 1000);
    assertThat(publishAfter(ofHours(23))).isEmpty();
    network.commitBatch("registry", 1000);
    assertThat(publishAfter(ofMinutes(59))).isEmpty();
    assertThat(publishAfter(ofMinutes(1))).containsExactly("registry", "registry");
    network.commitBatch("registry", 1000);
    assertThat(publishAfter(ofHours(23))).isEmpty();
  }

  @Test
  void siteThatIsUnavailableUntilItsDeadlineThenGoesAlone() throws Exception {
    network.commitBatch("registry", 1000);
    network.unavailableSites.add("registry");
    assertThat(publishAfter(ofHours(25))).isEmpty();
    network.unavailableSites.clear();
    assertThat(publishAfter(Duration.ZERO)).containsExactly("registry");
  }

  @Test
  void equalBatchesCoverEachOtherAtOnce() throws Exception {
    network.commitBatch("registry", 1000);
    network.commitBatch("north", 1000);
    assertThat(publishAfter(Duration.ZERO)).containsExactly("registry", "north");
  }

  @Test
  void requiredCoverFallsLinearly() throws Exception {
    network.commitBatch("registry", 1000);
    network.commitBatch("north", 250);
    assertThat(publishAfter(ofHours(17))).isEmpty();
    assertThat(publishAfter(ofHours(1))).containsExactly("registry", "north");
  }

  @Test
  void siteWithoutDelayNeitherWaitsNorEndsTheDelayOfAnother() throws Exception {
    network.setMixDelay("north", Duration.ZERO);
    network.commitBatch("registry", 1000);
    network.commitBatch("north", 1);
    // Also if the shuffler's clock is behind control's.
    assertThat(publishAfter(ofMinutes(-1))).containsExactly("north");
  }

  @Test
  void onlySiteOfANetworkNeverWaits() throws Exception {
    network = new SimulatedNetwork(List.of("registry"), DELAY);
    network.setMixDelay("registry", DELAY);
    network.commitBatch("registry", 1000);
    assertThat(publishAfter(Duration.ZERO)).containsExactly("registry");
  }

  @Test
  void smallBatchesAccumulateAsCoverForALargeOne() throws Exception {
    network.commitBatch("registry", 4000);
    for (int round = 0; round < 2; round++) {
      assertThat(publishAfter(ofMinutes(1))).isEmpty();
      network.commitBatch("north", 1000);
      network.commitBatch("south", 1000);
    }
    assertThat(publishAfter(Duration.ZERO)).hasSize(5).contains("registry");
  }

  @Test
  void hugeBatchHoldsCoveredSitesForAnHourAtMost() throws Exception {
    network.commitBatch("registry", 10_000_000);
    network.commitBatch("north", 1000);
    network.commitBatch("south", 1000);
    assertThat(publishAfter(ofMinutes(59))).isEmpty();
    assertThat(publishAfter(ofMinutes(1))).containsExactly("north", "south");
    assertThat(publishAfter(ofHours(23))).containsExactly("registry");
  }

  @Test
  void initialLoadIsOneEpochAlthoughTheLargestSiteCommitsLast() throws Exception {
    List<String> sites = IntStream.range(0, 17).mapToObj(index -> "site-" + index).toList();
    network = new SimulatedNetwork(sites, DELAY);
    for (String site : sites) {
      assertThat(publishAfter(ofMinutes(1))).isEmpty();
      network.commitBatch(site, 16_000 + 9000L * sites.indexOf(site));
    }
    assertThat(publishAfter(Duration.ZERO)).isEqualTo(sites);
  }

  @Test
  void initialLoadIsOneEpochAlthoughOneSiteHasMostRows() throws Exception {
    network = new SimulatedNetwork(List.of("registry", "north", "south"), DELAY);
    network.commitBatch("north", 2000);
    network.commitBatch("south", 2000);
    assertThat(publishAfter(ofMinutes(30))).isEmpty();
    network.commitBatch("registry", 6000);
    assertThat(publishAfter(ofMinutes(29))).isEmpty();
    assertThat(publishAfter(ofMinutes(1))).containsExactly("registry", "north", "south");
  }

  @Test
  void siteThatFailsWhileItsRecordsAreCountedDoesNotStopTheOthers() throws Exception {
    network.setMixDelay("north", Duration.ZERO);
    network.failingSites.add("registry");
    network.commitBatch("registry", 1000);
    network.commitBatch("north", 1000);
    assertThat(publishAfter(Duration.ZERO)).containsExactly("north");
  }

  @Test
  void siteWithoutBatchesHoldsTheInitialLoadForAnHourAtMost() throws Exception {
    network = new SimulatedNetwork(List.of("registry", "north", "south"), DELAY);
    network.commitBatch("north", 1000);
    network.commitBatch("south", 1000);
    assertThat(publishAfter(ofHours(1))).containsExactly("north", "south");
  }

  @Test
  void withdrawalsAndCorrectionsDoNotCoverAddedRecords() throws Exception {
    network.commitBatch("registry", 1000);
    network.commitBatch("north", new Counts(0, 1000, 0));
    network.commitBatch("south", new Counts(0, 0, 1000));
    assertThat(publishAfter(ofHours(2))).isEmpty();
  }

  @Test
  void withdrawalsNeedCover() throws Exception {
    network.setMixDelay("north", Duration.ZERO);
    network.commitBatch("registry", new Counts(0, 0, 100));
    assertThat(publishAfter(ofHours(2))).isEmpty();
    network.commitBatch("north", 100);
    assertThat(publishAfter(Duration.ZERO)).containsExactly("registry", "north");
  }

  @Test
  void failedPlanWaitsAnHourForItsSiteBeforeItIsReplaced() throws Exception {
    network.commitBatch("north", 1000);
    network.advanceClock(ofHours(5));
    network.commitBatch("south", 1000);
    network.commitBatch("registry", 1000);
    ShufflerPlan plan = network.recordPlan().orElseThrow();
    network.unavailableSites.add("registry");
    assertThat(publishAfter(ofMinutes(59))).isEmpty();
    network.unavailableSites.clear();
    assertThat(network.recordPlan()).contains(plan);
    network.unavailableSites.add("registry");
    assertThat(publishAfter(ofMinutes(1))).containsExactly("north", "south");
  }

  @Test
  void randomBatchesMeetTheirDeadlinesAndNeverGoEarlyWithoutCover() throws Exception {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      List<String> sites =
          IntStream.range(0, random.nextInt(2, 8)).mapToObj(index -> "site-" + index).toList();
      network = new SimulatedNetwork(sites, DELAY);
      boolean isFirstEpoch = true;
      Map<String, Duration> delays = new HashMap<>();
      for (String site : sites) {
        if (random.nextInt(3) == 0) {
          delays.put(site, ofHours(random.nextInt(4) * 10L));
          network.setMixDelay(site, delays.get(site));
        }
      }
      for (int step = 0; step < 200; step++) {
        network.advanceClock(ofMinutes(30));
        while (random.nextInt(4) == 0) {
          int bound = 2 << random.nextInt(16);
          network.commitBatch(
              sites.get(random.nextInt(sites.size())),
              new Counts(random.nextInt(1, bound), random.nextInt(bound), random.nextInt(bound)));
        }
        List<Batch> epoch = network.publishEpoch();
        for (Batch batch : network.pendingBatches) {
          assertThat(getRemainingFraction(batch, delays)).as("seed %d", seed).isPositive();
        }
        List<String> mixedSites = epoch.stream().map(Batch::site).distinct().toList();
        boolean isWholeInitialLoad = isFirstEpoch && mixedSites.equals(sites);
        isFirstEpoch &= epoch.isEmpty();
        for (String site : isWholeInitialLoad ? List.<String>of() : mixedSites) {
          List<Batch> own = epoch.stream().filter(batch -> batch.site().equals(site)).toList();
          assertThat((double) countAddedRecords(epoch) - countAddedRecords(own))
              .as("seed %d", seed)
              .isGreaterThanOrEqualTo(
                  countAddedRecords(own) * getRemainingFraction(own.getFirst(), delays));
        }
      }
    }
  }

  private double getRemainingFraction(Batch batch, Map<String, Duration> delays) {
    long delayMillis = delays.getOrDefault(batch.site(), DELAY).toMillis();
    long remainingMillis = batch.committedAtMillis() + delayMillis - network.nowMillis;
    return remainingMillis <= 0 ? 0 : (double) remainingMillis / delayMillis;
  }

  private static long countAddedRecords(List<Batch> batches) {
    return batches.stream().mapToLong(batch -> batch.counts().addedCount()).sum();
  }

  /** Returns the site of each batch that is published after {@code duration}. */
  private List<String> publishAfter(Duration duration) throws Exception {
    network.advanceClock(duration);
    return network.publishEpoch().stream().map(Batch::site).toList();
  }
}
