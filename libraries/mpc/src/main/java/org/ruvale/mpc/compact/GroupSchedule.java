package org.ruvale.mpc.compact;

import com.google.common.math.IntMath;
import java.util.ArrayList;
import java.util.List;

/**
 * The number of groups in each round of a {@link FirstMemberCompaction}, in words of 64 groups.
 *
 * <p>Lane word w belongs to group word {@code w % wordCount}. The word counts are distinct primes,
 * so sharing a group word in one round says nothing about another round.
 */
public record GroupSchedule(List<Integer> wordCounts) {
  /**
   * Groups for each unit of capacity. Fewer rounds need more groups. {@code GroupScheduleTest}
   * computes each one's overflow probability.
   */
  private static final double[][] GROUP_RATIOS = {
    {2.8, 1.6, 0.95, 0.6, 0.33},
    {1.42, 0.86, 0.52, 0.33, 0.22, 0.11},
    {0.96, 0.61, 0.38, 0.24, 0.17, 0.12, 0.06}
  };

  private static final double BASE_OVERFLOW_PROBABILITY = 1e-11;
  private static final double OVERFLOW_FACTOR_PER_EXTRA_ROUND = 1e-3;
  private static final int MIN_CAPACITY = 500;

  /**
   * Returns schedules for {@code capacity} members. Reruns may choose different ones, so {@code
   * overflowProbability} bounds the probability that any of them leaves a member.
   */
  public static List<GroupSchedule> listSchedules(int capacity, double overflowProbability) {
    List<GroupSchedule> schedules = new ArrayList<>();
    for (double[] ratios : GROUP_RATIOS) {
      List<Integer> wordCounts = new ArrayList<>();
      for (double ratio : ratios) {
        addRound(wordCounts, ratio, capacity);
      }
      for (double bound = GROUP_RATIOS.length * BASE_OVERFLOW_PROBABILITY;
          bound > overflowProbability;
          bound *= OVERFLOW_FACTOR_PER_EXTRA_ROUND) {
        addRound(wordCounts, ratios[ratios.length - 1], capacity);
      }
      schedules.add(new GroupSchedule(List.copyOf(wordCounts)));
    }
    return schedules;
  }

  public int countOutputWords() {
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
