package org.ruvale.scheduling;

import java.time.Duration;

/** A query that is refused before the ledger has an entry for it. */
public final class OverloadedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final Duration retryDelay;

  public OverloadedException(String message, Duration retryDelay) {
    super(message);
    this.retryDelay = retryDelay;
  }

  /** Returns the time, in whole seconds, after which the query is expected to be admitted. */
  public Duration getRetryDelay() {
    return retryDelay;
  }
}
