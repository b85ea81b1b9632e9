package org.ruvale.controlclient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.controlclient.BatchState.ACKNOWLEDGED;
import static org.ruvale.controlclient.BatchState.COMMITTED;
import static org.ruvale.controlclient.BatchState.PUBLISHED;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.ShufflerAcknowledgement;
import org.ruvale.wire.ShufflerSiteStatus;

class BatchStatesTest {
  @Test
  void skippedBatchIsAcknowledgedAfterLaterOnesAndPublishedWithItsDueEpoch() {
    BatchStates states =
        parseStatus(createWatermark(2, 0), ShufflerSiteStatus.getDefaultInstance())
            .deferBatches(List.of(3L))
            .acknowledgeBatches(List.of(2L), 5, 100)
            .acknowledgeBatches(List.of(0L), 5, 200)
            .acknowledgeBatches(List.of(4L), 6, 300);

    assertThat(listStates(states, 6))
        .containsExactly(ACKNOWLEDGED, PUBLISHED, ACKNOWLEDGED, COMMITTED, ACKNOWLEDGED, COMMITTED);
    assertThat(states.getStatus().getDeferredSequencesList()).containsExactly(3L);
    assertThat(states.hasDueBatches(createWatermark(3, 0), 5)).isFalse();
    assertThat(states.hasDueBatches(createWatermark(3), 5)).isTrue();
    assertThat(states.hasDueBatches(createWatermark(3), 6)).isFalse();
    assertThat(listStates(parseStatus(createWatermark(4, 3), states.getStatus()), 5))
        .containsExactly(PUBLISHED, PUBLISHED, PUBLISHED, COMMITTED, ACKNOWLEDGED);
  }

  @Test
  void consecutiveAcknowledgementsTakeOneEntryWithTheEarliestTime() {
    BatchStates states = parseStatus(createWatermark(0), ShufflerSiteStatus.getDefaultInstance());
    for (long sequence = 0; sequence < 100; sequence++) {
      states = states.acknowledgeBatches(List.of(sequence), 1, 1000 + sequence);
    }
    assertThat(states.getStatus().getAcknowledgementsList())
        .extracting(ShufflerAcknowledgement::getAcknowledgedAtMillis)
        .containsExactly(1000L);
  }

  @Test
  void statusOfAnEarlierReleaseKeepsEachBatchInItsState() {
    var stored =
        ShufflerSiteStatus.newBuilder()
            .setLegacyBatchCount(5)
            .setLegacyLatestEpoch(7)
            .addAllDeferredSequences(List.of(3L, 5L));
    BatchStates states = parseStatus(createWatermark(2, 0), stored.build());

    assertThat(listStates(states, 6))
        .containsExactly(COMMITTED, PUBLISHED, ACKNOWLEDGED, COMMITTED, ACKNOWLEDGED, COMMITTED);
    assertThat(states.getStatus().getAcknowledgementsList())
        .hasSize(2)
        .allMatch(range -> range.getMayLackCover() && range.getDueEpoch() == 8);
    assertThat(parseStatus(createWatermark(2, 0), states.getStatus()).getStatus())
        .isEqualTo(states.getStatus());
  }

  private static List<BatchState> listStates(BatchStates states, long batchCount) {
    return LongStream.range(0, batchCount).mapToObj(states::getState).toList();
  }

  private static BatchStates parseStatus(ControlWatermark published, ShufflerSiteStatus status) {
    return BatchStates.parseRegister(
        published, ControlRegister.newBuilder().setValue(status.toByteString()).build());
  }

  private static ControlWatermark createWatermark(long batchCount, long... skippedSequences) {
    var watermark = ControlWatermark.newBuilder().setBatchCount(batchCount);
    for (long sequence : skippedSequences) {
      watermark.addDeferredBuilder().setSequence(sequence);
    }
    return watermark.build();
  }
}
