package org.ruvale.controlclient;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProbePacerTest {
  private final ProbePacer pacer = new ProbePacer();

  @Test
  void longOutageAllowsOneRoundASecondForAllRequestsTogether() {
    assertThat(countRounds(0, 1000)).isEqualTo(100);
    assertThat(countRounds(1000, 10_000)).isBetween(20L, 25L);
    assertThat(countRounds(10_000, 30_000)).isEqualTo(20);

    pacer.recordResponse();
    assertThat(countRounds(30_000, 31_000)).isEqualTo(100);
  }

  /** Tries a round every 10 ms, as eight waiting requests do. */
  private long countRounds(long startMillis, long endMillis) {
    return LongStream.iterate(startMillis, millis -> millis < endMillis, millis -> millis + 10)
        .filter(millis -> pacer.tryStartRound(TimeUnit.MILLISECONDS.toNanos(millis)))
        .count();
  }
}
