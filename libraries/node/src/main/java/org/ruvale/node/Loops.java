package org.ruvale.node;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wraps a node's background work, so that no exception ends it while the node reports ready. */
public final class Loops {
  private static final Logger LOG = LoggerFactory.getLogger(Loops.class);

  /** The end of a loop that its node needs. A node process exits when this is uncaught. */
  public static final class LoopFailedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    LoopFailedException(Throwable cause) {
      super("a loop that the node needs has ended: " + cause, cause);
    }
  }

  private Loops() {}

  /** Returns the body of a thread, which reports a failure of {@code loop} as fatal. */
  public static Runnable exitOnFailure(Runnable loop) {
    return () -> {
      try {
        loop.run();
      } catch (RuntimeException | Error e) {
        // Not thrown, since an executor would only store it in a future.
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, new LoopFailedException(e));
      }
    };
  }

  /** Returns a periodic task that logs an exception, after which an executor would not rerun it. */
  public static Runnable continueOnFailure(Runnable task) {
    return exitOnFailure(() -> {
      try {
        task.run();
      } catch (RuntimeException e) {
        LOG.error("a periodic task failed, and will run again", e);
      }
    });
  }
}
