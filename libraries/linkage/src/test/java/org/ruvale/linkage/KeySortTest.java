package org.ruvale.linkage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeySortTest {
  private record Pair(long key, long value) {}

  @ParameterizedTest
  @CsvSource({"3,0", "3,31", "40,23", "40,24", "62,31"})
  void sortsByKeyAndValueWhetherOrNotBothFitOneLong(int keyBits, int valueBits) {
    var random = new SplittableRandom(1);
    long[] keys = random.longs(500, 0, 1L << keyBits).toArray();
    long[] values = random.longs(500, 0, 1L << valueBits).toArray();
    List<Pair> expected =
        listPairs(keys, values).stream()
            .sorted(Comparator.comparingLong(Pair::key).thenComparingLong(Pair::value))
            .toList();

    KeySort.sortPairs(keys, values, keys.length);

    assertThat(listPairs(keys, values)).isEqualTo(expected);
  }

  private static List<Pair> listPairs(long[] keys, long[] values) {
    return IntStream.range(0, keys.length).mapToObj(i -> new Pair(keys[i], values[i])).toList();
  }
}
