package org.ruvale.aggregator.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.ruvale.aggregator.link.SessionFailure;
import org.ruvale.circuit.tally.UnitPlanes;
import org.ruvale.mpc.party.SharedPlane;

class UnitMemoryTest {
  @Test
  void failsAtTheBatchThatExceedsTheLimit() {
    var memory = new UnitMemory(2 << 20);
    var batch = List.of(new UnitPlanes(List.of(SharedPlane.allocate(1 << 16)), 1 << 16));
    memory.addUnits(batch);
    memory.addUnits(batch);

    assertThat(memory.getRetainedBytes()).isEqualTo(2 << 20);
    assertThatThrownBy(() -> memory.addUnits(batch))
        .isInstanceOf(SessionFailure.class)
        .hasMessageContaining("more than 2 MB");
  }
}
