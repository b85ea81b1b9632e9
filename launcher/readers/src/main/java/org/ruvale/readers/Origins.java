package org.ruvale.readers;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;

/**
 * The input's row for each line of a converted file. It is on disk, and read only after an error.
 *
 * @param file for each line, the index in {@code sources}, the position and the reader's error
 */
public record Origins(Path file, List<Source> sources, long lineCount) {
  /**
   * One row of the input.
   *
   * @param error why the reader found the row invalid; empty if it did not
   */
  public record Origin(Source source, long position, String error) {}

  /** Returns the origins of those {@code lines} that the converted file has. */
  public Map<Long, Origin> findOrigins(SortedSet<Long> lines) throws IOException {
    Map<Long, Origin> origins = new HashMap<>();
    long lastLine = lines.isEmpty() ? 0 : Math.min(lines.getLast(), lineCount);
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      for (long line = 1; line <= lastLine; line++) {
        var origin = new Origin(sources.get(input.readInt()), input.readLong(), input.readUTF());
        if (lines.contains(line)) {
          origins.put(line, origin);
        }
      }
    }
    return origins;
  }
}
