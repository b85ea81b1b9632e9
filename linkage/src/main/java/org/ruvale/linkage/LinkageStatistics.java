package org.ruvale.linkage;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.List;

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

  public static final int SIZE = COUNTER_COUNT + 2 * LEVELS_SIZE;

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
    /** The sum over rejected merges of the probability that they are right, times the scale. */
    EXPECTED_MISSED_MERGES
  }

  public LinkageStatistics {
    checkArgument(counts.length == SIZE, "counts has %s values, expected %s", counts.length, SIZE);
  }

  public long getRecordCount() {
    return getCount(Counter.RECORDS);
  }

  public long getClusterCount() {
    return getCount(Counter.CLUSTERS);
  }

  /** Returns the share of clusters that are too large for one person, or whose records conflict. */
  public double getImplausibleClusterShare() {
    return (double) getCount(Counter.IMPLAUSIBLE_CLUSTERS) / Math.max(1, getClusterCount());
  }

  /** Returns the model's estimate of the share of merges that join records of one person. */
  public double getEstimatedPrecision() {
    long merges = getRecordCount() - getClusterCount();
    return merges == 0 ? 1 : getCorrectMerges() / merges;
  }

  /**
   * Returns the model's estimate of the share of due merges that were made. It is an upper bound,
   * since it cannot see records of one person that share no block.
   */
  public double getEstimatedRecall() {
    double dueMerges = getCorrectMerges() + getExpected(Counter.EXPECTED_MISSED_MERGES);
    return dueMerges == 0 ? 1 : getCorrectMerges() / dueMerges;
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

  private double getCorrectMerges() {
    return getRecordCount() - getClusterCount() - getExpected(Counter.EXPECTED_FALSE_MERGES);
  }

  private double getExpected(Counter counter) {
    return (double) getCount(counter) / SCALE;
  }
}
