package org.ruvale.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchesTest {
  /** Each of three groups has 20 items. */
  @ParameterizedTest
  @CsvSource({"0, 3", "102400, 3", "1048576, 12", "8388608, 12", "9437184, 24", "1073741824, 60"})
  void batchesFillWholeWindowsAndHaveEachItemOnce(long itemBytes, int expectedCount) {
    List<Integer> items = IntStream.range(0, 60).boxed().toList();
    List<List<Integer>> batches = Batches.packGroups(Lists.partition(items, 20), _ -> itemBytes);

    assertThat(batches).hasSize(expectedCount);
    assertThat(batches.stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(items);
    assertThat(batches).allMatch(x -> x.stream().map(item -> item / 20).distinct().count() == 1);
    assertThat(Lists.transform(batches, List::size)).isSortedAccordingTo(Comparator.reverseOrder());
  }
}
