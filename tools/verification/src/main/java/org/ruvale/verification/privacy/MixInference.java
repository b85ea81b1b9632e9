package org.ruvale.verification.privacy;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Guesses a record's site from the mixes of all records with its {@code patient_id}, which come
 * from one site. The linker is assumed to know the exact composition of every mix. All sites get
 * the block sizes of the attacked one, so that only the mixes tell them apart.
 */
final class MixInference {
  /** The ratio of a site with a share of 2% then has a standard error of about 0.04. */
  private static final int SAMPLED_RECORD_COUNT = 2_000_000;

  /** The population's records span three years. */
  private static final double POPULATION_DAY_COUNT = 3 * 365;

  private final int siteCount;

  /** For each site, the sizes of its {@code patient_id} blocks. */
  private final List<IntArrayList> blockSizes;

  /**
   * The quality of a guess.
   *
   * @param share the percentage of the records that are from the site
   * @param precision that percentage among equally many records with the highest scores
   * @param ratio precision divided by share; 1 is guessing
   * @param meanRatio the mean probability that the linker gives the site's records, divided by
   *     share
   * @param nearlyCertain the percentage of the site's records for which that probability is over
   *     0.9
   */
  record Result(
      double share, double precision, double ratio, double meanRatio, double nearlyCertain) {
    /** Returns this result against the site's share of another set of records. */
    Result withShare(double otherShare) {
      return new Result(
          roundFigure(otherShare),
          precision,
          roundFigure(precision / otherShare),
          roundFigure(meanRatio * share / otherShare),
          nearlyCertain);
    }
  }

  MixInference(List<IntArrayList> blockSizes) {
    this.blockSizes = blockSizes;
    siteCount = blockSizes.size();
  }

  /** Ranks records by {@code probabilities}, and guesses as many as {@code isPositive} selects. */
  static Result rankRecords(double[] probabilities, IntPredicate isPositive) {
    RegistryInference.Result ranking = RegistryInference.rankScores(probabilities, isPositive);
    double[] positives =
        IntStream.range(0, probabilities.length)
            .filter(isPositive)
            .mapToDouble(record -> probabilities[record])
            .toArray();
    return new Result(
        ranking.share(),
        ranking.precision(),
        roundFigure(ranking.precision() / ranking.share()),
        roundFigure(100 * Arrays.stream(positives).average().orElse(0) / ranking.share()),
        Recovery.toPercent(
            Arrays.stream(positives).filter(probability -> probability > 0.9).count(),
            positives.length));
  }

  static double roundFigure(double value) {
    return Math.round(100 * value) / 100.0;
  }

  /** Attacks the mixes of one year. */
  Result inferSite(List<long[]> mixes, int targetSite, long seed) {
    return inferSite(mixes, 365, targetSite, seed);
  }

  /** Draws records from {@code mixes}, each site's rows in each, and guesses those of one site. */
  Result inferSite(List<long[]> mixes, int dayCount, int targetSite, long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    IntArrayList sizes = blockSizes.get(targetSite);
    double[] siteRowCounts = new double[siteCount];
    Arrays.setAll(siteRowCounts, site -> mixes.stream().mapToLong(mix -> mix[site]).sum());
    double rowCount = Arrays.stream(siteRowCounts).sum();
    DoubleArrayList scores = new DoubleArrayList();
    BitSet targetRecords = new BitSet();
    for (int site = 0; site < siteCount; site++) {
      int[] mixesByRecord = sampleMixes(mixes, site, SAMPLED_RECORD_COUNT / rowCount);
      int endRecord = scores.size() + mixesByRecord.length;
      while (scores.size() < endRecord) {
        int blockSize =
            (int)
                random
                    .doubles(sizes.getInt(random.nextInt(sizes.size())))
                    .filter(value -> value < dayCount / POPULATION_DAY_COUNT)
                    .count();
        double[] posterior = siteRowCounts.clone();
        for (int record = 0; record < blockSize; record++) {
          updatePosterior(
              posterior,
              mixes.get(mixesByRecord[random.nextInt(mixesByRecord.length)]),
              siteRowCounts);
        }
        targetRecords.set(scores.size(), scores.size() + blockSize, site == targetSite);
        for (int record = 0; record < blockSize; record++) {
          scores.add(posterior[targetSite]);
        }
      }
    }
    return rankRecords(scores.toDoubleArray(), targetRecords::get);
  }

  /** Returns the mix index of each row in a sample of one site's rows. */
  private static int[] sampleMixes(List<long[]> mixes, int site, double samplingRate) {
    return IntStream.range(0, mixes.size())
        .flatMap(mix ->
            IntStream.generate(() -> mix).limit(Math.round(samplingRate * mixes.get(mix)[site])))
        .toArray();
  }

  /** Applies Bayes' rule for one record of {@code mix}. */
  private static void updatePosterior(double[] posterior, long[] mix, double[] siteRowCounts) {
    Arrays.setAll(
        posterior, site -> mix[site] == 0 ? 0 : posterior[site] * mix[site] / siteRowCounts[site]);
    double sum = Arrays.stream(posterior).sum();
    Arrays.setAll(posterior, site -> posterior[site] / sum);
  }
}
