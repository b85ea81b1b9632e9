package org.ruvale.verification.privacy;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Guesses which records came from one site. A naive Bayes classifier is trained on the true sites
 * of half of the persons, which no linker has, so it overstates what these traits disclose.
 */
final class RegistryInference {
  private static final int MAX_SAMPLED_RECORDS = 4_000_000;
  private static final int PRIOR_RECORDS = 20;

  private RegistryInference() {}

  /**
   * The quality of the guess on the other half of the persons.
   *
   * @param share the percentage of all records that are from the site
   * @param precision that percentage among equally many records with the highest scores
   * @param areaUnderCurve of the receiver operating characteristic; 0.5 is chance
   */
  record Result(double share, double precision, double areaUnderCurve) {}

  static Result inferSite(Plaintext truth, int siteIndex, List<IntUnaryOperator> traits) {
    int stride = Math.ceilDiv(truth.getRecordCount(), MAX_SAMPLED_RECORDS);
    int[] sample =
        IntStream.range(0, truth.getRecordCount())
            .filter(record -> truth.getPersonId(record) / 2 % stride == 0)
            .toArray();
    int[] training =
        Arrays.stream(sample).filter(record -> truth.getPersonId(record) % 2 == 0).toArray();
    int[] test =
        Arrays.stream(sample).filter(record -> truth.getPersonId(record) % 2 == 1).toArray();
    IntPredicate isFromSite = record -> truth.getSiteIndex(record) == siteIndex;
    double[] scores = new double[test.length];
    for (IntUnaryOperator trait : traits) {
      var totals = new Int2IntOpenHashMap();
      var positives = new Int2IntOpenHashMap();
      for (int record : training) {
        int value = trait.applyAsInt(record);
        totals.addTo(value, 1);
        positives.addTo(value, isFromSite.test(record) ? 1 : 0);
      }
      double prior = (1.0 + positives.values().intStream().sum()) / (2 + training.length);
      Arrays.parallelSetAll(
          scores,
          index -> {
            int value = trait.applyAsInt(test[index]);
            double probability =
                (positives.get(value) + PRIOR_RECORDS * prior)
                    / (totals.get(value) + PRIOR_RECORDS);
            return scores[index] + Math.log(probability / (1 - probability));
          });
    }
    return rankScores(scores, index -> isFromSite.test(test[index]));
  }

  static Result rankScores(double[] scores, IntPredicate isPositive) {
    double[] positives = selectScores(scores, isPositive);
    double[] negatives = selectScores(scores, isPositive.negate());
    double threshold =
        selectScores(scores, _ -> true)[scores.length - Math.max(1, positives.length)];
    long truePositives = positives.length - countBelow(positives, threshold);
    long falsePositives = negatives.length - countBelow(negatives, threshold);
    // A tie counts as half of a correctly ordered pair.
    long doubledPairs =
        Arrays.stream(positives)
            .mapToLong(
                score -> countBelow(negatives, score) + countBelow(negatives, Math.nextUp(score)))
            .sum();
    return new Result(
        Recovery.toPercent(positives.length, scores.length),
        Recovery.toPercent(truePositives, truePositives + falsePositives),
        Math.round(500.0 * doubledPairs / positives.length / negatives.length) / 1e3);
  }

  private static double[] selectScores(double[] scores, IntPredicate isSelected) {
    return IntStream.range(0, scores.length)
        .filter(isSelected)
        .mapToDouble(index -> scores[index])
        .sorted()
        .toArray();
  }

  private static long countBelow(double[] sorted, double bound) {
    int low = 0;
    int high = sorted.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sorted[middle] < bound) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
