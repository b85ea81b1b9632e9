package org.ruvale.shuffler.epoch;

import com.google.common.primitives.Doubles;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The rule for mixes: <b>a site has at most 1.15 times its usual share of a mix</b>, because a
 * linker guesses a record's site with that precision. The usual share is that of the last 28
 * intervals, and at least 3/4 of the share of all records. Acknowledged rows wait until they
 * satisfy the rule, and whole deferred batches fill a mix up to it. Arrays are by site index. See
 * journal/decisions/epoch-schedule.md for the constants.
 */
public final class MixPolicy {
  static final int WINDOW_INTERVAL_COUNT = 28;
  private static final double MAX_SHARE_RATIO = 1.15;
  private static final double MIN_TOTAL_FRACTION = 0.75;

  /** A batch of up to this many rows is always acknowledged. */
  private static final int SMALL_ROW_COUNT = 2000;

  private final double[] totalShares;
  private final double[] recentShares;
  private final double[] publishedShares;
  private final boolean hasRecentRows;
  private final double rowsPerInterval;
  private final long intervalCount;

  /** The fraction of the window since the latest epoch. At 1, any composition is the usual one. */
  private final double mixWeight;

  /**
   * Creates the policy of the next epoch.
   *
   * @param recordCounts the records that each site has committed, deferred ones too
   * @param publishedRowCounts the rows in the latest epoch; for the first, {@code recordCounts}
   * @param recentRowCounts from {@link #addMix}. Without any, all records count as one window's
   * @param intervalCount the intervals since the latest epoch, at least 1
   */
  public MixPolicy(
      long[] recordCounts,
      long[] publishedRowCounts,
      List<Double> recentRowCounts,
      long intervalCount) {
    double[] totals = Arrays.stream(recordCounts).asDoubleStream().toArray();
    double[] recent = Arrays.copyOf(Doubles.toArray(recentRowCounts), totals.length);
    this.intervalCount = intervalCount;
    hasRecentRows = Arrays.stream(recent).sum() > 0;
    totalShares = computeShares(totals);
    recentShares = hasRecentRows ? computeShares(recent) : totalShares;
    publishedShares = computeShares(Arrays.stream(publishedRowCounts).asDoubleStream().toArray());
    rowsPerInterval = Arrays.stream(hasRecentRows ? recent : totals).sum() / WINDOW_INTERVAL_COUNT;
    mixWeight = Math.min(1, (double) intervalCount / WINDOW_INTERVAL_COUNT);
  }

  /** Creates the policy of a first epoch, or of a network whose records are all published. */
  MixPolicy(long[] recordCounts, List<Double> recentRowCounts, long intervalCount) {
    this(recordCounts, recordCounts, recentRowCounts, intervalCount);
  }

  /** Returns whether to acknowledge a batch after the site's waiting rows, or else to defer it. */
  public boolean isUsualBatch(int site, long rowCount, long waitingRowCount) {
    return rowCount <= SMALL_ROW_COUNT
        || waitingRowCount + rowCount <= getMaxUsualRows(site, intervalCount);
  }

  /** Returns whether a batch would be acknowledged by itself, right after an epoch. */
  boolean isOrdinaryBatch(int site, long rowCount) {
    return rowCount <= Math.max(SMALL_ROW_COUNT, getMaxUsualRows(site, 1));
  }

  /** Returns whether the latest epoch is older than the window of the usual shares. */
  boolean hasWindowElapsed() {
    return intervalCount >= WINDOW_INTERVAL_COUNT;
  }

  /** Returns the largest mix from {@code required} up to {@code available} that the rule allows. */
  public long[] fillMix(long[] required, long[] available) {
    double[] maxShares = computeMaxShares(required, _ -> true);
    long[] mix = available.clone();
    while (true) {
      long size = Arrays.stream(mix).sum();
      Arrays.setAll(
          mix,
          site -> Math.max(required[site], Math.min(mix[site], (long) (maxShares[site] * size))));
      if (Arrays.stream(mix).sum() == size) {
        return mix;
      }
    }
  }

  /**
   * Returns how many {@code withdrawn} records fit beside {@code mix}, which has {@code required}.
   */
  public long[] fitWithdrawals(long[] required, long[] mix, long[] withdrawn) {
    long[] counts = new long[mix.length];
    Arrays.setAll(counts, site -> mix[site] + withdrawn[site]);
    long[] allowed = fillMix(required, counts);
    Arrays.setAll(counts, site -> Math.max(0, allowed[site] - mix[site]));
    return counts;
  }

