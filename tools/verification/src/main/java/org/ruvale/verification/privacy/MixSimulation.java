package org.ruvale.verification.privacy;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.shuffler.epoch.BatchSelection;
import org.ruvale.shuffler.epoch.MixPolicy;
import org.ruvale.wire.ControlBatch;

/**
 * Epochs under the shufflers' {@link MixPolicy}. Each batch has 0.5 to 1.5 times its site's mean.
 * On weekends, hospitals send 40% of that and registries nothing. Each site has two outages a year,
 * of up to a week, after which it sends each day's file. One registry sends a backfill.
 */
final class MixSimulation {
  private static final int DAY_COUNT = 365;

  /** The standard network's 42M rows, as days of its 250,000 new rows. */
  static final int INITIAL_DAY_COUNT = 168;

  private static final int OUTAGE_COUNT = 2;
  private static final int MAX_OUTAGE_DAYS = 7;
  private static final int BACKFILL_DAY = 180;

  private final List<String> sites;
  private final double[] shares;
  private final Scenario scenario;
  private final RandomGenerator random;
  private final List<Mix> mixes = new ArrayList<>();

  // Each site's rows: committed in all and since the last epoch, and acknowledged.
  private final long[] committed;
  private final long[] recentlyCommitted;
  private final long[] acknowledged;

  /** Each site's rows in the first epoch, which the policy uses until the second. */
  private final long[] published;

  /** Each site's deferred batches. Their {@code committed_at_millis} is the day of the commit. */
  private final List<List<ControlBatch>> deferred = new ArrayList<>();

  private List<Double> recentRowCounts = List.of();
  private int intervalCount = 1;
  private int dailyBatchCount;
  private int deferredDailyBatchCount;
  private int maxDeferredDays;
  private long nextSequence;
  private long backfillSequence = -1;

  /** Each site's rows in an epoch, which was cut {@code intervalCount} after its predecessor. */
  record Mix(int day, int intervalCount, long[] rowCounts) {}

  /**
   * What the linkers saw in a year.
   *
   * @param deferredPercent of the batches with one day's rows, an outage's backlog included
   * @param maxDeferredDays the longest wait of those, up to the year's end
   */
  record Outcome(List<Mix> mixes, double deferredPercent, int maxDeferredDays) {}

  /** The traffic and the schedule. */
  record Scenario(long dailyRowCount, int intervalDays) {}

  /** Prepares one run, of sites with these {@code shares} of the scenario's rows. */
  MixSimulation(List<String> sites, double[] shares, Scenario scenario, long seed) {
    this.scenario = scenario;
    this.sites = sites;
    this.shares = shares;
    random = new SplittableRandom(seed);

    committed =
        Arrays.stream(shares)
            .mapToLong(share -> Math.round(share * scenario.dailyRowCount() * INITIAL_DAY_COUNT))
            .toArray();
    published = committed.clone();
    recentlyCommitted = new long[sites.size()];
    acknowledged = new long[sites.size()];
    sites.forEach(_ -> deferred.add(new ArrayList<>()));
  }

  /** Runs a year, in which the first registry sends a backfill of half its rows. */
  Outcome simulateYear() {
    int site = Math.max(0, Iterables.indexOf(sites, MixSimulation::isRegistry));
    return simulateYear(site, BACKFILL_DAY, () -> committed[site] / 2);
  }

  /** Runs a year that starts with the first load of {@code lateSite}, which has no mix delay. */
  Outcome simulateLateFirstLoad(int lateSite) {
    long rowCount = committed[lateSite];
    committed[lateSite] = 0;
    published[lateSite] = 0;
    return simulateYear(lateSite, 0, () -> rowCount);
  }

