package org.ruvale.gateway.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.collect.ImmutableMultiset;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.ruvale.gateway.execution.WorkerStates.Health;
import org.ruvale.scheduling.TripleGroup;
import org.ruvale.wire.AggregatorCommittee;

class CommitteeSelectorTest {
  private final FakeWorkers workers = new FakeWorkers();
  private long nanos;
  private final Ticker ticker =
      new Ticker() {
        @Override
        public long read() {
          return nanos;
        }
      };
  private final CommitteeSelector gateway = new CommitteeSelector(workers, ticker, 0);
  private final CommitteeSelector otherGateway = new CommitteeSelector(workers, ticker, 0);

  @BeforeEach
  void addFourthOperator() {
    workers.operators = List.of("a", "b", "c", "d");
    nanos += Duration.ofMinutes(1).toNanos();
  }

  @ParameterizedTest
  @CsvSource({"a, d b c", "b, a d c", "c, a b d", "d, a b c"})
  void replacesAFailedOperatorAndStaysWhenItReturns(String operator, String expectedCommittee) {
    setHealth(operator, Health.DOWN);
    assertThat(runQuery(gateway)).isEqualTo(expectedCommittee);
    assertThat(gateway.listUnavailableOperators()).isEmpty();
    for (Health health : List.of(Health.HEALTHY, Health.DOWN, Health.HEALTHY)) {
      setHealth(operator, health);
      assertThat(runQuery(gateway)).isEqualTo(expectedCommittee);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"COLD", "SUSPECTED", "LATE"})
  void keepsAnOperatorThatStillReports(Health health) {
    setHealth("b", health);
    assertThat(runQuery(gateway)).isEqualTo("a b c");
  }

  @Test
  void replacesAnOperatorOnlyOnceItHasTooFewWorkersForTheLayout() {
    List.of("b0", "b1", "b2").forEach(worker -> workers.healths.put(worker, Health.DOWN));
    assertThat(runQuery(gateway)).isEqualTo("a b c");
    workers.healths.put("b3", Health.UNREADY);
    assertThat(runQuery(gateway)).isEqualTo("a d c");
  }

  @Test
  void ignoresAFailureThatIsSeenOnlyOnceOrRightAfterTheGatewaysStart() {
    setHealth("c", Health.DOWN);
    for (int query = 0; query < 3; query++) {
      nanos += Duration.ofSeconds(2).toNanos();
      assertThat(gateway.selectCommittee().getCommittee().getName()).isEqualTo("a b c");
    }
    assertThat(runQuery(new CommitteeSelector(workers, ticker, 0))).isEqualTo("a b c");
  }

  @Test
  void staysAndNamesTheOperatorsWhenTwoAreDown() {
    setHealth("a", Health.DOWN);
    setHealth("d", Health.DOWN);
    assertThat(runQuery(gateway)).isEqualTo("a b c");
    assertThat(gateway.listUnavailableOperators()).containsExactly("a", "d");
  }

  @Test
  void followsAnotherGatewayUnlessItCannotReachThatCommittee() {
    setHealth("a", Health.DOWN);
    assertThat(runQuery(gateway)).isEqualTo("d b c");
    workers.healths.clear();
    setHealth("d", Health.DOWN);
    assertThat(runQuery(otherGateway)).isEqualTo("a b c");
    workers.healths.clear();
    assertThat(runQuery(otherGateway)).isEqualTo("d b c");
    assertThat(runQuery(gateway)).isEqualTo("d b c");
  }

  @Test
  void switchesToAnAlternativeOnlyOnceItHasAnswered() {
    TripleSelector alternative =
        gateway.selectAlternative(ImmutableMultiset.of("a", "b", "c", "b"));
    assertThat(alternative.getCommittee().getName()).isEqualTo("a d c");
    assertThat(runQuery(gateway)).isEqualTo("a b c");
    gateway.recordAnswer(alternative);
    assertThat(runQuery(gateway)).isEqualTo("a d c");
  }

  @Test
  void leavesACommitteeWhoseOperatorIsRetired() {
    setHealth("c", Health.DOWN);
    assertThat(runQuery(gateway)).isEqualTo("a b d");
    workers.healths.clear();
    workers.operators = List.of("b", "c", "d");
    assertThat(runQuery(gateway)).isEqualTo("d b c");
  }

  @Test
  void workersHaveTheSameHomeTasksInEveryCommittee() {
    TripleGroup before = formGroup();
    setHealth("a", Health.DOWN);
    runQuery(gateway);
    TripleGroup after = formGroup();
    for (int index = 0; index < workers.tripleCount; index++) {
      assertThat(after.placement().getHomeTasks("d" + index))
          .isEqualTo(before.placement().getHomeTasks("a" + index));
    }
  }

  private TripleGroup formGroup() {
    TripleSelector selector = gateway.selectCommittee();
    return selector.formGroups(selector.selectTriples(Set.of())).getFirst();
  }

  /** Returns the committee of a query that waits once, and tells the workers of it. */
  private String runQuery(CommitteeSelector committees) {
    committees.selectCommittee();
    nanos += Duration.ofMillis(100).toNanos();
    TripleSelector selected = committees.selectCommittee();
    workers.terms.recordCommittee(
        AggregatorCommittee.newBuilder()
            .addAllOperators(selected.getCommittee().operators())
            .setTerm(selected.getTerm())
            .build());
    return selected.getCommittee().getName();
  }

  private void setHealth(String operator, Health health) {
    workers
        .getOperators()
        .listWorkers(operator)
        .forEach(worker -> workers.healths.put(worker.name(), health));
  }
}
