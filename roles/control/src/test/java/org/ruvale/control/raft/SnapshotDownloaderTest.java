package org.ruvale.control.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.control.state.Directories;
import org.ruvale.wire.ControlSnapshot;
import org.ruvale.wire.ControlSnapshotRead;

class SnapshotDownloaderTest {
  private static final int FILE_BYTES = 600_000;

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final AtomicLong sentBytes = new AtomicLong();
  private final SnapshotFiles files = new SnapshotFiles(() -> this.snapshot);
  private volatile SnapshotInfo snapshot;

  @Test
  void keepsCompleteFilesWhenTheSnapshotIsReplacedDuringTheDownload() throws Exception {
    Path first = Files.createDirectory(directory.resolve("first"));
    Path second = Files.createDirectory(directory.resolve("second"));
    for (String name : List.of("1.sst", "2.sst", "3.sst")) {
      writeFile(first.resolve(name));
    }
    Files.createLink(second.resolve("1.sst"), first.resolve("1.sst"));
    Files.createLink(second.resolve("2.sst"), first.resolve("2.sst"));
    // RocksDB can use a name again after a restart.
    writeFile(second.resolve("3.sst"));
    publishSnapshot(first, 10);
    SnapshotSource source =
        new SnapshotSource() {
          @Override
          public ControlSnapshot listSnapshot() throws IOException {
            return files.listSnapshot();
          }

          @Override
          public void requestVerification() {
            files.requestVerification();
          }

          @Override
          public ByteString readChunk(ControlSnapshotRead request) throws IOException {
            if (sentBytes.get() >= FILE_BYTES && Files.exists(first)) {
              publishSnapshot(second, 20);
              Directories.deleteRecursively(first);
            }
            ByteString chunk = files.readChunk(request);
            sentBytes.addAndGet(chunk.size());
            return chunk;
          }
        };

    Path target = directory.resolve("target");
    try (var downloader = new SnapshotDownloader(directory.resolve("download"), _ -> source)) {
      assertThat(
              downloader
                  .startDownload(
                      "leader", 0, null, (checkpoint, _) -> Files.move(checkpoint, target))
                  .get())
          .contains(TermIndex.valueOf(1, 20));
    }

    for (Path file : MoreFiles.listFiles(second)) {
      assertThat(target.resolve(file.getFileName())).hasSameBinaryContentAs(file);
    }
    assertThat(sentBytes).hasValue(3 * FILE_BYTES);
    assertThat(directory.resolve("download")).doesNotExist();
  }

  private void writeFile(Path file) throws IOException {
    byte[] content = new byte[FILE_BYTES];
    random.nextBytes(content);
    Files.write(file, content);
  }

  private void publishSnapshot(Path checkpoint, long index) throws IOException {
    snapshot =
        new FileListSnapshotInfo(
            MoreFiles.listFiles(checkpoint).stream()
                .sorted()
                .map(file -> new FileInfo(file, null))
                .toList(),
            1,
            index);
  }
}
