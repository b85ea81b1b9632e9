package org.ruvale.gateway.execution;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.gateway.execution.FakeWorkers.Activity;
import org.ruvale.gateway.execution.WorkerStates.Health;

/** The choice of shards on separate hosts. A triple is named by its position, from 0. */
class TripleSelectorTest {

  private final FakeWorkers workers = new FakeWorkers();
  private final TripleSelector selector = new TripleSelector(workers, workers);
  private double otherRoundSeconds = 0.01;

  @ParameterizedTest
  @CsvSource({"DOWN, 0 2 3 4 5", "SUSPECTED, 0 2 3 4 5", "COLD, 0 2 3 4 5", "LATE, 0 1 2 3 4 5"})
  void onlyTheTripleOfAnUnhealthyWorkerLeavesItsGroup(Health health, String expectedTriples) {
    workers.healths.put("b1", health);
    assertThat(formatTriples(acquireTriples())).isEqualTo(expectedTriples);

    workers.healths.clear();
    assertThat(formatTriples(acquireTriples())).isEqualTo("0 1 2 3 4 5");
  }

  @Test
  void groupIsWholeOnlyWithAllOfItsTriples() {
    List<Triple> all = acquireTriples();
    assertThat(selector.isWholeGroup(all, selector.listHalvingCounts(all))).isTrue();
    workers.healths.put("b1", Health.DOWN);
    List<Triple> remaining = acquireTriples();
    assertThat(selector.isWholeGroup(remaining, selector.listHalvingCounts(remaining))).isFalse();
  }

  @Test
  void attemptWithAHalvedShardIsNotWholeAfterItsTripleHasRecovered() {
    List<Triple> all = acquireTriples();
    var _ = sampleSpeeds(50, 30, 0.06, all);
    List<Integer> halvingCounts = selector.listHalvingCounts(all);
    var _ = sampleSpeeds(310, 50, 0.01, all);

    assertThat(selector.listHalvingCounts(all)).containsOnly(0);
    assertThat(selector.isWholeGroup(all, halvingCounts)).isFalse();
  }

  @Test
  void workerThatCannotReachASiteIsAvoidedAfterAnOutageOfThatSite() {
    Set<Triple> failedTriples = new HashSet<>();
    for (int position = 0; position < 4; position++) {
      TripleSelector.recordUnreachableSite(
          failedTriples, selector.acquireTriples(failedTriples, 0), "b" + position);
    }

    TripleSelector.recordUnreachableSite(
        failedTriples, selector.acquireTriples(failedTriples, 0), "b1");

    assertThat(formatTriples(selector.acquireTriples(failedTriples, 0))).isEqualTo("0 2 3 4 5");
  }

  @Test
  void lostTripleChangesNoOtherGroup() {
    workers.tripleCount = 12;
    workers.healths.put("c2", Health.DOWN);

    assertThat(Stream.of(acquireTriples(), acquireTriples()).map(TripleSelectorTest::formatTriples))
        .containsExactlyInAnyOrder("0 4 6 8 10", "1 3 5 7 9 11");
  }

  @Test
  void rerunOfALargeLayoutStaysShardedAfterAllTriplesHaveFailed() {
    List<Triple> all = acquireTriples();

    assertThat(formatTriples(selector.acquireTriples(Set.of(all.get(3)), 1)))
        .isEqualTo("0 1 2 4 5");
    assertThat(selector.acquireTriples(Set.copyOf(all), 1)).isEqualTo(all);
  }

  @Test
  void coldTripleIsWarmedWithItsOwnShardOnly() {
    workers.healths.put("a4", Health.COLD);

    assertThat(formatTriples(selector.formReplayGroup(selector.findColdTriple().orElseThrow())))
        .isEqualTo("0 1 2 3 4 5");
  }

  @ParameterizedTest
  @CsvSource({
    "HEALTHY, HEALTHY, a1",
    "HEALTHY, LATE, a0",
    "HEALTHY, SUSPECTED, a0",
    "DOWN, SUSPECTED, a1"
  })
  void stalledWorkerCannotBlameAHealthyOne(
      Health reportedHealth, Health reportingHealth, String expectedWorker) {
    workers.healths.putAll(Map.of("a1", reportedHealth, "a0", reportingHealth));
    List<NodeDescriptor> leaders = workers.listWorkersByOperator().getFirst();
    assertThat(selector.chooseFailedWorker(leaders.get(1), leaders.get(0)).name())
        .isEqualTo(expectedWorker);
  }

  @Test
  void moderatelySlowTripleGetsHalfAShardUntilItRecovers() {
    List<Triple> all = acquireTriples();
    assertThat(sampleSpeeds(50, 30, 0.06, all)).isEmpty();
    assertThat(selector.listHalvingCounts(all)).containsExactly(0, 0, 1, 0, 0, 0);
    assertThat(sampleSpeeds(310, 50, 0.01, all)).isEmpty();
    assertThat(selector.listHalvingCounts(all)).containsOnly(0);
  }

