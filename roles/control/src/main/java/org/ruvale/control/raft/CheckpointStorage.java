package org.ruvale.control.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.jspecify.annotations.Nullable;
import org.ruvale.control.state.ControlState;
import org.ruvale.control.state.Directories;
import org.ruvale.file.AtomicFiles;
import org.ruvale.node.Failpoints;

/** Ratis snapshots as checkpoint directories named {@code snapshot-TERM-INDEX}. */
final class CheckpointStorage implements StateMachineStorage {
  private static final Pattern NAME = Pattern.compile("snapshot-(\\d+)-(\\d+)");

  /** The previous snapshot is kept because a member may still be downloading it. */
  private static final int RETAINED_COUNT = 2;

  private final ControlState state;
  private @Nullable Path directory;
  private volatile @Nullable SnapshotInfo latest;

  CheckpointStorage(ControlState state) {
    this.state = state;
  }

  @Override
  public void init(RaftStorage storage) throws IOException {
    directory = storage.getStorageDir().getStateMachineDir().toPath();
    Files.createDirectories(directory);
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return latest;
  }

  /** Loads the newest snapshot into the state, and returns the last entry that it includes. */
  Optional<TermIndex> loadLatestSnapshot() throws IOException {
    List<TermIndex> snapshots = listSnapshots();
    // Entry 0 changes no state, and release 0.2.0 could apply one that was never committed.
    if (snapshots.isEmpty() || snapshots.getFirst().getIndex() == 0) {
      state.loadCheckpoint(null, 0);
      return Optional.empty();
    }
    TermIndex lastEntry = snapshots.getFirst();
    state.loadCheckpoint(getPath(lastEntry), lastEntry.getIndex());
    publishSnapshot(lastEntry);
    return Optional.of(lastEntry);
  }

  void takeSnapshot(TermIndex lastEntry) throws IOException {
    if (!Files.exists(getPath(lastEntry))) {
      Path partial = requireNonNull(directory).resolveSibling("partial-snapshot");
      Directories.deleteRecursively(partial);
      state.createCheckpoint(partial, lastEntry.getIndex());
      Failpoints.hit("control.snapshot-written");
      AtomicFiles.move(partial, getPath(lastEntry));
    }
    publishSnapshot(lastEntry);
  }

  void verifyLatestSnapshot() throws IOException {
    SnapshotInfo snapshot = latest;
    if (snapshot != null) {
      state.verifyCheckpoint(getPath(snapshot.getTermIndex()), snapshot.getIndex());
    }
  }

  /**
   * Verifies a downloaded checkpoint, and moves it to where {@link #loadLatestSnapshot} finds it.
   */
  void addSnapshot(Path checkpoint, TermIndex lastEntry) throws IOException {
    try {
      state.verifyCheckpoint(checkpoint, lastEntry.getIndex());
    } catch (IOException e) {
      throw RaftMember.isCorruption(e) ? new SnapshotDownloader.CorruptSnapshotException(e) : e;
    }
    if (Files.notExists(getPath(lastEntry))) {
      AtomicFiles.move(checkpoint, getPath(lastEntry));
    }
  }

  @Override
  public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) throws IOException {
    for (TermIndex old : listSnapshots().stream().skip(RETAINED_COUNT).toList()) {
      Directories.deleteRecursively(getPath(old));
    }
  }

  @Override
  public void format() throws IOException {
    Directories.deleteRecursively(requireNonNull(directory));
  }

  /** Makes a snapshot durable, and offers it to Ratis. */
  private void publishSnapshot(TermIndex lastEntry) throws IOException {
    Path snapshot = getPath(lastEntry);
    List<FileInfo> files = new ArrayList<>();
    for (Path file : MoreFiles.listFiles(snapshot)) {
      if (Files.size(file) > 0 && !file.toString().endsWith(".md5")) {
        AtomicFiles.syncPath(file);
        files.add(new FileInfo(file, null));
      }
    }
    AtomicFiles.syncPath(snapshot);
    AtomicFiles.syncPath(snapshot.resolve(".."));
    AtomicFiles.syncPath(snapshot.resolve("../.."));
    latest = new FileListSnapshotInfo(files, lastEntry.getTerm(), lastEntry.getIndex());
  }

  /** Returns the last entry of each snapshot, newest first. */
  private List<TermIndex> listSnapshots() throws IOException {
    return MoreFiles.listFiles(requireNonNull(directory)).stream()
        .map(path -> NAME.matcher(path.getFileName().toString()))
        .filter(Matcher::matches)
        .map(
            name -> TermIndex.valueOf(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
        .sorted(Comparator.reverseOrder())
        .toList();
  }

  private Path getPath(TermIndex lastEntry) {
    return requireNonNull(directory)
        .resolve("snapshot-" + lastEntry.getTerm() + "-" + lastEntry.getIndex());
  }
}
