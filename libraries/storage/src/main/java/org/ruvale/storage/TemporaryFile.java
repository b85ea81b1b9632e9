package org.ruvale.storage;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.ruvale.file.AtomicFiles;

/** A file that is deleted on close unless it was durably renamed to its final name. */
public final class TemporaryFile extends OutputStream {
  static final String SUFFIX = ".tmp";
  private static final long SPACE_CHECK_INTERVAL_BYTES = 8 << 20;

  private final Path directory;
  private final long reservedBytes;
  private final Path path;
  private final FileOutputStream output;
  private long bytesUntilSpaceCheck = SPACE_CHECK_INTERVAL_BYTES;

  TemporaryFile(Path directory, long reservedBytes) throws IOException {
    this.directory = directory;
    this.reservedBytes = reservedBytes;
    checkFreeSpace();
    path = Files.createTempFile(directory, "", SUFFIX);
    output = new FileOutputStream(path.toFile());
  }

  public Path getPath() {
    return path;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    bytesUntilSpaceCheck -= length;
    if (bytesUntilSpaceCheck < 0) {
      checkFreeSpace();
      bytesUntilSpaceCheck = SPACE_CHECK_INTERVAL_BYTES;
    }
    try {
      output.write(bytes, offset, length);
    } catch (IOException e) {
      checkFreeSpace();
      throw e;
    }
  }

  /** Syncs the contents, renames the file atomically and syncs the directory. */
  void moveTo(Path target) throws IOException {
    AtomicFiles.move(path, target);
  }

  @Override
  public void close() throws IOException {
    try (output) {
      Files.deleteIfExists(path);
    }
  }

  private void checkFreeSpace() throws DiskFullException {
    long freeBytes = directory.toFile().getUsableSpace();
    if (freeBytes < reservedBytes) {
      throw new DiskFullException(
          "The disk of %s has %d free bytes, below the reserve of %d"
              .formatted(directory, freeBytes, reservedBytes));
    }
  }
}
