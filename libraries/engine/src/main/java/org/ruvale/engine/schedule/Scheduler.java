package org.ruvale.engine.schedule;

import com.google.common.hash.HashCode;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;
import org.ruvale.transport.LinkDelays;
import org.ruvale.transport.SessionFailure;
import org.ruvale.transport.SessionLinks;
import org.ruvale.wire.AggregatorFailure.Kind;

/**
 * Admits leases by memory and starts their batches, both in the order of {@link QueryAge}. Only the
 * leader of a triple uses it; the other two workers never queue, and follow its decisions. So the
 * three operators cannot fill their memory with different queries and wait for each other. See
 * journal/decisions/one-queue.md.
 *
 * <p>A {@code minHeapBytes} is the least heap of a session's three workers. All limits apply to it.
 */
public final class Scheduler {
  private static final int MAX_RUNNING_LEASES = 12;

  /** A lease is large if it takes more memory than this many of the smallest. */
  private static final int LARGE_LEASE_FACTOR = 3;

  /**
   * A lease that has sent this much for each record slot is long. At 42M records that is 500 MB,
   * about the p99 of the standard load, so a long query delays others no more than such a one does.
   */
  private static final long LONG_BYTES_PER_SLOT = 10;

  /** Any lease may send this much first. A link of 1 Gbit/s needs 0.5 s for it. */
  private static final long MIN_LONG_BYTES = 64 << 20;

  private final Limits limits;
  private final long heapBytes = Runtime.getRuntime().maxMemory();
  private final PrioritySemaphore memory;
  private final PrioritySemaphore largeLeaseMemory;
  private final PrioritySemaphore unitMemory;
  private final BatchWindow window;
  private final ColumnClaims columnClaims = new ColumnClaims();
  private final MemoryWaiters waiters = new MemoryWaiters();
  private final Set<Ticket> tickets = ConcurrentHashMap.newKeySet();

  /**
   * A worker's limits.
   *
   * @param memoryBytes for the shares that running queries hold outside the caches
   * @param maxQueuedQueries the most unfinished leases; one project may have half of them
   */
  public record Limits(long memoryBytes, int maxConcurrentBatches, int maxQueuedQueries) {}

  /**
   * What a lease is queued by. None of it depends on record values.
   *
   * @param missingBytes the size of the replicated shares that no cache has
   * @param programBytes the size of the compiled circuits
   * @param claimedColumns the digests of the large columns that the lease will add to the cache
   */
  public record Request(
      String project,
      QueryAge age,
      boolean isBackground,
      long slotCount,
      long missingBytes,
      long programBytes,
      Set<HashCode> claimedColumns,
      long minHeapBytes) {}

  /** An unfinished lease. Closing it, or the end of its session, frees all that it holds. */
  public final class Ticket implements AutoCloseable {
    private final Request request;
    private final ColumnClaims.Claim columns;
    private final List<PrioritySemaphore.Permit> memoryPermits = new CopyOnWriteArrayList<>();
    private final AtomicLong queuedBytes = new AtomicLong();

    /** Whether the lease is admitted, has batches left, and has had no deferred one. */
    private volatile boolean isForeground;

    private volatile ProgressMeter progress = ProgressMeter.NONE;

    /** Whether the query had another lease here already. */
    private final boolean isAdditional;

    private Ticket(Request request) {
      this.request = request;
      isAdditional = tickets.stream().anyMatch(other -> other.request.age().equals(request.age()));
      columns = columnClaims.claimColumns(request.claimedColumns());
    }

    /**
     * Queues a batch that sends {@code sentBytes}. The result blocks until the batch may start, or
     * {@code links} fail. A lease queues all batches of a stage at once, or later queries would
     * take the window between two of them.
     */
    public Supplier<BatchPermit> requestBatch(long sentBytes, int tripleCount, SessionLinks links) {
      long weight = window.computeWeight(sentBytes, tripleCount, request.minHeapBytes());
      long longBytes = Math.max(MIN_LONG_BYTES, LONG_BYTES_PER_SLOT * request.slotCount());
      if (!request.isBackground() && queuedBytes.addAndGet(sentBytes) <= longBytes) {
        isForeground = true;
        return window.requestBatch(getPriority(), weight, progress, links);
      }
      return () -> {
        isForeground = false;
        return window.awaitDeferredBatch(
            weight,
            request.minHeapBytes(),
            () -> tickets.stream().mapToLong(Ticket::getPriority).max().orElse(getPriority()),
            () -> tickets.stream().anyMatch(other -> other.isForeground),
            links);
      };
    }

    /**
     * Tells {@code listener} the progress of the next batches, which send about {@code totalBytes}.
     * It is told only while no older lease runs, so that the progress shows the triple's speed.
     */
    public void reportProgress(long totalBytes, DoubleConsumer listener) {
      progress =
          new ProgressMeter(
              totalBytes,
              share -> {
                if (tickets.stream()
                    .noneMatch(x -> x.isForeground && x.getPriority() < getPriority())) {
                  listener.accept(share);
                }
              });
    }

