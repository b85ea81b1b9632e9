package org.ruvale.mpc.compact;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.mpc.compact.OverflowBound.boundOverflowProbability;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.mpc.Shares;
import org.ruvale.mpc.party.InMemoryNetwork;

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
      for (List<Integer> wordCounts :
          schedules.stream().map(GroupSchedule::wordCounts).distinct().toList()) {
        assertThat(boundOverflowProbability((int) capacity, wordCounts))
            .as("%s for a capacity of %s", wordCounts, capacity)
            .isLessThan(probability / schedules.size());
      }
    }
  }

  @Test
  void theBoundIsTightForOneRound() {
    double exact = 1 - 63.0 / 64 * 62 / 64;
    assertThat(boundOverflowProbability(3, List.of(1))).isBetween(exact, 1.02 * exact);
  }

  /** Two members survive a round if they share a class, and one of them if they share a group. */
  @Test
  void theBoundIsTightForTwoMembers() {
    double exact = 1.0 / (64 * 8) / (128 * 8) / 192;
    assertThat(boundOverflowProbability(2, List.of(1, 2, 3))).isBetween(exact, 1.1 * exact);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 8, 9, 17, 100, 1_024, 3_001, 16_384})
  void theCircuitSelectsOneMemberOfEachGroupWithAnOddClass(int rowCount) {
    int wordCount = 3;
    SplittableRandom random = new SplittableRandom(rowCount);
    long[] candidates = new long[rowCount * wordCount];
    for (int draw = 0; draw < 3 * Long.SIZE * wordCount; draw++) {
      candidates[random.nextInt(candidates.length)] |= 1L << random.nextInt(Long.SIZE);
    }
    InMemoryNetwork network = new InMemoryNetwork();

    long[] selected =
        Shares.reconstructPlane(
            network.runParties(party ->
                MemberSelection.getCircuit(party.getIndex(), rowCount)
                    .evaluate(
                        party,
                        Shares.sharePlanes(new long[][] {candidates}, party.getIndex(), 1),
                        wordCount)),
            0);

    for (int word = 0; word < wordCount; word++) {
      long[] parities = new long[MemberSelection.CLASS_COUNT];
      long taken = 0;
      for (int row = 0; row < rowCount; row++) {
        int index = row * wordCount + word;
        parities[row % parities.length] ^= candidates[index];
        assertThat(selected[index] & (taken | ~candidates[index])).isZero();
        taken |= selected[index];
      }
      assertThat(taken).isEqualTo(Arrays.stream(parities).reduce(0, (x, y) -> x | y));
    }
    assertThat(network.countRounds(0)).as("with the exchange of keys").isLessThanOrEqualTo(6);
    assertThat(MemberSelection.getCircuit(0, rowCount).getSentBitsPerLane())
        .isLessThanOrEqualTo(MemberSelection.countSentRows(rowCount));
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
      wordCounts.forEach(x -> removeMembers(members, new Grouping(wordCount, x, random)));
      overflowCount += BitSet.valueOf(members).isEmpty() ? 0 : 1;
    }
    double expected = trialCount * boundOverflowProbability(memberCount, wordCounts);
    assertThat(expected).isBetween(10.0, 0.5 * trialCount);
    assertThat((double) overflowCount).isLessThan(expected + 3 * Math.sqrt(expected));
  }

  /** Removes one member of the first odd class of each group. */
  private static void removeMembers(long[] members, Grouping grouping) {
    int width = grouping.groupWordCount;
    long[] groups = new long[grouping.rowCount * width];
    grouping.groupLanes(members, groups);
    for (int word = 0; word < width; word++) {
      long taken = 0;
      for (int firstRow = 0; firstRow < MemberSelection.CLASS_COUNT; firstRow++) {
        long parity = 0;
        for (int row = firstRow; row < grouping.rowCount; row += MemberSelection.CLASS_COUNT) {
          parity ^= groups[row * width + word];
        }
        for (int row = firstRow; row < grouping.rowCount; row += MemberSelection.CLASS_COUNT) {
          long first = groups[row * width + word] & parity & ~taken;
          taken |= first;
          groups[row * width + word] ^= first;
        }
      }
    }
    grouping.ungroupLanes(groups, members);
  }
}
