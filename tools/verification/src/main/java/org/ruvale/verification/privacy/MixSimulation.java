package org.ruvale.verification.privacy;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.ruvale.shuffler.epoch.MixPolicy;

/**
 * Epochs under the shufflers' {@link MixPolicy}. Each batch has 0.5 to 1.5 times its site's mean.
 * On weekends, hospitals send 40% of that and registries nothing. Each site has two outages a year,
 * of up to a week, after which it sends its backlog. One registry sends a backfill, or joins late.
 */
final class MixSimulation {
  private static final int DAY_COUNT = 365;
  private static final int MAX_DAY_COUNT = 20 * DAY_COUNT;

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

  // Each site's rows: not sent yet, committed in all and since the last epoch, and unpublished.
  private final long[] unsent;
  private final long[] committed;
  private final long[] recentlyCommitted;
  private final long[] acknowledged;
  private final long[] deferred;
  private List<Double> recentRowCounts = List.of();
  private int intervalCount = 1;
  private int dailyBatchCount;
  private int deferredDailyBatchCount;

  /** Each site's rows in an epoch, which was cut {@code intervalCount} after its predecessor. */
  record Mix(int day, int intervalCount, long[] rowCounts) {}

  /**
   * What the linkers saw in a year, and until the backfill or first load was complete.
   *
   * @param deferredPercent of the batches with one day's rows
   * @param expectedLoadDays the estimate on the day of that load
   */
  record Outcome(List<Mix> mixes, double deferredPercent, long expectedLoadDays, int loadDays) {
    List<Mix> listFirstYear() {
      return mixes.stream().filter(mix -> mix.day() < DAY_COUNT).toList();
    }
  }

  /** The traffic and the schedule. */
  record Scenario(long dailyRowCount, int intervalDays) {}

  /** Prepares one run, of sites with these {@code shares} of the scenario's rows. */
  MixSimulation(List<String> sites, double[] shares, Scenario scenario, long seed) {
    this.scenario = scenario;
    this.sites = sites;
    this.shares = shares;
    random = new SplittableRandom(seed);
    unsent = new long[sites.size()];
    committed =
        Arrays.stream(shares)
            .mapToLong(share -> Math.round(share * scenario.dailyRowCount() * INITIAL_DAY_COUNT))
            .toArray();
    recentlyCommitted = new long[sites.size()];
    acknowledged = new long[sites.size()];
    deferred = new long[sites.size()];
  }

  /** Lets the first registry send a backfill of half its rows. */
  Outcome simulateBackfill() {
    int site = Math.max(0, Iterables.indexOf(sites, MixSimulation::isRegistry));
    return runDays(site, BACKFILL_DAY, () -> committed[site] / 2);
  }

  /** Lets {@code site} send its initial rows after the first epoch. */
  Outcome simulateLateSite(int site) {
    long rowCount = committed[site];
    committed[site] = 0;
    return runDays(site, 0, () -> rowCount);
  }

  static boolean isRegistry(String site) {
    return site.startsWith("registry-");
  }

  private Outcome runDays(int loadSite, int loadDay, LongSupplier countLoadRows) {
    List<BitSet> outageDays = Stream.generate(this::drawOutageDays).limit(sites.size()).toList();
    long expectedLoadDays = 0;
    int loadDays = -1;
    for (int day = 0; day < DAY_COUNT || loadDays < 0; day++) {
      checkState(day < MAX_DAY_COUNT, "The load is incomplete after %s days", day);
      int dayOfYear = day % DAY_COUNT;
      IntPredicate isLive = site -> !outageDays.get(site).get(dayOfYear);
      unsent[loadSite] += day == loadDay ? countLoadRows.getAsLong() : 0;
      for (int site = 0; site < sites.size(); site++) {
        boolean hasBacklog = unsent[site] > 0;
        unsent[site] += drawRowCount(site, day, scenario.dailyRowCount());
        if (isLive.test(site) && unsent[site] > 0) {
          sendBatch(site, hasBacklog);
        }
      }
      boolean isLoading = day >= loadDay && unsent[loadSite] == 0 && loadDays < 0;
      if (isLoading && expectedLoadDays == 0) {
        expectedLoadDays =
            scenario.intervalDays()
                * createPolicy().estimateIntervalCount(loadSite, deferred[loadSite]);
      }
      if ((day + 1) % scenario.intervalDays() == 0) {
        cutEpoch(day, isLive);
      }
      if (isLoading && deferred[loadSite] + acknowledged[loadSite] == 0) {
        loadDays = day - loadDay;
      }
    }
    return new Outcome(
        mixes, 100.0 * deferredDailyBatchCount / dailyBatchCount, expectedLoadDays, loadDays);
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

  private void sendBatch(int site, boolean hasBacklog) {
    committed[site] += unsent[site];
    recentlyCommitted[site] += unsent[site];
    boolean isUsual = createPolicy().isUsualBatch(site, unsent[site], acknowledged[site]);
    (isUsual ? acknowledged : deferred)[site] += unsent[site];
    unsent[site] = 0;
    dailyBatchCount += hasBacklog ? 0 : 1;
    deferredDailyBatchCount += hasBacklog || isUsual ? 0 : 1;
  }

  private void cutEpoch(int day, IntPredicate isLive) {
    MixPolicy policy = createPolicy();
    long[] available = new long[sites.size()];
    Arrays.setAll(available, site -> acknowledged[site] + (isLive.test(site) ? deferred[site] : 0));
    long[] mix = policy.fillMix(acknowledged, available);
    if (!policy.listSingledOutSites(acknowledged, mix, isLive).isEmpty()) {
      intervalCount++;
      return;
    }
    mixes.add(new Mix(day, intervalCount, mix));
    recentRowCounts = policy.addMix(recentlyCommitted, mix);
    Arrays.setAll(deferred, site -> deferred[site] + acknowledged[site] - mix[site]);
    Arrays.fill(acknowledged, 0);
    Arrays.fill(recentlyCommitted, 0);
    intervalCount = 1;
  }

  private MixPolicy createPolicy() {
    return new MixPolicy(committed, recentRowCounts, intervalCount);
  }
}
