package org.ruvale.aggregator.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ColumnGroupTest {
  /** Column 1 is a window's flag, which no person with one record needs. Column 2 is cached. */
  @Test
  void eachSliceIsPermutedOnceWithAllColumnsThatItLacks() {
    Map<Integer, List<String>> slicesByColumn =
        ImmutableMap.of(
            0, List.of("one slot", "two slots", "three slots", "new"),
            1, List.of("two slots", "three slots", "new"),
            2, List.of("new"));

    assertThat(ColumnGroup.groupSlices(slicesByColumn))
        .isEqualTo(
            Map.of(
                List.of(0), List.of("one slot"),
                List.of(0, 1), List.of("two slots", "three slots"),
                List.of(0, 1, 2), List.of("new")));
  }
}