    /** Frees the memory of the shares that other queries have cached while this lease waited. */
    public void reduceMemory(long missingBytes) {
      long weight = computeWeight(missingBytes);
      memoryPermits.forEach(permit -> permit.reduceWeight(weight));
    }

    /** Frees all of an evaluated lease's memory but the {@code bytes} of shares that it retains. */
    public void endEvaluation(long bytes) {
      isForeground = false;
      progress = ProgressMeter.NONE;
      long weight = scaleBytes(bytes, request.minHeapBytes());
      memoryPermits.forEach(permit -> permit.reduceWeight(weight));
    }

    /** Lets the leases start that wait for this one's columns. */
    public void releaseColumns() {
      columns.close();
    }

    /** See {@link MemoryWaiters#mustYield}. */
    public boolean mustYield() {
      return waiters.mustYield(request.age());
    }

    @Override
    public void close() {
      tickets.remove(this);
      columns.close();
      memoryPermits.forEach(PrioritySemaphore.Permit::close);
    }

    private void awaitAdmission(SessionLinks links) {
      long weight = computeWeight(request.missingBytes());
      boolean isLarge = weight > LARGE_LEASE_FACTOR * (limits.memoryBytes() / MAX_RUNNING_LEASES);
      try (MemoryWaiters.Waiter waiter = waiters.addWaiter(request.age())) {
        var _ =
            links.awaitResult(
                CompletableFuture.anyOf(columns.joinEarlierClaims(), waiter.getUrgency()));
        for (PrioritySemaphore pool :
            isLarge ? List.of(largeLeaseMemory, memory) : List.of(memory)) {
          PrioritySemaphore.Permit permit = pool.request(getPriority(), weight).closeWith(links);
          memoryPermits.add(waiter.attachPermit(permit).awaitGrant(links));
        }
      }
      isForeground = !request.isBackground();
    }

    /** Hedges and retries give a query many small leases, which would else take all slots. */
    private long computeWeight(long missingBytes) {
      long weight = getMemoryWeight(missingBytes, request.programBytes(), request.minHeapBytes());
      return isAdditional
          ? Math.min(
              weight,
              1 + scaleBytes(2 * missingBytes + request.programBytes(), request.minHeapBytes()))
          : weight;
    }

    private long getPriority() {
      return request.age().startMillis();
    }
  }

  public Scheduler(Limits limits, Supplier<LinkDelays> linkDelays) {
    this.limits = limits;
    memory = new PrioritySemaphore(limits.memoryBytes());
    largeLeaseMemory = new PrioritySemaphore(getLargeLeaseBytes());
    unitMemory = new PrioritySemaphore(limits.memoryBytes());
    window = new BatchWindow(limits.maxConcurrentBatches(), linkDelays);
  }

  /**
   * Waits for the leases that replicate the same columns, and then for memory.
   *
   * @throws SessionFailure at once if the queue is full, or when {@code links} fail
   */
  public Ticket admitLease(Request request, SessionLinks links) {
    Ticket ticket = addTicket(request);
    links.addEndListener(_ -> ticket.close());
    ticket.awaitAdmission(links);
    return ticket;
  }

  /** Returns the most bytes of shares that one query may replicate. */
  public long getMaxQueryBytes(long minHeapBytes) {
    return (long) (2 * (double) limits.memoryBytes() / computeHeapRatio(minHeapBytes));
  }

  /**
   * Reserves {@code bytes} for a fit's units, if they are free. A fit computes its other units
   * again in each step, so it neither waits for this memory nor makes another query wait.
   */
  public Optional<PrioritySemaphore.Permit> tryReserveUnits(long bytes, long minHeapBytes) {
    return unitMemory.tryAcquire(scaleBytes(bytes, minHeapBytes));
  }

  /** Row-order shares and staging buffers together are about as large as the replicated shares. */
  long getMemoryWeight(long shareBytes, long programBytes, long minHeapBytes) {
    return Math.clamp(
        scaleBytes(2 * shareBytes + programBytes, minHeapBytes),
        limits.memoryBytes() / MAX_RUNNING_LEASES,
        getLargeLeaseBytes());
  }

  /** Large leases leave the rest of the memory to the others, and so never block them. */
  private long getLargeLeaseBytes() {
    return limits.memoryBytes() * 2 / 3;
  }

  private synchronized Ticket addTicket(Request request) {
    long projectCount =
        tickets.stream().filter(other -> other.request.project().equals(request.project())).count();
    if (tickets.size() >= limits.maxQueuedQueries()
        || 2 * projectCount >= limits.maxQueuedQueries()) {
      throw new SessionFailure(Kind.OVERLOADED, "The aggregators' queue is full");
    }
    Ticket ticket = new Ticket(request);
    tickets.add(ticket);
    return ticket;
  }

  /** Returns the same part of this worker's heap as {@code bytes} is of {@code minHeapBytes}. */
  private long scaleBytes(long bytes, long minHeapBytes) {
    return (long) ((double) bytes * computeHeapRatio(minHeapBytes));
  }

  private double computeHeapRatio(long minHeapBytes) {
    return (double) heapBytes / (double) minHeapBytes;
  }
}
