package org.ruvale.site.ingest;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.site.SiteDirectory;
import org.ruvale.wire.ControlBatch;

class StoredRowIndexerTest {
  @Test
  void firstUploadAfterAStartReadsNoStoredSegment(@TempDir Path directory) throws Exception {
    var site = new TestSite(directory, "site");
    site.ingestText(formatRows(0, 110_000));
    ControlBatch entry = site.listEntries().getFirst();
    var restartedSite = new TestSite(directory, "site");
    restartedSite.log.appendBatch(entry);

    restartedSite.indexer.indexNewRows();
    Files.delete(site.segmentDirectory.resolve(SiteDirectory.getSegmentName(entry.getDigest())));

    assertThat(restartedSite.ingestText(formatRows(110_000, 110_010)).changes().added())
        .isEqualTo(10);
  }

  private static String formatRows(int firstId, int endId) {
    return IntStream.range(firstId, endId)
        .mapToObj(id -> "r" + id + ",p" + id)
        .collect(joining("\n", "record_id,patient_id\n", "\n"));
  }
}
