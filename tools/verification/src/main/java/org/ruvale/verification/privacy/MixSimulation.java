package org.ruvale.verification.privacy;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.shuffler.epoch.MixCounts;
import org.ruvale.shuffler.epoch.MixPolicy;
import org.ruvale.shuffler.epoch.MixPolicy.Candidate;

/**
 * Epochs under the shufflers' {@link MixPolicy}, without any mix delay. The sites upload in a
 * random order each day, and each batch has 0.5 to 1.5 times its site's mean. On weekends,
 * hospitals send 40% of that and registries nothing. Each site has two outages a year, of up to a
 * week, after which it sends each day's file. One registry sends a backfill.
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
  private final List<long[]> mixes = new ArrayList<>();
  private final long[] publishedCounts;
  private final List<MixCounts> pendingMix;
  private final List<List<Candidate>> committedBatches = new ArrayList<>();

  /** The day of the upload of each batch with one day's rows that is not acknowledged yet. */
  private final Map<Long, Integer> uploadDays = new HashMap<>();

  private List<Double> recentCounts = List.of();
  private final Set<Long> ordinarySequences = new HashSet<>();
  private int promptOrdinaryCount;
  private int dailyBatchCount;
  private int promptBatchCount;
  private int maxDeferredDays;
  private long nextSequence;

  /**
   * What the linkers saw in a year.
   *
   * @param mixes each site's rows in each epoch
   * @param ordinaryPromptPercent the daily batches outside an outage's backlog that were in the
   *     first epoch after their upload
   * @param promptPercent the same of all daily batches
   * @param maxDeferredDays the longest wait of those for an acknowledgement, up to the year's end
   */
  record Outcome(
      List<long[]> mixes,
      double ordinaryPromptPercent,
      double promptPercent,
      int maxDeferredDays) {}

  /**
   * The traffic and the schedule.
   *
   * @param siteCount the population's sites are repeated up to so many
   */
  record Scenario(int siteCount, long dailyRowCount, int intervalDays) {}

  /** Prepares one run, of sites with these {@code shares} of the scenario's rows. */
  MixSimulation(List<String> sites, double[] shares, Scenario scenario, long seed) {
    this.scenario = scenario;
    this.sites = sites;
    this.shares = shares;
    random = new SplittableRandom(seed);
    publishedCounts =
        Arrays.stream(shares)
            .mapToLong(share -> Math.round(share * scenario.dailyRowCount() * INITIAL_DAY_COUNT))
            .toArray();
    pendingMix = new ArrayList<>(Collections.nCopies(sites.size(), MixCounts.ZERO));
    sites.forEach(_ -> committedBatches.add(new ArrayList<>()));
  }

  /** Runs a year, in which the first registry sends a backfill of half its rows. */
  Outcome simulateYear() {
    int backfillSite = Math.max(0, Iterables.indexOf(sites, MixSimulation::isRegistry));
    List<BitSet> outageDays = Stream.generate(this::drawOutageDays).limit(sites.size()).toList();
    ListMultimap<Integer, Long> unsentRowCounts = ArrayListMultimap.create();
    List<Integer> uploadOrder = new ArrayList<>(IntStream.range(0, sites.size()).boxed().toList());
    for (int day = 0; day < DAY_COUNT; day++) {
      int today = day;
      IntPredicate isLive = site -> !outageDays.get(site).get(today);
      if (day == BACKFILL_DAY) {
        commitBatch(backfillSite, publishedCounts[backfillSite] / 2);
      }
      Collections.shuffle(uploadOrder, Random.from(random));
      for (int site : uploadOrder) {
        unsentRowCounts.put(site, drawRowCount(site, day));
        if (isLive.test(site)) {
          List<Long> rowCounts = unsentRowCounts.removeAll(site);
          for (long rowCount : rowCounts) {
            if (rowCount > 0) {
              if (rowCounts.size() == 1) {
                ordinarySequences.add(nextSequence);
              }
              uploadDays.put(nextSequence, day);
              dailyBatchCount++;
              commitBatch(site, rowCount);
            }
          }
          acknowledgeBatches(day, isLive);
        }
      }
      if ((day + 1) % scenario.intervalDays() == 0) {
        cutEpoch();
      }
      uploadDays
          .values()
          .forEach(uploadDay -> maxDeferredDays = Math.max(maxDeferredDays, today + 1 - uploadDay));
    }
    return new Outcome(
        mixes,
        100.0 * promptOrdinaryCount / ordinarySequences.size(),
        100.0 * promptBatchCount / dailyBatchCount,
        maxDeferredDays);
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

  private long drawRowCount(int site, int day) {
    double weekendFactor = isRegistry(sites.get(site)) ? 0 : 0.4;
    double factor = (day % 7 < 5 ? 1 : weekendFactor) * 7 / (5 + 2 * weekendFactor);
    return Math.round(
        shares[site] * scenario.dailyRowCount() * factor * random.nextDouble(0.5, 1.5));
  }

  private void commitBatch(int site, long rowCount) {
    committedBatches
        .get(site)
        .add(new Candidate(nextSequence++, new MixCounts(rowCount, rowCount, 0), List.of(), false));
  }

  private void acknowledgeBatches(int day, IntPredicate isLive) {
    List<List<Candidate>> covered =
        createPolicy()
            .selectCoveredBatches(
                pendingMix,
                IntStream.range(0, sites.size())
                    .mapToObj(site ->
                        isLive.test(site) ? committedBatches.get(site) : List.<Candidate>of())
                    .toList());
    for (int site = 0; site < sites.size(); site++) {
      for (Candidate batch : covered.get(site)) {
        committedBatches.get(site).remove(batch);
        pendingMix.set(site, pendingMix.get(site).addCounts(batch.counts()));
        Integer uploadDay = uploadDays.remove(batch.sequence());
        if (uploadDay != null
            && uploadDay / scenario.intervalDays() == day / scenario.intervalDays()) {
          promptBatchCount++;
          promptOrdinaryCount += ordinarySequences.contains(batch.sequence()) ? 1 : 0;
        }
      }
    }
  }

  private void cutEpoch() {
    long[] mix = pendingMix.stream().mapToLong(MixCounts::recordCount).toArray();
    if (Arrays.stream(mix).sum() > 0) {
      mixes.add(mix);
      recentCounts = createPolicy().addMix(pendingMix);
      Arrays.setAll(publishedCounts, site -> publishedCounts[site] + mix[site]);
      Collections.fill(pendingMix, MixCounts.ZERO);
    }
  }

  private MixPolicy createPolicy() {
    return new MixPolicy(publishedCounts, recentCounts);
  }
}
