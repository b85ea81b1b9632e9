package org.ruvale.engine.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.hash.HashCode;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.transport.LinkDelays;

@Timeout(value = 10, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SchedulingTest {
  @Test
  void semaphoreGrantsByPriorityAndSkipsWithdrawnRequests() {
    PrioritySemaphore semaphore = new PrioritySemaphore(10);
    PrioritySemaphore.Permit oversized = semaphore.request(0, 1000);
    PrioritySemaphore.Permit late = semaphore.request(9, 6);
    PrioritySemaphore.Permit withdrawn = semaphore.request(1, 6);
    PrioritySemaphore.Permit early = semaphore.request(2, 6);
    assertThat(oversized.awaitGrant()).isTrue();
    withdrawn.close();
    oversized.close();
    oversized.close();

    assertThat(early.awaitGrant()).isTrue();
    assertThat(withdrawn.awaitGrant()).isFalse();
    late.close();
    assertThat(late.awaitGrant()).isFalse();
  }

  /** Each shard has memory for one query, and the shards disagree on the priorities. */
  @Test
  void shardsThatWaitForEachOthersInputsDoNotDeadlock() {
    List<PrioritySemaphore> memories =
        List.of(new PrioritySemaphore(1), new PrioritySemaphore(1), new PrioritySemaphore(1));
    List<MemoryWaiters> waiters = Stream.generate(MemoryWaiters::new).limit(3).toList();
    List<CompletableFuture<Void>> sessions = new ArrayList<>();
    for (int queryIndex = 0; queryIndex < 100; queryIndex++) {
      Debit debit = new Debit(memories.size());
      QueryAge age = new QueryAge(queryIndex, 0);
      for (int shard = 0; shard < memories.size(); shard++) {
        long priority = shard == 1 ? -queryIndex : queryIndex;
        PrioritySemaphore memory = memories.get(shard);
        MemoryWaiters shardWaiters = waiters.get(shard);
        sessions.add(
            CompletableFuture.runAsync(
                () -> runLease(memory, shardWaiters, priority, age, debit),
                Thread::startVirtualThread));
      }
    }

    assertThat(CompletableFuture.allOf(sessions.toArray(CompletableFuture[]::new)))
        .succeedsWithin(Duration.ofSeconds(9));
  }

  @Test
  void leaseIsAdmittedBesideAnotherOfItsQueryAndOnlyAnOlderQueryMakesThatOneYield() {
    MemoryWaiters waiters = new MemoryWaiters();
    QueryAge holder = QueryAge.create(20_000, false, 1);
    MemoryWaiters.Waiter sibling = waiters.addWaiter(holder);
    MemoryWaiters.Waiter background = waiters.addWaiter(QueryAge.create(10_000, true, 2));

    PrioritySemaphore memory = new PrioritySemaphore(1);
    assertThat(memory.request(0, 1).awaitGrant()).isTrue();
    PrioritySemaphore.Permit siblingPermit = sibling.attachPermit(memory.request(0, 1));

    assertThat(waiters.mustYield(holder)).isFalse();
    assertThat(sibling.getUrgency()).isDone();
    assertThat(siblingPermit.awaitGrant()).isTrue();
    assertThat(background.getUrgency()).isNotDone();
    try (var _ = waiters.addWaiter(QueryAge.create(19_999, false, 3))) {
      assertThat(waiters.mustYield(holder)).isTrue();
    }
    assertThat(waiters.mustYield(holder)).isFalse();
  }

  /** Is committed once all shards of a query hold their memory at the same time. */
  private record Debit(AtomicInteger missingCount, CountDownLatch committed) {
    Debit(int shardCount) {
      this(new AtomicInteger(shardCount), new CountDownLatch(1));
    }
  }

  /** Repeats a lease until it is debited, as the gateway does after it has yielded. */
  private static void runLease(
      PrioritySemaphore memory, MemoryWaiters waiters, long priority, QueryAge age, Debit debit) {
    while (debit.committed().getCount() > 0) {
      MemoryWaiters.Waiter waiter = waiters.addWaiter(age);
      try (var permit = waiter.attachPermit(memory.request(priority, 1))) {
        assertThat(permit.awaitGrant()).isTrue();
        waiter.close();
        if (debit.missingCount().decrementAndGet() == 0) {
          debit.committed().countDown();
        }
        while (!Uninterruptibles.awaitUninterruptibly(debit.committed(), Duration.ofMillis(1))) {
          if (waiters.mustYield(age)) {
            debit.missingCount().incrementAndGet();
            break;
          }
        }
      }
    }
  }

  @Test
  void queryWaitsOnlyForTheFirstClaimOnEachOfItsColumns() {
    HashCode date = HashCode.fromInt(1);
    HashCode cost = HashCode.fromInt(2);
    ColumnClaims claims = new ColumnClaims();
    ColumnClaims.Claim first = claims.claimColumns(Set.of(date));
    ColumnClaims.Claim second = claims.claimColumns(Set.of(date, cost));
    var dateWait = claims.claimColumns(Set.of(date)).joinEarlierClaims();
    var costWait = claims.claimColumns(Set.of(cost)).joinEarlierClaims();
    assertThat(first.joinEarlierClaims()).isDone();
    assertThat(dateWait).isNotDone();

    first.close();
    assertThat(second.joinEarlierClaims()).isDone();
    assertThat(dateWait).isDone();
    assertThat(costWait).isNotDone();

    second.close();
    assertThat(costWait).isDone();
    assertThat(claims.claimColumns(Set.of(date, cost)).joinEarlierClaims()).isDone();
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0, 32, 1",
    "10, 0, 32, 3",
    "10, 10, 32, 2",
    "10, 50, 32, 1",
    "10, 80, 32, 0.5",
    "10, 900, 32, 0.25",
    "80, 0, 32, 3",
    "80, 0, 4, 1"
  })
  void windowGrowsOnlyOnALongPathWithoutAQueueAndWithEnoughHeap(
      long pathMillis, long queueingMillis, long heapGibibytes, double expectedFactor) {
    var delays = new LinkDelays(Duration.ofMillis(pathMillis), Duration.ofMillis(queueingMillis));

    assertThat(BatchWindow.computeWindowFactor(delays, 1, heapGibibytes << 30))
        .isEqualTo(expectedFactor);
  }

  /** A full batch holds about 100 MB. */
  @ParameterizedTest
  @CsvSource({"448, 1", "1024, 3", "2048, 7", "4096, 12", "32768, 12"})
  void smallHeapRunsFewerFullBatches(long heapMebibytes, int expectedBatchCount) {
    long windowBytes = 12 * (16 << 20);

    assertThat(windowBytes / BatchWindow.computeBatchWeight(32 << 20, heapMebibytes << 20))
        .isEqualTo(expectedBatchCount);
    assertThat(windowBytes / BatchWindow.computeBatchWeight(1 << 16, heapMebibytes << 20))
        .isEqualTo(48);
  }

  @ParameterizedTest
  @CsvSource({"1024, 4, 3", "1024, 8, 3", "2048, 8, 7", "4096, 8, 24"})
  void smallHeapCountsAShardsSmallerBatchesAsFull(
      long heapMebibytes, long sentMebibytes, int expectedBatchCount) {
    assertThat(
            12
                * (16 << 20)
                / BatchWindow.computeBatchWeight(sentMebibytes << 20, heapMebibytes << 20))
        .isEqualTo(expectedBatchCount);
  }

  @Test
  void limitsFollowTheLeastHeapOfTheTriple() {
    var scheduler =
        new Scheduler(
            new Scheduler.Limits(Runtime.getRuntime().maxMemory() / 100 * 17, 12, 512), null);
    long heapBytes = Runtime.getRuntime().maxMemory();

    assertThat(scheduler.getMaxQueryBytes(heapBytes / 4))
        .isCloseTo(heapBytes / 4 * 34 / 100, withinPercentage(1));
    assertThat(scheduler.getMemoryWeight(heapBytes / 100, 0, heapBytes / 4))
        .isCloseTo(heapBytes * 8 / 100, withinPercentage(1));
  }

  @Test
  void unitsOfAllFitsTogetherStayWithinTheirPartOfTheLeastHeap() {
    var scheduler =
        new Scheduler(
            new Scheduler.Limits(Runtime.getRuntime().maxMemory() / 100 * 17, 12, 512), null);
    long minHeapBytes = Runtime.getRuntime().maxMemory() / 4;

    assertThat(scheduler.tryReserveUnits(minHeapBytes / 5, minHeapBytes)).isEmpty();
    var first = scheduler.tryReserveUnits(minHeapBytes / 10, minHeapBytes).orElseThrow();
    assertThat(scheduler.tryReserveUnits(minHeapBytes / 10, minHeapBytes)).isEmpty();
    first.close();
    assertThat(scheduler.tryReserveUnits(minHeapBytes / 10, minHeapBytes)).isPresent();
  }

  @Test
  void semaphoreReturnsAReducedWeightOnce() {
    PrioritySemaphore semaphore = new PrioritySemaphore(10);
    PrioritySemaphore.Permit first = semaphore.request(0, 9);
    PrioritySemaphore.Permit second = semaphore.request(1, 6);
    first.reduceWeight(4);
    second.close();
    assertThat(second.awaitGrant()).isTrue();

    first.close();
    first.reduceWeight(1);
    assertThat(semaphore.request(2, 10).awaitGrant()).isTrue();
    PrioritySemaphore.Permit excess = semaphore.request(3, 1);
    excess.close();
    assertThat(excess.awaitGrant()).isFalse();
  }
}
