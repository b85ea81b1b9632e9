package org.ruvale.verification.bench;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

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
      return awaitAll(
          executor.invokeAll(
              inputs.stream().<Callable<R>>map(input -> () -> task.runTask(input)).toList()));
    }
  }

  /** Returns the results in order, or throws the first failure. */
  static <R> List<R> awaitAll(List<Future<R>> futures) throws IOException, InterruptedException {
    List<R> results = new ArrayList<>();
    for (Future<R> future : futures) {
      try {
        results.add(future.get());
      } catch (ExecutionException e) {
        Throwable cause = e.getCause() == null ? e : e.getCause();
        Throwables.throwIfInstanceOf(cause, IOException.class);
        Throwables.throwIfUnchecked(cause);
        throw new IOException(cause);
      }
    }
    return results;
  }

  static double getSecondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
