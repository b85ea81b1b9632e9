package org.ruvale.node;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import javax.management.JMException;
import javax.management.ObjectName;

/** This JVM's compiler, whose backlog after a warm-up would slow the first queries. */
public final class JitCompiler {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final int MAX_POLL_COUNT = 100;

  private JitCompiler() {}

  /** Waits until no method is queued or being compiled, for at most 20 s. */
  public static void awaitEmptyQueue() {
    for (int poll = 0; poll < MAX_POLL_COUNT && describeQueue().contains("::"); poll++) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  /** Returns the output of {@code jcmd Compiler.queue}, which names methods as Class::method. */
  private static String describeQueue() {
    try {
      var commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
      return (String)
          ManagementFactory.getPlatformMBeanServer()
              .invoke(commands, "compilerQueue", new Object[0], new String[0]);
    } catch (JMException e) {
      throw new IllegalStateException("The JVM lacks the command Compiler.queue", e);
    }
  }
}
