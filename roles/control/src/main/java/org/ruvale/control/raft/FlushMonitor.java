package org.ruvale.control.raft;

import java.time.Duration;
import org.apache.ratis.server.raftlog.RaftLog;

/** Detects a disk that neither completes nor fails the writes of the log. Thread-safe. */
final class FlushMonitor {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private long flushIndex = RaftLog.INVALID_LOG_INDEX;
  private long lastProgressNanos = System.nanoTime();

  /** Returns whether {@code log} has had unflushed entries, and no flush, for {@link #TIMEOUT}. */
  synchronized boolean isStalled(RaftLog log) {
    long nextIndex = log.getNextIndex();
    long now = System.nanoTime();
    long currentIndex = log.getFlushIndex();
    if (currentIndex != flushIndex || currentIndex >= nextIndex - 1) {
      flushIndex = currentIndex;
      lastProgressNanos = now;
    }
    return now - lastProgressNanos > TIMEOUT.toNanos();
  }
}
