package org.ruvale.shuffler.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.ruvale.shuffler.mix.StoredCiphertexts;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ShufflerChunk;

class CiphertextArchiveTest {
  private static final long COMMIT_MILLIS = Duration.ofDays(100).toMillis();

  @Test
  void eachErasureRenamesTheFilesOfEarlierBatches() {
    long minuteMillis = Duration.ofMinutes(1).toMillis();
    assertThat(
            LongStream.of(
                    0,
                    COMMIT_MILLIS - minuteMillis,
                    COMMIT_MILLIS + minuteMillis,
                    2 * COMMIT_MILLIS)
                .mapToObj(CiphertextArchiveTest::getFileName))
        .doesNotHaveDuplicates();
    assertThat(getFileName(COMMIT_MILLIS / 2)).isEqualTo(getFileName(0));
  }

  private static String getFileName(long erasureMillis) {
    ControlBatch batch =
        ControlBatch.newBuilder().setSite("a").setCommittedAtMillis(COMMIT_MILLIS).build();
    return StoredCiphertexts.getFileName(
        ShufflerChunk.newBuilder()
            .setBatch(CiphertextArchive.applyErasure(batch, erasureMillis))
            .build());
  }
}
