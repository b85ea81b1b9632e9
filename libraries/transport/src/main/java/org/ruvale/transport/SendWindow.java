package org.ruvale.transport;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;

/**
 * Paces all connections to one distant worker, and limits their bytes in flight. So a backlog waits
 * here, the oldest query first, and not in a router's queue, where it would delay every round of
 * every query. A ping follows the bytes through that queue, so its answer acknowledges them,
 * whether or not their lane has read them. Thread-safe.
 */
final class SendWindow {
  /** On a shorter path, thread scheduling would exceed the queueing delay that pings measure. */
  private static final Duration MIN_PATH_DELAY = Duration.ofMillis(5);

  /** A write of at most two TLS records takes 0.26 ms at 1 Gbit/s, and never waits. */
  private static final int MAX_SMALL_WRITE_BYTES = 32 << 10;

  /** Writes may be this far ahead of the pacing rate, which covers a late timer. */
  private static final long MAX_BURST_NANOS = Duration.ofMillis(4).toNanos();

  private static final int PINGS_PER_WINDOW = 8;

  /** Bytes without an answer count as delivered after this time, so a lost ping stalls nothing. */
  private static final Duration ANSWER_TIMEOUT = Duration.ofMillis(400);

  private record Ping(long nanos, long sentBytes) {}

  private record Waiter(
      long startMillis, long index, int byteCount, CompletableFuture<Void> grant) {}

  private final Ticker ticker;
  private final LongConsumer pingSender;
  private final ObjLongConsumer<Runnable> timer;
  private final PacingRate rate;
  private final Deque<Ping> pings = new ArrayDeque<>();
  private final Queue<Waiter> waiters =
      new PriorityQueue<>(
          Comparator.comparingLong(Waiter::startMillis).thenComparingLong(Waiter::index));
  private volatile boolean isEnabled;
  private boolean hasTimer;
  private long waiterCount;

  /** When the granted bytes will have left at the pacing rate. */
  private long pacedUntilNanos;

  private long sentBytes;
  private long pingedBytes;
  private long deliveredBytes;

  /**
   * Creates a window that limits nothing until an answer shows a long path.
   *
   * @param pingSender sends a ping with the given time, and must not block
   * @param timer runs a task after the given nanoseconds
   */
  SendWindow(Ticker ticker, LongConsumer pingSender, ObjLongConsumer<Runnable> timer) {
    this.ticker = ticker;
    this.pingSender = pingSender;
    this.timer = timer;
    pacedUntilNanos = ticker.read();
    rate = new PacingRate(pacedUntilNanos);
  }

  /**
   * Returns a future that completes when a write of the query from {@code startMillis} may start.
   * The caller may cancel it.
   */
  CompletableFuture<Void> acquireBytes(int byteCount, long startMillis) {
    if (!isEnabled) {
      return CompletableFuture.completedFuture(null);
    }
    synchronized (this) {
      if (byteCount <= MAX_SMALL_WRITE_BYTES) {
        countWrite(byteCount);
        return CompletableFuture.completedFuture(null);
      }
      var waiter = new Waiter(startMillis, waiterCount++, byteCount, new CompletableFuture<>());
      waiters.add(waiter);
      grantWrites();
      return waiter.grant();
    }
  }

  /** Handles the answer to a ping, on a link whose idle round trip is {@code pathDelay}. */
  synchronized void recordAnswer(long pingNanos, long arrivalNanos, Duration pathDelay) {
    isEnabled = pathDelay.compareTo(MIN_PATH_DELAY) >= 0;
    if (isEnabled) {
      rate.recordAnswer(pingNanos, arrivalNanos, ticker.read(), pathDelay.toNanos());
    }
    releaseBytes(pingNanos);
  }

  /** Must be called periodically. */
  synchronized void expirePings() {
    releaseBytes(ticker.read() - ANSWER_TIMEOUT.toNanos());
  }

  /** Releases the bytes before the pings up to {@code pingNanos}. */
  private void releaseBytes(long pingNanos) {
    while (!pings.isEmpty() && pings.getFirst().nanos() - pingNanos <= 0) {
      deliveredBytes = pings.removeFirst().sentBytes();
    }
    grantWrites();
  }

  private void grantWrites() {
    while (!waiters.isEmpty() && (!isEnabled || (hasSpace() && getLeadNanos() < MAX_BURST_NANOS))) {
      Waiter first = waiters.remove();
      if (!first.grant().isCancelled()) {
        countWrite(first.byteCount());
        first.grant().complete(null);
      }
    }
    if (waiters.isEmpty()) {
      return;
    }
    rate.markLimiting();
    if (hasSpace() && !hasTimer) {
      hasTimer = true;
      timer.accept(this::handleTimer, getLeadNanos() - MAX_BURST_NANOS / 2);
    } else if (!hasSpace() && pings.isEmpty()) {
      sendPing();
    }
  }

  private synchronized void handleTimer() {
    hasTimer = false;
    grantWrites();
  }

  private boolean hasSpace() {
    return sentBytes - deliveredBytes < rate.getWindowBytes();
  }

  /** Returns how far the granted bytes are ahead of the pacing rate. */
  private long getLeadNanos() {
    return Math.max(0, pacedUntilNanos - ticker.read());
  }

  private void countWrite(int byteCount) {
    // The ping precedes this write, which has not reached the kernel yet.
    if (sentBytes - pingedBytes >= rate.getWindowBytes() / PINGS_PER_WINDOW) {
      sendPing();
    }
    sentBytes += byteCount;
    pacedUntilNanos = ticker.read() + getLeadNanos() + rate.computeTransferNanos(byteCount);
  }

  private void sendPing() {
    pingedBytes = sentBytes;
    pings.addLast(new Ping(ticker.read(), sentBytes));
    pingSender.accept(pings.getLast().nanos());
  }
}
