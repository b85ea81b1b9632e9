package org.ruvale.linkage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Stream;
import org.ruvale.linkage.LinkageStatistics.Counter;

/**
 * The probabilities of a {@link LinkageModel} that depend on a network's data.
 *
 * <p>Fitting is one step from the default model, with bounds. Iterating it, as in EM, collapses in
 * large populations; see {@code journal/decisions/linkage-model.md}.
 *
 * @param matchPrior the other records of a record's person, over the records of an average person
 * @param householdDensity the share of a person's relatives, twins and namesakes who have records
 * @param largeClusterShare the share of people with 8 or more records
 * @param givenConcentration the share of records whose given name is in the most frequent class,
 *     over that share in the standard population
 * @param given the probability of each {@link Evidence} level for two records of one person
 */
record ModelParameters(
    double personCount,
    double matchPrior,
    double householdDensity,
    double largeClusterShare,
    double givenConcentration,
    double familyConcentration,
    double movedRate,
    double sexErrorRate,
    double[] given,
    double[] family,
    double[] date) {

  private static final double[] GIVEN = {1, .004, .015, .025, .01, .06, .08, .81};
  private static final double[] FAMILY = {1, .07, .012, .02, .005, .005, .1, .81};
  private static final double[] DATE = {1, .003, .001, .001, .035, .3, .9, .04, .92};

  static final int BYTES = (8 + GIVEN.length + FAMILY.length + DATE.length) * Double.BYTES;

  /** The default parameters weigh as much as this many observed records or pairs. */
  private static final double PRIOR_COUNT = 200;

  private static final double MIN_TYPICAL_ERROR_RATE = 0.08;

  /** Relatives at one address for each person, from which all households count as complete. */
  private static final double DENSE_RELATIVES = 0.25;

  /** At most this share of the pairs of relatives are twins, or parent and child of one name. */
  private static final double MAX_LOOKALIKE_SHARE = 0.1;

  /** The shares of records in the most frequent class of each name, in the standard population. */
  private static final double COMMON_GIVEN_SHARE = 0.35;

  static final double COMMON_FAMILY_SHARE = 0.25;

  static ModelParameters createDefault(NetworkSize size) {
    // The calibrated prior is about 2. A large network starts higher, for single records, and
    // ClusterSizeWeights takes that back from larger merges; see
    // journal/decisions/linkage-model.md.
    double matchPrior = size.small() ? 1.2 : 3.8;
    return new ModelParameters(
        (double) size.people(),
        matchPrior,
        1,
        ClusterSizeWeights.STANDARD_LARGE_CLUSTER_SHARE,
        1,
        1,
        .3,
        .005,
        GIVEN,
        FAMILY,
        DATE);
  }

  static ModelParameters fit(NetworkSize size, LinkageStatistics statistics, long recordCount) {
    ModelParameters defaults = createDefault(size);
    double records = (double) statistics.getCount(Counter.RECORDS);
    double clusters = (double) statistics.getCount(Counter.CLUSTERS);
    if (records < PRIOR_COUNT) {
      return defaults;
    }
    double otherRecords = blendRate(statistics.getCount(Counter.OTHER_RECORDS), records, 1);
    double[] given = fitLevels(statistics.getLevelCounts(Evidence.GIVEN_NAME), defaults.given);
    double[] date = fitDateLevels(statistics.getLevelCounts(Evidence.BIRTH_DATE), defaults.date);
    double density = 1;
    // Only a small network counts relatives: in its coarse blocks, or else at its sites.
    if (size.small()) {
      double relatives =
          blendRate(statistics.getCount(Counter.RELATIVES), clusters, DENSE_RELATIVES);
      density = Math.min(1, relatives / DENSE_RELATIVES);
      given[Evidence.DIFFERENT] += estimateExcessRate(statistics, Counter.APPARENT_TWINS);
      date[Evidence.DIFFERENT] += estimateExcessRate(statistics, Counter.APPARENT_NAMESAKES);
    }
    long[] addresses = statistics.getLevelCounts(Evidence.ADDRESS);
    long[] sexes = statistics.getLevelCounts(Evidence.SEX);
    return new ModelParameters(
        clusters * Math.max(1, recordCount / records),
        Math.clamp(1.5 * otherRecords * clusters / records, 0.05, 8),
        density * density,
        blendRate(
            statistics.getCount(Counter.LARGE_CLUSTERS), clusters, defaults.largeClusterShare),
        statistics.getCount(Counter.COMMON_GIVEN_NAMES) / records / COMMON_GIVEN_SHARE,
        statistics.getCount(Counter.COMMON_FAMILY_NAMES) / records / COMMON_FAMILY_SHARE,
        Math.clamp(estimateDifferentRate(addresses, defaults.movedRate), 0.02, 0.6),
        Math.clamp(estimateDifferentRate(sexes, defaults.sexErrorRate), 0.002, 0.1),
        given,
        fitLevels(statistics.getLevelCounts(Evidence.FAMILY_NAME), defaults.family),
        date);
  }

  /** Apparent twins or namesakes beyond those that the relatives explain are errors in the data. */
  private static double estimateExcessRate(LinkageStatistics statistics, Counter counter) {
    double explained =
        PRIOR_COUNT / 20 + MAX_LOOKALIKE_SHARE * statistics.getCount(Counter.RELATIVES) / 2;
    double excess = Math.max(0, statistics.getCount(counter) - explained);
    return excess
        / (excess + PRIOR_COUNT + statistics.getRecordCount() - statistics.getClusterCount());
  }

  private static double[] fitDateLevels(long[] counts, double[] defaults) {
    // A partial date is a kind of missing value, so its share says nothing about errors.
    counts[Evidence.DATE_PARTIAL] = 0;
    counts[Evidence.DATE_BOTH_PARTIAL] = 0;
    double[] levels = fitLevels(counts, defaults);
    levels[Evidence.DATE_PARTIAL] = defaults[Evidence.DATE_PARTIAL];
    levels[Evidence.DATE_BOTH_PARTIAL] = defaults[Evidence.DATE_BOTH_PARTIAL];
    return levels;
  }

  /**
   * Linked pairs show too few of the worst errors, so a level keeps half of its default, unless
   * they show almost no errors at all.
   */
  private static double[] fitLevels(long[] counts, double[] defaults) {
    double total = (double) Arrays.stream(counts, 1, counts.length).sum();
    double errorRate = 1 - blendRate(counts[defaults.length - 1], total, 0);
    double keptShare = 0.5 * Math.min(1, errorRate / MIN_TYPICAL_ERROR_RATE);
    double[] levels = defaults.clone();
    for (int level = 1; level < levels.length; level++) {
      levels[level] =
          Math.max(defaults[level] * keptShare, blendRate(counts[level], total, defaults[level]));
    }
    return levels;
  }

  private static double estimateDifferentRate(long[] counts, double defaultRate) {
    long total = Arrays.stream(counts, 1, counts.length).sum();
    return blendRate(counts[Evidence.DIFFERENT], (double) total, defaultRate);
  }

  private static double blendRate(long count, double total, double defaultRate) {
    return (count + PRIOR_COUNT * defaultRate) / (total + PRIOR_COUNT);
  }

  void writeTo(ByteBuffer buffer) {
    double[] scalars = {
      personCount,
      matchPrior,
      householdDensity,
      largeClusterShare,
      givenConcentration,
      familyConcentration,
      movedRate,
      sexErrorRate
    };
    Stream.of(scalars, given, family, date)
        .flatMapToDouble(Arrays::stream)
        .forEachOrdered(buffer::putDouble);
  }

  static ModelParameters readFrom(ByteBuffer buffer) {
    return new ModelParameters(
        buffer.getDouble(),
        buffer.getDouble(),
        buffer.getDouble(),
        buffer.getDouble(),
        buffer.getDouble(),
        buffer.getDouble(),
        buffer.getDouble(),
        buffer.getDouble(),
        readLevels(buffer, GIVEN.length),
        readLevels(buffer, FAMILY.length),
        readLevels(buffer, DATE.length));
  }

  private static double[] readLevels(ByteBuffer buffer, int levelCount) {
    double[] levels = new double[levelCount];
    for (int level = 0; level < levels.length; level++) {
      levels[level] = buffer.getDouble();
    }
    return levels;
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "persons %.0f, match prior %.2f, household density %.3f, moved %.2f, sex errors %.3f,"
            + " given %s, family %s, date %s",
        personCount,
        matchPrior,
        householdDensity,
        movedRate,
        sexErrorRate,
        formatLevels(given),
        formatLevels(family),
        formatLevels(date));
  }

  private static String formatLevels(double[] levels) {
    return Arrays.stream(levels, 1, levels.length)
        .mapToObj(level -> String.format(Locale.ROOT, "%.3f", level))
        .toList()
        .toString();
  }
}
