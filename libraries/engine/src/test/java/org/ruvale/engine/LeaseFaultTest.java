package org.ruvale.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.engine.harness.SimulatedAttempt.selectTasks;
import static org.ruvale.engine.harness.SimulatedCluster.createRequest;
import static org.ruvale.engine.harness.SimulatedCluster.getTriple;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.engine.column.Column;
import org.ruvale.engine.harness.GeneratedLayout;
import org.ruvale.engine.harness.SimulatedAttempt;
import org.ruvale.engine.harness.SimulatedAttempt.Part;
import org.ruvale.engine.harness.SimulatedCluster;
import org.ruvale.engine.harness.SimulatedNetwork.Path;
import org.ruvale.engine.schedule.Scheduler;
import org.ruvale.wire.AggregatorEvent;
import org.ruvale.wire.AggregatorFailure.Kind;

/** Leases and releases of real workers, in one JVM. */
class LeaseFaultTest {
  private static final GeneratedLayout LAYOUT = new GeneratedLayout(20_000, 2048);
  private static final List<NodeDescriptor> FIRST = getTriple(0, 0, 0);
  private static final List<NodeDescriptor> SECOND = getTriple(1, 1, 1);
  private static final List<NodeDescriptor> THIRD = getTriple(2, 2, 2);
  private static final String COUNT =
      """
      variables: {diagnosed: {aggregate: exists, where: "has_code(diagnoses, 'I50')"}}
      cohort: diagnosed
      measure: {type: count}
      epsilon: 1e15
      """;
  private static final String NOISY_RATE =
      """
      index: {select: first, where: "has_code(diagnoses, 'I50')"}
      variables:
        later: {aggregate: exists, where: sex = 'male', window: {anchor: start_date, from: 1, to: 9000}}
      measure: {type: rate, event: later}
      epsilon: 10
      """;

  private final SimulatedCluster cluster =
      new SimulatedCluster(LAYOUT, 3, Path.INSTANT, SimulatedCluster.DEFAULT_LIMITS);

  @Test
  void outputAndNoiseDependOnNeitherTripleNorShardsNorCaches() {
    long[] expected = cluster.runQuery(createRequest(NOISY_RATE), List.of(FIRST));
    assertThat(expected[0]).as("the cell is released").isOne();
    for (var triples :
        List.of(
            List.of(FIRST),
            List.of(FIRST),
            List.of(SECOND),
            List.of(FIRST, SECOND, THIRD),
            List.of(getTriple(1, 0, 0), getTriple(0, 1, 1)))) {
      assertThat(cluster.runQuery(createRequest(NOISY_RATE), triples)).isEqualTo(expected);
    }
  }

  /** Each of two triples evaluates both halves of the tasks. */
  @Test
  void anyAttemptOfATaskMayWinButNeverTwoOrNone() {
    try (SimulatedAttempt attempt = cluster.startAttempt(createRequest(COUNT))) {
      attempt.debitQuery();
      List<Part> first = attempt.grantLeases(List.of(FIRST, SECOND));
      List<Part> second = attempt.grantLeases(List.of(SECOND, FIRST));
      for (var winners : List.of(first, second, List.of(first.getFirst(), second.getLast()))) {
        assertCount(attempt.awaitOutput(attempt.startRelease(winners)));
      }
      List<Part> overlapping = List.of(first.getFirst(), second.getLast(), first.getLast());
      assertFailures(attempt.awaitOutcome(attempt.startRelease(overlapping)), "twice");
      assertFailures(
          attempt.awaitOutcome(attempt.startRelease(first.subList(0, 1))), "No lease counts");
      // A failed release loses no sum.
      assertCount(attempt.awaitOutput(attempt.startRelease(first.reversed())));
    }
  }

