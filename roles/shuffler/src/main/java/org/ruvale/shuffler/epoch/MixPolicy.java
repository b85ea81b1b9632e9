package org.ruvale.shuffler.epoch;

import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The rule for mixes. A mix <i>covers</i> a site if <b>the odds that one of its records is the
 * site's are at most {@link #MAX_ODDS_RATIO} times the site's usual odds</b>. The limit on a site's
 * records only rises with the other sites' records, so a covered batch stays covered until the cut.
 * Arrays and lists are by site index. See journal/decisions/acknowledge-when-covered.md.
 */
public final class MixPolicy {
  /** Chosen with {@code ruvale evaluate privacy}; the journal has the alternatives. */
  private static final double MAX_ODDS_RATIO = 2.5;

  /** The other sites keep 0.5% of a mix, so that a test row does not cover a first load. */
  private static final double MAX_ODDS = 199;

  private static final int WINDOW_EPOCH_COUNT = 28;

  private final long[] publishedCounts;
  private final double[] recentCounts;
  private final long publishedSum;
  private final double recentSum;

  /**
   * A committed batch.
   *
   * @param requiredSequences the site's other committed batches without which no epoch may have it
   * @param isExempt whether the site's mix delay is over for this batch
   */
  public record Candidate(
      long sequence, MixCounts counts, List<Long> requiredSequences, boolean isExempt) {}

  /**
   * Creates the policy of the pending mix.
   *
   * @param publishedCounts the records that each site has added, up to the previous mix
   * @param recentCounts from {@link #addMix}; empty before the second epoch
   */
  public MixPolicy(long[] publishedCounts, List<Double> recentCounts) {
    this.publishedCounts = publishedCounts.clone();
    this.recentCounts = Arrays.copyOf(Doubles.toArray(recentCounts), publishedCounts.length);
    publishedSum = Arrays.stream(publishedCounts).sum();
    recentSum = Arrays.stream(this.recentCounts).sum();
  }

  /** Returns the most records of each site that the other sites' records in {@code mix} cover. */
  public long[] computeLimits(List<MixCounts> mix) {
    long coverSum = MixCounts.sumCounts(mix).coverCount();
    return IntStream.range(0, mix.size())
        .mapToLong(site -> computeLimit(site, coverSum - mix.get(site).coverCount()))
        .toArray();
  }

