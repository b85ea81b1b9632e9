package org.ruvale.shuffler.runtime;

import static io.grpc.Status.Code.DEADLINE_EXCEEDED;
import static io.grpc.Status.Code.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.grpc.Status;
import org.junit.jupiter.api.Test;

class PingHistoryTest {
  private long nowMillis;
  private final PingHistory history =
      new PingHistory(
          new Ticker() {
            @Override
            public long read() {
              return nowMillis * 1_000_000;
            }
          });

  @Test
  void nodeIsLiveOnlyWhileItAnswersThatItIsReady() {
    assertThat(history.getDowntime()).isPositive();
    answerPing(10, true);
    assertThat(history.getDowntime()).isZero();
    answerPing(10, false);
    assertThat(failPing(2000, UNAVAILABLE)).isTrue();
    assertThat(history.getDowntime().toMillis()).isEqualTo(2000);
    assertThat(history.isTimingOut()).isFalse();
  }

  @Test
  void timeoutGrowsWithLateAnswersAndDecays() {
    assertThat(history.startPing()).hasSeconds(3);
    answerPing(2500, true);
    assertThat(history.startPing()).hasSeconds(5);
    answerPing(4500, true);
    assertThat(history.startPing()).hasSeconds(6);
    nowMillis += 60_000;
    assertThat(history.startPing()).hasSeconds(3);
  }

  @Test
  void ignoresOneTimeoutAfterALocalPause() {
    answerPing(10, true);
    assertThat(failPing(20_000, DEADLINE_EXCEEDED)).isFalse();
    assertThat(history.getDowntime()).isZero();
    assertThat(failPing(20_000, DEADLINE_EXCEEDED)).isTrue();
    assertThat(history.getDowntime()).isPositive();
    assertThat(history.isTimingOut()).isTrue();
  }

  private void answerPing(long delayMillis, boolean isReady) {
    var _ = history.startPing();
    nowMillis += delayMillis;
    history.recordAnswer(isReady);
  }

  private boolean failPing(long delayMillis, Status.Code code) {
    var _ = history.startPing();
    nowMillis += delayMillis;
    return history.recordError(code);
  }
}
