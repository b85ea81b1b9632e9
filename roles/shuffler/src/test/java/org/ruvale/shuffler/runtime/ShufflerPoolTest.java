package org.ruvale.shuffler.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.grpc.ManagedChannel;
import io.grpc.inprocess.InProcessChannelBuilder;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShufflerPoolTest {
  private static final Duration ANY_DOWNTIME = Duration.ofDays(1);

  @Test
  void ownersOfEachFileAreAtDifferentOrganizations() {
    ManagedChannel channel = InProcessChannelBuilder.forName("absent").build();
    try (var health = new HealthMonitor(_ -> channel)) {
      var pool =
          new ShufflerPool(
              "a1", () -> List.of("a2", "a3", "b1", "b2"), name -> name.substring(0, 1), health);
      Multiset<String> owners = HashMultiset.create();
      for (int index = 0; index < 3000; index++) {
        List<String> ranked = pool.rankShufflers("file-" + index, ANY_DOWNTIME);
        assertThat(ranked).containsExactlyInAnyOrder("a1", "a2", "a3", "b1", "b2");
        assertThat(ranked.subList(0, 2)).map(name -> name.charAt(0)).containsOnly('a', 'b');
        owners.addAll(ranked.subList(0, 2));
      }
      assertThat(List.of("a1", "a2", "a3"))
          .allSatisfy(name -> assertThat(owners.count(name)).isBetween(900, 1100));
      assertThat(List.of("b1", "b2"))
          .allSatisfy(name -> assertThat(owners.count(name)).isBetween(1400, 1600));
    } finally {
      channel.shutdownNow();
    }
  }
}
