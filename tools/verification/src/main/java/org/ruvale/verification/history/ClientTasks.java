package org.ruvale.verification.history;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** The recorder's concurrent tasks. A task that throws is recorded as a failure of the run. */
final class ClientTasks implements AutoCloseable {
  private final HistoryWriter history;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
  private final Queue<Future<?>> futures = new ConcurrentLinkedQueue<>();

  /** A task that does I/O. */
  interface Action {
    void runAction() throws IOException, InterruptedException;
  }

  ClientTasks(HistoryWriter history) {
    this.history = history;
  }

  void startTask(Action action) {
    futures.add(
        executor.submit(() -> {
          try {
            action.runAction();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          } catch (IOException | RuntimeException e) {
            history.appendFailure("a client failed: " + Throwables.getStackTraceAsString(e));
          }
        }));
  }

  /** Waits for all tasks, and for those that they start. */
  void awaitTasks() throws InterruptedException {
    for (Future<?> future = futures.poll(); future != null; future = futures.poll()) {
      try {
        future.get();
      } catch (ExecutionException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
