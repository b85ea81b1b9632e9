package org.ruvale.verification.history;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.ruvale.synthetic.Population;

/** Appends events to a history file, and owns the clock of their times. Thread-safe. */
final class HistoryWriter implements AutoCloseable {
  private final Path directory;
  private final BufferedWriter output;
  private final List<Event> events = new ArrayList<>();
  private final long startNanos = System.nanoTime();

  HistoryWriter(Path directory, Population population) throws IOException {
    this.directory = directory;
    output =
        Files.newBufferedWriter(
            directory.resolve(History.FILE_NAME), StandardOpenOption.CREATE_NEW);
    appendEvent(
        new Event.Header(
            History.FORMAT_VERSION,
            population.seed(),
            population.personCount(),
            population.sites()));
  }

  Path getDirectory() {
    return directory;
  }

  long getTime() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  /** Returns the events so far. */
  synchronized History getHistory() {
    return new History(directory, List.copyOf(events));
  }

  synchronized void appendEvent(Event event) {
    events.add(event);
    try {
      output.write(History.JSON.writerFor(Event.class).writeValueAsString(event) + "\n");
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void appendFailure(String message) {
    printProgress("FAILURE: " + message);
    appendEvent(new Event.Failure(getTime(), message));
  }

  void printProgress(String message) {
    System.err.printf(
        "%tT %6.1f s  %s%n", LocalTime.now(ZoneOffset.UTC), getTime() / 1000.0, message);
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
  }
}
