package org.ruvale.protocol.node;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/** This JVM's compiler, whose backlog after a warm-up would slow the first queries. */
public final class JitCompiler {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_POLL_COUNT = 15;
  private static final long MAX_IDLE_MILLIS_PER_POLL = 100;

  private JitCompiler() {}

  /** Waits until the compiler is nearly idle, for at most 15 s. */
  public static void awaitIdleState() {
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    for (int poll = 0; poll < MAX_POLL_COUNT; poll++) {
      long startMillis = compiler.getTotalCompilationTime();
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      if (compiler.getTotalCompilationTime() - startMillis < MAX_IDLE_MILLIS_PER_POLL) {
        return;
      }
    }
  }
}
