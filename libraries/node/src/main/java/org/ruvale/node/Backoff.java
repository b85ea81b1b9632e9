package org.ruvale.node;

import com.google.common.collect.Comparators;
import java.time.Duration;

/** Retry delays that double from {@code firstDelay} up to {@code maxDelay}. */
public record Backoff(Duration firstDelay, Duration maxDelay) {
  /** Returns the delay that follows {@code retryCount} earlier ones. */
  public Duration computeDelay(int retryCount) {
    return Comparators.min(
        maxDelay, Duration.ofNanos((long) Math.scalb((double) firstDelay.toNanos(), retryCount)));
  }

  /** Sleeps for {@link #computeDelay}. */
  public void sleepBeforeRetry(int retryCount) throws InterruptedException {
    Thread.sleep(computeDelay(retryCount));
  }
}
