package org.ruvale.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
  private long nanos;
  private final FailureDetector detector =
      new FailureDetector(
          Duration.ofMillis(450),
          Duration.ofSeconds(5),
          new Ticker() {
            @Override
            public long read() {
              return nanos;
            }
          });

  @Test
  void detectsPauseOfPunctualPeerAtTheMinimumTimeout() {
    sendHeartbeats(1000, 100);
    nanos += Duration.ofMillis(440).toNanos();
    assertThat(detector.hasTimedOut(1)).isFalse();
    nanos += Duration.ofMillis(20).toNanos();
    assertThat(detector.hasTimedOut(1)).isTrue();
    assertThat(detector.hasTimedOut(2)).isFalse();
  }

  @Test
  void lateHeartbeatRaisesTheTimeoutTemporarily() {
    sendHeartbeats(1, 900);
    sendHeartbeats(10, 100);
    assertThat(detector.getTimeout()).isBetween(Duration.ofMillis(1600), Duration.ofMillis(1800));
    sendHeartbeats(400, 100);
    assertThat(detector.getTimeout()).hasMillis(450);
  }

  @Test
  void secondFalseAlarmGivesTheLargestTimeoutTemporarily() {
    sendHeartbeats(1, 500);
    sendHeartbeats(200, 100);
    sendHeartbeats(1, 500);
    sendHeartbeats(290, 100);
    assertThat(detector.getTimeout()).hasSeconds(5);

    sendHeartbeats(20, 100);
    assertThat(detector.getTimeout()).hasMillis(450);
  }

  @Test
  void outagesAndUnwatchedTimeDoNotRaiseTheTimeout() {
    sendHeartbeats(1, 20_000);
    nanos += Duration.ofSeconds(3).toNanos();
    detector.restartTimeout();
    sendHeartbeats(1, 100);
    assertThat(detector.getTimeout()).hasMillis(450);
  }

  private void sendHeartbeats(int count, long intervalMillis) {
    for (int i = 0; i < count; i++) {
      nanos += Duration.ofMillis(intervalMillis).toNanos();
      detector.recordHeartbeat();
    }
  }
}
