package org.ruvale.shuffler.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.wire.ShufflerUnpublishedFiles;

class ShufflerFilesTest {
  private static final Duration GRACE_PERIOD = Duration.ofNanos(100);

  @Test
  void deletesAFileThatStaysUnreferencedForTheGracePeriod(@TempDir Path directory)
      throws Exception {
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
  void restartsTheGracePeriodOfAFileThatIsWrittenAgain(@TempDir Path directory) throws Exception {
    ShufflerFiles files = TestFiles.openFiles(directory);
    ByteString digest = files.writeFile(new byte[] {1});
    files.deleteUnreferencedFiles(Set.of(), 0, GRACE_PERIOD);
    files.writeFile(new byte[] {1});

    files.deleteUnreferencedFiles(Set.of(), 1001, GRACE_PERIOD);
    assertThat(files.containsFile(digest)).isTrue();

    files.deleteUnreferencedFiles(Set.of(), 2000, GRACE_PERIOD);
    assertThat(files.containsFile(digest)).isFalse();
  }

  @Test
  void reportsTheAgeOfUnpublishedFilesUntilTheyAreReleased(@TempDir Path directory)
      throws Exception {
    UnpublishedFiles unpublished = new UnpublishedFiles(TestFiles.openFiles(directory).getPool());
    Thread.sleep(50);
    assertThat(unpublished.fetchFrom("shuffler").orElseThrow().getMaxAgeMillis())
        .isGreaterThanOrEqualTo(50);

    long startNanos = System.nanoTime();
    unpublished.releaseFilesExcept(List.of(ByteString.copyFromUtf8("digest")));
    ShufflerUnpublishedFiles released = unpublished.fetchFrom("shuffler").orElseThrow();

    assertThat(Duration.ofMillis(released.getMaxAgeMillis()))
        .isLessThanOrEqualTo(Duration.ofNanos(System.nanoTime() - startNanos));
    assertThat(released.getDigestsList()).containsExactly(ByteString.copyFromUtf8("digest"));
    assertThat(unpublished.fetchFrom("unreachable-shuffler")).isEmpty();
  }
}
