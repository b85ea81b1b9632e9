package org.ruvale.gateway.execution;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;

class TripleTest {
  @ParameterizedTest
  @CsvSource({
    "'', a1b1c1 a2b2c2 a3b3c3",
    "a1, a2b2c2 a3b3c3",
    "a1 b2, a3b3c3 a2b1c1",
    "b1 b2 b3, ''"
  })
  void keepsWarmTriplesTogether(String failedWorkers, String expectedTriples) {
    List<List<NodeDescriptor>> workersByOperator =
        Stream.of("a", "b", "c")
            .map(operator ->
                Stream.of(1, 2, 3)
                    .map(i -> new NodeDescriptor(operator + i, Role.AGGREGATOR, operator, "", 0))
                    .toList())
            .toList();

    List<Triple> triples =
        Triple.formTriples(workersByOperator, worker -> !failedWorkers.contains(worker.name()));

    assertThat(
            triples.stream()
                .map(triple ->
                    triple.workers().stream().map(NodeDescriptor::name).collect(joining()))
                .collect(joining(" ")))
        .isEqualTo(expectedTriples);
  }
}
