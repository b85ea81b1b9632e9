package org.ruvale.control.raft;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;
import org.ruvale.wire.ControlSnapshot;
import org.ruvale.wire.ControlSnapshotRead;

/**
 * Serves a member's snapshots by content. Consecutive snapshots share most table files, so a
 * download goes on after the snapshot that it started with is deleted. Thread-safe.
 */
final class SnapshotFiles implements SnapshotSource {
  /**
   * A chunk delays the heartbeats on a 20 Mbit/s link by at most a third of the election timeout.
   */
  private static final int CHUNK_BYTES = 256 << 10;

  /** The end of a RocksDB table has its properties, with a globally unique id. */
  private static final int TABLE_TAIL_BYTES = 64 << 10;

  private final Supplier<@Nullable SnapshotInfo> latestSnapshot;
  private final AtomicBoolean verificationRequested = new AtomicBoolean();
  private volatile Map<String, Path> filesByContentId = Map.of();

  SnapshotFiles(Supplier<@Nullable SnapshotInfo> latestSnapshot) {
    this.latestSnapshot = latestSnapshot;
  }

  /** Returns a file name that identifies the content of {@code file}. */
  static String computeContentId(Path file) throws IOException {
    long size = Files.size(file);
    long offset = file.toString().endsWith(".sst") ? Math.max(0, size - TABLE_TAIL_BYTES) : 0;
    return MoreFiles.asByteSource(file).slice(offset, size).hash(Hashing.sha256()) + "-" + size;
  }

  @Override
  public synchronized ControlSnapshot listSnapshot() throws IOException {
    SnapshotInfo latest = latestSnapshot.get();
    if (latest == null) {
      return ControlSnapshot.getDefaultInstance();
    }
    var snapshot =
        ControlSnapshot.newBuilder().setLastTerm(latest.getTerm()).setLastIndex(latest.getIndex());
    Map<String, Path> files = new HashMap<>(Maps.filterValues(filesByContentId, Files::exists));
    for (FileInfo file : latest.getFiles()) {
      String contentId = computeContentId(file.getPath());
      files.put(contentId, file.getPath());
      snapshot
          .addFilesBuilder()
          .setName(file.getPath().getFileName().toString())
          .setSize(file.getFileSize())
          .setContentId(contentId);
    }
    filesByContentId = files;
    return snapshot.build();
  }

  @Override
  public ByteString readChunk(ControlSnapshotRead request) throws IOException {
    Path file = filesByContentId.get(request.getContentId());
    if (file == null || Files.notExists(file)) {
      listSnapshot();
      file = filesByContentId.get(request.getContentId());
    }
    if (file == null) {
      throw new NoSuchFileException(request.getContentId());
    }
    return ByteString.copyFrom(
        MoreFiles.asByteSource(file).slice(request.getOffset(), CHUNK_BYTES).read());
  }

  @Override
  public void requestVerification() {
    verificationRequested.set(true);
  }

  /** Returns whether a verification was requested since the last call. */
  boolean takeVerificationRequest() {
    return verificationRequested.getAndSet(false);
  }
}
