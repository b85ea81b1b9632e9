package org.ruvale.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.engine.harness.SimulatedAttempt.selectTasks;
import static org.ruvale.engine.harness.SimulatedCluster.getWorker;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.config.Committee;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.engine.harness.GeneratedLayout;
import org.ruvale.engine.harness.SimulatedAttempt;
import org.ruvale.engine.harness.SimulatedAttempt.Part;
import org.ruvale.engine.harness.SimulatedCluster;
import org.ruvale.engine.harness.SimulatedNetwork.Path;
import org.ruvale.node.CommitteeTerms;
import org.ruvale.wire.AggregatorCommittee;
import org.ruvale.wire.AggregatorEvaluateRequest;
import org.ruvale.wire.AggregatorEvent;

/** The four committees of four operators, with real workers in one JVM. */
class CommitteeTest {
  private static final GeneratedLayout LAYOUT = new GeneratedLayout(60_000, 16_384);
  private static final String COUNT =
      """
      variables: {diagnosed: {aggregate: exists, where: "has_code(diagnoses, 'I50')"}}
      cohort: diagnosed
      measure: {type: count}
      epsilon: 0.5
      """;
  private static final String GROUPED_MEAN =
      """
      variables:
        visits: {aggregate: count}
        diagnoses: {aggregate: count, where: "has_code(diagnoses, 'I50')"}
      group_by: {visits: {value: visits, bins: [1, 2, 3, 5, 1000]}}
      measure: {type: mean, value: diagnoses, min: 0, max: 3}
      epsilon: 2
      """;
  private static final String COMPACTED_RATE =
      """
      index: {select: first, where: "has_code(diagnoses, 'I50')"}
      variables:
        later: {aggregate: exists, where: sex = 'male', window: {anchor: start_date, from: 1, to: 9000}}
      measure: {type: rate, event: later}
      epsilon: 1
      """;
  private static final String NEWTON_FIT =
      """
      variables:
        visits: {aggregate: count}
        diagnosed: {aggregate: exists, where: "has_code(diagnoses, 'I50')"}
      measure:
        type: logistic_regression
        outcome: diagnosed
        covariates: {visits: {value: visits, min: 0, max: 20}}
      epsilon: 10
      """;

  private final SimulatedCluster cluster =
      new SimulatedCluster(LAYOUT, 2, Path.INSTANT, SimulatedCluster.DEFAULT_LIMITS);
  private final List<Committee> committees = cluster.listCommittees();

  @ParameterizedTest
  @ValueSource(strings = {COUNT, GROUPED_MEAN, COMPACTED_RATE, NEWTON_FIT})
  void everyCommitteeGivesTheSameOutput(String query) {
    assertThat(committees).hasSize(4);
    long[] expected = runQuery(query, committees.getFirst());
    assertThat(Arrays.stream(expected).filter(word -> word != 0)).hasSizeGreaterThan(1);
    for (Committee committee : committees) {
      assertThat(runQuery(query, committee)).as(committee.getName()).isEqualTo(expected);
    }
    assertThat(runQuery(query.replaceAll("epsilon: .*", "epsilon: 9"), committees.getLast()))
        .as("the output has noise")
        .isNotEqualTo(expected);
  }

  @Test
  void anotherCommitteeRepeatsAQueryWhoseOperatorFailedAfterTheEvaluation() {
    Committee first = committees.getFirst();
    long[] expected = runQuery(COMPACTED_RATE, first);
    try (SimulatedAttempt attempt = cluster.startAttempt(createRequest(COMPACTED_RATE, first))) {
      attempt.debitQuery();
      List<Part> leases = attempt.grantLeases(listTriples(first));
      leases.forEach(
          lease -> assertThat(attempt.awaitOutcome(lease)).allMatch(AggregatorEvent::hasEvaluated));
      listTriples(first).forEach(triple -> cluster.getNetwork().killWorker(triple.getFirst()));
      assertThat(attempt.awaitOutcome(attempt.startRelease(leases)))
          .allMatch(AggregatorEvent::hasFailure);
    }
    assertThat(cluster.sumCounters("ruvale.aggregator.chunks", "route", "dense"))
        .as("some chunks are compacted")
        .isLessThan(cluster.sumCounters("ruvale.aggregator.chunks"));
    assertThat(committees.getLast().operators()).containsExactly("d", "b", "c");
    assertThat(runQuery(COMPACTED_RATE, committees.getLast())).isEqualTo(expected);
  }

