package org.ruvale.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.scheduling.ClusterSimulation.Query;
import org.ruvale.scheduling.ClusterSimulation.Triple;

/** The scheduler's targets. Each case has a seed and a number of triples. */
class ClusterSimulationTest {
  /** Of the capacity of equal triples. */
  private static final double PEAK_RATE = 0.5;

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 3", "3, 8", "4, 20", "5, 100"})
  void eachQueryIsAnsweredAndCountsEachChunkOnceUnderRandomFaults(long seed, int tripleCount) {
    var cluster = new ClusterSimulation(seed, tripleCount);
    cluster.timeout = Duration.ofHours(1);
    for (int step = 0; step < 100; step++) {
      for (int fault = 0; fault <= tripleCount / 10; fault++) {
        Triple triple = cluster.triples.get(cluster.random.nextInt(tripleCount));
        switch (cluster.random.nextInt(6)) {
          case 0 -> cluster.killTriple(triple);
          case 1 -> triple.speed = cluster.random.nextDouble(0.01, 0.5);
          default -> restoreTriple(cluster, triple);
        }
      }
      cluster.runLoad(cluster.random.nextDouble(0.1, 3), 0.4);
    }
    cluster.triples.forEach(triple -> restoreTriple(cluster, triple));
    cluster.runLoad(120, 0);

    assertThat(cluster.listQueries(_ -> true)).hasSizeGreaterThan(40).allMatch(Query::isAnswered);
  }

  /** The speeds are from 0.41 to 1.5, as measured between cloud machines. */
  @ParameterizedTest
  @CsvSource({"1, 2", "2, 8", "3, 20", "4, 48", "5, 100"})
  void unevenTriplesDeliver85PercentOfTheirSumAtTenTimesTheCapacity(long seed, int tripleCount) {
    var cluster = new ClusterSimulation(seed, tripleCount);
    for (int index = 0; index < tripleCount; index++) {
      cluster.triples.get(index).speed = 0.41 + 1.09 * index / (tripleCount - 1);
    }
    double capacity = cluster.triples.stream().mapToDouble(x -> x.speed).sum() / tripleCount;

    assertThat(measureThroughput(cluster) / capacity).isGreaterThan(0.85);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 20", "3, 100"})
  void equalTriplesDeliver90PercentOfTheirSumAtTenTimesTheCapacity(long seed, int tripleCount) {
    assertThat(measureThroughput(new ClusterSimulation(seed, tripleCount))).isGreaterThan(0.9);
  }

  @ParameterizedTest
  @CsvSource({"1, 20", "2, 48"})
  void p99StaysNearThatOfTwoTriplesAlsoWithOneLostAndOneSlowed(long seed, int tripleCount) {
    var small = new ClusterSimulation(seed, 2);
    var large = new ClusterSimulation(seed, tripleCount);
    var faulty = new ClusterSimulation(seed, tripleCount);
    for (int period = 0; period < 10; period++) {
      faulty.runLoad(30, PEAK_RATE);
      Triple lost = faulty.triples.get(2 * period);
      Triple slowed = faulty.triples.get(2 * period + 1);
      faulty.killTriple(lost);
      slowed.speed = 0.25;
      faulty.runLoad(60, PEAK_RATE);
      restoreTriple(faulty, lost);
      restoreTriple(faulty, slowed);
      for (ClusterSimulation healthy : List.of(small, large)) {
        healthy.runLoad(30, PEAK_RATE);
        healthy.runLoad(60, PEAK_RATE);
      }
    }

    double smallP99 = small.computeP99(Query::isAnswered);
    assertThat(large.computeP99(Query::isAnswered)).isLessThan(1.5 * smallP99);
    assertThat(faulty.computeP99(Query::isAnswered)).isLessThan(2 * smallP99);
    assertThat(faulty.listQueries(query -> query.isRefused)).isEmpty();
    assertThat(small.countDistinctLeases())
        .isLessThan(2 * small.listQueries(_ -> true).size() / 10);
    assertThat(large.countDistinctLeases())
        .isLessThan(tripleCount * large.listQueries(_ -> true).size() / 2);
    assertThat(large.getSpentWork()).isLessThan(1.05 * large.sumAnsweredWork());
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 20"})
  void sweepAtMostDoublesTheP99OfOtherProjects(long seed, int tripleCount) {
    var quiet = new ClusterSimulation(seed, tripleCount);
    var swept = new ClusterSimulation(seed, tripleCount);
    quiet.runLoad(600, PEAK_RATE);
    for (int index = 0; index < 300; index++) {
      swept.submitQuery("sweep", Duration.ofHours(1), swept.random);
    }
    swept.runLoad(600, PEAK_RATE);

    assertThat(swept.computeP99(query -> query.isAnswered() && !query.project.equals("sweep")))
        .isLessThan(2 * quiet.computeP99(Query::isAnswered));
    assertThat(swept.listQueries(query -> query.isAnswered() && query.project.equals("sweep")))
        .hasSizeGreaterThan(150);
  }

  /** Returns the answered work of each second, at 10 queries a second. */
  private static double measureThroughput(ClusterSimulation cluster) {
    cluster.runLoad(30, 10);
    double workBefore = cluster.sumAnsweredWork();
    cluster.runLoad(200, 10);
    return (cluster.sumAnsweredWork() - workBefore) / 200;
  }

  private static void restoreTriple(ClusterSimulation cluster, Triple triple) {
    cluster.restartTriple(triple);
    triple.speed = 1;
  }
}
