package org.ruvale.site.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The scrub deletes failed uploads, but nothing of a backup that was copied into a replica. */
class SegmentScrubTest {
  private TestSite original;
  private TestSite replica;

  @BeforeEach
  void createSites(@TempDir Path directory) throws Exception {
    original = new TestSite(directory.resolve("original"), "site");
    replica = new TestSite(directory.resolve("replica"), "site");
    original.ingestText("record_id\nr1");
    original.ingestText("record_id\nr2");
  }

  @Test
  void deletesAFailedUpload() throws Exception {
    replica.ingestText("record_id\nr1");
    List<Path> files = copyBackup("[0-9a-f]{64}");
    replica.log.deleteUncommittedSegments(Instant.MAX);
    assertThat(files).filteredOn(Files::exists).hasSize(1);
  }

  @Test
  void keepsSegmentsWhileTheLogIsEmpty() throws Exception {
    List<Path> files = copyBackup("[0-9a-f]{64}");
    replica.log.deleteUncommittedSegments(Instant.MAX);
    assertThat(files).hasSize(2).allMatch(Files::exists);
  }

  @Test
  void keepsABackupThatIsAheadOfTheLog() throws Exception {
    replica.ingestText("record_id\nr1");
    List<Path> files = copyBackup(".*");
    replica.log.deleteUncommittedSegments(Instant.MAX);
    assertThat(files).hasSize(4).allMatch(Files::exists);
  }

  @Test
  void failsOnABackupThatContradictsTheLog() throws Exception {
    replica.ingestText("record_id\nother");
    copyBackup(".*");
    assertThatThrownBy(replica.log::verifySegments).hasMessageContaining("another batch");
  }

  private List<Path> copyBackup(String namePattern) throws Exception {
    List<Path> names =
        MoreFiles.listFiles(original.segmentDirectory).stream()
            .map(Path::getFileName)
            .filter(name -> name.toString().matches(namePattern))
            .toList();
    for (Path name : names) {
      Files.copy(
          original.segmentDirectory.resolve(name),
          replica.segmentDirectory.resolve(name),
          StandardCopyOption.REPLACE_EXISTING);
    }
    return names.stream().map(replica.segmentDirectory::resolve).toList();
  }
}
