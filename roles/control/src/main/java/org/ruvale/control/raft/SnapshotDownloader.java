package org.ruvale.control.raft;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;
import org.ruvale.control.state.Directories;
import org.ruvale.file.AtomicFiles;
import org.ruvale.node.Backoff;
import org.ruvale.wire.ControlSnapshot;
import org.ruvale.wire.ControlSnapshotFile;
import org.ruvale.wire.ControlSnapshotRead;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies another member's newest snapshot. Ratis's own transfer starts again after any failure, and
 * sends a snapshot that is outdated when a slow link has carried it. Here complete files stay in
 * {@code raft/download} across failures, restarts and newer snapshots.
 */
final class SnapshotDownloader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotDownloader.class);
  private static final int MAX_FAILURE_COUNT = 30;
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(250), Duration.ofSeconds(1));
  private static final Pattern FILE_NAME = Pattern.compile("\\w[\\w.-]*");

  private final Path directory;
  private final Function<String, SnapshotSource> sources;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().name("control-download").factory());
  private final AtomicLong remainingBytes = new AtomicLong();
  private final AtomicBoolean verificationRequested = new AtomicBoolean();
  private volatile boolean running;
  private int failureCount;

  /** A downloaded checkpoint fails its checksums. */
  static final class CorruptSnapshotException extends IOException {
    private static final long serialVersionUID = 1;

    CorruptSnapshotException(IOException cause) {
      super(cause);
    }
  }

  /** Moves a complete checkpoint to its final path. */
  interface Installer {
    void installCheckpoint(Path checkpoint, TermIndex lastEntry) throws IOException;
  }

  /** {@code sources} returns the source of the member with a name. */
  SnapshotDownloader(Path directory, Function<String, SnapshotSource> sources) {
    this.directory = directory;
    this.sources = sources;
  }

  boolean isRunning() {
    return running;
  }

  /** Returns whether a download, which can reuse own files, was corrupt since the last call. */
  boolean takeVerificationRequest() {
    return verificationRequested.getAndSet(false);
  }

  long getRemainingBytes() {
    return running ? remainingBytes.get() : 0;
  }

  /**
   * Installs the snapshot of {@code member}; empty unless it is after {@code appliedIndex}.
   *
   * @param own the newest snapshot of this member, whose files need no download
   */
  CompletableFuture<Optional<TermIndex>> startDownload(
      String member, long appliedIndex, @Nullable SnapshotInfo own, Installer installer) {
    return CompletableFuture.supplyAsync(
        () -> {
          running = true;
          try {
            linkOwnFiles(own);
            return downloadSnapshot(member, appliedIndex, installer);
          } catch (IOException | InterruptedException e) {
            throw new CompletionException(e);
          } finally {
            running = false;
          }
        },
        executor);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  /** Stays with one member through a change of leader, since no two members have the same files. */
  private Optional<TermIndex> downloadSnapshot(
      String member, long appliedIndex, Installer installer)
      throws IOException, InterruptedException {
    SnapshotSource source = sources.apply(member);

    for (failureCount = 0; ; failureCount++) {
      try {
        ControlSnapshot snapshot = source.listSnapshot();
        if (snapshot.getFilesCount() == 0 || snapshot.getLastIndex() <= appliedIndex) {
          Directories.deleteRecursively(directory);
          return Optional.empty();
        }
        // If the leader's log no longer continues this snapshot, the next download adds the rest.
        downloadFiles(source, snapshot);
        return Optional.of(assembleSnapshot(snapshot, installer));
      } catch (CorruptSnapshotException e) {
        Directories.deleteRecursively(directory);
        verificationRequested.set(true);
        source.requestVerification();
        // The source needs time to restart. The leader then asks for the next download.
        BACKOFF.sleepBeforeRetry(MAX_FAILURE_COUNT);
        throw e;
      } catch (IOException e) {
        if (failureCount >= MAX_FAILURE_COUNT) {
          throw e;
        }
        LOG.warn("Resuming the download of the snapshot of {} after: {}", member, e.toString());
        BACKOFF.sleepBeforeRetry(failureCount);
      }
    }
  }

  private void linkOwnFiles(@Nullable SnapshotInfo own) throws IOException {
    Files.createDirectories(directory);
    for (FileInfo file : own == null ? List.<FileInfo>of() : own.getFiles()) {
      Path link = directory.resolve(SnapshotFiles.computeContentId(file.getPath()));
      if (Files.notExists(link)) {
        Files.createLink(link, file.getPath());
      }
    }
  }

  private void downloadFiles(SnapshotSource source, ControlSnapshot snapshot) throws IOException {
    Map<Path, ControlSnapshotFile> missingFiles = new LinkedHashMap<>();
    for (ControlSnapshotFile file : snapshot.getFilesList()) {
      missingFiles.put(resolveName(directory, file.getContentId()), file);
    }
    for (Path stored : MoreFiles.listFiles(directory)) {
      if (missingFiles.remove(stored) == null) {
        Directories.deleteRecursively(stored);
      }
    }
    remainingBytes.set(
        missingFiles.values().stream().mapToLong(ControlSnapshotFile::getSize).sum());
    LOG.info(
        "Downloading {} bytes of the snapshot at index {}",
        remainingBytes,
        snapshot.getLastIndex());
    // Small files are the first to be deleted, with their snapshot or by a compaction.
    for (ControlSnapshotFile file :
        missingFiles.values().stream()
            .sorted(Comparator.comparingLong(ControlSnapshotFile::getSize))
            .toList()) {
      downloadFile(source, file);
      failureCount = 0;
    }
  }

  private void downloadFile(SnapshotSource source, ControlSnapshotFile file) throws IOException {
    Path partialFile = directory.resolve("partial");
    var read = ControlSnapshotRead.newBuilder().setContentId(file.getContentId());
    try (OutputStream output = Files.newOutputStream(partialFile)) {
      while (read.getOffset() < file.getSize()) {
        ByteString chunk = source.readChunk(read.build());
        if (chunk.isEmpty()) {
          throw new EOFException(file.getName() + " ends at " + read.getOffset());
        }
        chunk.writeTo(output);
        read.setOffset(read.getOffset() + chunk.size());
        remainingBytes.addAndGet(-chunk.size());
      }
    }
    AtomicFiles.move(partialFile, directory.resolve(file.getContentId()));
  }

  private TermIndex assembleSnapshot(ControlSnapshot snapshot, Installer installer)
      throws IOException {
    Path checkpoint = Files.createDirectory(directory.resolve("checkpoint"));
    for (ControlSnapshotFile file : snapshot.getFilesList()) {
      Files.createLink(
          resolveName(checkpoint, file.getName()), directory.resolve(file.getContentId()));
    }
    TermIndex lastEntry = TermIndex.valueOf(snapshot.getLastTerm(), snapshot.getLastIndex());
    installer.installCheckpoint(checkpoint, lastEntry);
    Directories.deleteRecursively(directory);
    return lastEntry;
  }

  private static Path resolveName(Path parent, String name) throws IOException {
    if (!FILE_NAME.matcher(name).matches()) {
      throw new IOException("The snapshot has the invalid file name '" + name + "'");
    }
    return parent.resolve(name);
  }
}
