package org.ruvale.site.ingest;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.site.segment.RowChanges;
import org.ruvale.wire.ControlBatch;

/** Files that repeat rows of batch 1, which adds the records 10 to 2,999 and withdraws record 0. */
class RepeatedRowsTest {
  private static final String HEADER = "record_id,deleted,record_type,start_date\n";
  private static final String WITHDRAWAL = "r0,true,,\n";

  private TestSite site;

  @BeforeEach
  void ingestBackfill(@TempDir Path directory) throws IOException, InterruptedException {
    site = new TestSite(directory, "north");
    site.ingestText(HEADER + formatRows(0, 10));
    site.ingestText(HEADER + WITHDRAWAL + formatRows(10, 3000));
    site.deferredSequences = List.of(1L);
  }

  @Test
  void fileStoresAFewRowsOfAWaitingBatchAgainAndDoesNotRequireIt() throws Exception {
    for (int firstId : List.of(3000, 3005)) {
      RowChanges changes =
          site.ingestText(
                  HEADER + WITHDRAWAL + formatRows(5, 13) + formatRows(firstId, firstId + 5))
              .changes();

      assertThat(changes).isEqualTo(new RowChanges(5, 0, 0, 9, 0, 0));
      assertLastBatch(5 + 3 + 1, List.of(0L));
    }
  }

  @Test
  void fileRequiresAWaitingBatchOfWhichItRepeatsManyRows() throws Exception {
    site.ingestText(HEADER + formatRows(1999, 3005));
    assertLastBatch(5, List.of(1L));
  }

  @Test
  void largeFileStoresAsManyRowsAgainAsItChanges() throws Exception {
    site.ingestText(HEADER + formatRows(1500, 4500));
    assertLastBatch(3000, List.of());
  }

  @Test
  void fileWithoutChangesStoresNothing() throws Exception {
    site.ingestText(HEADER + WITHDRAWAL + formatRows(10, 13));
    assertThat(site.listEntries()).hasSize(2);
  }

  @Test
  void fileStoresNoRowOfAnAcknowledgedBatchAgain() throws Exception {
    site.deferredSequences = List.of();
    site.ingestText(HEADER + formatRows(2995, 3005));
    assertLastBatch(5, List.of(1L));
  }

  private void assertLastBatch(long rowCount, List<Long> requiredSequences) {
    ControlBatch batch = site.listEntries().getLast();
    assertThat(batch.getRowCount()).isEqualTo(rowCount);
    assertThat(batch.getRequiredSequencesList()).isEqualTo(requiredSequences);
  }

  private static String formatRows(int firstId, int endId) {
    return IntStream.range(firstId, endId)
        .mapToObj(id -> "r" + id + ",false,outpatient,2025-03-01\n")
        .collect(joining());
  }
}
