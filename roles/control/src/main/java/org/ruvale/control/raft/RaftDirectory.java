package org.ruvale.control.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.ruvale.control.state.Directories;
import org.ruvale.file.AtomicFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's files: Ratis's storage in {@code raft}, corrupt storage in {@code quarantine-TIME},
 * and the marker {@code raft/complete}, which is absent from an empty start until it has caught up.
 */
final class RaftDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(RaftDirectory.class);
  private static final String QUARANTINE_PREFIX = "quarantine-";
  private static final String METADATA_FILE = "raft-meta";
  private static final Pattern METADATA =
      Pattern.compile("(#[^\\\\\\n]*\\n)*term=\\d{1,18}\\nvotedFor=[\\w.-]*\\n");

  /** Exceeds what a start writes: RocksDB's native library, and a preallocated log segment. */
  private static final int WRITE_PROBE_BYTES = 32 << 20;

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

  /**
   * Creates the storage directory, withdraws the marker if Ratis's files are missing, and resets a
   * lost term to 0. {@link RaftInstance} then raises it.
   */
  void prepareStorage() throws IOException {
    restoreIntactQuarantine();
    Files.createDirectories(storage);
    // Release 0.1.0 left each failed snapshot transfer here.
    Directories.deleteRecursively(logDirectory.resolveSibling("tmp"));
    Path metadata = logDirectory.resolve(METADATA_FILE);
    if (!Files.exists(metadata)) {
      Files.deleteIfExists(marker);
    }
    // Ratis replaces this file with an empty one if it votes on a full disk.
    if (Files.exists(logDirectory) && !isValidMetadata(metadata)) {
      LOG.warn("{} is unreadable; keeping the log, with a new term", metadata);
      AtomicFiles.writeString(metadata, "term=0\nvotedFor=\n");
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
    return findNewestQuarantine().isPresent();
  }

  /** Throws unless the disk has room for a start, so that a full disk never counts as corrupt. */
  void checkWritable() throws IOException {
    Path probe = root.resolve("write-probe");
    try {
      Files.write(probe, new byte[WRITE_PROBE_BYTES]);
      AtomicFiles.syncPath(probe);
    } finally {
      Files.deleteIfExists(probe);
    }
  }

  /** Replaces the configuration that Ratis loads. It overrides those at lower log indexes. */
  void writeConfiguration(LogEntryProto configuration) throws IOException {
    AtomicFiles.write(logDirectory.resolve(METADATA_FILE + ".conf"), configuration.toByteArray());
  }

  /** Moves the storage aside, deleting nothing, and returns where it is now. */
  Path quarantineStorage() throws IOException {
    Path target = root.resolve(QUARANTINE_PREFIX + System.currentTimeMillis());
    AtomicFiles.move(storage, target);
    return target;
  }

  /** Drops the end of the log if a power loss has interrupted its write. */
  void truncateTornEntries() throws IOException {
    if (Files.exists(logDirectory)) {
      for (Path file : MoreFiles.listFiles(logDirectory)) {
        TornSegments.truncateIfTorn(file);
      }
    }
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

  /** Release 0.2.0 quarantined an intact log for an empty {@code raft-meta}. */
  private void restoreIntactQuarantine() throws IOException {
    Optional<Path> quarantine = findNewestQuarantine();
    if (quarantine.isEmpty() || hasEntries()) {
      return;
    }
    Path metadata =
        quarantine.get().resolve(storage.relativize(logDirectory)).resolve(METADATA_FILE);
    if (Files.exists(metadata) && Files.size(metadata) == 0) {
      LOG.warn("Moving {} back, since only its term is lost", quarantine.get());
      Directories.deleteRecursively(storage);
      AtomicFiles.move(quarantine.get(), storage);
    }
  }

  private boolean hasEntries() throws IOException {
    if (Files.notExists(storage)) {
      return false;
    }
    try (Stream<Path> files = Files.walk(storage)) {
      return files
          .map(file -> file.getFileName().toString())
          .anyMatch(name -> name.startsWith("log_") || name.startsWith("snapshot-"));
    }
  }

  private Optional<Path> findNewestQuarantine() throws IOException {
    Files.createDirectories(root);
    return MoreFiles.listFiles(root).stream()
        .filter(path -> path.getFileName().toString().startsWith(QUARANTINE_PREFIX))
        .max(Comparator.naturalOrder());
  }

  private static boolean isValidMetadata(Path file) throws IOException {
    return Files.exists(file) && METADATA.matcher(Files.readString(file, ISO_8859_1)).matches();
  }
}
