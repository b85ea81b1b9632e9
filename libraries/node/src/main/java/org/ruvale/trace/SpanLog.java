package org.ruvale.trace;

import com.google.common.collect.EvictingQueue;
import java.time.Duration;
import java.util.List;

/** The latest spans of this process. Like its logger, it is global. */
public final class SpanLog {
  /** About 2 MB. At 20 queries/s and 10 spans each, it covers 80 s. */
  private static final int MAX_SPAN_COUNT = 16_384;

  private static final EvictingQueue<Span> SPANS = EvictingQueue.create(MAX_SPAN_COUNT);
  private static long addedCount;

  /**
   * The document of {@code GET /spans}.
   *
   * @param nowNanos the node's {@link System#nanoTime}, for the conversion to the reader's clock
   * @param nextIndex the {@code from} that returns only later spans of the process {@code pid}
   * @param cpuNanos the CPU time of the process
   */
  public record Page(
      long pid,
      long nowNanos,
      long nextIndex,
      long cpuNanos,
      KernelCounters machine,
      List<Span> spans) {}

  private SpanLog() {}

  static synchronized void addSpan(Span span) {
    SPANS.add(span);
    addedCount++;
  }

  /** Returns the retained spans from the one with {@code firstIndex}, and the current counters. */
  public static Page readPage(long firstIndex) {
    ProcessHandle process = ProcessHandle.current();
    long cpuNanos = process.info().totalCpuDuration().map(Duration::toNanos).orElse(0L);
    KernelCounters machine = KernelCounters.readCounters();
    synchronized (SpanLog.class) {
      int skippedCount = Math.clamp(firstIndex - (addedCount - SPANS.size()), 0, SPANS.size());
      return new Page(
          process.pid(),
          System.nanoTime(),
          addedCount,
          cpuNanos,
          machine,
          SPANS.stream().skip(skippedCount).toList());
    }
  }
}
