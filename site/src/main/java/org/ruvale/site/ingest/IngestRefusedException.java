package org.ruvale.site.ingest;

/** The refusal of a request for a reason other than the contents of a file. */
public final class IngestRefusedException extends RuntimeException {
  /** The lower-case name is the {@code code} of the problem document. */
  public enum Reason {
    INVALID_REQUEST(400),
    UNAUTHENTICATED(401),
    NOT_FOUND(404),
    IDEMPOTENCY_KEY_REQUIRED(409),
    IDEMPOTENCY_KEY_REUSED(422),
    UNAVAILABLE(503),
    DISK_FULL(507);

    private final int httpStatus;

    Reason(int httpStatus) {
      this.httpStatus = httpStatus;
    }

    public int getHttpStatus() {
      return httpStatus;
    }
  }

  private final Reason reason;

  public IngestRefusedException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }
}
