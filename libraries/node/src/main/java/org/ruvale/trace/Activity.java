package org.ruvale.trace;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.ThreadLocalRandom;

/** One thread's run for a {@link Trace}. Only that thread may use it. */
public final class Activity implements AutoCloseable {
  /**
   * Reading a thread's CPU clock is a system call, and a query makes tens of thousands of link
   * calls. So a random one in this many is timed.
   */
  private static final int LINK_SAMPLE_INTERVAL = 8;

  private static final long NOT_SAMPLED = -1;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Trace trace;
  private final long startNanos = System.nanoTime();
  private final long startRunQueueNanos = KernelCounters.readThreadRunQueueNanos();
  private final long startCpuNanos = THREADS.getCurrentThreadCpuTime();
  private long depth;
  private long linkEntryCpuNanos = NOT_SAMPLED;
  private long linkNanos;
  private long sentBytes;

  Activity(Trace trace, long startDepth) {
    this.trace = trace;
    depth = startDepth;
  }

  /** Precedes a call that sends, flushes or receives. */
  public void enterLink() {
    linkEntryCpuNanos =
        ThreadLocalRandom.current().nextInt(LINK_SAMPLE_INTERVAL) == 0
            ? THREADS.getCurrentThreadCpuTime()
            : NOT_SAMPLED;
  }

  /** Follows the call of {@link #enterLink}, which sent {@code byteCount} bytes. */
  public void exitLink(long byteCount) {
    if (linkEntryCpuNanos != NOT_SAMPLED) {
      linkNanos += LINK_SAMPLE_INTERVAL * (THREADS.getCurrentThreadCpuTime() - linkEntryCpuNanos);
    }
    sentBytes += byteCount;
  }

  public void countRound() {
    depth++;
  }

  @Override
  public void close() {
    long cpuNanos = THREADS.getCurrentThreadCpuTime() - startCpuNanos;
    long runQueueNanos = KernelCounters.readThreadRunQueueNanos() - startRunQueueNanos;
    long endNanos = System.nanoTime();
    long boundedLinkNanos = Math.min(linkNanos, cpuNanos);
    trace.addActivity(
        startNanos,
        endNanos,
        depth,
        new Span.Work(
            cpuNanos - boundedLinkNanos,
            boundedLinkNanos,
            runQueueNanos,
            Math.max(0, endNanos - startNanos - cpuNanos - runQueueNanos),
            sentBytes));
  }
}
