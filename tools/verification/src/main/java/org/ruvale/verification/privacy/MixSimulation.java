package org.ruvale.verification.privacy;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.shuffler.epoch.MixPolicy;
import org.ruvale.shuffler.epoch.MixPolicy.MixType;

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
  private final Scenario scenario;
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

  /** Each site's unpublished rows in the running relink, if there is one. */
  private @Nullable Relink relink;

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
   * @param relinkCount includes the relinks that were repeated
   */
  record Year(
      List<long[]> mixes,
      int[] postponements,
      int epochCount,
      int relinkCount,
      int backfillWaitDays) {}

  /**
   * The traffic and the schedule.
   *
   * @param hasBatchesDuringRelinks if true, each relink waits for the next scheduled time, and the
   *     rows of that interval form one more mix. If false, it ends before the next batch
   */
  record Scenario(long dailyRowCount, int intervalDays, boolean hasBatchesDuringRelinks) {}

  private record Relink(long[] acknowledged, long[] deferred) {}

  private MixSimulation(List<String> sites, double[] shares, Scenario scenario, long seed) {
    this.scenario = scenario;
    this.sites = sites;
    this.shares = shares;
    random = new SplittableRandom(seed);
    unsent = new long[sites.size()];
    deferred = new long[sites.size()];
    acknowledged = new long[sites.size()];
    published = new long[sites.size()];
    unrecognized = new long[sites.size()];
  }

  /** Simulates sites with these {@code shares} of the scenario's rows. */
  static Year simulateYear(List<String> sites, double[] shares, Scenario scenario, long seed) {
    return new MixSimulation(sites, shares, scenario, seed).runDays();
  }

  static boolean isRegistry(String site) {
    return site.startsWith("registry-");
  }

  private Year runDays() {
    long dailyRowCount = scenario.dailyRowCount();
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
      if ((day + 1) % scenario.intervalDays() == 0) {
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

  private void cutEpoch(IntPredicate isLive) {
    if (finishRelink(isLive)) {
      return;
    }
    MixType type = MixType.selectScheduledType(Duration.ofDays(scenario.intervalDays()));
    boolean isMixed = isAccepted(type, acknowledged, isLive);
    if (isMixed) {
      mixes.add(acknowledged.clone());
      publishEpoch();
    }
    if (IntStream.range(0, sites.size()).allMatch(isLive)
        && (hasBulkBatch()
            || createPolicy().isRelinkDue(Longs.asList(acknowledged), postponedCount))) {
      relinkCount++;
      relink = new Relink(acknowledged.clone(), deferred.clone());
    }
    boolean isRelinked = !scenario.hasBatchesDuringRelinks() && finishRelink(isLive);
    if (!isMixed && !isRelinked) {
      postponedCount++;
    }
  }

  /**
   * Ends the running relink, and returns whether it was published with the rows since its start.
   */
  private boolean finishRelink(IntPredicate isLive) {
    Relink finished = relink;
    relink = null;
    if (finished == null) {
      return false;
    }
    long[] lastMix = new long[sites.size()];
    Arrays.setAll(
        lastMix,
        site ->
            acknowledged[site]
                - finished.acknowledged()[site]
                + deferred[site]
                - finished.deferred()[site]);
    MixType type = hasBulkBatch() ? MixType.AFTER_BULK_RELINK : MixType.AFTER_RELINK;
    if (!isAccepted(type, lastMix, isLive)) {
      return false;
    }
    long[] recognized =
        Arrays.stream(finished.acknowledged()).map(count -> count / RELINK_DILUTION).toArray();
    Arrays.setAll(
        unrecognized,
        site -> unrecognized[site] + finished.acknowledged()[site] - recognized[site]);
    mixes.addAll(List.of(recognized, lastMix));
    publishEpoch();
    publishRows(deferred);
    return true;
  }

  private boolean hasBulkBatch() {
    return Arrays.stream(deferred).sum() > 0;
  }

  private boolean isAccepted(MixType type, long[] rowCounts, IntPredicate isLive) {
    return createPolicy().listSingledOutSites(type, Longs.asList(rowCounts), isLive).isEmpty();
  }

  private MixPolicy createPolicy() {
    return new MixPolicy(
        Arrays.stream(published).mapToObj(Math::toIntExact).toList(), recentRowCounts);
  }

  private void publishEpoch() {
    epochCount++;
    recentRowCounts = createPolicy().addMix(Longs.asList(acknowledged));
    publishRows(acknowledged);
    IntStream.rangeClosed(0, postponedCount).forEach(postponements::add);
    postponedCount = 0;
  }

  private void publishRows(long[] rowCounts) {
    Arrays.setAll(published, site -> published[site] + rowCounts[site]);
    Arrays.fill(rowCounts, 0);
  }
}
