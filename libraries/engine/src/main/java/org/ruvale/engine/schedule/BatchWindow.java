package org.ruvale.engine.schedule;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.ruvale.transport.LinkDelays;
import org.ruvale.transport.SessionLinks;

/**
 * The batches in flight on a triple, by their sent bytes. The batches of sweeps and of long queries
 * are deferred: they have a smaller window of their own, and take turns beside other queries.
 *
 * <p>A {@code minHeapBytes} is the least heap of a session's three workers.
 */
final class BatchWindow {
  /** A batch of any size holds one thread, so it weighs at least this much. */
  private static final long MIN_BATCH_BYTES = 4 << 20;

  private static final long FULL_BATCH_BYTES = 16 << 20;

  /** Beside another query, one in this many of a window's batches may be in a deferred round. */
  private static final int BATCHES_PER_TURN = 6;

  /** A round of a batch computes and transmits for about this long. */
  private static final Duration ROUND_DURATION = Duration.ofMillis(10);

  private static final double MAX_WINDOW_FACTOR = 3;
  private static final double MIN_WINDOW_FACTOR = 0.25;

  /**
   * A standing queue that exceeds the path's delay by more shrinks the window. Each batch has its
   * own TCP flows, and many flows overflow a link's buffer even at their least congestion windows.
   */
  private static final Duration MAX_QUEUEING_DELAY = Duration.ofMillis(30);

  /** The batches of the default window hold 18% of a heap of this size. */
  private static final double HEAP_BYTES_PER_WINDOW = 6.7e9;

  /** They hold 36% of a heap of this size. A smaller heap runs fewer of them. */
  private static final double MIN_HEAP_BYTES_PER_WINDOW = HEAP_BYTES_PER_WINDOW / 2;

  /** On a small heap, a batch counts as full from this many times fewer bytes. */
  private static final double MAX_SIZE_FACTOR = 4;

  /** Both windows together hold 36% of a heap of this size. */
  private static final double BOTH_WINDOWS_HEAP_BYTES = MIN_HEAP_BYTES_PER_WINDOW * 5 / 3;

  private final Supplier<LinkDelays> linkDelays;
  private final PrioritySemaphore window;
  private final PrioritySemaphore deferredWindow;
  private final Semaphore turns;

  BatchWindow(int maxConcurrentBatches, Supplier<LinkDelays> linkDelays) {
    this.linkDelays = linkDelays;
    long windowBytes = maxConcurrentBatches * FULL_BATCH_BYTES;
    window = new PrioritySemaphore(windowBytes);
    deferredWindow = new PrioritySemaphore(windowBytes * 2 / 3);
    turns = new Semaphore(Math.ceilDiv(maxConcurrentBatches, BATCHES_PER_TURN), true);
  }

  /** Queues a batch at once. The result waits until it may start, or until {@code links} fail. */
  Supplier<BatchPermit> requestBatch(
      long priority, long weight, ProgressMeter progress, SessionLinks links) {
    PrioritySemaphore.Permit permit = window.request(priority, weight).closeWith(links);
    return () -> new BatchPermit(permit.awaitGrant(links), turns, () -> false, progress);
  }

  /**
   * Waits until a deferred batch may start. A heap without room for both windows counts the batch
   * in both.
   *
   * @param getLastPriority that of the youngest query on the triple
   * @param hasOtherQuery whether a query that is not deferred is running
   */
  BatchPermit awaitDeferredBatch(
      long weight,
      long minHeapBytes,
      LongSupplier getLastPriority,
      BooleanSupplier hasOtherQuery,
      SessionLinks links) {
    PrioritySemaphore.Permit permit =
        deferredWindow.request(0, weight).closeWith(links).awaitGrant(links);
    if (minHeapBytes < BOTH_WINDOWS_HEAP_BYTES) {
      permit =
          window
              .request(getLastPriority.getAsLong(), weight)
              .closeWith(links)
              .awaitGrant(links)
              .attachPermit(permit);
    }
    return new BatchPermit(permit, turns, hasOtherQuery, ProgressMeter.NONE);
  }

  /** Returns the part of a window that a batch takes on one of {@code tripleCount} triples. */
  long computeWeight(long sentBytes, int tripleCount, long minHeapBytes) {
    return (long)
        ((double) computeBatchWeight(sentBytes, minHeapBytes)
            / computeWindowFactor(linkDelays.get(), tripleCount, minHeapBytes));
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

  /**
   * Returns how many times {@code max_concurrent_batches} may be in flight. More batches fill the
   * time in which others wait for the path, but on a full link they only lengthen every round. The
   * triples of a query share the links between their operators.
   */
  static double computeWindowFactor(LinkDelays delays, int shardCount, long heapBytes) {
    Duration idleDuration =
        delays.path().multipliedBy(2).dividedBy(Math.min(2, shardCount)).minus(delays.queueing());
    if (idleDuration.plus(MAX_QUEUEING_DELAY).isNegative()) {
      return Math.max(
          MIN_WINDOW_FACTOR,
          (double) MAX_QUEUEING_DELAY.toNanos() / (double) -idleDuration.toNanos());
    }
    return Math.clamp(
        Math.min(
            1 + (double) idleDuration.toNanos() / (double) ROUND_DURATION.toNanos(),
            (double) heapBytes / HEAP_BYTES_PER_WINDOW),
        1,
        MAX_WINDOW_FACTOR);
  }
}
