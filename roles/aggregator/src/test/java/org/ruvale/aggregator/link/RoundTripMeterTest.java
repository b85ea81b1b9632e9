package org.ruvale.aggregator.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RoundTripMeterTest {
  private static final long PING_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  private long nowNanos;
  private final RoundTripMeter meter =
      new RoundTripMeter(
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          });

  @Test
  void queueingDelayIsCommonToThreeRoundTripsAndExpires() {
    recordRoundTrips(10, 300, 70);
    assertThat(meter.getQueueingDelay()).isZero();

    recordRoundTrips(90);
    assertThat(meter.getQueueingDelay().toMillis()).isBetween(59L, 60L);
    assertThat(meter.getPathDelay().toMillis()).isEqualTo(10);

    nowNanos += Duration.ofSeconds(3).toNanos();
    assertThat(meter.getQueueingDelay()).isZero();
    recordRoundTrips(90);
    assertThat(meter.getQueueingDelay()).isZero();
  }

  @Test
  void pingsThatWaitedForOnePauseShowNoQueue() {
    recordRoundTrips(10, 10, 10);
    long pausedAtNanos = nowNanos;
    nowNanos += 6 * PING_INTERVAL_NANOS;
    for (int index = 0; index < 5; index++) {
      meter.recordAnswer(pausedAtNanos + index * PING_INTERVAL_NANOS);
    }

    assertThat(meter.getQueueingDelay()).isZero();
  }

  @Test
  void longerRouteBecomesThePathDelay() {
    recordRoundTrips(10);
    for (int index = 0; index < 3000; index++) {
      recordRoundTrips(60);
    }

    assertThat(meter.getQueueingDelay()).isZero();
    assertThat(meter.getPathDelay()).hasMillis(60);
  }

  private void recordRoundTrips(long... roundTripsMillis) {
    for (long millis : roundTripsMillis) {
      long pingNanos = nowNanos + PING_INTERVAL_NANOS;
      nowNanos = pingNanos + Duration.ofMillis(millis).toNanos();
      meter.recordAnswer(pingNanos);
    }
  }
}
