package org.ruvale.shuffler.runtime;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import org.ruvale.node.TaskGroup;

/**
 * A bounded number of concurrent tasks, whose results the submitting thread consumes in order. Not
 * thread-safe.
 */
public final class OrderedTasks<T> implements AutoCloseable {
  /** Consumes the result of a task. */
  public interface Sink<T> {
    void acceptResult(T result) throws IOException, InterruptedException;
  }

  private final int maxTaskCount;
  private final Sink<T> sink;
  private final TaskGroup tasks = new TaskGroup();
  private final Queue<Future<T>> results = new ArrayDeque<>();

  public OrderedTasks(int maxTaskCount, Sink<T> sink) {
    this.maxTaskCount = maxTaskCount;
    this.sink = sink;
  }

  /** Starts {@code task}, after consuming the oldest result if {@code maxTaskCount} are pending. */
  public void submitTask(Callable<T> task) throws IOException, InterruptedException {
    consumeResults(maxTaskCount - 1);
    results.add(tasks.startTask(task));
  }

  public void awaitCompletion() throws IOException, InterruptedException {
    consumeResults(0);
  }

  @Override
  public void close() {
    tasks.close();
  }

  private void consumeResults(int maxPendingCount) throws IOException, InterruptedException {
    while (results.size() > maxPendingCount) {
      sink.acceptResult(TaskGroup.awaitResult(results.remove()));
    }
  }
}
