package org.ruvale.control.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StallTimerTest {
  private long nowNanos;
  private final StallTimer timer =
      new StallTimer(
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          });

  @Test
  void electionsAndAReplayAreNoStallHoweverLongTheyTake() {
    for (long term = 1; term <= 4; term++) {
      assertThat(hasStalledAfter(14, term, 0)).isFalse();
      assertThat(hasStalledAfter(14, term, 0)).isFalse();
    }
    for (long appliedIndex = 1; appliedIndex <= 100; appliedIndex++) {
      assertThat(hasStalledAfter(10, 4, appliedIndex)).isFalse();
    }
    assertThat(hasStalledAfter(16, 4, 100)).isTrue();
  }

  @Test
  void timeoutDoublesUntilTheMemberIsReady() {
    assertThat(hasStalledAfter(16, 0, 0)).isTrue();
    assertThat(timer.doubleTimeout()).hasSeconds(15);
    assertThat(hasStalledAfter(16, 0, 0)).isFalse();
    assertThat(hasStalledAfter(16, 0, 0)).isTrue();
    timer.recordReady();
    assertThat(hasStalledAfter(16, 0, 0)).isTrue();
  }

  private boolean hasStalledAfter(int seconds, long term, long appliedIndex) {
    nowNanos += Duration.ofSeconds(seconds).toNanos();
    return timer.hasStalled(term, appliedIndex);
  }
}
