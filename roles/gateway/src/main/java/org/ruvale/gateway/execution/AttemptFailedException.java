package org.ruvale.gateway.execution;

import org.ruvale.wire.AggregatorFailure;

/** An attempt has failed as a whole; another one may succeed. */
final class AttemptFailedException extends Exception {
  private static final long serialVersionUID = 1L;

  private final AggregatorFailure failure;

  AttemptFailedException(AggregatorFailure failure) {
    super(failure.getMessage());
    this.failure = failure;
  }

  AggregatorFailure getFailure() {
    return failure;
  }
}
