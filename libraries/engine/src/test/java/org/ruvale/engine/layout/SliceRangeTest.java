package org.ruvale.engine.layout;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SliceRangeTest {
  @ParameterizedTest
  @CsvSource({
    "1, 1048576, 1048576",
    "2, 1048576, 1048576",
    "64, 1048576, 32768",
    "256, 1048576, 32768",
    "512, 1048576, 16384",
    "1048576, 1048576, 64",
    "512, 16777216, 65536",
    "512, 64, 64"
  })
  void slicesOfLongHistoriesHaveMoreSlots(int slotCount, int maxPersonCount, int expectedCount) {
    assertThat(SliceRange.computeMaxWordCount(slotCount, maxPersonCount) * Long.SIZE)
        .isEqualTo(expectedCount);
  }
}
