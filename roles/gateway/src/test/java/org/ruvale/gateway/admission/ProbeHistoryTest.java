package org.ruvale.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ProbeHistoryTest {
  private Duration time = Duration.ZERO;
  private final ProbeHistory history =
      new ProbeHistory(
          new Ticker() {
            @Override
            public long read() {
              return time.toNanos();
            }
          });

  @Test
  void suspectsEachPauseOfAnIdleGatewayAfterHalfASecond() {
    for (int pause = 0; pause < 2; pause++) {
      assertThat(isSuspectedDuringProbe(2)).isFalse();
      assertThat(isSuspectedDuringProbe(450)).isFalse();
      for (int probe = 0; probe < 40; probe++) {
        assertThat(isSuspectedDuringProbe(2)).isFalse();
      }
      assertThat(isSuspectedDuringProbe(5000)).isTrue();
      assertThat(isSuspectedDuringProbe(550)).isTrue();
      for (int probe = 0; probe < 40; probe++) {
        assertThat(isSuspectedDuringProbe(2)).isFalse();
      }
    }
  }

  @Test
  void doesNotSuspectAGatewayWhoseDelaysGrowUnderOverload() {
    Random random = new Random(1);
    for (int probe = 0; probe < 1000; probe++) {
      int maxDelayMillis = Math.min(3000, 50 + 20 * probe);

      assertThat(isSuspectedDuringProbe(random.nextInt(maxDelayMillis))).isFalse();
    }
  }

  @Test
  void failsAtARefusedConnectionOrAfterTenSeconds() {
    history.startProbe();
    time = time.plusSeconds(9);
    assertThat(history.hasFailed()).isFalse();
    time = time.plusSeconds(2);
    assertThat(history.hasFailed()).isTrue();
    history.finishProbe(true);
    assertThat(history.hasFailed()).isFalse();
    history.startProbe();
    history.finishProbe(false);
    assertThat(history.hasFailed()).isTrue();
  }

  private boolean isSuspectedDuringProbe(int delayMillis) {
    history.startProbe();
    time = time.plusMillis(delayMillis);
    boolean suspected = history.isSuspected();
    history.finishProbe(true);
    return suspected;
  }
}
