package org.ruvale.gateway.execution;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.gateway.execution.TripleLoads.Load;
import org.ruvale.protocol.config.NodeDescriptor;
import org.ruvale.protocol.config.Role;

class TripleLoadsTest {
  @ParameterizedTest
  @CsvSource({
    "100 100 100, 60, 20 20 20",
    "100 80 120, 60, 20 20 20",
    "100 0 100, 60, 20 20 20",
    "25 100 100, 90, 10 40 40",
    "10 100 100, 8, 0 4 4"
  })
  void dividesQueriesInProportionToThroughput(
      String throughputs, int queryCount, String expectedCounts) {
    Map<Triple, Load> loads = createIdleLoads(throughputs);

    for (int i = 0; i < queryCount; i++) {
      var snapshot = new TripleLoads(loads);
      Triple selected =
          loads.keySet().stream()
              .min(Comparator.comparingDouble(x -> snapshot.estimateFinishTime(List.of(x), 1)))
              .orElseThrow();
      loads.compute(selected, (_, load) -> new Load(load.weight() + 1, load.bytesPerSecond()));
    }

    assertThat(loads.values().stream().map(load -> "" + load.weight()).collect(joining(" ")))
        .isEqualTo(expectedCounts);
  }

  @Test
  void slowestTripleDeterminesTheFinishTimeOfItsGroup() {
    Map<Triple, Load> loads = createIdleLoads("100 20 100");

    assertThat(new TripleLoads(loads).estimateFinishTime(List.copyOf(loads.keySet()), 3))
        .isEqualTo(15);
  }

  @ParameterizedTest
  @CsvSource({
    "0 0, true",
    "100 80, true",
    "100 50, false",
    "100 100 100 50, true",
    "100 100 100 30, false"
  })
  void shardsOnlyWhileNoTripleIsMuchSlower(String throughputs, boolean expected) {
    assertThat(new TripleLoads(createIdleLoads(throughputs)).isShardingFaster())
        .isEqualTo(expected);
  }

  private static Map<Triple, Load> createIdleLoads(String throughputs) {
    Map<Triple, Load> loads = new LinkedHashMap<>();
    for (String throughput : throughputs.split(" ", -1)) {
      var worker = new NodeDescriptor("a" + loads.size(), Role.AGGREGATOR, "a", "", 0);
      loads.put(new Triple(List.of(worker)), new Load(0, Long.parseLong(throughput)));
    }
    return loads;
  }
}