  @Test
  void eachCommitteeHasItsOwnCachedShares() {
    double[] replicatedBytes = new double[6];
    for (int run = 0; run < replicatedBytes.length; run++) {
      double before = cluster.sumCounters("ruvale.aggregator.replicated.bytes");
      runQuery(GROUPED_MEAN, committees.get(run % 2));
      replicatedBytes[run] = cluster.sumCounters("ruvale.aggregator.replicated.bytes") - before;
    }
    assertThat(replicatedBytes[1]).isPositive().isEqualTo(replicatedBytes[0]);
    assertThat(replicatedBytes).endsWith(0, 0);
  }

  @Test
  void leaseOfASpareCommitteeCachesTheWideColumnsWithoutADebit() {
    Committee spare = committees.getLast();
    var request = createRequest(COMPACTED_RATE, spare);
    request.getCommitteeBuilder().setTerm(CommitteeTerms.SPARE);
    try (SimulatedAttempt attempt = cluster.startAttempt(request)) {
      for (Part lease : attempt.grantLeases(listTriples(spare))) {
        assertThat(attempt.awaitOutcome(lease)).allMatch(AggregatorEvent::hasCached);
      }
      attempt.cancel();
    }
    assertThat(cluster.sumCounters("ruvale.aggregator.chunks")).isZero();
    double coldBytes = cluster.sumCounters("ruvale.aggregator.replicated.bytes");
    long[] output = runQuery(COMPACTED_RATE, spare);
    assertThat(cluster.sumCounters("ruvale.aggregator.replicated.bytes") - coldBytes)
        .isLessThan(coldBytes / 4);
    assertThat(output).isEqualTo(runQuery(COMPACTED_RATE, committees.getFirst()));
  }

  @Test
  void refusesATripleOfAnotherCommitteeThanItsAttempts() {
    try (SimulatedAttempt attempt =
        cluster.startAttempt(createRequest(COUNT, committees.getFirst()))) {
      List<NodeDescriptor> triple = listTriples(committees.get(1)).getFirst();
      assertThatThrownBy(() -> attempt.grantLease(triple, selectTasks(1, 0)))
          .hasMessage("INVALID_ARGUMENT: d-0 is not a worker of c");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"b a c", "a c d", "a b b", "a b e"})
  void refusesACommitteeThatTheDescriptionLacks(String operators) {
    var committee = new Committee(List.of(operators.split(" ")), List.of());
    try (SimulatedAttempt attempt = cluster.startAttempt(createRequest(COUNT, committee))) {
      Part lease = attempt.grantLease(SimulatedCluster.getTriple(0, 0, 0), selectTasks(1, 0));
      assertThat(attempt.awaitOutcome(lease))
          .allMatch(event -> event.getFailure().getMessage().contains("is in no committee"));
    }
  }

  private long[] runQuery(String query, Committee committee) {
    return cluster.runQuery(createRequest(query, committee), listTriples(committee));
  }

  private static AggregatorEvaluateRequest.Builder createRequest(
      String query, Committee committee) {
    return SimulatedCluster.createRequest(query)
        .setCommittee(AggregatorCommittee.newBuilder().addAllOperators(committee.operators()));
  }

  private static List<List<NodeDescriptor>> listTriples(Committee committee) {
    return List.of(0, 1).stream()
        .map(index ->
            committee.operators().stream().map(operator -> getWorker(operator, index)).toList())
        .toList();
  }
}
