package org.ruvale.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.ruvale.transport.SessionFailure;
import org.ruvale.wire.AggregatorFailure.Kind;

class FitUnitsTest {
  @Test
  void refusesOnlyUnitsThatExceedTheHeap() {
    FitUnits.checkSize(2 << 20, 2 << 20);

    assertThatThrownBy(() -> FitUnits.checkSize(3 << 20, 2 << 20))
        .hasMessageContaining("more than 2 MB")
        .isInstanceOfSatisfying(
            SessionFailure.class,
            failure -> assertThat(failure.getFailure().getKind()).isEqualTo(Kind.SHARD_TOO_LARGE));
  }
}
