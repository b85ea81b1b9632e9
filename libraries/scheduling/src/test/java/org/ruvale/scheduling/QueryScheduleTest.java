package org.ruvale.scheduling;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.scheduling.QuerySchedule.Policy;

/** Three triples, of which the first two finish their leases 1 s after the debit. */
class QueryScheduleTest {
  private final List<String> usable = new ArrayList<>(List.of("a", "b", "c"));
  private final TaskPlacement placement = new TaskPlacement(usable);
  private final TripleLoads loads = new TripleLoads(_ -> 0);
  private final QuerySchedule schedule = new QuerySchedule(loads, 1, Policy.EARLIEST_FINISH);
  private final List<Lease> first = grantLeases(0);
  private final Lease late = first.getLast();

  QueryScheduleTest() {
    first.forEach(lease -> schedule.recordFetched(lease, 0));
    schedule.recordDebit(0);
    first.subList(0, 2).forEach(lease -> schedule.recordEvaluated(lease, 1));
  }

  @Test
  void lateLeaseIsHedgedOnceOnItsOtherHomesAndLosesOnlyToAllHedges() {
    assertThat(grantLeases(1.4)).isEmpty();
    List<Lease> hedges = grantLeases(1.6);
    assertThat(grantLeases(9)).isEmpty();
    assertDividesTasks(hedges, late);

    schedule.recordEvaluated(hedges.getFirst(), 9);
    assertThat(schedule.listWinners()).isEqualTo(first);
    schedule.recordEvaluated(hedges.getLast(), 9);
    assertThat(schedule.takeRevokedLeases()).containsExactly(late);
    schedule.recordEvaluated(late, 9);
    assertThat(schedule.listWinners()).containsAll(hedges).hasSize(4);
    assertThat(schedule.isEvaluated()).isTrue();
  }

  @Test
  void leaseThatFinishesFirstRevokesItsHedges() {
    List<Lease> hedges = grantLeases(1.6);
    schedule.recordEvaluated(hedges.getFirst(), 2);
    schedule.recordEvaluated(late, 2);

    assertThat(schedule.takeRevokedLeases()).isEqualTo(hedges);
    assertThat(schedule.listWinners()).isEqualTo(first);
  }

  @Test
  void busyHomesHedgeNothing() {
    var _ = new QuerySchedule(loads, 30, Policy.EARLIEST_FINISH).grantLeases(this::listGroups, 1);

    assertThat(grantLeases(2)).isEmpty();
  }

  /** Each of the two other homes would need 0.5 s, although the prices say less. */
  @Test
  void homesWithOtherWorkHedgeOnlyAfterTheMeasuredDuration() {
    var quick = new QuerySchedule(loads, 30, Policy.ROUND_ROBIN);
    quick.grantLeases(this::listGroups, 1).forEach(lease -> quick.recordEvaluated(lease, 1));
    var _ = new QuerySchedule(loads, 3, Policy.ROUND_ROBIN).grantLeases(this::listGroups, 1);

    assertThat(grantLeases(1.55)).isEmpty();
    assertThat(grantLeases(3)).isNotEmpty();
  }

  @Test
  void leaseThatIsNearlyFinishedIsNotHedgedUntilItStalls() {
    schedule.recordProgress(late, 0.1, 0.2);
    schedule.recordProgress(late, 0.9, 1.8);

    assertThat(grantLeases(1.9)).isEmpty();
    assertThat(grantLeases(2.6)).isNotEmpty();
  }

  @Test
  void slowProgressIsHedgedAtOnceAndExcludesItsTriple() {
    var _ = new QuerySchedule(loads, 30, Policy.EARLIEST_FINISH).grantLeases(this::listGroups, 1);
    schedule.recordProgress(late, 0.1, 0.4);
    schedule.recordProgress(late, 0.2, 0.9);

    assertDividesTasks(grantLeases(1), late);
    assertThat(startQuery(2.9).listLiveLeases()).noneMatch(this::usesLateTriple);
  }

