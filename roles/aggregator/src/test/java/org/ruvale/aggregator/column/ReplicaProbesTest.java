package org.ruvale.aggregator.column;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import org.junit.jupiter.api.Test;
import org.ruvale.node.FalseAlarms;

class ReplicaProbesTest {
  private long nowMillis;
  private final Ticker ticker =
      new Ticker() {
        @Override
        public long read() {
          return nowMillis * 1_000_000;
        }
      };
  private final FalseAlarms falseAlarms = new FalseAlarms(ticker);
  private final ReplicaProbes probes = new ReplicaProbes(ticker, falseAlarms);

  @Test
  void lateAnswersOfOtherReplicasRaiseTheTimeout() {
    for (int index = 0; index < 2; index++) {
      ReplicaProbes other = new ReplicaProbes(ticker, falseAlarms);
      other.startProbing();
      nowMillis += 500;
      other.recordAnswer();
    }

    assertThat(hasFailedAfterDelay(3900)).isFalse();
    assertThat(hasFailedAfterDelay(4100)).isTrue();
  }

  @Test
  void timeoutGrowsUnderCongestionAndDecaysWhileIdle() {
    assertThat(hasFailedAfterDelay(800)).isFalse();
    assertThat(hasFailedAfterDelay(1500)).isFalse();
    assertThat(hasFailedAfterDelay(2500)).isFalse();
    assertThat(hasFailedAfterDelay(4100)).isTrue();
    nowMillis += 120_000;
    assertThat(hasFailedAfterDelay(1100)).isTrue();
  }

  @Test
  void connectionErrorFailsTheReplicaUntilItAnswers() {
    probes.startProbing();
    probes.recordError(false);
    assertThat(probes.hasFailed()).isTrue();
    probes.recordAnswer();
    nowMillis += 60_000;
    assertThat(probes.hasFailed()).isFalse();
  }

  @Test
  void punctualReplicaIsOverdueEarlyAndALateOneIsNot() {
    probes.startProbing();
    probes.recordError(true);
    nowMillis += 450;
    assertThat(probes.isOverdue()).isTrue();
    assertThat(probes.hasFailed()).isFalse();
    probes.recordAnswer();

    probes.startProbing();
    probes.recordError(true);
    nowMillis += 800;
    assertThat(probes.isOverdue()).isFalse();
  }

  private boolean hasFailedAfterDelay(long delayMillis) {
    probes.startProbing();
    probes.recordError(true);
    nowMillis += delayMillis;
    assertThat(probes.isSuspected()).isTrue();
    boolean failed = probes.hasFailed();
    probes.recordAnswer();
    return failed;
  }
}