  @Test
  void excludedTripleReturnsOnceItSendsFastInAReplay() {
    List<Triple> running = acquireTriples();
    var _ = sampleSpeeds(50, 100, 0.01, running);
    Triple slow = running.get(2);
    assertThat(selector.excludeTriple(slow)).isTrue();

    selector.releaseTriples(running, 1);
    assertThat(selector.findExcludedTriple()).hasValue(slow);

    var _ = sampleSpeeds(50, 10, 0.01, running);
    assertThat(selector.hasRecoveredRate(slow)).isFalse();
    assertThat(formatTriples(acquireTriples())).isEqualTo("0 1 3 4 5");

    var _ = sampleSpeeds(10, 50, 0.01, running);
    assertThat(selector.hasRecoveredRate(slow)).isTrue();
    selector.readmitTriple(slow);
    assertThat(acquireTriples()).isEqualTo(running);
  }

  @Test
  void excludedTripleServesOnlyIfTheOthersAreTooFew() {
    workers.tripleCount = 4;
    List<Triple> all = acquireTriples();
    assertThat(selector.excludeTriple(all.get(3))).isTrue();
    assertThat(selector.excludeTriple(all.get(2))).isFalse();

    workers.healths.put("a0", Health.SUSPECTED);
    assertThat(formatTriples(acquireTriples())).isEqualTo("0 1 2");
    workers.healths.put("a0", Health.DOWN);
    assertThat(formatTriples(acquireTriples())).isEqualTo("1 2 3");
  }

  @Test
  void saturatedSlowTripleLosesItsRunningAttempts() {
    List<Triple> running = acquireTriples();
    assertThat(sampleSpeeds(75, 10, 0.01, running)).isEmpty();
    assertThat(sampleSpeeds(12, 10, 0.06, running)).isEmpty();
    assertThat(sampleSpeeds(10, 10, 0.01, running)).isEmpty();
    assertThat(sampleSpeeds(15, 10, 0.06, running)).isEmpty();
    assertThat(sampleSpeeds(10, 10, 0.06, running)).hasValue(running.get(2));
    assertThat(formatTriples(acquireTriples())).isEqualTo("0 1 3 4 5");

    assertThat(sampleSpeeds(25, 10, 0.01, running)).hasValue(running.get(2));
    selector.readmitTriple(running.get(2));
    assertThat(sampleSpeeds(25, 10, 0.01, running)).isEmpty();
  }

  @Test
  void queueOnAFastOrSharedLinkOrOfAColdWorkerExcludesNoTriple() {
    List<Triple> running = acquireTriples();
    assertThat(sampleSpeeds(75, 100, 0.06, running)).isEmpty();
    otherRoundSeconds = 0.04;
    assertThat(sampleSpeeds(50, 10, 0.09, running)).isEmpty();
    otherRoundSeconds = 0.01;
    workers.healths.put("a2", Health.COLD);
    assertThat(sampleSpeeds(50, 10, 0.09, running)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"48000000, 1", "150000000, 0 1 2 3 4 5"})
  void excludedTripleIsProbedAloneIfItCanHoldTheLayout(long slotCount, String expectedTriples) {
    workers.slotCount = slotCount;
    Triple slow = Triple.formTriples(workers.listWorkersByOperator(), _ -> true).get(1);
    assertThat(selector.excludeTriple(slow)).isTrue();

    assertThat(formatTriples(selector.formReplayGroup(slow))).isEqualTo(expectedTriples);
  }

  @Test
  void slowTripleKeepsItsAttemptsWhileTheOthersAreTooFew() {
    workers.tripleCount = 4;
    List<Triple> all = acquireTriples();

    assertThat(sampleSpeeds(25, 10, 0.06, all)).hasValue(all.get(2));

    workers.healths.put("a0", Health.DOWN);
    assertThat(formatTriples(acquireTriples())).isEqualTo("1 2 3");
    assertThat(sampleSpeeds(25, 10, 0.06, acquireTriples())).isEmpty();
  }

  /** Samples every 0.1 s. Triple 2 sends {@code sentBytes} in each interval, and the others 100. */
  private Optional<Triple> sampleSpeeds(
      int sampleCount, long sentBytes, double roundSeconds, List<Triple> running) {
    for (int index = 0; index < sampleCount; index++) {
      workers.reportLoads(position ->
          position == 2
              ? new Activity(sentBytes, 10, roundSeconds)
              : new Activity(100, 10, otherRoundSeconds));
      selector.sampleSpeeds();
    }
    return selector.findSlowTriple(running);
  }

  private List<Triple> acquireTriples() {
    return selector.acquireTriples(Set.of(), 1);
  }

  private static String formatTriples(List<Triple> triples) {
    return triples.stream()
        .map(triple -> triple.workers().getFirst().name().substring(1))
        .collect(joining(" "));
  }
}
