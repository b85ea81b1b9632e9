package org.ruvale.engine.schedule;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.engine.harness.SimulatedCluster;
import org.ruvale.engine.harness.SimulatedNetwork;
import org.ruvale.engine.schedule.Scheduler.Ticket;
import org.ruvale.mpc.party.Link;
import org.ruvale.mpc.party.Peer;
import org.ruvale.transport.LinkDelays;
import org.ruvale.transport.SessionLinks;

@Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SchedulerTest {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final long MEMORY_BYTES = 1200 << 20;
  private static final long LARGE_HEAP_BYTES = 8L << 30;
  private static final long FULL_BATCH_BYTES = 16 << 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private long lastAttemptId;
  private final SessionLinks links =
      new SimulatedNetwork(SimulatedNetwork.Path.INSTANT)
          .openSession(SimulatedCluster.getTriple(0, 0, 0).getFirst(), 1, List.of());

  @Test
  void oldestQueryIsFirstWhateverItsSizeAndASweepIsLast() {
    Scheduler scheduler = createScheduler(1);
    long smallHeapBytes = 4L << 30;
    BatchPermit running =
        requestBatch(admitLease(scheduler, 0, false, smallHeapBytes), FULL_BATCH_BYTES).join();
    Ticket youngTicket = admitLease(scheduler, 9_000, false, smallHeapBytes);
    var sweep = requestBatch(admitLease(scheduler, 0, true, smallHeapBytes), FULL_BATCH_BYTES);
    var young = requestBatch(youngTicket, 1);
    var old = requestBatch(admitLease(scheduler, 1, false, smallHeapBytes), 3 * FULL_BATCH_BYTES);

    running.close();
    assertThat(old).succeedsWithin(TIMEOUT);
    assertPending(young);
    old.join().close();
    assertThat(young).succeedsWithin(TIMEOUT);
    young.join().close();
    assertThat(sweep).succeedsWithin(TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sweepOrLongQueryLeavesTheWindowAndMostRoundsToAnotherQuery(boolean isSweep) {
    Scheduler scheduler = createScheduler(12);
    Ticket deferred = admitLease(scheduler, 0, isSweep, LARGE_HEAP_BYTES);
    List<Link> lanes =
        IntStream.range(0, 8)
            .mapToObj(_ -> requestBatch(deferred, 100 << 20).join())
            .map(permit -> permit.throttleLink(new NullLink()))
            .toList();
    lanes.forEach(lane -> startRound(lane).join());

    Ticket other = admitLease(scheduler, 20_000, false, LARGE_HEAP_BYTES);
    for (int index = 0; index < 4; index++) {
      assertThat(requestBatch(other, FULL_BATCH_BYTES)).succeedsWithin(TIMEOUT);
    }
    for (int index = 0; index < 2; index++) {
      Ticket later = admitLease(scheduler, 20_001, false, LARGE_HEAP_BYTES);
      IntStream.range(0, 4).forEach(_ -> requestBatch(later, FULL_BATCH_BYTES).join());
      later.close();
    }
    startRound(lanes.get(0)).join();
    startRound(lanes.get(1)).join();
    var third = startRound(lanes.get(2));
    assertPending(third);
    var firstAgain = startRound(lanes.get(0));
    assertThat(third).succeedsWithin(TIMEOUT);
    assertPending(firstAgain);

    other.close();
    assertThat(startRound(lanes.get(1))).succeedsWithin(TIMEOUT);
    assertThat(firstAgain).succeedsWithin(TIMEOUT);
    lanes.forEach(lane -> startRound(lane).join());
  }

  @Test
  void smallLeasesPassARunningAndAWaitingLargeOne() {
    Scheduler scheduler = createScheduler(12);
    Ticket first = requestMemory(scheduler, 0, 2 * MEMORY_BYTES).join();
    var second = requestMemory(scheduler, 1, 2 * MEMORY_BYTES);
    assertPending(second);
    for (int index = 0; index < 4; index++) {
      assertThat(requestMemory(scheduler, 2, 1000)).succeedsWithin(TIMEOUT);
    }
    first.close();
    assertThat(second).succeedsWithin(TIMEOUT);
    assertPending(requestMemory(scheduler, 2, 1000));
  }

  @Test
  void furtherLeasesOfAQueryTakeOnlyTheirOwnMemory() {
    Scheduler scheduler = createScheduler(12);
    requestMemory(scheduler, 0, 2 * MEMORY_BYTES).join();
    for (int index = 0; index < 6; index++) {
      assertThat(requestMemory(scheduler, new QueryAge(1, 0), 1000)).succeedsWithin(TIMEOUT);
    }
    assertPending(requestMemory(scheduler, new QueryAge(1, 0), MEMORY_BYTES / 7));
  }

  @Test
  void floodingProjectIsRefusedWhileAnotherIsAdmitted() {
    Scheduler scheduler = createScheduler(12);
    for (int index = 0; index < 200; index++) {
      admitLease(scheduler, 0, false, HEAP_BYTES).close();
    }
    IntStream.range(0, 8).forEach(_ -> admitLease(scheduler, 0, false, HEAP_BYTES));
    assertThatThrownBy(() -> admitLease(scheduler, 0, false, HEAP_BYTES))
        .hasMessageContaining("queue is full");
    assertThat(requestMemory(scheduler, 0, 0)).succeedsWithin(TIMEOUT);
  }

  private static Scheduler createScheduler(int maxConcurrentBatches) {
    return new Scheduler(
        new Scheduler.Limits(MEMORY_BYTES, maxConcurrentBatches, 16),
        () -> new LinkDelays(Duration.ZERO, Duration.ZERO));
  }

  private Ticket admitLease(
      Scheduler scheduler, long startMillis, boolean isSweep, long heapBytes) {
    QueryAge age = QueryAge.create(startMillis, isSweep, 0);
    return scheduler.admitLease(
        new Scheduler.Request("study", age, isSweep, 0, 0, 0, Set.of(), heapBytes), links);
  }

  private CompletableFuture<Ticket> requestMemory(
      Scheduler scheduler, long startMillis, long bytes) {
    return requestMemory(scheduler, new QueryAge(startMillis, ++lastAttemptId), bytes);
  }

  private CompletableFuture<Ticket> requestMemory(Scheduler scheduler, QueryAge age, long bytes) {
    var request = new Scheduler.Request("other", age, false, 0, bytes, 0, Set.of(), HEAP_BYTES);
    return supplyAsync(() -> scheduler.admitLease(request, links), Thread::startVirtualThread);
  }

  private CompletableFuture<BatchPermit> requestBatch(Ticket ticket, long sentBytes) {
    return supplyAsync(ticket.requestBatch(sentBytes, 1, links), Thread::startVirtualThread);
  }

  private static CompletableFuture<Void> startRound(Link lane) {
    return CompletableFuture.runAsync(
        () -> {
          lane.send(Peer.NEXT, MemorySegment.NULL);
          lane.receive(Peer.PREVIOUS, MemorySegment.NULL);
        },
        Thread::startVirtualThread);
  }

  private static void assertPending(CompletableFuture<?> future) {
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
    assertThat(future).isNotDone();
  }

  private record NullLink() implements Link {
    @Override
    public void send(Peer peer, MemorySegment bytes) {}

    @Override
    public void flush() {}

    @Override
    public void receive(Peer peer, MemorySegment bytes) {}
  }
}
