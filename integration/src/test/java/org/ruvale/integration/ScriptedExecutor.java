package org.ruvale.integration;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.ruvale.gateway.execution.ExecutionRequest;
import org.ruvale.gateway.execution.QueryExecutor;
import org.ruvale.scheduling.OverloadedException;

/** Debits, and returns a different count each time, so that equal results must be stored ones. */
final class ScriptedExecutor implements QueryExecutor {
  private static final AtomicInteger EXECUTION_COUNT = new AtomicInteger();

  volatile Runnable beforeDebit = () -> {};
  volatile Runnable afterDebit = () -> {};
  volatile boolean overloaded;

  @Override
  public Reservation reserveCapacity(String project, long weight, Duration timeout) {
    if (overloaded) {
      throw new OverloadedException("scripted", Duration.ofSeconds(7));
    }
    return () -> {};
  }

  @Override
  public Execution startExecution(ExecutionRequest request, boolean alreadyDebited) {
    return new Execution() {
      private final CompletableFuture<Void> cancellation = new CompletableFuture<>();

      @Override
      public void awaitInputs() {
        runStep(beforeDebit);
      }

      @Override
      public long[] computeOutput() {
        runStep(afterDebit);
        return new long[] {1, 1000 + EXECUTION_COUNT.incrementAndGet()};
      }

      @Override
      public void close() {
        cancellation.cancel(false);
      }

      private void runStep(Runnable step) {
        CompletableFuture.anyOf(
                cancellation, CompletableFuture.runAsync(step, Thread::startVirtualThread))
            .join();
      }
    };
  }

  @Override
  public void close() {}
}
