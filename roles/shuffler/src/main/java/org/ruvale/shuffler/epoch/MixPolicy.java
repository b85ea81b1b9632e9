package org.ruvale.shuffler.epoch;

import com.google.common.primitives.Doubles;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.ruvale.shuffler.ledger.Generation;

/**
 * Which mixes are safe. A linker who knows a mix's composition guesses a record's site with a
 * precision of that site's share, so a mix must have about the network's usual composition. See
 * journal/epoch-schedule.md.
 *
 * @param publishedRowCounts each site's rows in the latest epoch
 * @param recentRowCounts each site's rows in the recent mixes; see {@link #addMix}
 */
public record MixPolicy(List<Integer> publishedRowCounts, List<Double> recentRowCounts) {
  /** Selects the limit of a site's share of a mix, as a multiple of its usual share. */
  public enum MixType {
    /** The acknowledged rows at a scheduled time. A rejected mix grows until it is accepted. */
    SCHEDULED(1.2),
    /**
     * The same at an interval of a week, whose volumes vary less and whose postponement is long.
     */
    WEEKLY(1.5),
    /** The rows since the start of a relink: at most one interval's. A rejection repeats it. */
    AFTER_RELINK(1.5),
    /** The same while a bulk batch waits, which is rare and is due within two intervals. */
    AFTER_BULK_RELINK(2);

    private final double maxShareRatio;

    MixType(double maxShareRatio) {
      this.maxShareRatio = maxShareRatio;
    }

    /** Returns the type of the scheduled mixes at {@code epochInterval}. */
    public static MixType selectScheduledType(Duration epochInterval) {
      return epochInterval.toDays() < 7 ? SCHEDULED : WEEKLY;
    }
  }

  /** Volumes up to this vary too much for {@code maxShareRatio}, and are never a bulk batch. */
  private static final int SMALL_ROW_COUNT = 2000;

  /** The usual share that the sites of a mix must have together, for any relaxed limit. */
  private static final double MIN_PRESENT_SHARE = 0.25;

  /**
   * In a first epoch with all sites, each other site takes this from a site's usual share at least.
   */
  private static final double MIN_FIRST_SHARE = 0.015;

  private static final double DECAY_PER_EPOCH = 3.0 / 4;

  /** The fraction of the first epoch's rows that counts as recent. */
  private static final double INITIAL_RECENT_FRACTION = 1.0 / 16;

  /** A postponed mix is hidden in a relink after so many intervals, or once it has so many rows. */
  private static final int MAX_POSTPONED_INTERVAL_COUNT = 10;

  private static final double MAX_POSTPONED_ROW_FRACTION = 0.07;

  /** Returns whether a batch is too large for a scheduled mix: a backfill or a late first load. */
  public static boolean isBulkBatch(long rowCount, long earlierRowCount) {
    return rowCount > Math.max(SMALL_ROW_COUNT, earlierRowCount / 10);
  }

  /**
   * Returns the indexes of the sites that have a larger share of a mix than {@code type} allows, or
   * leave the others less than a third of theirs. A small volume is subject to the second limit
   * only.
   *
   * @param recordCounts each site's records in the mix
   * @param isLive selects the sites that could have sent rows; the others have no usual share
   */
  public List<Integer> listSingledOutSites(
      MixType type, List<Long> recordCounts, IntPredicate isLive) {
    double mixSize = recordCounts.stream().mapToLong(Long::longValue).sum();
    IntPredicate isPresent = site -> recordCounts.get(site) > 0;
    double[] shares = computeUsualShares(recordCounts, mixSize);
    double liveShare =
        Math.clamp(1 - sumShares(shares, isLive.or(isPresent).negate()), MIN_PRESENT_SHARE, 1);
    boolean hasEnoughSites = sumShares(shares, isPresent) >= MIN_PRESENT_SHARE;
    return IntStream.range(0, shares.length)
        .filter(site -> {
          long count = recordCounts.get(site);
          double usualShare = Math.min(1, shares[site] / liveShare);
          boolean isExempt = isFirstMix() || (count <= SMALL_ROW_COUNT && hasEnoughSites);
          return count > 0
              && (count == mixSize
                  || mixSize - count < mixSize * (1 - usualShare) / 3
                  || (!isExempt && count > mixSize * usualShare * type.maxShareRatio));
        })
        .boxed()
        .toList();
  }

  /**
   * Returns whether a postponed mix is to be hidden in a relink instead of waiting for more rows.
   * The rows of a single site always wait.
   */
  public boolean isRelinkDue(List<Long> rowCounts, long postponedIntervalCount) {
    return !isFirstMix()
        && rowCounts.stream().filter(count -> count > 0).count() > 1
        && (postponedIntervalCount >= MAX_POSTPONED_INTERVAL_COUNT
            || rowCounts.stream().mapToLong(Long::longValue).sum()
                >= MAX_POSTPONED_ROW_FRACTION * Generation.sumRowCounts(publishedRowCounts));
  }

  /** Returns the recent row counts after an epoch with these acknowledged rows. */
  public List<Double> addMix(List<Long> rowCounts) {
    double[] recent = estimateRecentRowCounts();
    return IntStream.range(0, rowCounts.size())
        .mapToObj(site ->
            publishedRowCounts.get(site) == 0
                ? 0
                : DECAY_PER_EPOCH * recent[site] + rowCounts.get(site))
        .toList();
  }

  /**
   * A site's usual share is its share of the recent rows, but at least half of its share of all
   * rows.
   */
  private double[] computeUsualShares(List<Long> recordCounts, double mixSize) {
    if (isFirstMix()) {
      boolean hasAllSites = !recordCounts.contains(0L);
      double maxShare = Math.max(0.5, 1 - MIN_FIRST_SHARE * (recordCounts.size() - 1));
      return recordCounts.stream()
          .mapToDouble(count -> hasAllSites ? Math.min(maxShare, count / mixSize) : 0)
          .toArray();
    }
    double publishedTotal = Generation.sumRowCounts(publishedRowCounts);
    double[] recent = estimateRecentRowCounts();
    double recentTotal = Arrays.stream(recent).sum();
    return IntStream.range(0, recordCounts.size())
        .mapToDouble(site ->
            Math.max(recent[site] / recentTotal, publishedRowCounts.get(site) / publishedTotal / 2))
        .toArray();
  }

  /**
   * A site without recent rows, as after its first load, gets them in proportion to all its rows.
   */
  private double[] estimateRecentRowCounts() {
    double[] recent = Arrays.copyOf(Doubles.toArray(recentRowCounts), publishedRowCounts.size());
    double knownRowCount =
        IntStream.range(0, recent.length)
            .filter(site -> recent[site] > 0)
            .mapToDouble(publishedRowCounts::get)
            .sum();
    double scale =
        knownRowCount == 0 ? INITIAL_RECENT_FRACTION : Arrays.stream(recent).sum() / knownRowCount;
    Arrays.setAll(
        recent, site -> recent[site] > 0 ? recent[site] : scale * publishedRowCounts.get(site));
    return recent;
  }

  private boolean isFirstMix() {
    return Generation.sumRowCounts(publishedRowCounts) == 0;
  }

  private static double sumShares(double[] shares, IntPredicate isSelected) {
    return IntStream.range(0, shares.length)
        .filter(isSelected)
        .mapToDouble(site -> shares[site])
        .sum();
  }
}
