package org.ruvale.site;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.ruvale.node.Loops;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats tasks until it is closed, and keeps the current failure of each for operators. */
final class BackgroundTasks implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundTasks.class);
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(250);

  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private final Map<String, String> failures = new ConcurrentHashMap<>();
  private volatile boolean closed;

  /** One round of a task. */
  interface Task {
    void run() throws IOException, InterruptedException;
  }

  /** Runs {@code task} repeatedly, each time after {@code delay}. */
  void startTask(String name, Duration delay, Task task) {
    threads.add(
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .start(Loops.exitOnFailure(() -> repeatTask(name, delay, task))));
  }

  /** Returns the error of each task whose last round failed. */
  Map<String, String> getFailures() {
    return Map.copyOf(failures);
  }

  private void repeatTask(String name, Duration delay, Task task) {
    while (!closed) {
      try {
        Thread.sleep(failures.containsKey(name) ? delay.plus(MIN_RETRY_DELAY) : delay);
        task.run();
        failures.remove(name);
      } catch (InterruptedException e) {
        return;
      } catch (IOException | RuntimeException e) {
        if (!closed && !e.toString().equals(failures.put(name, e.toString()))) {
          LOGGER.warn("Task {} failed and will be retried: {}", name, e.toString());
        }
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    threads.forEach(Thread::interrupt);
  }
}
