package org.ruvale.engine.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProgressMeterTest {
  private final List<Double> shares = new ArrayList<>();

  @Test
  void reportsEachSixteenthButTheLastAlsoBeyondTheEstimate() {
    ProgressMeter meter = new ProgressMeter(16_000_000, shares::add);
    for (int index = 0; index < 100; index++) {
      meter.addBytes(300_000);
    }
    assertThat(shares).isEqualTo(IntStream.range(1, 16).mapToObj(step -> step / 16.0).toList());
  }

  @Test
  void reportsNothingForAStageOfFewBytes() {
    new ProgressMeter(4_000_000, shares::add).addBytes(2_000_000);
    assertThat(shares).isEmpty();
  }
}
