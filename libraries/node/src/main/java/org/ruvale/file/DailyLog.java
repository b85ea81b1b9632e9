package org.ruvale.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Closeables;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.MustBeClosed;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An append-only log of text lines, in one file for each UTC day, so that old days can be archived.
 * A crash can leave an incomplete line, which the next line never continues. Thread-safe.
 */
public final class DailyLog implements Closeable {
  private final Path directory;
  private final String suffix;
  private final InstantSource clock;
  private @Nullable FileOutputStream output;
  private LocalDate outputDate = LocalDate.MIN;

  /** Creates no file yet. The file of a day is {@code directory/YYYY-MM-DD<suffix>}. */
  public DailyLog(Path directory, String suffix, InstantSource clock) {
    this.directory = directory;
    this.suffix = suffix;
    this.clock = clock;
  }

  /**
   * Appends {@code line}, which survives a crash of the process, but a power loss only if synced.
   */
  public synchronized void appendLine(String line) throws IOException {
    LocalDate today = LocalDate.ofInstant(clock.instant(), ZoneOffset.UTC);
    try {
      if (output == null || today.isAfter(outputDate)) {
        close();
        output = openFile(today);
        outputDate = today;
      }
      output.write((line + "\n").getBytes(UTF_8));
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** Makes all earlier lines durable, without blocking appends. */
  public void syncLines() throws IOException {
    Path file;
    synchronized (this) {
      if (output == null) {
        return;
      }
      file = getFile(outputDate);
    }
    AtomicFiles.syncPath(file);
  }

  /** Returns the lines of {@code firstDate} and later days, oldest first. Close the stream. */
  @MustBeClosed
  public Stream<String> readLines(LocalDate firstDate) throws IOException {
    List<Path> files = Files.exists(directory) ? MoreFiles.listFiles(directory) : List.of();
    Path firstFile = getFile(firstDate);
    return files.stream()
        .filter(file -> file.toString().endsWith(suffix) && file.compareTo(firstFile) >= 0)
        .sorted()
        .flatMap(DailyLog::streamLines)
        .filter(line -> !line.isEmpty());
  }

  @Override
  public synchronized void close() throws IOException {
    try (FileOutputStream closing = output) {
      output = null;
      if (closing != null) {
        closing.getFD().sync();
      }
    }
  }

  private FileOutputStream openFile(LocalDate date) throws IOException {
    Path file = getFile(date);
    Files.createDirectories(directory);
    if (Files.exists(file)) {
      Files.writeString(file, "\n", StandardOpenOption.APPEND);
    } else {
      Files.createFile(file);
    }
    AtomicFiles.syncParent(file);
    AtomicFiles.syncParent(directory);
    return new FileOutputStream(file.toFile(), true);
  }

  private Path getFile(LocalDate date) {
    return directory.resolve(date + suffix);
  }

  /** Unlike {@link Files#lines}, this replaces malformed bytes, which affect only their line. */
  private static Stream<String> streamLines(Path file) {
    try {
      var reader = new BufferedReader(new InputStreamReader(Files.newInputStream(file), UTF_8));
      return reader.lines().onClose(() -> Closeables.closeQuietly(reader));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
