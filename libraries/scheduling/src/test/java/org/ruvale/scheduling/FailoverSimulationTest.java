package org.ruvale.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.scheduling.ClusterSimulation.Triple;

/** The longest wait on few triples, which together finish 5 queries a second. */
class FailoverSimulationTest {
  private static final double FULL_SPEED = 5;

  static Stream<Arguments> listCases() {
    return LongStream.rangeClosed(1, 10)
        .boxed()
        .flatMap(seed -> Stream.of(Arguments.of(seed, 2), Arguments.of(seed, 3)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void burstsOnSlightlyUnevenTriplesRepeatAlmostNoWork(long seed, int tripleCount) {
    ClusterSimulation cluster = createCluster(seed, tripleCount);
    cluster.triples.getLast().speed = 0.7 * FULL_SPEED;
    cluster.runLoad(300, 1.5);

    assertAllAnsweredWithin10Seconds(cluster);
    assertThat(cluster.getSpentWork()).isLessThan(1.01 * cluster.sumAnsweredWork());
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void queriesLeaveATripleWithASlowLink(long seed, int tripleCount) {
    ClusterSimulation cluster = createCluster(seed, tripleCount);
    cluster.runLoad(60, 1);
    // The speed's logarithm is uniform, so that half of the links are nearly stalled.
    cluster.triples.get(cluster.random.nextInt(tripleCount)).speed =
        FULL_SPEED * Math.exp(cluster.random.nextDouble(Math.log(5e-6), Math.log(0.0625)));
    cluster.runLoad(60, 1);

    assertAllAnsweredWithin10Seconds(cluster);
  }

  /** A third of a lease's bytes precede its evaluation, as with uncached columns. */
  @ParameterizedTest
  @ValueSource(doubles = {0.05, 0.01})
  void slowLinkDelaysQueriesLittleMoreThanALostTriple(double relativeSpeed) {
    double lostSeconds =
        measureLongestWait(cluster -> cluster.killTriple(cluster.triples.getLast()));
    double slowSeconds =
        measureLongestWait(cluster -> cluster.triples.getLast().speed *= relativeSpeed);

    assertThat(slowSeconds).isLessThan(1.3 * lostSeconds);
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void queriesFinishWhileWorkersFailInTurn(long seed, int tripleCount) {
    ClusterSimulation cluster = createCluster(seed, tripleCount);
    for (int faultIndex = 0; faultIndex < 10; faultIndex++) {
      cluster.runLoad(cluster.random.nextInt(5, 30), 1);
      Triple triple = cluster.triples.get(cluster.random.nextInt(tripleCount));
      cluster.killTriple(triple);
      cluster.runLoad(cluster.random.nextInt(1, 30), 1);
      cluster.restartTriple(triple);
    }

    assertAllAnsweredWithin10Seconds(cluster);
  }

  /** Returns the mean over ten seeds of the longest wait on two triples. */
  private static double measureLongestWait(Consumer<ClusterSimulation> injectFault) {
    double totalSeconds = 0;
    for (long seed = 1; seed <= 10; seed++) {
      ClusterSimulation cluster = createCluster(seed, 2);
      cluster.costSigma = 0.8;
      cluster.selectionShare = 0.35;
      cluster.runLoad(30, 1);
      injectFault.accept(cluster);
      cluster.runLoad(100, 1);
      cluster.runLoad(30, 0);
      totalSeconds +=
          cluster.listQueries(_ -> true).stream()
              .mapToDouble(x -> x.waitSeconds)
              .max()
              .orElseThrow();
    }
    return totalSeconds / 10;
  }

  private static ClusterSimulation createCluster(long seed, int tripleCount) {
    var cluster = new ClusterSimulation(seed, tripleCount);
    cluster.triples.forEach(triple -> triple.speed = FULL_SPEED);
    return cluster;
  }

  private static void assertAllAnsweredWithin10Seconds(ClusterSimulation cluster) {
    cluster.runLoad(10, 0);
    assertThat(cluster.listQueries(_ -> true).stream().map(query -> query.waitSeconds))
        .as("the waits, with NaN for a refused or unfinished query")
        .hasSizeGreaterThan(80)
        .allMatch(seconds -> seconds < 10);
  }
}
