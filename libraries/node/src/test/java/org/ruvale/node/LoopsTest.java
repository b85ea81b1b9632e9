package org.ruvale.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class LoopsTest {
  @Test
  void periodicTaskRunsAgainAfterAnException() throws InterruptedException {
    CountDownLatch runs = new CountDownLatch(3);
    try (var executor = Executors.newSingleThreadScheduledExecutor()) {
      Runnable task =
          () -> {
            runs.countDown();
            throw new IllegalStateException("test");
          };
      var _ = executor.scheduleWithFixedDelay(Loops.continueOnFailure(task), 0, 1, MILLISECONDS);
      assertThat(runs.await(30, SECONDS)).isTrue();
    }
  }

  @Test
  void failedLoopReachesTheUncaughtExceptionHandlerEvenInAnExecutor() throws Exception {
    var failure = new CompletableFuture<Throwable>();
    var threads = Thread.ofPlatform().uncaughtExceptionHandler((_, e) -> failure.complete(e));
    try (var executor = Executors.newSingleThreadExecutor(threads.factory())) {
      var _ =
          executor.submit(
              Loops.exitOnFailure(() -> {
                throw new IllegalStateException("test");
              }));
      assertThat(failure.get(30, SECONDS)).isInstanceOf(Loops.LoopFailedException.class);
    }
  }
}