  private Outcome simulateYear(
      int backfillSite, int backfillDay, LongSupplier getBackfillRowCount) {
    List<BitSet> outageDays = Stream.generate(this::drawOutageDays).limit(sites.size()).toList();
    ListMultimap<Integer, Long> unsentRowCounts = ArrayListMultimap.create();
    for (int day = 0; day < DAY_COUNT; day++) {
      int today = day;
      IntPredicate isLive = site -> !outageDays.get(site).get(today);
      if (day == backfillDay) {
        backfillSequence = nextSequence;
        sendBatch(backfillSite, getBackfillRowCount.getAsLong(), day);
      }
      for (int site = 0; site < sites.size(); site++) {
        unsentRowCounts.put(site, drawRowCount(site, day, scenario.dailyRowCount()));
        if (isLive.test(site)) {
          for (long rowCount : unsentRowCounts.removeAll(site)) {
            sendBatch(site, rowCount, day);
          }
        }
      }
      if ((day + 1) % scenario.intervalDays() == 0) {
        cutEpoch(day, isLive);
      }
      deferred.stream()
          .flatMap(List::stream)
          .filter(batch -> batch.getSequence() != backfillSequence)
          .forEach(batch ->
              maxDeferredDays =
                  Math.max(maxDeferredDays, today + 1 - (int) batch.getCommittedAtMillis()));
    }
    return new Outcome(mixes, 100.0 * deferredDailyBatchCount / dailyBatchCount, maxDeferredDays);
  }

  static boolean isRegistry(String site) {
    return site.startsWith("registry-");
  }

  private BitSet drawOutageDays() {
    BitSet days = new BitSet();
    random
        .ints(OUTAGE_COUNT, 0, DAY_COUNT)
        .forEach(first -> days.set(first, first + 1 + random.nextInt(MAX_OUTAGE_DAYS)));
    return days;
  }

  private long drawRowCount(int site, int day, long dailyRowCount) {
    double weekendFactor = isRegistry(sites.get(site)) ? 0 : 0.4;
    double factor = (day % 7 < 5 ? 1 : weekendFactor) * 7 / (5 + 2 * weekendFactor);
    return Math.round(shares[site] * dailyRowCount * factor * random.nextDouble(0.5, 1.5));
  }

  private void sendBatch(int site, long rowCount, int day) {
    if (rowCount == 0) {
      return;
    }
    long sequence = nextSequence++;
    int dailyCount = sequence == backfillSequence ? 0 : 1;
    committed[site] += rowCount;
    recentlyCommitted[site] += rowCount;
    dailyBatchCount += dailyCount;
    if (createPolicy().isUsualBatch(site, rowCount, acknowledged[site])) {
      acknowledged[site] += rowCount;
    } else {
      deferredDailyBatchCount += dailyCount;
      deferred
          .get(site)
          .add(
              ControlBatch.newBuilder()
                  .setSequence(sequence)
                  .setRowCount(rowCount)
                  .setCommittedAtMillis(day)
                  .build());
    }
  }

  private void cutEpoch(int day, IntPredicate isLive) {
    MixPolicy policy = createPolicy();
    List<BatchSelection.Candidates> candidates =
        IntStream.range(0, sites.size())
            .mapToObj(site ->
                new BatchSelection.Candidates(
                    isLive.test(site) ? deferred.get(site) : List.of(), acknowledged[site], false))
            .toList();
    for (BatchSelection selection : BatchSelection.listAlternatives(policy, candidates)) {
      long[] required = new long[sites.size()];
      Arrays.setAll(
          required,
          site -> acknowledged[site] + BatchSelection.countRows(selection.listDueBatches(site)));
      long[] mix = selection.fitBatches(required);
      if (policy.listSingledOutSites(required, mix, isLive).isEmpty()) {
        mixes.add(new Mix(day, intervalCount, mix));
        recentRowCounts = policy.addMix(recentlyCommitted, mix);
        for (int site = 0; site < sites.size(); site++) {
          deferred.get(site).removeAll(selection.listTakenBatches(site));
        }
        Arrays.fill(acknowledged, 0);
        Arrays.fill(recentlyCommitted, 0);
        intervalCount = 1;
        return;
      }
    }
    intervalCount++;
  }

  private MixPolicy createPolicy() {
    return new MixPolicy(committed, published, recentRowCounts, intervalCount);
  }
}
