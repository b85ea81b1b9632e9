package org.ruvale.engine.schedule;

import com.google.common.base.Ticker;
import com.google.common.hash.HashCode;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.ruvale.transport.LinkDelays;
import org.ruvale.transport.SessionFailure;
import org.ruvale.transport.SessionLinks;
import org.ruvale.wire.AggregatorFailure.Kind;

/**
 * Admits queries by memory and starts their batches by priority. Only the leader of a triple uses
 * it; the other two workers never queue, and follow its decisions. So the three operators cannot
 * fill their slots with different queries and wait for each other.
 *
 * <p>A {@code minHeapBytes} is the least heap of a session's three workers. All limits apply to it.
 */
public final class Scheduler {
  private static final int MAX_RUNNING_QUERIES = 12;

  /** A batch of any size holds one thread, so it weighs at least this much. */
  private static final long MIN_BATCH_BYTES = 4 << 20;

  private static final long FULL_BATCH_BYTES = 16 << 20;

  /**
   * A query that has sent this much on a triple is long, and yields between its batches. A link of
   * 0.8 Gbit/s sends it in about the p99 of the standard load, so a long query at most doubles
   * that.
   */
  private static final long LONG_QUERY_BYTES = 768 << 20;

  /** Beside another project's query, background batches take this many times less of the links. */
  private static final int BACKGROUND_WEIGHT_FACTOR = 3;

  /** A round of a batch computes and transmits for about this long. */
  private static final Duration ROUND_DURATION = Duration.ofMillis(10);

  private static final double MAX_WINDOW_FACTOR = 3;

  /** The batches of the default window hold 18% of a heap of this size. */
  private static final double HEAP_BYTES_PER_WINDOW = 6.7e9;

  /** They hold 36% of a heap of this size. A smaller heap runs fewer of them. */
  private static final double MIN_HEAP_BYTES_PER_WINDOW = HEAP_BYTES_PER_WINDOW / 2;

  /** On a small heap, a batch counts as full from this many times fewer bytes. */
  private static final double MAX_SIZE_FACTOR = 4;

  private final Supplier<LinkDelays> linkDelays;
  private final FairQueue queue;
  private final PrioritySemaphore memorySemaphore;
  private final PrioritySemaphore unitSemaphore;
  private final PrioritySemaphore batchSemaphore;
  private final long heapBytes = Runtime.getRuntime().maxMemory();
  private final long memoryBytes;
  private final PrioritySemaphore backgroundSemaphore;

  private final ColumnClaims columnClaims = new ColumnClaims();
  private final MemoryWaiters waiters = new MemoryWaiters();

  /**
   * A worker's limits.
   *
   * @param memoryBytes for the shares that running queries hold outside the caches
   */
  public record Limits(long memoryBytes, int maxConcurrentBatches, int maxQueuedQueries) {}

  public Scheduler(Limits limits, Ticker ticker, Supplier<LinkDelays> linkDelays) {
    this.linkDelays = linkDelays;

    memoryBytes = limits.memoryBytes();
    queue = new FairQueue(limits.maxQueuedQueries(), ticker);
    memorySemaphore = new PrioritySemaphore(memoryBytes);
    unitSemaphore = new PrioritySemaphore(memoryBytes);
    long windowBytes = limits.maxConcurrentBatches() * FULL_BATCH_BYTES;
    batchSemaphore = new PrioritySemaphore(windowBytes);
    // The rest of the window is free for a query that arrives.
    backgroundSemaphore = new PrioritySemaphore(windowBytes * 2 / 3);
  }

  /** Queues a query that sends {@code sentBytes}, or refuses it at once as overloaded. */
  public FairQueue.Ticket enqueueQuery(
      String project, long sentBytes, boolean background, Duration age) {

    return queue
        .enqueue(project, sentBytes, background, age)
        .orElseThrow(() -> new SessionFailure(Kind.OVERLOADED, "The aggregators' queue is full"));
  }

  /** Registers a lease for the time of {@link #awaitColumns} and {@link #awaitMemory}. */
  public MemoryWaiters.Waiter addWaiter(QueryAge age) {
    return waiters.addWaiter(age);
  }

  /** See {@link MemoryWaiters#mustYield}. */
  public boolean mustYield(QueryAge age) {
    return waiters.mustYield(age);
  }

  /** Waits for the queries that replicate any of {@code columnDigests}, and claims the others. */
  public ColumnClaims.Claim awaitColumns(
      Set<HashCode> columnDigests, MemoryWaiters.Waiter waiter, SessionLinks links) {
    ColumnClaims.Claim claim = columnClaims.claimColumns(columnDigests);
    links.addEndListener(_ -> claim.close());
    var _ =
        links.awaitResult(CompletableFuture.anyOf(claim.joinEarlierClaims(), waiter.getUrgency()));
    return claim;
  }

  /** Returns the most bytes of shares that one query may replicate. */
  public long getMaxQueryBytes(long minHeapBytes) {
    return (long) (2 * (double) memoryBytes / computeHeapRatio(minHeapBytes));
  }

  /** Waits until a query that replicates {@code bytes} of shares may run, or its session fails. */
  public PrioritySemaphore.Permit awaitMemory(
      long priority,
      long bytes,
      long minHeapBytes,
      MemoryWaiters.Waiter waiter,
      SessionLinks links) {
    PrioritySemaphore.Permit permit =
        memorySemaphore.request(priority, getMemoryWeight(bytes, minHeapBytes));
    return awaitPermit(waiter.attachPermit(permit), links);
  }

