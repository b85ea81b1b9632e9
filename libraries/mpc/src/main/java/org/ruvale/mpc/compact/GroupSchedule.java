package org.ruvale.mpc.compact;

import com.google.common.math.IntMath;
import java.util.ArrayList;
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
   * Groups for each unit of capacity. {@code GroupScheduleTest} bounds the overflow probability.
   */
  private static final double[] GROUP_RATIOS = {0.96, 0.61, 0.38, 0.24, 0.17, 0.12, 0.06};

  private static final List<Integer> BUNDLE_SIZES = List.of(6, 3, 1);

  private static final double BASE_OVERFLOW_PROBABILITY = 1e-11;
  private static final double OVERFLOW_FACTOR_PER_EXTRA_ROUND = 1e-3;
  private static final int MIN_CAPACITY = 500;

  /**
   * Returns schedules for {@code capacity} members. Reruns may choose different ones, so {@code
   * overflowProbability} bounds the probability that any of them leaves a member.
   */
  public static List<GroupSchedule> listSchedules(int capacity, double overflowProbability) {
    List<Integer> wordCounts = new ArrayList<>();
    for (double ratio : GROUP_RATIOS) {
      addRound(wordCounts, ratio, capacity);
    }
    for (double bound = BUNDLE_SIZES.size() * BASE_OVERFLOW_PROBABILITY;
        bound > overflowProbability;
        bound *= OVERFLOW_FACTOR_PER_EXTRA_ROUND) {
      addRound(wordCounts, GROUP_RATIOS[GROUP_RATIOS.length - 1], capacity);
    }
    return BUNDLE_SIZES.stream()
        .map(size -> new GroupSchedule(size, List.copyOf(wordCounts)))
        .toList();
  }

  public int countOutputWords() {
    return bundleSize * countGroupWords();
  }

  int countGroupWords() {
    return wordCounts.stream().mapToInt(Integer::intValue).sum();
  }

  private static void addRound(List<Integer> wordCounts, double ratio, int capacity) {
    int wordCount = (int) Math.ceil(ratio * Math.max(MIN_CAPACITY, capacity) / Long.SIZE);
    while (!IntMath.isPrime(wordCount) || wordCounts.contains(wordCount)) {
      wordCount++;
    }
    wordCounts.add(wordCount);
  }
}
