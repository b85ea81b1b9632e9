package org.ruvale.shuffler.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.ledger.RecordLedger;
import org.ruvale.wire.LinkerPosition;
import org.ruvale.wire.ShufflerGeneration;

class BackgroundLinkageTest {
  @ParameterizedTest
  @CsvSource({
    "1000000, 250000, 0, false",
    "1000000000, 400000000, 0, false",
    "1700000000, 300000000, 0, false",
    "1700000000, 400000000, 0, true",
    "1700000000, 400000000, 100000000, false"
  })
  void relinksOnlyToFreeTheSerialsOfDisclosedRemovals(
      int serialCount, int removalCount, int undisclosedCount, boolean expected) {
    var state =
        ShufflerGeneration.newBuilder()
            .setPosition(LinkerPosition.newBuilder().setSerialCount(serialCount))
            .setRemovalCount(removalCount);
    state.addUndisclosedWithdrawalsBuilder().setEndRemoval(undisclosedCount);
    Generation generation = new Generation(state.build(), new RecordLedger());
    assertThat(BackgroundLinkage.findPurgeReason(generation).isPresent()).isEqualTo(expected);
  }
}
