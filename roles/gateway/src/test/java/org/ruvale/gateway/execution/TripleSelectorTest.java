package org.ruvale.gateway.execution;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.gateway.execution.WorkerStates.Health;
import org.ruvale.protocol.config.NodeDescriptor;
import org.ruvale.protocol.config.Role;

/** The choice of shards on separate hosts. A triple is named by its position, from 0. */
class TripleSelectorTest {
  private static final long THREE_SHARD_SLOT_COUNT = 150_000_000;

  private final FakeWorkers workers = new FakeWorkers();
  private final TripleSelector selector = new TripleSelector(workers, workers);

  @ParameterizedTest
  @CsvSource({"DOWN, 0 2 3 4 5", "SUSPECTED, 0 2 3 4 5", "COLD, 0 2 3 4 5", "LATE, 0 1 2 3 4 5"})
  void onlyTheTripleOfAnUnhealthyWorkerLeavesItsGroup(Health health, String expectedTriples) {
    workers.healths.put("b1", health);
    assertThat(formatTriples(acquireTriples())).isEqualTo(expectedTriples);

    workers.healths.clear();
    assertThat(formatTriples(acquireTriples())).isEqualTo("0 1 2 3 4 5");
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

  @Test
  void hedgeOmitsTheShardThatStillSends() {
    List<Triple> running = acquireTriples();
    workers.sendFor(Duration.ofSeconds(5), _ -> 100);
    assertThat(selector.acquireHedgeTriples(running, running, 1)).isEmpty();

    workers.sendFor(Duration.ofSeconds(3), name -> name.endsWith("4") ? 10 : 0);
    assertThat(formatTriples(selector.acquireHedgeTriples(running, running, 1)))
        .isEqualTo("0 1 2 3 5");
  }

  @Test
  void excludedTripleReturnsOnceItSendsFastInAReplay() {
    List<Triple> running = acquireTriples();
    workers.sendFor(Duration.ofSeconds(5), _ -> 100);
    Triple slow = running.get(2);
    assertThat(selector.excludeTriple(slow)).isTrue();
    List<Triple> hedge = selector.acquireHedgeTriples(running, running.subList(0, 1), 1);
    assertThat(formatTriples(hedge)).isEqualTo("0 1 3 4 5");
    selector.releaseTriples(running, 1);
    assertThat(selector.findExcludedTriple()).hasValue(slow);

    workers.sendFor(Duration.ofSeconds(5), name -> name.endsWith("2") ? 10 : 100);
    assertThat(selector.hasRecoveredRate(slow)).isFalse();
    assertThat(formatTriples(acquireTriples())).isEqualTo("0 1 3 4 5");

    workers.sendFor(Duration.ofSeconds(1), _ -> 50);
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
  void stalledTripleWithAStandingQueueLosesItsRunningAttempts() {
    List<Triple> running = acquireTriples();
    workers.sendFor(Duration.ofSeconds(5), name -> name.endsWith("2") ? 10 : 100);
    assertThat(pollCongestion(25, running)).isEmpty();

    workers.delayMillis = name -> name.equals("b2") ? 60 : 5;
    assertThat(pollCongestion(15, running)).isEmpty();
    workers.sendFor(Duration.ofSeconds(1), name -> name.endsWith("2") ? 10 : 100);
    assertThat(pollCongestion(15, running)).isEmpty();
    assertThat(pollCongestion(25, running)).hasValue(running.get(2));
    assertThat(formatTriples(acquireTriples())).isEqualTo("0 1 3 4 5");

    workers.delayMillis = _ -> 0;
    assertThat(pollCongestion(25, running)).hasValue(running.get(2));
    selector.readmitTriple(running.get(2));
    assertThat(pollCongestion(25, running)).isEmpty();
  }

  @Test
  void queueOnAFastOrSharedLinkOrOfAColdWorkerExcludesNoTriple() {
    List<Triple> running = acquireTriples();
    workers.sendFor(Duration.ofSeconds(5), name -> name.endsWith("2") ? 10 : 100);

    workers.delayMillis = name -> name.equals("b3") ? 60 : 0;
    assertThat(pollCongestion(25, running)).isEmpty();
    workers.delayMillis = name -> name.equals("b2") ? 90 : 40;
    assertThat(pollCongestion(25, running)).isEmpty();
    workers.delayMillis = name -> name.equals("b2") ? 90 : 0;
    workers.healths.put("a2", Health.COLD);
    assertThat(pollCongestion(25, running)).isEmpty();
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
  void congestedTripleKeepsItsAttemptsWhileTheOthersAreTooFew() {
    workers.tripleCount = 4;
    List<Triple> all = acquireTriples();
    workers.sendFor(Duration.ofSeconds(5), name -> name.endsWith("2") ? 10 : 100);
    workers.delayMillis = name -> name.equals("b2") ? 60 : 0;
    assertThat(pollCongestion(25, all)).hasValue(all.get(2));

    workers.healths.put("a0", Health.DOWN);
    assertThat(formatTriples(acquireTriples())).isEqualTo("1 2 3");
    assertThat(pollCongestion(25, acquireTriples())).isEmpty();
  }

  /** Polls at intervals of 0.1 s while triple 2 sends slowly, and returns the last result. */
  private Optional<Triple> pollCongestion(int pollCount, List<Triple> running) {
    Optional<Triple> congested = Optional.empty();
    for (int index = 0; index < pollCount; index++) {
      workers.sendFor(Duration.ofMillis(100), name -> name.endsWith("2") ? 10 : 100);
      congested = selector.excludeCongestedTriple(running);
    }
    return congested;
  }

  private List<Triple> acquireTriples() {
    return selector.acquireTriples(Set.of(), 1);
  }

  private static String formatTriples(List<Triple> triples) {
    return triples.stream()
        .map(triple -> triple.workers().getFirst().name().substring(1))
        .collect(joining(" "));
  }

  private static final class FakeWorkers extends Ticker implements WorkerStates {
    final Map<String, Health> healths = new HashMap<>();
    ToLongFunction<String> delayMillis = _ -> 0;
    long slotCount = THREE_SHARD_SLOT_COUNT;
    int tripleCount = 6;
    private final Map<NodeDescriptor, Long> weights = new HashMap<>();
    private final Map<NodeDescriptor, Long> sentBytes = new HashMap<>();
    private final Map<NodeDescriptor, SendRate> sendRates = new HashMap<>();
    private long nanos;

    void sendFor(Duration duration, ToLongFunction<String> bytesPerReport) {
      for (long end = nanos + duration.toNanos(); nanos < end; nanos += 100_000_000) {
        for (NodeDescriptor worker : Iterables.concat(listWorkersByOperator())) {
          getSendRate(worker)
              .recordTotal(
                  sentBytes.merge(worker, bytesPerReport.applyAsLong(worker.name()), Long::sum));
        }
      }
    }

    @Override
    public long read() {
      return nanos;
    }

    @Override
    public List<List<NodeDescriptor>> listWorkersByOperator() {
      return Stream.of("a", "b", "c")
          .map(operator ->
              IntStream.range(0, tripleCount)
                  .mapToObj(i -> operator + i)
                  .map(name -> new NodeDescriptor(name, Role.AGGREGATOR, operator, name, 0))
                  .toList())
          .toList();
    }

    @Override
    public Health getHealth(NodeDescriptor worker) {
      return healths.getOrDefault(worker.name(), Health.HEALTHY);
    }

    @Override
    public boolean isOnlyLate(NodeDescriptor worker) {
      return getHealth(worker) == Health.LATE;
    }

    @Override
    public boolean hasTimedOut(NodeDescriptor worker, int timeoutCount) {
      return getHealth(worker) == Health.DOWN;
    }

    @Override
    public SendRate getSendRate(NodeDescriptor worker) {
      return sendRates.computeIfAbsent(worker, _ -> new SendRate(this));
    }

    @Override
    public long getQueueingDelayMillis(NodeDescriptor worker) {
      return delayMillis.applyAsLong(worker.name());
    }

    @Override
    public long getWeight(NodeDescriptor worker) {
      return weights.getOrDefault(worker, 0L);
    }

    @Override
    public void addWeight(NodeDescriptor worker, long change) {
      weights.merge(worker, change, Long::sum);
    }

    @Override
    public long getSlotCount(NodeDescriptor worker) {
      return slotCount;
    }
  }
}
