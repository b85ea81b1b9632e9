package org.ruvale.verification.linkage;

import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** The numbers of record pairs in one true person, in one cluster, and in both. */
public record PairCounts(long truePairs, long linkedPairs, long correctPairs) {
  public static PairCounts countAll(int[] personIds, int[] labels) {
    return countWithinSites(personIds, labels, new short[labels.length]);
  }

  public static PairCounts countWithinSites(int[] personIds, int[] labels, short[] siteIndexes) {
    int count = labels.length;
    return new PairCounts(
        countEqualPairs(count, record -> packKey(siteIndexes[record], personIds[record], 0)),
        countEqualPairs(count, record -> packKey(siteIndexes[record], 0, labels[record])),
        countEqualPairs(
            count, record -> packKey(siteIndexes[record], personIds[record], labels[record])));
  }

  public PairCounts subtract(PairCounts other) {
    return new PairCounts(
        truePairs - other.truePairs,
        linkedPairs - other.linkedPairs,
        correctPairs - other.correctPairs);
  }

  public double getPrecision() {
    return linkedPairs == 0 ? 1 : (double) correctPairs / linkedPairs;
  }

  public double getRecall() {
    return truePairs == 0 ? 1 : (double) correctPairs / truePairs;
  }

  public double getF1() {
    return truePairs + linkedPairs == 0 ? 1 : 2.0 * correctPairs / (truePairs + linkedPairs);
  }

  /** An {@link EncodingTable} has fewer than 2^28 records. */
  private static long packKey(long site, long personId, long label) {
    return site << 56 | personId << 28 | label;
  }

  private static long countEqualPairs(int count, IntToLongFunction keyFunction) {
    long[] keys = new long[count];
    Arrays.parallelSetAll(keys, keyFunction);
    Arrays.parallelSort(keys);
    long pairCount = 0;
    for (int index = 1, runStart = 0; index < count; index++) {
      runStart = keys[index] == keys[index - 1] ? runStart : index;
      pairCount += index - runStart;
    }
    return pairCount;
  }
}