  /**
   * Returns how many further added records of other sites {@code mix} needs, to cover {@code
   * recordCount} further records of {@code site}; nothing if no number is enough.
   */
  OptionalLong countMissingCover(List<MixCounts> mix, int site, long recordCount) {
    long coverCount = MixCounts.sumCounts(mix).coverCount() - mix.get(site).coverCount();
    long requiredLimit = mix.get(site).recordCount() + recordCount;
    long low = 0;
    long high = Integer.MAX_VALUE;
    while (low < high) {
      long middle = (low + high) / 2;
      if (computeLimit(site, coverCount + middle) >= requiredLimit) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low < Integer.MAX_VALUE ? OptionalLong.of(low) : OptionalLong.empty();
  }

  /** Returns the limits if each withdrawal takes back a record that {@code mix} would add. */
  long[] computeLimitsAfterWithdrawals(List<MixCounts> mix) {
    return computeLimits(
        Lists.transform(
            mix,
            counts ->
                new MixCounts(
                    counts.recordCount(),
                    Math.max(0, counts.coverCount() - counts.withdrawalCount()),
                    0)));
  }

  /** Returns whether a site's cover in {@code mix} can need records that {@code mix} withdraws. */
  boolean needsWithdrawnRecords(List<MixCounts> mix) {
    long[] limits = computeLimits(mix);
    long[] limitsAfterWithdrawals = computeLimitsAfterWithdrawals(mix);
    return IntStream.range(0, limits.length)
        .anyMatch(site ->
            limitsAfterWithdrawals[site] < Math.min(mix.get(site).recordCount(), limits[site]));
  }

  /** Returns how many withdrawals of each site the linkers may receive beside {@code mix}. */
  long[] countDisclosableWithdrawals(List<MixCounts> mix) {
    long[] limits = computeLimitsAfterWithdrawals(mix);
    return IntStream.range(0, limits.length)
        .mapToLong(site -> Math.max(0, limits[site] - mix.get(site).recordCount()))
        .toArray();
  }

  /**
   * Returns the {@code candidates} that {@code pendingMix} covers once they have all joined it.
   * Each site's are tried oldest first, and one that does not fit holds no later one.
   */
  public List<List<Candidate>> selectCoveredBatches(
      List<MixCounts> pendingMix, List<List<Candidate>> candidates) {
    long[] limits = new long[pendingMix.size()];
    Arrays.fill(limits, Long.MAX_VALUE);
    while (true) {
      List<List<Candidate>> selection = new ArrayList<>();
      List<MixCounts> mix = new ArrayList<>();
      for (int site = 0; site < limits.length; site++) {
        MixCounts pending = pendingMix.get(site);
        selection.add(fitBatches(candidates.get(site), limits[site] - pending.recordCount()));
        mix.add(pending.addCounts(sumBatches(selection.getLast())));
      }
      long[] previousLimits = limits.clone();
      long[] mixLimits = computeLimits(mix);
      Arrays.setAll(limits, site -> Math.min(limits[site], mixLimits[site]));
      if (Arrays.equals(limits, previousLimits)) {
        return selection;
      }
    }
  }

  /**
   * Returns the recent counts after an epoch with {@code mix}. Only covered records count, so a
   * lasting rise of a site's volume changes its usual odds, and a backfill hardly does.
   */
  public List<Double> addMix(List<MixCounts> mix) {
    long[] limits = computeLimits(mix);
    double[] counts = new double[limits.length];
    Arrays.setAll(counts, site -> Math.min(mix.get(site).recordCount(), limits[site]));
    double mixSum = Arrays.stream(counts).sum();
    if (mixSum == 0 || publishedSum == 0) {
      return recentSum == 0 ? List.of() : Doubles.asList(recentCounts.clone());
    }
    return IntStream.range(0, counts.length)
        .mapToObj(site -> {
          // A window without history has this mix's size and the published records' composition.
          double meanCount =
              recentSum > 0
                  ? recentCounts[site] / WINDOW_EPOCH_COUNT
                  : mixSum * publishedCounts[site] / publishedSum;
          return (WINDOW_EPOCH_COUNT - 1) * meanCount + counts[site];
        })
        .toList();
  }

  public static MixCounts sumBatches(List<Candidate> batches) {
    return MixCounts.sumCounts(Lists.transform(batches, Candidate::counts));
  }

  /**
   * The usual odds are those of the recent mixes, or of the published records. A waiting batch
   * changes no site's limit, not even that of its own.
   */
  private long computeLimit(int site, long coverCount) {
    long otherCount = publishedSum - publishedCounts[site] + coverCount;
    if (coverCount == 0) {
      return 0;
    }
    // A first load defines its site's odds, against all other records after this mix. They are
    // within the ratio of its odds in the mix, at any size, if the mix has enough of those records.
    if (publishedCounts[site] == 0 && MAX_ODDS_RATIO * coverCount >= otherCount) {
      return (long) (coverCount * MAX_ODDS);
    }
    double totalOdds = (double) publishedCounts[site] / otherCount;
    double otherRecentCount = recentSum - recentCounts[site];
    double recentOdds = otherRecentCount > 0 ? recentCounts[site] / otherRecentCount : 0;
    return (long)
        (coverCount * Math.min(MAX_ODDS, MAX_ODDS_RATIO * Math.max(totalOdds, recentOdds)));
  }

  private static List<Candidate> fitBatches(List<Candidate> candidates, long maxRecordCount) {
    List<Candidate> batches = new ArrayList<>();
    Set<Long> sequences = new HashSet<>();
    long remainingCount = maxRecordCount;
    for (Candidate batch : candidates) {
      long recordCount = batch.counts().recordCount();
      if ((batch.isExempt() || recordCount == 0 || recordCount <= remainingCount)
          && sequences.containsAll(batch.requiredSequences())) {
        batches.add(batch);
        sequences.add(batch.sequence());
        remainingCount -= recordCount;
      }
    }
    return batches;
  }
}
