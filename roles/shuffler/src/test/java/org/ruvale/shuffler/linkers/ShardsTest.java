package org.ruvale.shuffler.linkers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardsTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 8, 16})
  void givesEachShardTwoCopiesAndEachLinkerASimilarShare(int linkerCount) {
    Map<String, Long> masks = Shards.assignShards(listLinkers(linkerCount));

    assertThat(Shards.countShardsBelow(2, masks.values())).isZero();
    assertThat(Shards.countShardsBelow(3, masks.values())).isEqualTo(Shards.SHARD_COUNT);
    assertThat(masks.values())
        .allMatch(mask -> Long.bitCount(mask) <= 1.1 * 2 * Shards.SHARD_COUNT / linkerCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 8})
  void movesFewCopiesToTheExistingLinkersWhenOneIsAdded(int linkerCount) {
    Map<String, Long> before = Shards.assignShards(listLinkers(linkerCount));
    Map<String, Long> after = Shards.assignShards(listLinkers(linkerCount + 1));

    int movedCount =
        before.keySet().stream()
            .mapToInt(name ->
                Long.bitCount(after.getOrDefault(name, 0L) & ~before.getOrDefault(name, 0L)))
            .sum();
    assertThat(movedCount).isLessThan(Shards.SHARD_COUNT / 4);
  }

  private static List<String> listLinkers(int linkerCount) {
    return IntStream.rangeClosed(1, linkerCount).mapToObj(number -> "linker-" + number).toList();
  }
}
