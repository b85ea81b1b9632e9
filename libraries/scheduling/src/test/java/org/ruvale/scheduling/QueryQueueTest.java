package org.ruvale.scheduling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.ruvale.scheduling.QueueSimulation.Outcome.ANSWERED;
import static org.ruvale.scheduling.QueueSimulation.Outcome.EXPIRED;
import static org.ruvale.scheduling.QueueSimulation.Outcome.REFUSED;
import static org.ruvale.scheduling.QueueSimulation.QUERIES_PER_SECOND;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.scheduling.QueueSimulation.Query;

class QueryQueueTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final QueryQueue queue = new QueryQueue(() -> 1, new QueueSimulation(0));

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void tenfoldOverloadKeepsTheThroughputAndRefusesAtSubmission(long seed) {
    QueueSimulation simulation = new QueueSimulation(seed);
    simulation.runLoad(60, 1, sampleProjects(simulation));
    simulation.runLoad(180, 10 * QUERIES_PER_SECOND, sampleProjects(simulation));

    int answeredCount =
        simulation.listQueries(query -> query.outcome == ANSWERED && query.endedAt > 60).size();
    assertThat(answeredCount / 180.0).isGreaterThan(0.9 * QUERIES_PER_SECOND);
    assertThat(simulation.listQueries(query -> query.outcome == EXPIRED)).isEmpty();

    simulation.runLoad(120, 1, sampleProjects(simulation));
    assertThat(simulation.listQueries(query -> query.submittedAt > 310 && query.submittedAt < 350))
        .isNotEmpty()
        .allMatch(query -> query.outcome == ANSWERED && query.endedAt - query.submittedAt < 10);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void sweepUsesTheSpareCapacityAndDelaysOtherProjectsLittle(long seed) {
    QueueSimulation simulation = new QueueSimulation(seed);
    simulation.runLoad(300, 1, sampleProjects(simulation));
    for (int i = 0; i < 300; i++) {
      simulation.submitQuery("sweep");
      simulation.runLoad(0.03, 1, sampleProjects(simulation));
    }
    simulation.runLoad(120, 1, sampleProjects(simulation));

    List<Query> others =
        simulation.listQueries(query ->
            !query.project.equals("sweep") && query.submittedAt > 300 && query.submittedAt < 350);
    List<Query> answered =
        simulation.listQueries(query -> query.project.equals("sweep") && query.outcome == ANSWERED);
    double usualWait = computeMeanWait(simulation.listQueries(query -> query.submittedAt < 290));
    assertThat(others).allMatch(query -> query.outcome == ANSWERED);
    assertThat(computeMeanWait(others)).isLessThan(2.5 * usualWait);
    // The spare capacity is 4 queries a second, or 280 until the last query's timeout.
    assertThat(answered).hasSizeGreaterThan(130);
    assertThat(simulation.listQueries(query -> query.outcome == EXPIRED)).hasSizeLessThan(15);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void nothingIsRefusedBelowTheCapacityWhileTriplesFail(long seed) {
    QueueSimulation simulation = new QueueSimulation(seed);
    for (int tripleCount : new int[] {2, 1, 2, 1, 0, 2}) {
      simulation.setTripleCount(tripleCount);
      simulation.runLoad(tripleCount == 0 ? 5 : 60, 2, sampleProjects(simulation));
    }

    assertThat(simulation.listQueries(query -> query.submittedAt < 290))
        .allMatch(query -> query.outcome == ANSWERED);
  }

  /** One of two gateways on links of 1 Gbit/s, where prices predict the costs poorly. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void under1PercentOfTheRefusalsAreLateOnSlowLinks(long seed) {
    QueueSimulation simulation = new QueueSimulation(seed, 0.8, 0.8);
    simulation.runLoad(120, 0.5, sampleProjects(simulation));
    simulation.runLoad(120, 8, sampleProjects(simulation));
    simulation.runLoad(90, 0, sampleProjects(simulation));

    assertThat(simulation.listQueries(query -> query.outcome == EXPIRED))
        .hasSizeLessThan(simulation.listQueries(query -> query.outcome == REFUSED).size() / 100);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void sweepsThatTakeAllSlotsRefuseNoOtherProject(long seed) {
    QueueSimulation simulation = new QueueSimulation(seed);
    simulation.runLoad(60, 1, sampleProjects(simulation));
    for (int index = 0; index < 40; index++) {
      simulation.runLoad(4, 20, () -> "sweep-" + simulation.random.nextInt(5));
      simulation.submitQuery("other");
    }
    simulation.runLoad(90, 0, sampleProjects(simulation));

    List<Query> others = simulation.listQueries(query -> query.project.equals("other"));
    assertThat(others).allMatch(query -> query.outcome == ANSWERED);
    assertThat(computeMeanWait(others)).isLessThan(5);
  }

  @Test
  void capacityIgnoresAnOutageButFollowsALastingSlowdown() {
    QueueSimulation simulation = new QueueSimulation(0);
    CapacityMeter meter = new CapacityMeter(simulation);
    meter.setBusy(true);

    recordCompletions(simulation, meter, 200, 0.2);
    recordCompletions(simulation, meter, 1, 200);
    assertThat(meter.getCapacity()).isBetween(3.0, 5.0);
    recordCompletions(simulation, meter, 100, 20);
    assertThat(meter.getCapacity()).isBetween(0.05, 0.06);
  }

  @Test
  void earlierQueriesOfAProjectDoNotCountAgainstItsBurst() {
    QueueSimulation simulation = new QueueSimulation(0);
    QueryQueue timedQueue = new QueryQueue(() -> 1, simulation);
    for (int index = 0; index < 100; index++) {
      try (QueryQueue.Entry entry = timedQueue.reserveEntry("study", 1, TIMEOUT)) {
        entry.requestSlot().join();
        simulation.runLoad(0.5, 1, () -> "unrelated queue");
        entry.releaseSlot(true);
      }
    }

    assertThatCode(
            () -> IntStream.range(0, 10).forEach(_ -> timedQueue.reserveEntry("study", 1, TIMEOUT)))
        .doesNotThrowAnyException();
  }

  @Test
  void reservationsOfOneProjectRefuseOnlyThatProject() {
    assertThatExceptionOfType(OverloadedException.class)
        .isThrownBy(() -> {
          for (int i = 0; i < 200; i++) {
            queue.reserveEntry("sweep", 1, TIMEOUT);
          }
        })
        .satisfies(refusal -> assertThat(refusal.getRetryDelay()).hasSeconds(1));

    QueryQueue.Entry other = queue.reserveEntry("other", 1, TIMEOUT);
    assertThat(other.requestSlot()).isDone();
    assertThat(other.isBackground()).isFalse();
  }

  @Test
  void queriesThatWaitForASiteHoldNoSlot() {
    for (int i = 0; i < 500; i++) {
      QueryQueue.Entry entry = queue.reserveEntry("a", 1, TIMEOUT);
      assertThat(entry.requestSlot()).isDone();
      entry.releaseSlot(false);
    }
  }

  /** Beside few other queries, a project sweeps from its fifth; beside many, from its ninth. */
  @ParameterizedTest
  @CsvSource({"0, 4", "3, 4", "6, 6", "30, 8"})
  void onlyAProjectWithMostOfTheQueriesSweeps(int otherCount, int foregroundCount) {
    IntStream.range(0, otherCount).forEach(x -> queue.addEntry("other-" + x, 1, TIMEOUT));
    for (int index = 0; index < foregroundCount; index++) {
      QueryQueue.Entry entry = queue.addEntry("a", 1, TIMEOUT);
      assertThat(entry.requestSlot()).isDone();
      assertThat(entry.isBackground()).isFalse();
    }
    QueryQueue.Entry excess = queue.addEntry("a", 1, TIMEOUT);
    assertThat(excess.requestSlot()).isNotDone();
    assertThat(excess.isBackground()).isTrue();
  }

  /** The busiest of the Zipf-distributed projects sends an eighth of the queries. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void queriesStartInTheOrderOfArrivalOnSaturatedWorkers(long seed) {
    QueueSimulation simulation = new QueueSimulation(seed, QUERIES_PER_SECOND, 0.8);
    simulation.runLoad(40, 1.1 * QUERIES_PER_SECOND, sampleProjects(simulation));
    simulation.runLoad(60, 0, sampleProjects(simulation));

    List<Query> queries = simulation.listQueries(_ -> true);
    assertThat(queries).allMatch(query -> query.outcome == ANSWERED);
    assertThat(queries.stream().map(query -> query.startedAt).toList()).isSorted();
  }

  private static void recordCompletions(
      QueueSimulation simulation,
      CapacityMeter meter,
      int completionCount,
      double intervalSeconds) {
    for (int i = 0; i < completionCount; i++) {
      simulation.runLoad(intervalSeconds, 0, () -> "");
      meter.recordCompletion(1);
    }
  }

  /** Returns about Zipf-distributed names of 300 projects. */
  private static Supplier<String> sampleProjects(QueueSimulation simulation) {
    return () -> "project-" + (int) Math.pow(301, simulation.random.nextDouble());
  }

  private static double computeMeanWait(List<Query> queries) {
    return queries.stream()
        .mapToDouble(query -> query.endedAt - query.submittedAt)
        .average()
        .orElseThrow();
  }
}
