package org.ruvale.aggregator.layout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardTest {
  private static final int KEY_COUNT = 1000;

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 7, 20})
  void addedTripleTakesAnEvenShareAndNoOtherKeyMoves(int tripleCount) {
    Shard before = Shard.createHome(tripleCount - 1, 0);
    Shard after = Shard.createHome(tripleCount, 0);
    for (int key = 0; key < KEY_COUNT; key++) {
      assertThat(after.getOwnerIndex(key)).isIn(before.getOwnerIndex(key), tripleCount - 1);
    }
    assertBalanced(after);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 7, 20})
  void onlyTheKeysOfALostTripleMove(int tripleCount) {
    Shard before = Shard.createHome(tripleCount, 0);
    for (Integer lostPosition : before.triplePositions()) {
      List<Integer> positions = new ArrayList<>(before.triplePositions());
      positions.remove(/* element */ lostPosition);
      Shard after = new Shard(tripleCount, positions, 0);
      for (int key = 0; key < KEY_COUNT; key++) {
        assertThat(before.getOwnerIndex(key))
            .isIn(positions.get(after.getOwnerIndex(key)), lostPosition);
      }
      assertBalanced(after);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void halvedShardKeepsItsPartAndNoOtherKeyMoves(int halvingCount) {
    Shard before = Shard.createHome(4, 0);
    Shard after = new Shard(4, before.triplePositions(), List.of(0, halvingCount, 0, 0), 0);
    int[] keyCounts = new int[4];
    for (int key = 0; key < KEY_COUNT; key++) {
      assertThat(before.getOwnerIndex(key)).isIn(after.getOwnerIndex(key), 1);
      keyCounts[after.getOwnerIndex(key)]++;
    }
    int halvedCount = (KEY_COUNT / 4) >> halvingCount;
    for (int index = 0; index < keyCounts.length; index++) {
      int expectedCount = index == 1 ? halvedCount : (KEY_COUNT - halvedCount) / 3;
      assertThat(keyCounts[index]).isBetween(expectedCount - 3, expectedCount + 3);
    }
  }

  private static void assertBalanced(Shard shard) {
    int[] keyCounts = new int[shard.triplePositions().size()];
    IntStream.range(0, KEY_COUNT).forEach(key -> keyCounts[shard.getOwnerIndex(key)]++);
    int meanCount = KEY_COUNT / keyCounts.length;
    for (int keyCount : keyCounts) {
      assertThat(keyCount).isBetween(meanCount - 3, meanCount + 3);
    }
  }
}
