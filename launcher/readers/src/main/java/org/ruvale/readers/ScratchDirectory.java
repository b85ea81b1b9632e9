package org.ruvale.readers;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;

/**
 * The temporary files of one conversion. They have identifiers, so only the owner can read the
 * directory, and a signal deletes it too.
 */
public final class ScratchDirectory implements Closeable {
  private final Path path = Files.createTempDirectory("ruvale-ingest");
  private final Thread shutdownHook = new Thread(() -> FileUtils.deleteQuietly(path.toFile()));

  public ScratchDirectory() throws IOException {
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  public Path getPath() {
    return path;
  }

  @Override
  public void close() throws IOException {
    FileUtils.deleteDirectory(path.toFile());
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }
}