  /** The triple is excluded at 1 s, and the first interval is 2 s. */
  @ParameterizedTest
  @CsvSource({"2.999,0", "3,1"})
  void slowTripleGetsItsFirstProbeAfterTwoSeconds(double nowSeconds, int expectedProbeCount) {
    schedule.recordProgress(late, 0.1, 0.4);
    schedule.recordProgress(late, 0.2, 0.9);
    var _ = grantLeases(1);
    schedule.close(1);

    assertThat(startQuery(nowSeconds).listLiveLeases())
        .filteredOn(this::usesLateTriple)
        .hasSize(expectedProbeCount);
  }

  @Test
  void selectionOfTwiceTheDurationExcludesItsTriple() {
    var _ = new QuerySchedule(loads, 30, Policy.EARLIEST_FINISH).grantLeases(this::listGroups, 1);
    schedule.recordProgress(late, 0, 0);

    assertThat(grantLeases(2.2)).isEmpty();
    assertDividesTasks(grantLeases(2.4), late);
    assertThat(startQuery(2.5).listLiveLeases()).noneMatch(this::usesLateTriple);
  }

  @Test
  void slowTripleGetsSingleHedgedLeasesUntilTwoInARowWin() {
    schedule.recordProgress(late, 0.1, 0.4);
    schedule.recordProgress(late, 0.2, 0.9);
    var _ = grantLeases(1);
    schedule.close(1);
    double nowSeconds = 0;

    for (boolean isWin : List.of(false, true, false, true, true)) {
      nowSeconds += 20;
      QuerySchedule query = startQuery(nowSeconds);
      List<Lease> leases = query.listLiveLeases();
      Lease probe = leases.stream().filter(this::usesLateTriple).collect(onlyElement());
      assertThat(probe.rowOwners()).doesNotContain(late.triple());
      List<Lease> hedges = query.grantLeases(this::listGroups, nowSeconds);
      assertDividesTasks(hedges, probe);
      QuerySchedule nextQuery = startQuery(nowSeconds);
      assertThat(nextQuery.listLiveLeases()).noneMatch(this::usesLateTriple);

      for (Lease lease : isWin ? List.of(probe) : hedges) {
        query.recordEvaluated(lease, nowSeconds + 1);
      }
      query.close(nowSeconds + 1);
      nextQuery.close(nowSeconds + 1);
    }

    QuerySchedule query = startQuery(nowSeconds + 1);
    assertThat(query.listLiveLeases()).hasSize(3).allMatch(this::usesLateTriple);
    assertThat(query.grantLeases(this::listGroups, nowSeconds + 1)).isEmpty();
  }

  /** The query sends half of its estimated bytes. */
  @Test
  void progressIsMeasuredAgainstThatOfTheFinishedLeases() {
    var query = new QuerySchedule(new TripleLoads(_ -> 0), 1, Policy.EARLIEST_FINISH);
    List<Lease> leases = query.grantLeases(this::listGroups, 0);
    leases.forEach(lease -> query.recordFetched(lease, 0));
    query.recordDebit(0);
    query.recordProgress(leases.getLast(), 0.0625, 0.25);
    query.recordProgress(leases.getLast(), 0.25, 1);
    for (Lease lease : leases.subList(0, 2)) {
      query.recordProgress(lease, 0.4375, 0.9);
      query.recordEvaluated(lease, 1);
    }

    assertThat(query.grantLeases(this::listGroups, 1)).isEmpty();
  }

  @Test
  void roundRobinGivesAnyThreeAdjacentTasksToThreeTriples() {
    List<Lease> leases =
        new QuerySchedule(loads, 1, Policy.ROUND_ROBIN).grantLeases(this::listGroups, 1);

    for (int task = 0; task + 3 <= TaskPlacement.TASK_COUNT; task++) {
      for (Lease lease : leases) {
        assertThat(lease.tasks().get(task, task + 3).cardinality()).isEqualTo(1);
      }
    }
  }

