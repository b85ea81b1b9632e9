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
   * By least capacity, the groups for each unit of capacity in five, six and seven rounds. Fewer
   * rounds read the table less often. {@code GroupScheduleTest} bounds the overflow probability.
   */
  private static final ImmutableSortedMap<Integer, double[][]> GROUP_RATIOS =
      ImmutableSortedMap.of(
          500,
          new double[][] {
            {3.15, 1.89, 1.14, 1.12, 0.56},
            {1.72, 1.04, 0.68, 0.37, 0.37, 0.20},
            {1.11, 0.73, 0.44, 0.31, 0.21, 0.19, 0.10}
          },
          2_000,
          new double[][] {
            {2.90, 1.59, 0.95, 0.79, 0.41},
            {1.49, 0.89, 0.54, 0.32, 0.32, 0.17},
            {0.99, 0.66, 0.39, 0.24, 0.14, 0.13, 0.08}
          },
          32_000,
          new double[][] {
            {1.37, 0.82, 0.49, 0.25, 0.18, 0.09},
            {0.86, 0.57, 0.34, 0.21, 0.13, 0.08, 0.05}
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
    return wordCounts.stream().mapToInt(Integer::intValue).sum();
  }

  private static void addRound(List<Integer> wordCounts, double ratio, int capacity) {
    int wordCount = (int) Math.ceil(ratio * capacity / Long.SIZE);
    while (!IntMath.isPrime(wordCount) || wordCounts.contains(wordCount)) {
      wordCount++;
    }
    wordCounts.add(wordCount);
  }
}
