package org.ruvale.verification.history;

import java.io.IOException;
import java.time.Duration;
import org.ruvale.controlclient.ControlException;

/** Polls a network that may be failing. */
final class Retries {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private Retries() {}

  /** A condition whose evaluation may fail while nodes are down. */
  interface Probe {
    boolean testCondition() throws IOException, InterruptedException;
  }

  /** Returns whether {@code probe} became true before {@code timeout}. An I/O failure is false. */
  static boolean waitUntil(Duration timeout, Probe probe) throws InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (!testOnce(probe)) {
      if (System.nanoTime() > deadline) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }

  /** Returns whether {@code probe} is true now. An I/O failure is false. */
  static boolean testOnce(Probe probe) throws InterruptedException {
    try {
      return probe.testCondition();
    } catch (IOException | ControlException e) {
      return false;
    }
  }
}
