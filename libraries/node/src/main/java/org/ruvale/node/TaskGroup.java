package org.ruvale.node;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Concurrent tasks that are interrupted, and awaited, when the group is closed. */
public final class TaskGroup implements AutoCloseable {
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  /** A function that does I/O. */
  public interface Task<I, R> {
    R runTask(I input) throws IOException, InterruptedException;
  }

  /** Applies {@code task} to every input, on at most {@code concurrency} platform threads. */
  public static <I, R> List<R> mapConcurrently(List<I> inputs, int concurrency, Task<I, R> task)
      throws IOException, InterruptedException {
    try (ExecutorService threads = Executors.newFixedThreadPool(Math.max(1, concurrency))) {
      return awaitResults(
          threads.invokeAll(
              inputs.stream().<Callable<R>>map(input -> () -> task.runTask(input)).toList()));
    }
  }

  public <T> Future<T> startTask(Callable<T> task) {
    return executor.submit(task);
  }

  /** Waits for a task, and throws what the task threw. */
  public static <T> T awaitResult(Future<T> future) throws IOException, InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      if (e.getCause() != null) {
        Throwables.throwIfInstanceOf(e.getCause(), IOException.class);
        Throwables.throwIfUnchecked(e.getCause());
      }
      throw new IOException(e);
    }
  }

  /** Waits for the tasks in order, and throws what the first failed one threw. */
  public static <T> List<T> awaitResults(List<Future<T>> futures)
      throws IOException, InterruptedException {
    List<T> results = new ArrayList<>();
    for (Future<T> future : futures) {
      results.add(awaitResult(future));
    }
    return results;
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}
