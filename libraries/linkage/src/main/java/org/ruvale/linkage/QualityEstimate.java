package org.ruvale.linkage;

import com.google.common.primitives.Doubles;
import java.util.Arrays;
import org.ruvale.linkage.LinkageStatistics.Counter;

/**
 * The quality of the links, estimated without labels. Pairs that share no block are never seen, so
 * their number is extrapolated from the pairs that were only just found. The weights are empirical;
 * see {@code journal/decisions/linkage-estimates.md}.
 *
 * @param precision the share of linked pairs of records that are one person
 * @param recall the share of one person's pairs of records that are linked
 * @param personCountError linked persons divided by true persons, minus 1
 */
public record QualityEstimate(double precision, double recall, double personCountError) {
  // Missed pairs grow with the pairs that one block only just found, and with the probable pairs
  // that the model only just rejected.
  private static final double NEAR_MISS_WEIGHT = 40;
  private static final double REJECTED_EXPONENT = 0.75;

  /** The lost records for each record that shares a block with only one other of its cluster. */
  private static final double LEAF_WEIGHT = 0.5;

  /**
   * Above these odds, exact duplicates have usually been removed, so errors are not independent.
   */
  private static final double MAX_ERROR_ODDS = 1.5;

  /** Shrinks the odds of a small sample. */
  private static final double PRIOR_EXACT_PAIRS = 30;

  /** Rarer patterns of missing fields have too few records to be the reference. */
  private static final double MIN_REFERENCE_SHARE = 0.1;

  /** Bounds the person-count error where the recall is too low to extrapolate. */
  private static final double MAX_CLUSTERS_PER_PERSON = 4;

  /** Where no pair has a street address, each observed loss implies this much unobserved loss. */
  private static final double SPARSE_LOSS_EXPONENT = 0.5;

  /** The share of pairs across a change of family name, if the blocks find those of rare names. */
  private static final double FAMILY_CHANGE_SHARE = 0.04;

  public static QualityEstimate estimateQuality(LinkageStatistics statistics, LinkageModel model) {
    double pairCount = (double) statistics.getCount(Counter.LINKED_PAIRS);
    if (pairCount == 0) {
      return new QualityEstimate(1, 1, 0);
    }
    double recordCount = (double) statistics.getCappedRecordCount();
    double clusterCount = (double) statistics.getClusterCount();
    double namesakeMerges =
        model.getNetworkSize().small() ? 0 : SurnameSkew.estimateFalseMerges(statistics);
    double falseShare =
        (statistics.getExpected(Counter.EXPECTED_FALSE_PAIRS)
                + namesakeMerges * Math.pow(recordCount / clusterCount, 2))
            / pairCount;
    NetworkSize size = model.getNetworkSize();
    double observedRecall = 1 / (1 + estimateMissedRatio(statistics, pairCount, size));
    double recall =
        size.small() ? observedRecall : discountSparsePairs(observedRecall, statistics, pairCount);
    double mergeCount = recordCount - clusterCount;
    // A lost record costs one merge, and a large cluster twice as large a share of its pairs.
    double mergeRecall = Math.pow(recall, (1 + Math.min(1, mergeCount / pairCount)) / 2);
    double dueMerges =
        (mergeCount - statistics.getExpected(Counter.EXPECTED_FALSE_MERGES) - namesakeMerges)
            / mergeRecall;
    double personCount = Math.max(recordCount - dueMerges, clusterCount / MAX_CLUSTERS_PER_PERSON);
    return new QualityEstimate(Math.max(0, 1 - falseShare), recall, clusterCount / personCount - 1);
  }

