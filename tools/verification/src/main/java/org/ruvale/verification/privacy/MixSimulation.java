package org.ruvale.verification.privacy;

import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.shuffler.epoch.MixPolicy;

/**
 * A year of epochs under the shufflers' {@link MixPolicy}. Each batch has 0.5 to 1.5 times its
 * site's mean. On weekends, hospitals send 40% of that and registries nothing. Each site has two
 * outages of up to a week, after which it sends its backlog. One registry sends a backfill.
 */
final class MixSimulation {
  private static final int DAY_COUNT = 365;

  /** The standard network's 42M rows, as days of its 250,000 new rows. */
  static final int INITIAL_DAY_COUNT = 168;

  private static final int OUTAGE_COUNT = 2;
  private static final int MAX_OUTAGE_DAYS = 7;
  private static final int BACKFILL_DAY = 180;

  /** A linker recognizes one in so many of a relink's new records; see {@link RelinkInference}. */
  private static final int RELINK_DILUTION = 3;

  private final List<String> sites;
  private final double[] shares;
  private final RandomGenerator random;
  private final List<long[]> mixes = new ArrayList<>();
  private final IntArrayList postponements = new IntArrayList();

  // Each site's rows: not sent yet, behind a bulk batch, acknowledged, and published.
  private final long[] unsent;
  private final long[] deferred;
  private final long[] acknowledged;
  private final long[] published;
  private final long[] unrecognized;
  private List<Double> recentRowCounts = List.of();
  private int postponedCount;
  private int epochCount;
  private int relinkCount;
  private int backfillWaitDays;

  /**
   * What the linkers saw, and what it cost.
   *
   * @param mixes each site's rows in each mix. Of a postponed mix in a relink, those that a linker
   *     recognizes; the rest of all such mixes is one more. The backfill is left out
   * @param postponements for each scheduled time, the number of intervals until an epoch
   */
  record Year(
      List<long[]> mixes,
      int[] postponements,
      int epochCount,
      int relinkCount,
      int backfillWaitDays) {}

  private MixSimulation(List<String> sites, double[] shares, long seed) {
    this.sites = sites;
    this.shares = shares;
    random = new SplittableRandom(seed);
    unsent = new long[sites.size()];
    deferred = new long[sites.size()];
    acknowledged = new long[sites.size()];
    published = new long[sites.size()];
    unrecognized = new long[sites.size()];
  }

  /** Simulates sites with these {@code shares} of {@code dailyRowCount} rows a day. */
  static Year simulateYear(
      List<String> sites, double[] shares, long dailyRowCount, int intervalDays, long seed) {
    return new MixSimulation(sites, shares, seed).runDays(dailyRowCount, intervalDays);
  }

  static boolean isRegistry(String site) {
    return site.startsWith("registry-");
  }

  private Year runDays(long dailyRowCount, int intervalDays) {
    Arrays.setAll(published, site -> Math.round(shares[site] * dailyRowCount * INITIAL_DAY_COUNT));
    List<BitSet> outageDays = Stream.generate(this::drawOutageDays).limit(sites.size()).toList();
    int backfillSite = Math.max(0, Iterables.indexOf(sites, MixSimulation::isRegistry));
    for (int day = 0; day < DAY_COUNT; day++) {
      int today = day;
      IntPredicate isLive = site -> !outageDays.get(site).get(today);
      for (int site = 0; site < sites.size(); site++) {
        unsent[site] += drawRowCount(site, day, dailyRowCount);
        if (day == BACKFILL_DAY && site == backfillSite) {
          unsent[site] += published[site] / 2;
        }
        if (isLive.test(site)) {
          sendBatch(site);
        }
      }
      if ((day + 1) % intervalDays == 0) {
        cutEpoch(isLive);
      }
      backfillWaitDays += deferred[backfillSite] > 0 ? 1 : 0;
    }
    mixes.add(unrecognized);
    return new Year(mixes, postponements.toIntArray(), epochCount, relinkCount, backfillWaitDays);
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

  private void sendBatch(int site) {
    boolean isDeferred =
        deferred[site] > 0
            || MixPolicy.isBulkBatch(unsent[site], published[site] + acknowledged[site]);
    (isDeferred ? deferred : acknowledged)[site] += unsent[site];
    unsent[site] = 0;
  }

  /** A relink is taken to end before the next batch. It needs all sites. */
  private void cutEpoch(IntPredicate isLive) {
    MixPolicy policy =
        new MixPolicy(
            Arrays.stream(published).mapToObj(Math::toIntExact).toList(), recentRowCounts);
    List<Long> rowCounts = Arrays.stream(acknowledged).boxed().toList();
    boolean isMixed = policy.listSingledOutSites(rowCounts, isLive).isEmpty();
    boolean isRelinked =
        IntStream.range(0, sites.size()).allMatch(isLive)
            && (Arrays.stream(deferred).sum() > 0
                || (!isMixed && policy.isRelinkDue(rowCounts, postponedCount)));
    if (isMixed) {
      mixes.add(acknowledged.clone());
    } else if (isRelinked) {
      mixes.add(Arrays.stream(acknowledged).map(count -> count / RELINK_DILUTION).toArray());
      Arrays.setAll(
          unrecognized, site -> unrecognized[site] + acknowledged[site] - mixes.getLast()[site]);
    }
    if (isRelinked) {
      relinkCount++;
      publishRows(deferred);
    }
    if (isMixed || isRelinked) {
      epochCount++;
      recentRowCounts = policy.addMix(rowCounts);
      publishRows(acknowledged);
      IntStream.rangeClosed(0, postponedCount).forEach(postponements::add);
      postponedCount = 0;
    } else {
      postponedCount++;
    }
  }

  private void publishRows(long[] rowCounts) {
    Arrays.setAll(published, site -> published[site] + rowCounts[site]);
    Arrays.fill(rowCounts, 0);
  }
}
