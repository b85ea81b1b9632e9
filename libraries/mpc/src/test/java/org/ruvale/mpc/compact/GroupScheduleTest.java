package org.ruvale.mpc.compact;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Bounds each schedule's overflow probability for independent uniform groups, and compares the real
 * groups with that model where its probabilities can be measured.
 */
class GroupScheduleTest {
  @ParameterizedTest
  @ValueSource(doubles = {4e-11, 1e-11, 4e-14, 1e-17})
  void overflowIsRarerThanTheProbabilityAskedFor(double probability) {
    for (double capacity = 500; capacity < 2e6; capacity *= 1.3) {
      List<GroupSchedule> schedules = GroupSchedule.listSchedules((int) capacity, probability);
      for (GroupSchedule schedule : schedules) {
        assertThat(boundOverflowProbability((int) capacity, schedule.wordCounts()))
            .as("%s for a capacity of %s", schedule, capacity)
            .isLessThan(probability / schedules.size());
      }
    }
  }

  @Test
  void theBoundIsTightForOneRound() {
    double exact = 1 - 63.0 / 64 * 62 / 64;
    assertThat(boundOverflowProbability(3, List.of(1))).isBetween(exact, 1.02 * exact);
  }

  /** Short schedules leave members often enough to count how often. */
  @ParameterizedTest
  @CsvSource({
    "500, 256, 13 7 5 3",
    "2000, 300, 47 29 17 11",
    "2000, 4000, 47 29 17 11",
    "2000, 1000, 89 53 31"
  })
  void realGroupsOverflowNoMoreOftenThanTheBound(int memberCount, int wordCount, String rounds) {
    List<Integer> wordCounts = Arrays.stream(rounds.split(" ", -1)).map(Integer::valueOf).toList();
    SplittableRandom random = new SplittableRandom(memberCount + wordCount);
    int trialCount = 4_000;
    int overflowCount = 0;
    for (int trial = 0; trial < trialCount; trial++) {
      long[] members = new long[wordCount];
      random
          .ints(0, wordCount * Long.SIZE)
          .distinct()
          .limit(memberCount)
          .forEach(lane -> members[lane / Long.SIZE] |= 1L << lane);
      wordCounts.forEach(x -> removeFirstMembers(members, new Grouping(wordCount, x, random)));
      overflowCount += BitSet.valueOf(members).isEmpty() ? 0 : 1;
    }
    double expected = trialCount * boundOverflowProbability(memberCount, wordCounts);
    assertThat(expected).isBetween(10.0, 0.5 * trialCount);
    assertThat((double) overflowCount).isLessThan(expected + 3 * Math.sqrt(expected));
  }

  private static void removeFirstMembers(long[] members, Grouping grouping) {
    grouping.rotateRows(members, members, 1);
    long[] taken = new long[grouping.groupWordCount];
    for (int word = 0; word < members.length; word++) {
      long first = members[word] & ~taken[word % taken.length];
      taken[word % taken.length] |= first;
      members[word] ^= first;
    }
    grouping.rotateRows(members, members, -1);
  }

  /**
   * Follows an upper bound of the distribution of the remaining members, rounded up to a grid. The
   * members that m members leave in g groups are a sum of independent bits, as the empty groups
   * are. So at least s remain with a probability below both mean^s / s! and Chernoff's bound.
   */
  private static double boundOverflowProbability(int capacity, List<Integer> wordCounts) {
    List<Integer> grid = new ArrayList<>(List.of(0));
    while (grid.getLast() < capacity) {
      grid.add(Math.clamp((long) (grid.getLast() * 1.02), grid.getLast() + 1, capacity));
    }
    double[] tails = new double[grid.size() + 1];
    Arrays.fill(tails, 0, grid.size(), 1);
    for (int wordCount : wordCounts) {
      double groupCount = wordCount * 64.0;
      double[] next = new double[tails.length];
      next[0] = 1;
      for (int from = 2; from < grid.size(); from++) {
        double mass = tails[from] - tails[from + 1];
        double count = grid.get(from);
        double mean = count + groupCount * Math.expm1(count * Math.log1p(-1 / groupCount));
        for (int to = 1; mass > 0 && grid.get(to - 1) + 1 < count; to++) {
          next[to] = Math.min(1, next[to] + mass * boundTail(mean, grid.get(to - 1) + 1));
        }
      }
      tails = next;
    }
    return tails[1];
  }

  private static double boundTail(double mean, int count) {
    double chernoff = count > mean ? count - mean + count * Math.log(mean / count) : 0;
    // Stirling's formula is below the factorial.
    double logFactorial =
        count == 1 ? 0 : count * Math.log(count) - count + Math.log(2 * Math.PI * count) / 2;
    return Math.exp(Math.min(chernoff, count * Math.log(mean) - logFactorial));
  }
}
