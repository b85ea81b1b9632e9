package org.ruvale.transport;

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
    assertThat(meter.getDelays().queueing()).isZero();

    recordRoundTrips(90);
    assertThat(meter.getDelays().queueing().toMillis()).isBetween(59L, 60L);
    assertThat(meter.getDelays().path().toMillis()).isEqualTo(10);

    nowNanos += Duration.ofSeconds(3).toNanos();
    assertThat(meter.getDelays().queueing()).isZero();
    recordRoundTrips(90);
    assertThat(meter.getDelays().queueing()).isZero();
  }

  @Test
  void pingsThatWaitedForOnePauseShowNoQueue() {
    recordRoundTrips(10, 10, 10);
    long pausedAtNanos = nowNanos;
    nowNanos += 6 * PING_INTERVAL_NANOS;
    for (int index = 0; index < 5; index++) {
      meter.recordAnswer(pausedAtNanos + index * PING_INTERVAL_NANOS);
    }

    assertThat(meter.getDelays().queueing()).isZero();
  }

  @Test
  void longerRouteBecomesThePathDelay() {
    recordRoundTrips(10);
    for (int index = 0; index < 3000; index++) {
      recordRoundTrips(60);
    }

    assertThat(meter.getDelays().queueing()).isZero();
    assertThat(meter.getDelays().path()).hasMillis(60);
  }

  private void recordRoundTrips(long... roundTripsMillis) {
    for (long millis : roundTripsMillis) {
      long pingNanos = nowNanos + PING_INTERVAL_NANOS;
      nowNanos = pingNanos + Duration.ofMillis(millis).toNanos();
      meter.recordAnswer(pingNanos);
    }
  }
}
