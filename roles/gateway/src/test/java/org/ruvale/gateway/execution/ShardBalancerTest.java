package org.ruvale.gateway.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.protocol.config.NodeDescriptor;
import org.ruvale.protocol.config.Role;

/** Simulates one query a second on four shards, of which the last may be slow. */
class ShardBalancerTest {
  private static final List<Triple> GROUP =
      IntStream.range(0, 4)
          .mapToObj(
              i -> new Triple(List.of(new NodeDescriptor("a" + i, Role.AGGREGATOR, "a", "", 0))))
          .toList();

  private final Random random = new Random(1);
  private long elapsedSeconds;
  private final ShardBalancer balancer =
      new ShardBalancer(
          new Ticker() {
            @Override
            public long read() {
              return TimeUnit.SECONDS.toNanos(elapsedSeconds);
            }
          });

  @ParameterizedTest
  @CsvSource({"1, 0", "1.5, 0", "4, 1", "12, 3"})
  void slowTripleGetsASmallerShardAndRegainsItsShare(double slowdown, int minHalvingCount) {
    runQueries(20, slowdown);
    List<Integer> counts = runQueries(1000, slowdown);

    assertThat(counts.stream().filter(count -> count < minHalvingCount)).hasSizeLessThan(50);
    assertThat(counts).allMatch(count -> count <= 2 * minHalvingCount);
    assertThat(runQueries(300, 1).getLast()).isZero();
  }

  @Test
  void durationsOfEarlierShardsAreIgnored() {
    for (int query = 0; query < 10; query++) {
      balancer.recordDurations(GROUP, List.of(0, 0, 0, 0), List.of(1000L, 1000L, 1000L, 3000L));
    }

    assertThat(balancer.listHalvingCounts(GROUP)).containsExactly(0, 0, 0, 1);
    assertThat(balancer.listHalvingCounts(List.of(GROUP.getLast()))).containsExactly(0);
  }

  /** Returns the last shard's halving count in each query. */
  private List<Integer> runQueries(int queryCount, double slowdown) {
    List<Integer> lastCounts = new ArrayList<>();
    for (int query = 0; query < queryCount; query++, elapsedSeconds++) {
      List<Integer> counts = balancer.listHalvingCounts(GROUP);
      assertThat(counts).startsWith(0, 0, 0);
      double transferMillis = random.nextDouble(1000, 3000);
      List<Long> durations = new ArrayList<>();
      for (int count : counts) {
        double factor = random.nextDouble(0.8, 1.2) * (durations.size() == 3 ? slowdown : 1);
        durations.add(300 + (long) (factor * transferMillis / (1 << count)));
      }
      balancer.recordDurations(GROUP, counts, durations);
      lastCounts.add(counts.getLast());
    }
    return lastCounts;
  }
}
