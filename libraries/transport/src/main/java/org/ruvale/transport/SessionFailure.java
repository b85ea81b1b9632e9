package org.ruvale.transport;

import org.ruvale.wire.AggregatorFailure;
import org.ruvale.wire.AggregatorFailure.Kind;

/** Ends a session on all of its workers, which report the same failure to the gateway. */
public final class SessionFailure extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final AggregatorFailure failure;

  public SessionFailure(AggregatorFailure failure) {
    super(failure.getMessage());
    this.failure = failure;
  }

  public SessionFailure(Kind kind, String message) {
    this(AggregatorFailure.newBuilder().setKind(kind).setMessage(message).build());
  }

  public static SessionFailure forSite(Kind kind, String site, String message) {
    return new SessionFailure(
        AggregatorFailure.newBuilder().setKind(kind).setSite(site).setMessage(message).build());
  }

  public static SessionFailure forWorker(String worker, String message) {
    return new SessionFailure(
        AggregatorFailure.newBuilder()
            .setKind(Kind.TRANSIENT)
            .setWorker(worker)
            .setMessage(worker + ": " + message)
            .build());
  }

  public AggregatorFailure getFailure() {
    return failure;
  }
}
