package org.ruvale.shuffler.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShufflerFilesTest {
  private static final Duration GRACE_PERIOD = Duration.ofNanos(100);

  @Test
  void deletesAFileThatStaysUnreferencedForTheGracePeriod(@TempDir Path directory)
      throws IOException {
    ShufflerFiles files = TestFiles.openFiles(directory);
    ByteString referenced = files.writeFile(new byte[] {1});
    ByteString unreferenced = files.writeFile(new byte[] {2});

    files.deleteUnreferencedFiles(Set.of(), 0, GRACE_PERIOD);
    files.deleteUnreferencedFiles(Set.of(referenced), 100, GRACE_PERIOD);
    assertThat(files.containsFile(unreferenced)).isTrue();

    files.deleteUnreferencedFiles(Set.of(), 101, GRACE_PERIOD);
    assertThat(files.containsFile(unreferenced)).isFalse();
    assertThat(files.containsFile(referenced)).isTrue();
  }

  @Test
  void keepsTheFilesOfAnEpochThatOutlastsTheGracePeriod(@TempDir Path directory)
      throws IOException {
    ShufflerFiles files = TestFiles.openFiles(directory);
    ByteString digest;
    try (var _ = files.suspendExpiry()) {
      digest = files.writeFile(new byte[] {1});
      files.deleteUnreferencedFiles(Set.of(), 0, GRACE_PERIOD);
      files.deleteUnreferencedFiles(Set.of(), 1000, GRACE_PERIOD);
    }
    files.deleteUnreferencedFiles(Set.of(), 1001, GRACE_PERIOD);
    assertThat(files.containsFile(digest)).isTrue();

    files.deleteUnreferencedFiles(Set.of(), 2000, GRACE_PERIOD);
    assertThat(files.containsFile(digest)).isFalse();
  }
}