  @Test
  void lostSumRepeatsOnlyItsTasks() {
    Lease lost = first.getFirst();
    usable.remove(lost.triple());
    schedule.recordFailure(lost, 1.1);
    assertThat(schedule.listWinners()).isEmpty();

    List<Lease> retries = grantLeases(1.1);
    assertDividesTasks(retries, lost);
    assertThat(schedule.takeRevokedLeases()).containsExactly(lost);
    assertThat(schedule.listWinners()).containsAll(retries).containsAll(first.subList(1, 3));
  }

  @Test
  void failedLeaseOfAUsableTripleIsRepeatedWhole() {
    schedule.recordFailure(late, 1.1);

    assertThat(grantLeases(1.1))
        .extracting(Lease::triple, Lease::tasks)
        .containsExactly(tuple(late.triple(), late.tasks()));
  }

  @Test
  void onlyATenthOfTwentyLeasesAreHedgedAtATime() {
    List<String> triples = IntStream.range(0, 20).mapToObj(index -> "t" + index).toList();
    List<TripleGroup> groups = List.of(new TripleGroup(new TaskPlacement(triples), triples));
    var query = new QuerySchedule(new TripleLoads(_ -> 0), 1, Policy.EARLIEST_FINISH);
    List<Lease> leases = query.grantLeases(() -> groups, 0);
    leases.forEach(lease -> query.recordFetched(lease, 0));
    query.recordDebit(0);
    leases.subList(0, 12).forEach(lease -> query.recordEvaluated(lease, 1));

    List<Lease> hedges = query.grantLeases(() -> groups, 4);

    assertThat(leases)
        .filteredOn(lease -> hedges.stream().anyMatch(x -> x.tasks().intersects(lease.tasks())))
        .hasSize(2);
    hedges.forEach(hedge -> query.recordEvaluated(hedge, 5));
    assertThat(query.grantLeases(() -> groups, 5)).isNotEmpty();
  }

  @Test
  void secondStalledFetchIsHedgedOnceTheFirstHedgeHasFetched() {
    List<String> triples = List.of("a", "b", "c", "d", "e");
    List<TripleGroup> groups = List.of(new TripleGroup(new TaskPlacement(triples), triples));
    var query = new QuerySchedule(new TripleLoads(_ -> 0), 1, Policy.EARLIEST_FINISH);
    List<Lease> leases = query.grantLeases(() -> groups, 0);
    leases.subList(0, 3).forEach(lease -> query.recordFetched(lease, 1));

    query.grantLeases(() -> groups, 4).forEach(hedge -> query.recordFetched(hedge, 4));
    assertThat(query.isFetched()).isFalse();
    query.grantLeases(() -> groups, 4).forEach(hedge -> query.recordFetched(hedge, 4));
    assertThat(query.isFetched()).isTrue();
  }

  /** Returns a query whose leases have fetched, after its debit. */
  private QuerySchedule startQuery(double nowSeconds) {
    var query = new QuerySchedule(loads, 100, Policy.EARLIEST_FINISH);
    query
        .grantLeases(this::listGroups, nowSeconds)
        .forEach(x -> query.recordFetched(x, nowSeconds));
    query.recordDebit(nowSeconds);
    return query;
  }

  private boolean usesLateTriple(Lease lease) {
    return lease.triple().equals(late.triple()) || lease.rowOwners().contains(late.triple());
  }

  private void assertDividesTasks(List<Lease> leases, Lease parent) {
    BitSet tasks = new BitSet();
    for (Lease lease : leases) {
      assertThat(lease.triple()).isNotEqualTo(parent.triple());
      assertThat(lease.homeTasks()).isEqualTo(placement.getHomeTasks(lease.triple()));
      assertThat(tasks.intersects(lease.tasks())).isFalse();
      tasks.or(lease.tasks());
    }
    assertThat(tasks).isEqualTo(parent.tasks());
  }

  private List<Lease> grantLeases(double nowSeconds) {
    return schedule.grantLeases(this::listGroups, nowSeconds);
  }

  private List<TripleGroup> listGroups() {
    return List.of(new TripleGroup(placement, List.copyOf(usable)));
  }
}
