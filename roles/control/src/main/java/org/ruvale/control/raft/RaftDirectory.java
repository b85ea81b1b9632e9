package org.ruvale.control.raft;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.ruvale.control.state.Directories;
import org.ruvale.protocol.file.AtomicFiles;

/**
 * A member's files: Ratis's storage in {@code raft}, corrupt storage in {@code quarantine-TIME},
 * and the marker {@code raft/complete}, which is absent from an empty start until it has caught up.
 */
final class RaftDirectory {
  private static final String QUARANTINE_PREFIX = "quarantine-";

  private final Path root;
  private final Path storage;
  private final Path logDirectory;
  private final Path marker;
  private List<Path> syncedFiles = List.of();

  RaftDirectory(Path root) {
    this.root = root.toAbsolutePath();
    storage = this.root.resolve("raft");
    logDirectory = storage.resolve(RaftOptions.GROUP_ID.getUuid().toString()).resolve("current");
    marker = storage.resolve("complete");
  }

  Path getStoragePath() {
    return storage;
  }

  Path getDownloadPath() {
    return storage.resolve("download");
  }

  /** Creates the storage directory, and withdraws the marker if Ratis's files are missing. */
  void prepareStorage() throws IOException {
    Files.createDirectories(storage);
    // Release 0.1.0 left each failed snapshot transfer here.
    Directories.deleteRecursively(logDirectory.resolveSibling("tmp"));
    if (!Files.exists(logDirectory.resolve("raft-meta"))) {
      Files.deleteIfExists(marker);
    }
    AtomicFiles.syncPath(storage);
    AtomicFiles.syncPath(root);
  }

  boolean isComplete() {
    return Files.exists(marker);
  }

  void markComplete() throws IOException {
    if (!isComplete()) {
      syncLogDirectory();
      AtomicFiles.syncPath(logDirectory.resolve(".."));
      Files.createFile(marker);
      AtomicFiles.syncPath(storage);
    }
  }

  boolean hasQuarantine() throws IOException {
    return MoreFiles.listFiles(root).stream()
        .anyMatch(path -> path.getFileName().toString().startsWith(QUARANTINE_PREFIX));
  }

  /** Moves the storage aside, deleting nothing, and returns where it is now. */
  Path quarantineStorage() throws IOException {
    Path target = root.resolve(QUARANTINE_PREFIX + System.currentTimeMillis());
    AtomicFiles.move(storage, target);
    return target;
  }

  /** Call this only if a durable snapshot has replaced all entries. */
  void deleteLogSegments() throws IOException {
    for (Path file : MoreFiles.listFiles(logDirectory)) {
      if (file.getFileName().toString().startsWith("log_")) {
        Files.delete(file);
      }
    }
    syncLogDirectory();
  }

  void syncLogDirectory() throws IOException {
    AtomicFiles.syncPath(logDirectory);
  }

  /** Syncs the log directory if a segment was created or renamed since the last call. */
  synchronized void syncNewSegments() throws IOException {
    List<Path> files = MoreFiles.listFiles(logDirectory);
    if (!files.equals(syncedFiles)) {
      syncLogDirectory();
      syncedFiles = files;
    }
  }
}
