package org.ruvale.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortAllocatorTest {
  private static final int GROUP_COUNT = 180;

  @TempDir Path reservations;
  @TempDir Path stoppedCluster;
  @TempDir Path newCluster;

  @Test
  void avoidsThePortsOfAClusterWithoutARunningProcess() throws IOException {
    for (int group = 0; group < GROUP_COUNT; group++) {
      // The cluster of every fourth group is deleted.
      reserveGroup(group, group % 4 == 0 ? stoppedCluster.resolve("deleted") : stoppedCluster);
    }

    for (int run = 0; run < 5; run++) {
      int group = (PortAllocator.reserveRange(3, reservations, newCluster) - 10_000) / 128;

      assertThat(group % 4).isZero();
      assertThat(Files.readSymbolicLink(reservations.resolve(Integer.toString(group))))
          .isEqualTo(newCluster);
    }
  }

  @Test
  void reusesThePortsOfAStoppedClusterIfNoOthersAreFree() throws IOException {
    for (int group = 0; group < GROUP_COUNT; group++) {
      reserveGroup(group, stoppedCluster);
    }

    assertThat(PortAllocator.reserveRange(3, reservations, newCluster)).isBetween(10_000, 32_768);
  }

  private void reserveGroup(int group, Path cluster) throws IOException {
    Files.createSymbolicLink(reservations.resolve(Integer.toString(group)), cluster);
  }
}
