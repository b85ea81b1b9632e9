package org.ruvale.error;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import java.util.List;
import org.ruvale.wire.ControlError;

/** The cause of a refusal by any role. Lower-case names are stored, and clients depend on them. */
public enum ErrorCode {
  INVALID_REQUEST(400),
  INVALID_QUERY(400),
  UNAUTHENTICATED(401),
  BUDGET_EXCEEDED(403),
  SITE_DECLINED(403),
  NOT_FOUND(404),
  METHOD_NOT_ALLOWED(405),
  EPOCH_UNAVAILABLE(409),
  IDEMPOTENCY_KEY_REQUIRED(409),
  CONFIRMATION_REQUIRED(409),
  POLICY_CHANGED(409),
  POLICY_VERSION_REQUIRED(409),
  /** All replicas of a site have empty disks, and control's log may lack batches of the site. */
  SITE_HISTORY_LOST(409),
  EPOCH_EXPIRED(410),
  PLAN_CHANGED(410),
  QUERY_ABANDONED(410),
  QUERY_CANCELLED(410),
  REQUEST_TOO_LARGE(413),
  UNSUPPORTED_MEDIA_TYPE(415),
  IDEMPOTENCY_KEY_REUSED(422),
  INVALID_BATCH(422),
  SITE_WITHOUT_DATA(422),
  OVERLOADED(429),
  INTERNAL_ERROR(500),
  /** Control's log lacks a position that this node has seen. */
  CONTROL_HISTORY_LOST(500),
  AGGREGATOR_UNAVAILABLE(503),
  /** No leader answered before the timeout, so the outcome of a command is unknown. */
  CONTROL_UNAVAILABLE(503),
  RESERVATION_EXPIRED(503),
  SITE_UNAVAILABLE(503),
  UNAVAILABLE(503),
  DISK_FULL(507),

  // Control returns the following to nodes and administrators, which handle them.

  /** A compare-and-set failed: batch sequence, epoch number, register version or attempt. */
  CONFLICT(500),
  /** The lease token is not the current one. */
  FENCED(500),
  FORBIDDEN(500),
  GRANT_CAP_EXCEEDED(500),
  NOT_DEBITED(500);

  private final int httpStatus;

  ErrorCode(int httpStatus) {
    this.httpStatus = httpStatus;
  }

  /** Returns the code of {@code error}, or {@link #INTERNAL_ERROR} if this release lacks it. */
  public static ErrorCode fromError(ControlError error) {
    return Enums.getIfPresent(ErrorCode.class, Ascii.toUpperCase(error.getCode()))
        .or(INTERNAL_ERROR);
  }

  public String getText() {
    return Ascii.toLowerCase(name());
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  /** Returns whether the same request can succeed later without anybody's intervention. */
  public boolean isRetryable() {
    return httpStatus == 503 || this == OVERLOADED || this == EPOCH_UNAVAILABLE;
  }

  public boolean matchesError(ControlError error) {
    return error.getCode().equals(getText());
  }

  public ControlError createError(String message) {
    return createError(message, List.of());
  }

  /** Returns an error that {@code sites} have caused. */
  public ControlError createError(String message, List<String> sites) {
    return ControlError.newBuilder()
        .setCode(getText())
        .setMessage(message)
        .addAllSites(sites)
        .build();
  }
}
