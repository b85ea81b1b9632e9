package org.ruvale.gateway.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.ruvale.protocol.wire.AggregatorFailure;

@Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AttemptRaceTest {
  private final CompletableFuture<Void> stalledAttemptEnded = new CompletableFuture<>();

  @Test
  void finishedHedgeCancelsTheStalledAttempt() throws Exception {
    AttemptRace race = createRace(_ -> new long[] {7});

    assertThat(race.runRace(this::stallAttempt)).containsExactly(7);
    assertThat(race.hasHedgeWon()).isTrue();
  }

  @Test
  void finishedAttemptCancelsTheStalledHedge() throws Exception {
    AttemptRace race = createRace(this::stallAttempt);

    long[] output =
        race.runRace(checkpoint -> {
          checkpoint.run();
          return new long[] {7};
        });

    assertThat(output).containsExactly(7);
    assertThat(race.hasHedgeWon()).isFalse();
    stalledAttemptEnded.join();
  }

  @Test
  void onlyTheFirstAttemptsFailureCounts() {
    var failure = new Attempt.FailedException(AggregatorFailure.getDefaultInstance());
    CompletableFuture<Void> hedgeStarted = new CompletableFuture<>();
    AttemptRace race =
        createRace(_ -> {
          hedgeStarted.complete(null);
          throw new IllegalStateException();
        });

    assertThatThrownBy(() ->
            race.runRace(checkpoint -> {
              checkpoint.run();
              hedgeStarted.join();
              checkpoint.run();
              throw failure;
            }))
        .isSameAs(failure);
  }

  private static AttemptRace createRace(AttemptRace.Runner hedge) {
    return new AttemptRace(() -> Optional.of(new AttemptRace.Hedge(List.of(), hedge)));
  }

  private long[] stallAttempt(Runnable checkpoint) {
    try {
      while (true) {
        checkpoint.run();
      }
    } finally {
      stalledAttemptEnded.complete(null);
    }
  }
}