  /** Returns the sites whose {@code required} records break the rule in {@code mix}. */
  public List<Integer> listSingledOutSites(long[] required, long[] mix, IntPredicate isLive) {
    double[] maxShares = computeMaxShares(required, isLive);
    long size = Arrays.stream(mix).sum();
    return IntStream.range(0, mix.length)
        .filter(site -> required[site] > maxShares[site] * size)
        .boxed()
        .toList();
  }

  /**
   * Returns the window's rows after {@code mix}, given each site's rows committed since the last
   * one. Deferred rows count only a little: a lasting rise changes the shares, and a backfill not.
   */
  public List<Double> addMix(long[] committed, long[] mix) {
    long mixSize = Arrays.stream(mix).sum();
    double[] shares =
        computeWindowShares(
            mapSites(site ->
                Doubles.min(
                    (double) committed[site],
                    getMaxUsualRows(site, intervalCount),
                    1.3 * mix[site])));
    double weight = hasRecentRows ? mixWeight : 1;
    double volume = (1 - weight) * rowsPerInterval + weight * mixSize / intervalCount;
    return Doubles.asList(mapSites(site -> shares[site] * volume * WINDOW_INTERVAL_COUNT));
  }

  /** Allows for daily variation, but not for a backlog, which would postpone everybody's epoch. */
  private double getMaxUsualRows(int site, long elapsedIntervalCount) {
    double usualIntervalCount = 1.2 * elapsedIntervalCount + 2.5;
    // Without recent rows, a whole window is all of the site's records, as in a late first load.
    return Math.max(recentShares[site], totalShares[site])
        * rowsPerInterval
        * (hasRecentRows
            ? usualIntervalCount
            : Math.min(usualIntervalCount, WINDOW_INTERVAL_COUNT / 2.0));
  }

  /** The missing share of dead sites goes to the others, so that a failure postpones nothing. */
  private double[] computeMaxShares(long[] required, IntPredicate isLive) {
    double[] mixShares = computeShares(mapSites(site -> required[site]));
    double[] shares = computeWindowShares(mixShares);
    double liveShare =
        IntStream.range(0, shares.length).filter(isLive).mapToDouble(site -> shares[site]).sum();
    double liveMixShare =
        IntStream.range(0, shares.length).filter(isLive).mapToDouble(site -> mixShares[site]).sum();
    double scale = liveMixShare > liveShare ? Math.min(4, liveMixShare / liveShare) : 1;
    return mapSites(site -> computeMaxShare(scale * shares[site], scale * totalShares[site]));
  }

  /** The other sites keep a tenth of their share of all records, and 0.5%: no site is alone. */
  private static double computeMaxShare(double recentShare, double totalShare) {
    return Math.min(
        MAX_SHARE_RATIO * Math.max(recentShare, MIN_TOTAL_FRACTION * totalShare),
        1 - Math.max(0.005, (1 - totalShare) / 10));
  }

  private double[] computeWindowShares(double[] mix) {
    double[] mixShares = computeShares(mix);
    double weight = Arrays.stream(mix).sum() > 0 ? mixWeight : 0;
    double[] shares = hasRecentRows ? recentShares : estimateRecentShares(mixShares);
    return mapSites(site -> (1 - weight) * shares[site] + weight * mixShares[site]);
  }

  /**
   * Returns the shares of the published rows. Unpublished ones raise their site's, at the others'
   * expense, only as far as the mix has rows of it.
   */
  private double[] estimateRecentShares(double[] mixShares) {
    double[] rises =
        mapSites(site ->
            Math.max(0, Math.min(totalShares[site], mixShares[site]) - publishedShares[site]));
    double[] falls = mapSites(site -> Math.max(0, publishedShares[site] - totalShares[site]));
    double fallSum = Arrays.stream(falls).sum();
    double fraction = fallSum == 0 ? 0 : Arrays.stream(rises).sum() / fallSum;
    return mapSites(site -> publishedShares[site] + rises[site] - fraction * falls[site]);
  }

  private double[] mapSites(IntToDoubleFunction getValue) {
    return IntStream.range(0, totalShares.length).mapToDouble(getValue).toArray();
  }

  private static double[] computeShares(double[] counts) {
    double sum = Arrays.stream(counts).sum();
    return Arrays.stream(counts).map(count -> sum == 0 ? 0 : count / sum).toArray();
  }
}