  /**
   * Without a street address or an identifier, a large network's blocks find an error or a new
   * family name only beside a rare name. Those pairs leave too few near misses to extrapolate from.
   */
  private static double discountSparsePairs(
      double recall, LinkageStatistics statistics, double pairCount) {
    double sparseShare =
        (double) statistics.getCount(Counter.SPARSE_PAIRS)
            / Math.max(1, statistics.getCount(Counter.BLOCKED_PAIRS));
    // A cluster's other pairs connect most sparse ones, unless nearly all are sparse.
    double weight = sparseShare * sparseShare;
    double changeShare = (double) statistics.getCount(Counter.FAMILY_CHANGE_PAIRS) / pairCount;
    // Changes beside a common given name are missed too, and are about as many.
    double missedChangeRatio = 2 * Math.max(0, FAMILY_CHANGE_SHARE - changeShare);
    return Math.pow(recall, 1 + weight * SPARSE_LOSS_EXPONENT) / (1 + weight * missedChangeRatio);
  }

  /** Returns the missed pairs for each linked pair. */
  private static double estimateMissedRatio(
      LinkageStatistics statistics, double pairCount, NetworkSize size) {
    double rejected = statistics.getExpected(Counter.EXPECTED_MISSED_PAIRS) / pairCount;
    double coverage = estimateCoverage(statistics);
    double lostToMissingFields = 1 / (coverage * coverage) - 1;
    double leafShare = (double) statistics.getCount(Counter.LEAF_PAIRS) / pairCount;
    double singleBlockShare = (double) statistics.getCount(Counter.SINGLE_BLOCK_PAIRS) / pairCount;
    double lostToErrors =
        LEAF_WEIGHT * leafShare
            + NEAR_MISS_WEIGHT * singleBlockShare * Math.pow(rejected, REJECTED_EXPONENT);
    // Where no block tolerates two errors, there are no near misses to extrapolate from.
    return rejected
        + Math.max(
            lostToMissingFields + lostToErrors,
            extrapolateErrors(statistics, size) / pairCount - 1);
  }

  /**
   * Returns the true pairs if the fields' errors are independent: capture and recapture, with the
   * pairs that have a rare name and at most one error as the ones that are all found.
   */
  private static double extrapolateErrors(LinkageStatistics statistics, NetworkSize size) {
    double[] errorOdds = {
      computeOdds(statistics, Counter.GIVEN_ERROR_PAIRS, Counter.RARE_FAMILY_EXACT_PAIRS),
      computeOdds(statistics, Counter.DATE_ERROR_PAIRS, Counter.RARE_FAMILY_EXACT_PAIRS),
      computeOdds(statistics, Counter.FAMILY_ERROR_PAIRS, Counter.RARE_GIVEN_EXACT_PAIRS)
    };
    // Only a small network has enough near misses to do without this estimate.
    return size.small() && Doubles.max(errorOdds) > MAX_ERROR_ODDS
        ? 0
        : Arrays.stream(errorOdds)
            .reduce(
                (double) statistics.getCount(Counter.EXACT_PAIRS),
                (count, odds) -> count * (1 + odds));
  }

  private static double computeOdds(LinkageStatistics statistics, Counter errors, Counter exact) {
    return (double) statistics.getCount(errors) / (statistics.getCount(exact) + PRIOR_EXACT_PAIRS);
  }

  /**
   * Returns the linked partners of an average record over those of a record with the most fields.
   * Both have equally many true partners, so the rest is lost to missing values.
   */
  private static double estimateCoverage(LinkageStatistics statistics) {
    int reference = 0;
    double partnerCount = 0;
    for (int mask = PairCollector.MISSING_MASK_COUNT - 1; mask >= 0; mask--) {
      partnerCount += (double) statistics.getPartnerCount(mask);
      if (statistics.getRecordCount(mask)
          >= MIN_REFERENCE_SHARE * statistics.getCappedRecordCount()) {
        reference = mask;
      }
    }
    double referenceMean =
        (double) statistics.getPartnerCount(reference) / (statistics.getRecordCount(reference) + 1);
    return Math.min(1, partnerCount / (double) statistics.getCappedRecordCount() / referenceMean);
  }
}