  @Test
  void refusesAReleaseThatMixesTheSharesOfTwoAttemptsOfATask() {
    try (SimulatedAttempt attempt = cluster.startAttempt(createRequest(COUNT))) {
      attempt.debitQuery();
      Part lease = attempt.grantLease(FIRST, selectTasks(1, 0));
      assertThat(attempt.awaitOutcome(lease)).allMatch(AggregatorEvent::hasEvaluated);
      assertThatThrownBy(
              () -> attempt.startRelease(List.of(new Part(lease.id(), getTriple(0, 0, 1)))))
          .hasMessage("INVALID_ARGUMENT: a lease belongs to another triple");
    }
  }

  @Test
  void evaluatesNothingAfterAnAnnouncedDebitThatTheLedgerLacks() {
    try (SimulatedAttempt attempt = cluster.startAttempt(createRequest(NOISY_RATE))) {
      attempt.announceDebit();
      assertThat(attempt.awaitOutcome(attempt.grantLease(FIRST, selectTasks(1, 0))))
          .allMatch(event -> event.getFailure().getKind() == Kind.NOT_DEBITED);
    }
    assertThat(cluster.sumCounters("ruvale.aggregator.chunks")).isZero();
  }

  /** The worker is killed before the lease, before the debit, or after the evaluation. */
  @ParameterizedTest
  @CsvSource({"0, 0", "0, 2", "1, 0", "1, 1", "2, 0", "2, 2"})
  void onlyTheTasksOfAKilledWorkerAreRepeated(int stepIndex, int partyIndex) {
    IntConsumer killAtStep =
        step -> {
          if (step == stepIndex) {
            cluster.getNetwork().killWorker(SECOND.get(partyIndex));
          }
        };
    try (SimulatedAttempt attempt = cluster.startAttempt(createRequest(COUNT))) {
      killAtStep.accept(0);
      List<Part> leases = attempt.grantLeases(List.of(FIRST, SECOND));
      attempt.awaitFetch(leases.getFirst());
      killAtStep.accept(1);
      attempt.debitQuery();
      assertThat(attempt.awaitOutcome(leases.getLast()))
          .allMatch(event -> event.hasEvaluated() == (stepIndex == 2));
      killAtStep.accept(2);
      assertFailures(attempt.awaitOutcome(attempt.startRelease(leases)), "was killed");

      List<Part> winners =
          List.of(
              leases.getFirst(),
              attempt.grantLease(FIRST, selectTasks(4, 1)),
              attempt.grantLease(THIRD, selectTasks(4, 3)));
      assertCount(attempt.awaitOutput(attempt.startRelease(winners)));
    }
  }

