package org.ruvale.linkage;

import static org.ruvale.linkage.Weights.BIT;
import static org.ruvale.linkage.Weights.toWeight;

/** What the record counts of two clusters add to the score of their merge. Immutable. */
final class ClusterSizeWeights {
  /** Scores do not distinguish cluster sizes above this one. */
  static final int MAX_SIZE = 32;

  /** The size weights are calibrated for this share of people with 8 or more records. */
  static final double STANDARD_LARGE_CLUSTER_SHARE = 0.03;

  private static final int REPEATED_ERROR_WEIGHT = -5 * BIT / 2;
  private static final int MAX_PENALIZED_PAIRS = 16;
  private static final int MIN_PENALIZED_PAIRS = 4;

  private final int[][] baseWeights = new int[MAX_SIZE + 1][MAX_SIZE + 1];
  private final int[][] changeWeights = new int[MAX_SIZE + 1][MAX_SIZE + 1];
  private final int[] addressDiscounts = new int[MAX_SIZE + 1];

  ClusterSizeWeights(NetworkSize network, double largeClusterShare) {
    double rarity =
        StrictMath.log(largeClusterShare) / StrictMath.log(STANDARD_LARGE_CLUSTER_SHARE);
    double tailExponent = 5.6 * Math.min(1.2, rarity);
    // A false merge costs the product of the sizes in false pairs, so larger merges need more.
    double pairExponent = network.small() ? -0.3 : -0.9;
    // With many more persons, that would reject most merges on common names and a birth date.
    double maxPairCount =
        Math.max(MIN_PENALIZED_PAIRS, MAX_PENALIZED_PAIRS / StrictMath.sqrt(network.growth()));
    for (int smaller = 1; smaller <= MAX_SIZE; smaller++) {
      addressDiscounts[smaller] = toWeight((smaller + 1) / 2.0);
      for (int larger = smaller; larger <= MAX_SIZE; larger++) {
        // A single record more likely belongs to a person with many.
        double attraction = smaller == 1 ? StrictMath.pow((Math.min(larger, 6) + 1) / 2.0, 0.9) : 1;
        double pairCount = Math.min(smaller * larger, maxPairCount);
        baseWeights[smaller][larger] =
            toWeight(attraction * StrictMath.pow(pairCount, pairExponent));
        // Record counts follow a power law, so two large clusters are rarely two similar people.
        double harmonicSize = (double) smaller * larger / (smaller + larger);
        changeWeights[smaller][larger] =
            toWeight(StrictMath.pow(Math.max(1, harmonicSize / 5), tailExponent));
      }
    }
  }

  /** The best of many pairs of addresses agrees more often by chance. */
  int getAddressDiscount(int smaller, int larger) {
    return addressDiscounts[smaller] + addressDiscounts[larger];
  }

  /** An error that a whole cluster repeats is improbable, unlike a move or a change of surname. */
  int weighSizes(int evidence, int smaller, int larger) {
    int givenLevel = Evidence.GIVEN_NAME.getLevel(evidence);
    int dateLevel = Evidence.BIRTH_DATE.getLevel(evidence);
    int errorCount =
        countError(givenLevel, Evidence.NAME_NEIGHBOR)
            + countError(dateLevel, Evidence.DATE_TYPO)
            + countError(Evidence.SEX.getLevel(evidence), Evidence.DIFFERENT);
    boolean complete = givenLevel > Evidence.NAME_NEIGHBOR && dateLevel > Evidence.DATE_PARTIAL;
    return baseWeights[smaller][larger]
        + (complete ? changeWeights[smaller][larger] : 0)
        + errorCount * Math.min(smaller - 1, 3) * REPEATED_ERROR_WEIGHT;
  }

  private static int countError(int level, int maxErrorLevel) {
    return level != Evidence.MISSING && level <= maxErrorLevel ? 1 : 0;
  }
}
