package org.ruvale.aggregator.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ThroughputMeterTest {
  private static final long MEGABYTE = 1_000_000;

  private final AtomicLong clock = new AtomicLong();
  private final ThroughputMeter meter = new ThroughputMeter(clock::get);

  @Test
  void excludesIdleTimeAndCountsConcurrentBatchesOnce() {
    for (int i = 0; i < 20; i++) {
      meter.measureBatch(10 * MEGABYTE, () -> runBatches(1, 10, 100));
      advanceClock(5000);
    }

    assertThat(meter.getBytesPerSecond()).isCloseTo(200 * MEGABYTE, withinPercentage(2));
  }

  @Test
  void followsChangedThroughput() {
    runBatches(300, 10, 10);
    runBatches(300, 10, 100);

    assertThat(meter.getBytesPerSecond()).isCloseTo(100 * MEGABYTE, withinPercentage(10));
  }

  @Test
  void fewBatchesShowARecovery() {
    runBatches(100, 10, 1000);
    for (int i = 0; i < 12; i++) {
      advanceClock(5000);
      runBatches(5, 10, 100);
    }

    assertThat(meter.getBytesPerSecond()).isGreaterThan(60 * MEGABYTE);
  }

  @Test
  void reportsNothingBeforeEnoughBytesOrAfterTheExpiry() {
    runBatches(5, 10, 1000);
    assertThat(meter.getBytesPerSecond()).isZero();
    runBatches(10, 10, 1000);
    assertThat(meter.getBytesPerSecond()).isCloseTo(10 * MEGABYTE, withinPercentage(1));
    advanceClock(Duration.ofMinutes(4).toMillis());
    assertThat(meter.getBytesPerSecond()).isZero();
    runBatches(15, 10, 10);
    assertThat(meter.getBytesPerSecond()).isCloseTo(1000 * MEGABYTE, withinPercentage(1));
  }

  @Test
  void failedBatchAddsNeitherTimeNorBytes() {
    runBatches(15, 10, 100);
    assertThatThrownBy(() ->
            meter.measureBatch(
                500 * MEGABYTE,
                () -> {
                  advanceClock(6000);
                  throw new IllegalStateException();
                }))
        .isInstanceOf(IllegalStateException.class);
    advanceClock(5000);
    runBatches(1, 10, 100);

    assertThat(meter.getBytesPerSecond()).isCloseTo(100 * MEGABYTE, withinPercentage(1));
  }

  private long runBatches(int batchCount, long megabytes, long millis) {
    for (int i = 0; i < batchCount; i++) {
      meter.measureBatch(megabytes * MEGABYTE, () -> advanceClock(millis));
    }
    return clock.get();
  }

  private long advanceClock(long millis) {
    return clock.addAndGet(Duration.ofMillis(millis).toNanos());
  }
}
