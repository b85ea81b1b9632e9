package org.ruvale.gateway.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.ruvale.gateway.execution.FakeWorkers.Activity;
import org.ruvale.gateway.execution.WorkerStates.Health;
import org.ruvale.scheduling.QueryQueue;

/**
 * Runs the queue, the selector and the speed estimates together in virtual time. Two triples
 * evaluate shards of 200 rounds, and a round takes the path's delay plus all shards' transmission.
 */
class FailoverSimulationTest {
  private static final double STEP_SECONDS = 0.1;
  private static final double PATH_SECONDS = 0.005;
  private static final double BYTES_PER_SECOND = 200e6;
  private static final int ROUND_COUNT = 200;
  private static final int LANES_PER_SHARD = 6;

  private final FakeWorkers workers = new FakeWorkers();
  private final TripleSelector selector = new TripleSelector(workers, workers);
  private final QueryQueue queue = new QueryQueue(selector::countGroups, workers);
  private final double[] bytesPerSecond = {BYTES_PER_SECOND, BYTES_PER_SECOND};
  private final List<Query> queries = new ArrayList<>();
  private int rerunCount;
  private double maxWaitSeconds;

  private final class Query {
    final long submittedAtNanos = workers.read();
    final double[] remainingRounds = new double[2];
    final double sentBytes;
    final QueryQueue.Entry entry;
    final CompletableFuture<Void> slot;
    List<Triple> triples = List.of();

    Query(SplittableRandom random) {
      sentBytes = 80e6 * Math.exp(random.nextGaussian(0, 0.5));
      entry = queue.reserveEntry("project-" + random.nextInt(300), 1, Duration.ofSeconds(60));
      slot = entry.requestSlot();
    }

    void startAttempt() {
      selector.releaseTriples(triples, 1);
      triples = selector.acquireTriples(Set.of(), 1);
      Arrays.setAll(
          remainingRounds,
          position ->
              triples.stream().anyMatch(triple -> triple.hasWorker("a" + position))
                  ? ROUND_COUNT
                  : 0);
    }
  }

  FailoverSimulationTest() {
    workers.tripleCount = 2;
    workers.slotCount = 48_000_000;
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 10);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void burstsOnSlightlyUnevenTriplesMoveNoQuery(long seed) {
    bytesPerSecond[1] = 0.7 * BYTES_PER_SECOND;
    runLoad(new SplittableRandom(seed), 300, 1.5);
    assertThat(rerunCount).isZero();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void queriesLeaveATripleWithASlowLink(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    runLoad(random, 60, 1);
    int slowPosition = random.nextInt(2);
    bytesPerSecond[slowPosition] = random.nextDouble(1e3, 12.5e6);
    runLoad(random, 60, 1);
    assertThat(selector.countExcludedTriples()).isEqualTo(1);
    assertThat(selector.findExcludedTriple().orElseThrow().hasWorker("a" + slowPosition)).isTrue();
    assertThat(maxWaitSeconds).isLessThan(10);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void queriesFinishWhileWorkersFailInTurn(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int faultIndex = 0; faultIndex < 10; faultIndex++) {
      runLoad(random, random.nextInt(5, 30), 1);
      workers.healths.put(
          "abc".charAt(random.nextInt(3)) + Integer.toString(random.nextInt(2)), Health.DOWN);
      runLoad(random, random.nextInt(1, 30), 1);
      workers.healths.clear();
    }
    runLoad(random, 10, 0);
    assertThat(queries).isEmpty();
    assertThat(rerunCount).isPositive();
    assertThat(maxWaitSeconds).isLessThan(10);
    assertThat(selector.acquireTriples(Set.of(), 1)).hasSize(2);
  }

  /** A refusal throws. */
  private void runLoad(SplittableRandom random, double seconds, double rate) {
    double nextArrival = random.nextExponential() / rate;
    for (double time = 0; time < seconds; time += STEP_SECONDS) {
      for (; nextArrival < time; nextArrival += random.nextExponential() / rate) {
        queries.add(new Query(random));
      }
      workers.reportLoads(this::advanceTriple);
      selector.sampleSpeeds();
      List.copyOf(queries).forEach(this::pollQuery);
    }
  }

  private Activity advanceTriple(int position) {
    List<Query> running =
        queries.stream().filter(query -> query.remainingRounds[position] > 0).toList();
    double roundBytes =
        running.stream()
            .mapToDouble(query -> query.sentBytes / query.triples.size() / ROUND_COUNT)
            .sum();
    double roundSeconds = PATH_SECONDS + roundBytes / bytesPerSecond[position];
    running.forEach(query -> query.remainingRounds[position] -= STEP_SECONDS / roundSeconds);
    return new Activity(
        (long) (roundBytes * STEP_SECONDS / roundSeconds),
        LANES_PER_SHARD * running.size(),
        roundSeconds);
  }

  private void pollQuery(Query query) {
    maxWaitSeconds = Math.max(maxWaitSeconds, (workers.read() - query.submittedAtNanos) / 1e9);
    if (query.triples.isEmpty()) {
      if (query.slot.isDone()) {
        query.startAttempt();
      }
    } else if (selector.findSlowTriple(query.triples).isPresent()
        || selector.findReplaceableWorker(query.triples, 1).isPresent()) {
      rerunCount++;
      query.startAttempt();
    } else if (Arrays.stream(query.remainingRounds).allMatch(rounds -> rounds <= 0)) {
      selector.releaseTriples(query.triples, 1);
      query.entry.releaseSlot(true);
      query.entry.close();
      queries.remove(query);
    }
  }
}