  /** A triple with this little memory admits one lease at a time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revokedOrCancelledLeaseFreesItsMemory(boolean isRevoked) {
    SimulatedCluster small = createSmallCluster();
    try (SimulatedAttempt holder = small.startAttempt(createRequest(COUNT));
        SimulatedAttempt waiter = small.startAttempt(createRequest(COUNT))) {
      Part held = holder.grantLease(FIRST, selectTasks(1, 0));
      holder.awaitFetch(held);
      waiter.debitQuery();
      Part waiting = waiter.grantLease(FIRST, selectTasks(1, 0));
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
      assertThat(waiter.hasFetched(waiting)).isFalse();

      if (isRevoked) {
        holder.revokeSession(held);
      } else {
        holder.cancel();
      }
      assertCount(waiter.awaitOutput(waiter.startRelease(List.of(waiting))));
    }
  }

  @Test
  void youngerOfTwoQueriesThatHoldEachOthersMemoryYields() {
    SimulatedCluster small = createSmallCluster();
    try (SimulatedAttempt older = small.startAttempt(createRequest(COUNT).setStartMillis(1));
        SimulatedAttempt younger = small.startAttempt(createRequest(COUNT))) {
      Part olderHeld = older.grantLease(FIRST, selectTasks(2, 0));
      Part youngerHeld = younger.grantLease(SECOND, selectTasks(2, 1));
      older.awaitFetch(olderHeld);
      younger.awaitFetch(youngerHeld);
      younger.grantLease(FIRST, selectTasks(2, 0));
      Part olderWaiting = older.grantLease(SECOND, selectTasks(2, 1));

      assertThat(younger.awaitOutcome(youngerHeld))
          .allMatch(event -> event.getFailure().getKind() == Kind.YIELDED);
      older.awaitFetch(olderWaiting);
      older.debitQuery();
      assertCount(older.awaitOutput(older.startRelease(List.of(olderHeld, olderWaiting))));
    }
  }

  @Test
  void onlyTheOldestLeaseOfATripleReportsItsProgress() {
    String text =
        """
        index: {select: all, limit: 8}
        variables: {total: {aggregate: sum, value: cost, window: {anchor: start_date, from: 0, to: 90}}}
        measure: {type: mean, value: total, min: 0, max: 100000}
        epsilon: 1
        """;
    try (SimulatedAttempt older = cluster.startAttempt(createRequest(text).setStartMillis(1));
        SimulatedAttempt younger = cluster.startAttempt(createRequest(text))) {
      Part olderLease = older.grantLease(FIRST, selectTasks(1, 0));
      older.awaitFetch(olderLease);
      younger.debitQuery();
      younger.awaitOutcome(younger.grantLease(FIRST, selectTasks(1, 0)));
      older.debitQuery();
      older.awaitOutcome(olderLease);

      assertThat(younger.listProgressShares()).isEmpty();
      List<Double> shares = older.listProgressShares();
      // The selection sends under 4 MiB, and so reports no progress of 0.
      assertThat(shares).doesNotHaveDuplicates().allMatch(x -> x > 0 && x < 1 && 16 * x % 1 == 0);
      assertThat(shares).as("an extrapolation needs two").hasSizeGreaterThan(1);
    }
  }

  /** The selection replicates the column cost, for which a worker sends over 4 MiB. */
  @Test
  void largeSelectionReportsAProgressOfZeroFirstAndOnce() {
    String text =
        """
        variables: {total: {aggregate: sum, value: cost}}
        cohort: total > 100
        measure: {type: count}
        epsilon: 1
        """;
    var layout = new GeneratedLayout(1_000_000, 1 << 16);
    var large = new SimulatedCluster(layout, 1, Path.INSTANT, SimulatedCluster.DEFAULT_LIMITS);
    try (SimulatedAttempt attempt = large.startAttempt(createRequest(text))) {
      attempt.debitQuery();
      assertThat(attempt.awaitOutcome(attempt.grantLease(FIRST, selectTasks(1, 0))))
          .noneMatch(AggregatorEvent::hasFailure);

      assertThat(attempt.listProgressShares()).startsWith(0.0).containsOnlyOnce(0.0);
    }
  }

  /** Shards divide the bytes, and add no rounds. */
  @Test
  void threeShardsSendAndWaitAboutAsMuchAsOne() {
    var whole = createRequest(NOISY_RATE);
    cluster.runQuery(whole, List.of(getTriple(0, 1, 2)));
    long wholeBytes = cluster.getNetwork().countSentBytes();
    var sharded = createRequest(NOISY_RATE);
    cluster.runQuery(sharded, List.of(FIRST, SECOND, THIRD));

    assertThat(cluster.getNetwork().countSentBytes() - wholeBytes)
        .isBetween(wholeBytes * 7 / 10, wholeBytes * 13 / 10);
    assertThat(SimulatedCluster.countRounds(sharded.getQueryId()))
        .isBetween(10L, SimulatedCluster.countRounds(whole.getQueryId()) * 13 / 10);
  }

  private static SimulatedCluster createSmallCluster() {
    return new SimulatedCluster(LAYOUT, 2, Path.INSTANT, new Scheduler.Limits(32 << 10, 12, 512));
  }

  private static void assertCount(long[] output) {
    Column flag = Column.create(SimulatedCluster.compileQuery(COUNT).plan().columns().getFirst());
    assertThat(output).containsExactly(1, LAYOUT.countPersons(flag));
  }

  private static void assertFailures(List<AggregatorEvent> events, String expectedCause) {
    assertThat(events)
        .allMatch(AggregatorEvent::hasFailure)
        .anyMatch(event -> event.getFailure().getMessage().contains(expectedCause));
  }
}
