package org.ruvale.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMultiset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.ruvale.config.Role;

class MachineTest {
  private static final ImmutableMultiset<Role> LOCAL_CLUSTER =
      ImmutableMultiset.<Role>builder()
          .addCopies(Role.SITE, 34)
          .addCopies(Role.AGGREGATOR, 6)
          .addCopies(Role.CONTROL, 3)
          .build();

  @ParameterizedTest
  @EnumSource(Role.class)
  void nodeAloneGetsMostOfItsMachine(Role role) {
    for (long memoryBytes : new long[] {1L << 30, 256L << 30}) {
      Machine machine = new Machine(memoryBytes, 16, ImmutableMultiset.of(role));

      assertThat(machine.computeHeapPercent(role)).isEqualTo(60);
      assertThat(machine.countThreads(2)).isEqualTo(16);
    }
  }

  @Test
  void workersOfLocalClusterLeaveMemoryForOtherRoles() {
    Machine machine = new Machine(128L << 30, 32, LOCAL_CLUSTER);

    assertThat(6 * machine.computeHeapPercent(Role.AGGREGATOR)).isBetween(30.0, 35.0);
    assertThat(machine.countThreads(8)).isEqualTo(8);
  }

  @Test
  void smallMachineKeepsMinimumHeaps() {
    Machine machine = new Machine(8L << 30, 2, LOCAL_CLUSTER);

    assertThat(machine.computeHeapPercent(Role.AGGREGATOR)).isEqualTo(25);
    assertThat(machine.computeHeapPercent(Role.CONTROL)).isEqualTo(12.5);
    assertThat(machine.countThreads(8)).isEqualTo(2);
  }
}
