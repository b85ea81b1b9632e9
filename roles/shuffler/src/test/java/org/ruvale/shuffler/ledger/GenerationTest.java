package org.ruvale.shuffler.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.wire.ShufflerGeneration;

class GenerationTest {
  @ParameterizedTest
  @CsvSource({
    "150000,0,150000,false",
    "150000,0,150001,true",
    "150000,250000,200000,true",
    "0,250000,250000,false",
    "0,250000,250001,true",
    "0,0,42000000,false"
  })
  void replacesEncodingsAndModelOnlyAboveTheLimitOfTheirSizeClass(
      long maxSmallRowCount, long maxMidSizeRowCount, long rowCount, boolean isReplaced) {
    Generation generation =
        Generation.createEmpty(1, 1)
            .withModelOf(
                ShufflerGeneration.newBuilder()
                    .setModel(ByteString.copyFromUtf8("model"))
                    .setModelRevision(3)
                    .setMaxSmallRowCount(maxSmallRowCount)
                    .setMaxMidSizeRowCount(maxMidSizeRowCount)
                    .build());

    Generation successor = generation.createSuccessor(2, 1, rowCount);

    assertThat(generation.hasObsoleteEncodings(rowCount)).isEqualTo(isReplaced);
    assertThat(successor.hasObsoleteEncodings(rowCount)).isFalse();
    assertThat(successor.state().getModel().isEmpty()).isEqualTo(isReplaced);
    assertThat(successor.state().getMaxMidSizeRowCount())
        .isEqualTo(isReplaced ? 0 : maxMidSizeRowCount);
    assertThat(successor.state().getModelRevision()).isEqualTo(3);
  }
}
