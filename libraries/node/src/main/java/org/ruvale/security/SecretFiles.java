package org.ruvale.security;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import org.ruvale.file.AtomicFiles;

/** Writes files that only their owner can read. */
public final class SecretFiles {
  private SecretFiles() {}

  /** Creates {@code directory}, or closes an existing one, such as a mount point, to others. */
  public static void createDirectory(Path directory) throws IOException {
    var permissions = Files.getPosixFilePermissions(Files.createDirectories(directory));
    if (permissions.retainAll(PosixFilePermissions.fromString("rwx------"))) {
      Files.setPosixFilePermissions(directory, permissions);
    }
  }

  /** Creates {@code file} durably; never replaces an existing secret. */
  public static void create(Path file, String content) {
    try {
      Files.createDirectories(file.toAbsolutePath().getParent());
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      Files.writeString(file, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      AtomicFiles.syncParent(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
