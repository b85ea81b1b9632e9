package org.ruvale.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.engine.harness.SimulatedAttempt.selectTasks;
import static org.ruvale.engine.harness.SimulatedCluster.createRequest;
import static org.ruvale.engine.harness.SimulatedCluster.getTriple;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.engine.harness.GeneratedLayout;
import org.ruvale.engine.harness.SimulatedAttempt;
import org.ruvale.engine.harness.SimulatedCluster;
import org.ruvale.engine.harness.SimulatedNetwork;
import org.ruvale.trace.SpanLog;
import org.ruvale.wire.AggregatorFailure.Kind;

class ProgramMemoryTest {
  private static final List<NodeDescriptor> TRIPLE = getTriple(0, 0, 0);

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new GeneratedLayout(40, 2048),
          1,
          SimulatedNetwork.Path.INSTANT,
          SimulatedCluster.DEFAULT_LIMITS);

  /** It has 337,000 gates, of 400,000 allowed, which retain 79 MB in each bucket. */
  @Test
  void programThatExceedsAQuarterOfTheHeapIsRefusedBeforeItIsCompiled() {
    var request = createRequest(createQuery(400));
    try (SimulatedAttempt attempt = cluster.startAttempt(request)) {
      assertThat(attempt.awaitOutcome(attempt.grantLease(TRIPLE, selectTasks(1, 0))))
          .allMatch(event -> event.getFailure().getKind() == Kind.SHARD_TOO_LARGE);
    }
    assertThat(SpanLog.readPage(0).spans())
        .filteredOn(span -> span.job().equals(request.getQueryId()))
        .isNotEmpty()
        .allMatch(span -> span.work().computeNanos() == 0);
  }

  @Test
  void largeProgramWithinTheLimitIsAnswered() {
    String query = createQuery(10);
    assertThat(ProgramMemory.estimateMemory(SimulatedCluster.compileQuery(query).plan()).isLarge())
        .isTrue();

    assertThat(cluster.runQuery(createRequest(query), List.of(TRIPLE))).containsExactly(1, 40);
  }

  /** A local cluster's workers have at least 2 GiB. */
  @Test
  void studyOfTheMostMeasuresFitsTheLeastDefaultHeap() {
    String measures =
        IntStream.range(0, 256)
            .mapToObj(x ->
                "m%d: {type: mean, value: total, min: 0, max: %d}".formatted(x, 50_000 + 7 * x))
            .collect(joining(", "));
    String query =
        "variables: {total: {aggregate: sum, value: cost}}\nmeasures: {%s}\nepsilon: 1"
            .formatted(measures);

    assertThat(ProgramMemory.estimateMemory(SimulatedCluster.compileQuery(query).plan()).bytes())
        .isLessThan((2L << 30) / 4);
  }

  /** Counts all persons, since each product of two costs differs from one of the constants. */
  private static String createQuery(int productCount) {
    return """
    variables:
      high: {aggregate: max, value: "COALESCE(cost, 0)"}
      low: {aggregate: min, value: "COALESCE(cost, 0)"}
    cohort: %s
    measure: {type: count}
    epsilon: 1e15
    """
        .formatted(
            IntStream.range(0, productCount)
                .mapToObj(
                    x -> "(high + %d) * (low + %d) <> %d".formatted(x + 1, x + 2, 1_000_000 + x))
                .collect(joining(" OR ")));
  }
}