  /** Frees the memory of the shares that other queries have cached while this one waited. */
  public void reduceMemory(PrioritySemaphore.Permit permit, long bytes, long minHeapBytes) {
    permit.reduceWeight(getMemoryWeight(bytes, minHeapBytes));
  }

  /** Frees all of an evaluated query's memory but the {@code bytes} of shares that it retains. */
  public void retainMemory(PrioritySemaphore.Permit permit, long bytes, long minHeapBytes) {
    permit.reduceWeight(scaleBytes(bytes, minHeapBytes));
  }

  /**
   * Reserves {@code bytes} for a fit's units, if they are free. A fit computes its other units
   * again in each step, so it neither waits for this memory nor makes another query wait.
   */
  public Optional<PrioritySemaphore.Permit> tryReserveUnits(long bytes, long minHeapBytes) {
    return unitSemaphore.tryAcquire(scaleBytes(bytes, minHeapBytes));
  }

  /** Row-order shares and staging buffers together are about as large as the replicated shares. */
  long getMemoryWeight(long bytes, long minHeapBytes) {
    return Math.max(scaleBytes(2 * bytes, minHeapBytes), memoryBytes / MAX_RUNNING_QUERIES);
  }

  /** Returns the same part of this worker's heap as {@code bytes} is of {@code minHeapBytes}. */
  private long scaleBytes(long bytes, long minHeapBytes) {
    return (long) ((double) bytes * computeHeapRatio(minHeapBytes));
  }

  private double computeHeapRatio(long minHeapBytes) {
    return (double) heapBytes / (double) minHeapBytes;
  }

  /**
   * Queues a batch that sends {@code sentBytes}. The result blocks until the batch may start, or
   * its session fails. A query queues all of its batches at once, or later queries would take the
   * capacity between two of them. Only a long query lets them.
   */
  public Supplier<PrioritySemaphore.Permit> requestBatch(
      FairQueue.Ticket ticket,
      long sentBytes,
      int shardCount,
      long minHeapBytes,
      SessionLinks links) {
    long weight = computeBatchWeight(sentBytes, minHeapBytes);
    long windowWeight =
        (long) ((double) weight / computeWindowFactor(linkDelays.get(), shardCount, minHeapBytes));
    if (ticket.isBackground()) {
      return () -> awaitBackgroundBatch(ticket, weight, windowWeight, links);
    }
    if (ticket.addBatch(sentBytes, LONG_QUERY_BYTES)) {
      return () ->
          awaitPermit(batchSemaphore.request(ticket.getYieldingPriority(), windowWeight), links);
    }
    PrioritySemaphore.Permit permit = batchSemaphore.request(ticket.getPriority(), windowWeight);
    links.addEndListener(_ -> permit.close());
    return () -> awaitPermit(permit, links);
  }

  /**
   * Returns a batch's part of the window. A batch's memory grows with {@code sentBytes}, so it
   * weighs more if {@code heapBytes} is too small for a window of full batches.
   */
  static long computeBatchWeight(long sentBytes, long heapBytes) {
    double heapFactor = Math.max(1, MIN_HEAP_BYTES_PER_WINDOW / (double) heapBytes);
    // A batch that sends a part of a full one's bytes can hold a whole pass of a large table too.
    double sizeFactor = Math.min(MAX_SIZE_FACTOR, heapFactor * heapFactor);
    return Math.max(
        MIN_BATCH_BYTES,
        (long) (heapFactor * Math.min(sizeFactor * (double) sentBytes, (double) FULL_BATCH_BYTES)));
  }

  private PrioritySemaphore.Permit awaitBackgroundBatch(
      FairQueue.Ticket ticket, long weight, long windowWeight, SessionLinks links) {
    long priority = ticket.getPriority();
    int factor = queue.hasOtherForegroundQuery(ticket.getProject()) ? BACKGROUND_WEIGHT_FACTOR : 1;
    PrioritySemaphore.Permit outer =
        awaitPermit(backgroundSemaphore.request(priority, factor * weight), links);
    return awaitPermit(batchSemaphore.request(priority, windowWeight), links).attachPermit(outer);
  }

  /**
   * Returns how many times {@code max_concurrent_batches} may be in flight. More batches fill the
   * time in which others wait for the path, but on a full link they only lengthen every round. The
   * triples of a query share the links between their operators.
   */
  static double computeWindowFactor(LinkDelays delays, int shardCount, long heapBytes) {
    Duration idleDuration =
        delays.path().multipliedBy(2).dividedBy(Math.min(2, shardCount)).minus(delays.queueing());
    return Math.clamp(
        Math.min(
            1 + (double) idleDuration.toNanos() / (double) ROUND_DURATION.toNanos(),
            (double) heapBytes / HEAP_BYTES_PER_WINDOW),
        1,
        MAX_WINDOW_FACTOR);
  }

  private static PrioritySemaphore.Permit awaitPermit(
      PrioritySemaphore.Permit permit, SessionLinks links) {
    links.addEndListener(_ -> permit.close());
    if (!permit.awaitGrant()) {
      links.checkOpen();
    }
    return permit;
  }
}
