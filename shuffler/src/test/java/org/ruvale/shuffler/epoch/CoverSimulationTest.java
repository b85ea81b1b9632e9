package org.ruvale.shuffler.epoch;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.ruvale.shuffler.epoch.SimulatedNetwork.Batch;

/**
 * Steady traffic under the default policy: each epoch has the minimum cover, and waits are bounded.
 * It prints the figures of journal/mix-delay.md.
 */
class CoverSimulationTest {
  private static final int REGISTRY_COUNT = 3;
  private static final long DAILY_ROW_COUNT = 250_000;

  /** Each site's share of the rows: the registries, then 14 hospitals whose sizes span 1 to 10. */
  private static final double[] SHARES =
      DoubleStream.concat(
              DoubleStream.of(0.016, 0.017, 0.038),
              IntStream.range(0, 14).mapToDouble(rank -> 0.165 * Math.pow(10, -rank / 13.0)))
          .toArray();

  private final Random random = new Random(1);
  private final List<Duration> waits = new ArrayList<>();
  private SimulatedNetwork network = new SimulatedNetwork(List.of());
  private List<String> sites = List.of();
  private double registryRowCount;
  private double registryShareSum;
  private double rowCountWithoutHospitals;

  @Test
  void dailyBatchesOfSeventeenSites() throws Exception {
    publishInitialLoad(SHARES);
    simulateDays(SHARES, 365);
    assertThat(reportWaits("daily")).isLessThan(ofHours(25));
  }

  @Test
  void busyHospitalsAndLargeRegistryBatches() throws Exception {
    publishInitialLoad(SHARES);
    for (int step = 0; step < ofDays(3).dividedBy(ofSeconds(10)); step++) {
      network.commitBatch(sites.get(random.nextInt(REGISTRY_COUNT, sites.size())), 1000);
      if (step % ofHours(8).dividedBy(ofSeconds(10)) == 0) {
        network.commitBatch(sites.get(random.nextInt(REGISTRY_COUNT)), 10_000);
      }
      publishDueEpoch();
      network.advanceClock(ofSeconds(10));
    }
    assertThat(reportWaits("busy")).isLessThan(ofMinutes(10));
  }

  @Test
  void fewSitesWithUnequalFlows() throws Exception {
    for (double[] shares : new double[][] {{0.6, 0.4}, {0.95, 0.05}, {0.6, 0.2, 0.2}}) {
      publishInitialLoad(shares);
      simulateDays(shares, 365);
      assertThat(reportWaits(Arrays.toString(shares))).isLessThan(ofDays(7));
    }
  }

  @Test
  void backfillInBatchesOfUpToADaysRowsIsPublished() throws Exception {
    for (int batchCount : new int[] {1, 8}) {
      publishInitialLoad(SHARES);
      for (int index = 0; index < batchCount; index++) {
        network.commitBatch(sites.getFirst(), DAILY_ROW_COUNT);
      }
      simulateDays(SHARES, 60);
      assertThat(reportWaits("backfill of " + batchCount)).isLessThan(ofDays(3L * batchCount));
    }
  }

  @Test
  void backfillBeyondAnyCoverDelaysOtherSitesByADayAtMost() throws Exception {
    publishInitialLoad(SHARES);
    network.commitBatch(sites.getFirst(), 20 * DAILY_ROW_COUNT);
    simulateDays(SHARES, 30);
    assertThat(network.pendingBatches.getFirst().countRows()).isEqualTo(20 * DAILY_ROW_COUNT);
    network.pendingBatches.removeIf(batch -> batch.site().equals(sites.getFirst()));
    assertThat(reportWaits("beside an uncovered backfill")).isLessThan(ofHours(25));
  }

  private void publishInitialLoad(double[] shares) throws Exception {
    sites = IntStream.range(0, shares.length).mapToObj(index -> "site-" + index).toList();
    network = new SimulatedNetwork(sites);
    for (int index = 0; index < shares.length; index++) {
      network.commitBatch(sites.get(index), (long) (shares[index] * 42e6));
    }
    network.advanceClock(ofHours(1));
    assertThat(network.publishEpoch()).hasSameSizeAs(sites);
    waits.clear();
    registryRowCount = registryShareSum = rowCountWithoutHospitals = 0;
  }

  /** Each site commits a batch a day at a random time, of 0.5 to 1.5 times its share. */
  private void simulateDays(double[] shares, int dayCount) throws Exception {
    Duration stepDuration = ofMinutes(5);
    int stepCount = (int) ofDays(1).dividedBy(stepDuration);
    for (int day = 0; day < dayCount; day++) {
      int[] commitSteps = random.ints(shares.length, 0, stepCount).toArray();
      for (int step = 0; step < stepCount; step++) {
        for (int index = 0; index < shares.length; index++) {
          if (commitSteps[index] == step) {
            double rowCount = DAILY_ROW_COUNT * shares[index] * random.nextDouble(0.5, 1.5);
            network.commitBatch(sites.get(index), (long) rowCount);
          }
        }
        publishDueEpoch();
        network.advanceClock(stepDuration);
      }
    }
  }

  private void publishDueEpoch() throws Exception {
    List<Batch> epoch = network.publishEpoch();
    network.assertMinimumCover(epoch);
    epoch.forEach(this::recordWait);
    boolean hasHospital =
        epoch.stream().anyMatch(batch -> sites.indexOf(batch.site()) >= REGISTRY_COUNT);
    for (String registry : sites.stream().limit(REGISTRY_COUNT).toList()) {
      double rowCount =
          countRows(epoch.stream().filter(batch -> batch.site().equals(registry)).toList());
      registryRowCount += rowCount;
      registryShareSum += rowCount * rowCount / Math.max(1, countRows(epoch));
      rowCountWithoutHospitals += hasHospital ? 0 : rowCount;
    }
  }

  private static long countRows(List<Batch> batches) {
    return batches.stream().mapToLong(Batch::countRows).sum();
  }

  private void recordWait(Batch batch) {
    waits.add(Duration.ofMillis(network.nowMillis - batch.committedAtMillis()));
  }

  /** Returns the longest wait, including those of the batches that still wait. */
  private Duration reportWaits(String scenario) {
    network.pendingBatches.forEach(this::recordWait);
    Collections.sort(waits);
    System.out.printf(
        "%s: waits median %s, p99 %s, maximum %s; registry share %.3f, without a hospital %.3f%n",
        scenario,
        waits.get(waits.size() / 2),
        waits.get(waits.size() * 99 / 100),
        waits.getLast(),
        registryShareSum / registryRowCount,
        rowCountWithoutHospitals / registryRowCount);
    return waits.getLast();
  }
}
