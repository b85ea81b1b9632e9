package org.ruvale.trace;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.time.Duration;

/**
 * Divides one node's part of a job into consecutive phases, and adds each to the {@link SpanLog}. A
 * node may have several traces of one job, also at the same time. Thread-safe.
 */
public final class Trace {
  private final String job;
  private final RangeSet<Long> activeNanos = TreeRangeSet.create();
  private long phaseStartNanos;
  private long phaseStartDepth;
  private long depth;
  private Span.Work work = Span.Work.NONE;

  /** Starts the first phase. {@code job} is shown without authentication, like a metric. */
  public Trace(String job) {
    this(job, System.nanoTime());
  }

  /** Creates a trace whose first phase began at {@code startNanos} of {@link System#nanoTime}. */
  public Trace(String job, long startNanos) {
    this.job = job;
    phaseStartNanos = startNanos;
  }

  /** Starts to measure the calling platform thread, which must also close the result. */
  public synchronized Activity startActivity() {
    return new Activity(this, depth);
  }

  /** Names the time since the previous call, and returns its duration. */
  public synchronized Duration endPhase(String phase) {
    long endNanos = System.nanoTime();
    long activeSum =
        activeNanos.subRangeSet(Range.atLeast(phaseStartNanos)).asRanges().stream()
            .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
            .sum();
    SpanLog.addSpan(
        new Span(job, phase, phaseStartNanos, endNanos, activeSum, depth - phaseStartDepth, work));
    Duration duration = Duration.ofNanos(endNanos - phaseStartNanos);
    activeNanos.clear();
    phaseStartNanos = endNanos;
    phaseStartDepth = depth;
    work = Span.Work.NONE;
    return duration;
  }

  /** {@code endDepth} counts the activity's rounds, and those of the longest chain before it. */
  synchronized void addActivity(long startNanos, long endNanos, long endDepth, Span.Work done) {
    activeNanos.add(Range.closedOpen(startNanos, endNanos));
    depth = Math.max(depth, endDepth);
    work = work.addWork(done);
  }
}
