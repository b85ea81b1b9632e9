package org.ruvale.verification.bench;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.ruvale.protocol.node.TaskGroup;

/** Runs blocking tasks concurrently. */
final class Tasks {
  private Tasks() {}

  /** A function that does I/O. */
  interface Task<I, R> {
    R runTask(I input) throws IOException, InterruptedException;
  }

  /** Applies {@code task} to every input, at most {@code concurrency} at a time. */
  static <I, R> List<R> mapConcurrently(List<I> inputs, int concurrency, Task<I, R> task)
      throws IOException, InterruptedException {
    try (ExecutorService executor = Executors.newFixedThreadPool(Math.max(1, concurrency))) {
      return TaskGroup.awaitResults(
          executor.invokeAll(
              inputs.stream().<Callable<R>>map(input -> () -> task.runTask(input)).toList()));
    }
  }

  static double getSecondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
