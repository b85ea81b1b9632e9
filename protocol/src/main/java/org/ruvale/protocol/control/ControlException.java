package org.ruvale.protocol.control;

import java.util.List;
import org.ruvale.protocol.wire.ControlError;

/** A refusal by control. Only {@link #UNAVAILABLE} leaves the outcome of a command unknown. */
public final class ControlException extends RuntimeException {
  /** No leader answered before the timeout. */
  public static final String UNAVAILABLE = "control_unavailable";

  /** Control's log lacks a position that this client has seen. */
  public static final String HISTORY_LOST = "control_history_lost";

  /** A compare-and-set failed: batch sequence, epoch number, register version or attempt. */
  public static final String CONFLICT = "conflict";

  /** The lease token is not the current one. */
  public static final String FENCED = "fenced";

  public static final String INVALID_REQUEST = "invalid_request";
  public static final String UNAUTHENTICATED = "unauthenticated";
  public static final String FORBIDDEN = "forbidden";
  public static final String NOT_FOUND = "not_found";
  public static final String NOT_DEBITED = "not_debited";
  public static final String BUDGET_EXCEEDED = "budget_exceeded";
  public static final String GRANT_CAP_EXCEEDED = "grant_cap_exceeded";
  public static final String EPOCH_EXPIRED = "epoch_expired";
  public static final String EPOCH_UNAVAILABLE = "epoch_unavailable";
  public static final String SITE_DECLINED = "site_declined";
  public static final String RESERVATION_EXPIRED = "reservation_expired";
  public static final String SITE_WITHOUT_DATA = "site_without_data";
  public static final String QUERY_CANCELLED = "query_cancelled";
  public static final String QUERY_ABANDONED = "query_abandoned";
  public static final String PLAN_CHANGED = "plan_changed";

  private static final long serialVersionUID = 1;

  private final ControlError error;

  public ControlException(ControlError error) {
    super(error.getMessage());
    this.error = error;
  }

  public ControlException(String code, String message) {
    this(code, message, List.of());
  }

  public ControlException(String code, String message, List<String> sites) {
    this(ControlError.newBuilder().setCode(code).setMessage(message).addAllSites(sites).build());
  }

  public String getCode() {
    return error.getCode();
  }

  public boolean hasCode(String code) {
    return error.getCode().equals(code);
  }

  public ControlError getError() {
    return error;
  }
}
