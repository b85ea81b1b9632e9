package org.ruvale.circuit.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.CircuitGoal;
import org.ruvale.mpc.circuit.PlaintextCircuit;

class TournamentTest {
  private static final int KEY_WIDTH = 4;

  /** Lane n has candidates with a probability of (n / 63)^3, and the keys often tie. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 7, 9, 12, 17, 48, 65, 128, 1_000, 2_500})
  void bothGoalsFindTheSameRecordAsAScan(int slotCount) {
    SplittableRandom random = new SplittableRandom(slotCount);
    long[][] planes = new long[KEY_WIDTH + 1][];
    Arrays.setAll(planes, _ -> random.longs(slotCount).toArray());
    for (int slot = 0; slot < slotCount; slot++) {
      for (int lane = 0; lane < Long.SIZE; lane++) {
        planes[KEY_WIDTH][slot] &= ~(1L << lane);
        planes[KEY_WIDTH][slot] |= random.nextDouble() < Math.pow(lane / 63.0, 3) ? 1L << lane : 0;
      }
    }
    for (CircuitGoal goal : CircuitGoal.values()) {
      assertWinners(slotCount, planes, false, goal);
      assertWinners(slotCount, planes, true, goal);
    }
  }

  private static void assertWinners(
      int slotCount, long[][] planes, boolean findsLargest, CircuitGoal goal) {
    BitVector inputs = BitVector.generate(KEY_WIDTH + 1, _ -> Bit.input(slotCount));
    var tournament =
        new Tournament(
            slotCount, inputs.getBit(KEY_WIDTH), inputs.resize(KEY_WIDTH), findsLargest, goal);
    List<Bit> outputs = new ArrayList<>(tournament.getWinningKey().bits());
    outputs.add(tournament.getSelection().oneHot());

    long[][] results = new PlaintextCircuit(inputs.bits(), outputs).evaluate(planes, 1);

    long[] expectedOneHot = new long[slotCount];
    for (int lane = 0; lane < Long.SIZE; lane++) {
      int winner = -1;
      for (int slot = 0; slot < slotCount; slot++) {
        if ((planes[KEY_WIDTH][slot] >>> lane & 1) == 1
            && (winner < 0
                || (getKey(planes, slot, lane) < getKey(planes, winner, lane)) != findsLargest)) {
          winner = slot;
        }
      }
      expectedOneHot[Math.max(0, winner)] |= winner < 0 ? 0 : 1L << lane;
      assertThat(getKey(results, 0, lane))
          .isEqualTo(
              winner < 0
                  ? findExtremeKey(planes, lane, findsLargest)
                  : getKey(planes, winner, lane));
    }
    assertThat(results[KEY_WIDTH]).isEqualTo(expectedOneHot);
  }

  /** Returns the smallest or the largest key of all slots, whether they are candidates or not. */
  private static long findExtremeKey(long[][] planes, int lane, boolean findsLargest) {
    var keys =
        IntStream.range(0, planes[0].length)
            .mapToLong(slot -> getKey(planes, slot, lane))
            .summaryStatistics();
    return findsLargest ? keys.getMax() : keys.getMin();
  }

  private static long getKey(long[][] planes, int row, int lane) {
    long key = 0;
    for (int bit = 0; bit < KEY_WIDTH; bit++) {
      key |= (planes[bit][row] >>> lane & 1) << bit;
    }
    return key;
  }
}
