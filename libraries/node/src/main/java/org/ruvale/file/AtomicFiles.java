package org.ruvale.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.UUID;

/** Replaces a small file so that a reader, also after a power loss, finds one whole version. */
public final class AtomicFiles {
  private AtomicFiles() {}

  /** Replaces {@code file} durably. The process's umask decides who can read it. */
  public static void write(Path file, byte[] content) throws IOException {
    Path temporaryFile =
        file.resolveSibling("." + file.getFileName() + "." + UUID.randomUUID() + ".tmp");
    try {
      Files.write(temporaryFile, content, StandardOpenOption.CREATE_NEW);
      move(temporaryFile, file);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  public static void writeString(Path file, String content) throws IOException {
    write(file, content.getBytes(UTF_8));
  }

  /** Syncs the file or directory {@code source}, renames it, and syncs the target's directory. */
  public static void move(Path source, Path target) throws IOException {
    syncPath(source);
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncParent(target);
  }

  /** Makes a file's content, or a directory's entries, durable. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Makes the creation, renaming or deletion of {@code path} durable. */
  public static void syncParent(Path path) throws IOException {
    syncPath(requireNonNull(path.toAbsolutePath().getParent()));
  }
}
