package org.ruvale.mpc.compact;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.math.IntMath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The number of groups in each round of a {@link FirstMemberCompaction}, in words of 64 groups.
 *
 * <p>Word w of the bundles belongs to group word {@code w % wordCount}. The word counts are
 * distinct primes, so sharing a group word in one round says nothing about another round.
 *
 * @param bundleSize the lanes that are selected together. More make the rounds cheaper by that
 *     factor, and the result longer
 */
public record GroupSchedule(int bundleSize, List<Integer> wordCounts) {
  /**
   * By least capacity, the groups for each unit of capacity in six, seven and eight rounds. Fewer
   * rounds read the table less often. {@code GroupScheduleTest} bounds the overflow probability.
   */
  private static final ImmutableSortedMap<Integer, double[][]> GROUP_RATIOS =
      ImmutableSortedMap.of(
          500,
          new double[][] {
            {2.69, 1.67, 1.04, 0.81, 0.81, 0.81},
            {1.67, 1.04, 0.65, 0.40, 0.34, 0.34, 0.21},
            {1.29, 0.71, 0.39, 0.22, 0.13, 0.13, 0.13, 0.08}
          },
          2_000,
          new double[][] {
            {2.44, 1.51, 0.94, 0.58, 0.49, 0.49},
            {1.70, 0.94, 0.52, 0.29, 0.17, 0.17, 0.11},
            {1.09, 0.68, 0.42, 0.26, 0.17, 0.10, 0.07, 0.04}
          },
          32_000,
          new double[][] {
            {1.35, 0.75, 0.41, 0.23, 0.14, 0.14, 0.14},
            {0.89, 0.56, 0.35, 0.22, 0.14, 0.09, 0.06, 0.04}
          });

  private static final List<Integer> BUNDLE_SIZES = List.of(4, 2, 1);
  private static final double BASE_OVERFLOW_PROBABILITY = 3.5e-12;
  private static final double OVERFLOW_FACTOR_PER_EXTRA_ROUND = 1e-3;

  /**
   * Returns schedules for {@code capacity} members. Reruns may choose different ones, so {@code
   * overflowProbability} bounds the probability that any of them leaves a member.
   */
  public static List<GroupSchedule> listSchedules(int capacity, double overflowProbability) {
    int paddedCapacity = Math.max(capacity, GROUP_RATIOS.firstKey());
    double[][] ratioLists = requireNonNull(GROUP_RATIOS.floorEntry(paddedCapacity)).getValue();
    double maxProbability = overflowProbability / (ratioLists.length * BUNDLE_SIZES.size());
    return Arrays.stream(ratioLists)
        .map(ratios -> listWordCounts(ratios, paddedCapacity, maxProbability))
        .flatMap(
            wordCounts -> BUNDLE_SIZES.stream().map(size -> new GroupSchedule(size, wordCounts)))
        .toList();
  }

  private static List<Integer> listWordCounts(
      double[] ratios, int capacity, double overflowProbability) {
    List<Integer> wordCounts = new ArrayList<>();
    for (double ratio : ratios) {
      addRound(wordCounts, ratio, capacity);
    }
    for (double bound = BASE_OVERFLOW_PROBABILITY;
        bound > overflowProbability;
        bound *= OVERFLOW_FACTOR_PER_EXTRA_ROUND) {
      addRound(wordCounts, ratios[ratios.length - 1], capacity);
    }
    return List.copyOf(wordCounts);
  }

  public int countOutputWords() {
    return bundleSize * countGroupWords();
  }

  int countGroupWords() {
    int sum = 0;
    for (int wordCount : wordCounts) {
      sum += wordCount;
    }
    return sum;
  }

  private static void addRound(List<Integer> wordCounts, double ratio, int capacity) {
    int wordCount = (int) Math.ceil(ratio * capacity / Long.SIZE);
    while (!IntMath.isPrime(wordCount) || wordCounts.contains(wordCount)) {
      wordCount++;
    }
    wordCounts.add(wordCount);
  }
}
