package org.ruvale.linkage;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Counts over clusters, from which a model is fitted and quality is estimated without labels. The
 * counts of different components add up, element by element.
 *
 * @param counts {@link #SIZE} values, as {@link ComponentLinker#accumulate} fills them
 */
public record LinkageStatistics(long[] counts) {
  /** Expected values are stored as multiples of 1 / {@code SCALE}. */
  static final int SCALE = 1024;

  static final List<Evidence> FIELDS =
      List.of(
          Evidence.GIVEN_NAME,
          Evidence.FAMILY_NAME,
          Evidence.BIRTH_DATE,
          Evidence.SEX,
          Evidence.ADDRESS);

  private static final int MAX_LEVELS = 16;
  private static final int COUNTER_COUNT = Counter.values().length;
  private static final int LEVELS_SIZE = FIELDS.size() * MAX_LEVELS;
  private static final int MIN_PATIENT_ID_PAIRS = 1000;

  private static final int MASKS_OFFSET = COUNTER_COUNT + 2 * LEVELS_SIZE;

  private static final int SKEW_OFFSET = MASKS_OFFSET + 2 * PairCollector.MISSING_MASK_COUNT;
  public static final int SIZE = SKEW_OFFSET + SurnameSkew.SIZE;

  enum Counter {
    RECORDS,
    CLUSTERS,
    /** The sum over records of the other records in the cluster, at most 10 for each. */
    OTHER_RECORDS,
    /** Twice the pairs of clusters with one family name and address, and nothing else in common. */
    RELATIVES,
    /** Pairs of clusters that differ only in the given name. */
    APPARENT_TWINS,
    /** Pairs of clusters that differ only in the birth date. */
    APPARENT_NAMESAKES,
    /** Clusters of 8 or more records. */
    LARGE_CLUSTERS,
    /** Records whose name is in the most frequent class. */
    COMMON_GIVEN_NAMES,
    COMMON_FAMILY_NAMES,
    IMPLAUSIBLE_CLUSTERS,
    /** The sum over merges of the probability that they are wrong, times {@link #SCALE}. */
    EXPECTED_FALSE_MERGES,
    /** The same, with each merge weighted by its pairs of records. */
    EXPECTED_FALSE_PAIRS,
    /** The same for the probability that a rejected merge is right. */
    EXPECTED_MISSED_PAIRS,
    LINKED_PAIRS,
    /** The pairs of the merges with errors in several fields that one demographic block found. */
    SINGLE_BLOCK_PAIRS,
    /** The pairs without a block, of each complete record that has one with one partner only. */
    LEAF_PAIRS,
    /** Linked pairs that agree in both names and the birth date. */
    EXACT_PAIRS,
    /** Those whose family name is so rare that they would meet with an error in another field. */
    RARE_FAMILY_EXACT_PAIRS,
    /** Pairs with such a family name and an error in the named field only. */
    GIVEN_ERROR_PAIRS,
    DATE_ERROR_PAIRS,
    /** The same for a rare given name. */
    RARE_GIVEN_EXACT_PAIRS,
    FAMILY_ERROR_PAIRS,
    /** Linked pairs that share a block. */
    BLOCKED_PAIRS,
    /** Those with neither two street addresses nor a common identifier. */
    SPARSE_PAIRS,
    /** The pairs of the merges of two clusters with different family names. */
    FAMILY_CHANGE_PAIRS
  }

  public LinkageStatistics {
    checkArgument(counts.length == SIZE, "counts has %s values, expected %s", counts.length, SIZE);
  }

  public long getRecordCount() {
    return getCount(Counter.RECORDS);
  }

  /** Counts at most {@link PairCollector#MAX_COUNTED_RECORDS} records of each cluster. */
  long getCappedRecordCount() {
    return IntStream.range(0, PairCollector.MISSING_MASK_COUNT)
        .mapToLong(this::getRecordCount)
        .sum();
  }

  long getRecordCount(int missingMask) {
    return counts[MASKS_OFFSET + 2 * missingMask];
  }

  public long getClusterCount() {
    return getCount(Counter.CLUSTERS);
  }

  /** Returns the share of clusters that are too large for one person, or whose records conflict. */
  public double getImplausibleClusterShare() {
    return (double) getCount(Counter.IMPLAUSIBLE_CLUSTERS) / Math.max(1, getClusterCount());
  }

  /** Returns a copy in which at least {@code share} of the clusters have a relative. */
  public LinkageStatistics withRelativeShare(double share) {
    long[] copy = counts.clone();
    copy[Counter.RELATIVES.ordinal()] =
        Math.max(getCount(Counter.RELATIVES), Math.round(share * getClusterCount()));
    return new LinkageStatistics(copy);
  }

  long getCount(Counter counter) {
    return counts[counter.ordinal()];
  }

  void addCount(Counter counter, long count) {
    counts[counter.ordinal()] += count;
  }

  /** Counts the levels of a pair of records of one person. */
  void addPair(int evidence) {
    int base = COUNTER_COUNT + Evidence.PATIENT_ID_BLOCK.getValue(evidence) * LEVELS_SIZE;
    for (int field = 0; field < FIELDS.size(); field++) {
      counts[base + field * MAX_LEVELS + FIELDS.get(field).getLevel(evidence)]++;
    }
  }

  /**
   * Returns the pairs at each level of a field. Pairs with one patient number are found whatever
   * their errors, so they are preferred, unless they show fewer errors: a site may copy identifiers
   * from its patient index.
   */
  long[] getLevelCounts(Evidence field) {
    int start = COUNTER_COUNT + FIELDS.indexOf(field) * MAX_LEVELS;
    long[] linked = Arrays.copyOfRange(counts, start, start + MAX_LEVELS);
    long[] samePatient =
        Arrays.copyOfRange(counts, start + LEVELS_SIZE, start + LEVELS_SIZE + MAX_LEVELS);
    double linkedTotal = (double) Arrays.stream(linked).sum();
    double samePatientTotal = (double) Arrays.stream(samePatient).sum();
    boolean preferred =
        samePatientTotal >= MIN_PATIENT_ID_PAIRS
            && samePatient[Evidence.DIFFERENT] * linkedTotal
                >= linked[Evidence.DIFFERENT] * samePatientTotal;
    return preferred ? samePatient : linked;
  }

  /** Counts a record and the other records of its cluster, by the fields that it lacks. */
  void addRecord(int missingMask, int partnerCount) {
    counts[MASKS_OFFSET + 2 * missingMask]++;
    counts[MASKS_OFFSET + 2 * missingMask + 1] += partnerCount;
  }

  long getPartnerCount(int missingMask) {
    return counts[MASKS_OFFSET + 2 * missingMask + 1];
  }

  /** Increments one of the {@link SurnameSkew#SIZE} counts. */
  void addSkewCount(int index) {
    counts[SKEW_OFFSET + index]++;
  }

  long getSkewCount(int index) {
    return counts[SKEW_OFFSET + index];
  }

  double getExpected(Counter counter) {
    return (double) getCount(counter) / SCALE;
  }
}
