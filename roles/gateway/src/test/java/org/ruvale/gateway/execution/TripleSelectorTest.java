package org.ruvale.gateway.execution;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.gateway.execution.WorkerStates.Health;
import org.ruvale.scheduling.TripleGroup;

/** The choice of shards on separate hosts. A triple is named by its position, from 0. */
class TripleSelectorTest {

  private final FakeWorkers workers = new FakeWorkers();
  private TripleSelector selector = workers.createSelector(0);

  @ParameterizedTest
  @EnumSource(names = {"DOWN", "SUSPECTED", "COLD", "LATE"})
  void onlyTheTripleOfAnUnhealthyWorkerLeavesItsGroupAndNoHomeChanges(Health health) {
    TripleGroup before = formGroups(selector).getFirst();
    workers.healths.put("b1", health);
    assertThat(formatGroups(selector)).containsExactly("0 2 3 4 5");
    assertThat(formGroups(selector).getFirst().placement().getTriples())
        .isEqualTo(before.placement().getTriples());
    workers.healths.clear();
    assertThat(formatGroups(selector)).containsExactly("0 1 2 3 4 5");
  }

  @Test
  void groupIsWholeOnlyWithAllOfItsTriples() {
    assertThat(selector.isWholeGroup(selector.selectTriples(Set.of()))).isTrue();

    workers.healths.put("b1", Health.COLD);
    assertThat(selector.isWholeGroup(selector.selectTriples(Set.of()))).isFalse();
    assertThat(selector.isWholeGroup(selector.selectResponsiveTriples())).isTrue();
    workers.healths.put("b1", Health.DOWN);
    assertThat(selector.isWholeGroup(selector.selectResponsiveTriples())).isFalse();
  }

  @Test
  void workerThatCannotReachASiteIsAvoidedAfterAnOutageOfThatSite() {
    Set<Triple> failedTriples = new HashSet<>();
    for (int position = 0; position < 4; position++) {
      TripleSelector.recordUnreachableSite(
          failedTriples, selector.selectTriples(failedTriples), "b" + position);
    }
    TripleSelector.recordUnreachableSite(
        failedTriples, selector.selectTriples(failedTriples), "b1");

    assertThat(formatTriples(selector.selectTriples(failedTriples))).isEqualTo("0 2 3 4 5");
  }

  @Test
  void lostTripleChangesNoOtherGroup() {
    workers.tripleCount = 12;
    selector = workers.createSelector(0);
    workers.healths.put("c2", Health.DOWN);

    assertThat(formatGroups(selector)).containsExactly("0 4 6 8 10", "1 3 5 7 9 11");
  }

  @Test
  void triplesOnOneHostTakeWholeQueriesUnlessAShardCountIsSet() {
    workers.sharesHost = true;
    selector = workers.createSelector(0);

    assertThat(formatGroups(selector)).containsExactly("0", "1", "2", "3", "4", "5");
    assertThat(formatGroups(workers.createSelector(3))).containsExactly("0 2 4", "1 3 5");
    assertThat(formatGroups(workers.createSelector(99))).containsExactly("0 1 2 3 4 5");
  }

  @Test
  void rerunOfALargeLayoutStaysShardedAfterAllTriplesHaveFailed() {
    List<Triple> all = selector.selectTriples(Set.of());

    assertThat(formatTriples(selector.selectTriples(Set.of(all.get(3))))).isEqualTo("0 1 2 4 5");
    assertThat(selector.selectTriples(Set.copyOf(all))).isEqualTo(all);
  }

  @Test
  void coldTripleIsWarmedWithItsOwnGroupOnly() {
    workers.tripleCount = 12;
    selector = workers.createSelector(0);
    assertThat(selector.formWarmUpGroup()).isEmpty();
    workers.healths.put("a4", Health.COLD);

    assertThat(formatTriples(selector.formWarmUpGroup())).isEqualTo("4 0 2 6 8 10");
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
    List<NodeDescriptor> leaders = workers.getOperators().listWorkers("a");
    assertThat(selector.chooseFailedWorker(leaders.get(1), leaders.get(0)).name())
        .isEqualTo(expectedWorker);
  }

  private static List<TripleGroup> formGroups(TripleSelector selector) {
    return selector.formGroups(selector.selectTriples(Set.of()));
  }

  private static List<String> formatGroups(TripleSelector selector) {
    return formGroups(selector).stream()
        .map(group -> String.join(" ", group.usableTriples()).replace("a", ""))
        .toList();
  }

  private static String formatTriples(List<Triple> triples) {
    return triples.stream().map(triple -> triple.getName().substring(1)).collect(joining(" "));
  }
}
